package jobspec

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSourceWithItsOwnPartitionSelectsThePeriodOfAnEventBetweenTwoTicks(t *testing.T) {
	for _, test := range []struct {
		schedule, template string
		expected           []string
	}{
		{`"cron": "*/15 * * * *", "partition": "rollup/{a,b}/%H:%M", "offset": "-15m"`, "%H:%M", []string{"09:15", "09:22"}},
		{`"cron": "0 */2 * * *", "partition": "rollup/a/%H", "offset": "-2h"`, "%H", []string{"08", "09"}},
		{`"cron": "0 0 * * 0", "partition": "rollup/a/%d.%m", "offset": "-168h"`, "%d.%m", []string{"01.06", "02.06"}},
		{`"cron": "@hourly", "partition": "rollup/a/%H:{00,15,30,45}", "offset": "-1h"`, "%H:%M", []string{"09:15", "09:22"}},
		{`"cron": "@daily", "partition": "rollup/a/%dT{00,06,12,18}", "offset": "-24h"`, "%dT%H", []string{"02T06", "02T09"}},
		{`"cron": "@daily", "partition": "rollup/a/%dT{00..23}", "offset": "-24h"`, "%dT%H", []string{"02T09"}},
		{`"cron": "@daily", "partition": "rollup/a/%dT{12..18}", "offset": "-24h"`, "%dT%H", []string{"02T09"}},
		{`"cron": "@daily", "partition": "rollup/a/%dT{06,14,20}", "offset": "-24h"`, "%dT%H", []string{"02T06", "02T09"}},
		{`"cron": "0 6,14,20 * * *", "partition": "rollup/a/%dT%H"`, "%dT%H", []string{"02T06", "02T09"}},
		{`"cron": "@daily", "partition": "rollup/a/%dT06"`, "%dT%H", []string{"02T06", "02T09"}},
		{`"cron": "0 6,14,20 * * *", "partition": "rollup/a/%H"`, "%dT%H", []string{"02T06", "02T09", "06"}},
		{`"cron": "@yearly", "partition": "rollup/a/%Y-{01,04,07,10}"`, "%Y-%m", []string{"2025-04", "2025-06"}},
		{`"cron": "30 * * * *", "partition": "rollup/a/%H:%M"`, "%H:30", []string{"09:30"}},
		{`"cron": "@hourly", "partition": "rollup/a/%H", "offset": "-1h"`, "%H", []string{"09"}},
	} {
		spec, err := compileJSON(t, `"partition": "rollup/{zone}/{time}", "schedule": {`+test.schedule+`},
			"sources": [{"stream_prefix": "sensor/{zone}/", "time_field": "at", "partition": "rollup/{zone}/`+test.template+`"}]`)
		require.NoError(t, err, test.schedule)
		names := listEventPaths(spec, "site/sensor/east/1", time.Date(2025, 6, 2, 9, 22, 0, 0, time.UTC))
		for index, suffix := range test.expected {
			test.expected[index] = "rollup/east/" + suffix
		}
		require.Equal(t, test.expected, names, test.schedule)
	}
}

func TestSourceWithItsOwnPartitionDoesNotExpandTheScheduleForEachEvent(t *testing.T) {
	spec, err := compileJSON(t, `"partition": "rollup/{house}/{hour}", "schedule": {"cron": "@daily", "partition": "rollup/{01..40}/%Y-%m-%dT{00..23}"},
		"sources": [{"stream_prefix": "meter/{house}/", "time_field": "at", "partition": "rollup/{house}/%Y-%m-%dT%H"}]`)
	require.NoError(t, err)
	eventTime := time.Date(2025, 6, 2, 9, 22, 0, 0, time.UTC)
	allocationCount := testing.AllocsPerRun(10, func() {
		eventTime = eventTime.Add(25 * time.Hour)
		spec.Sources[0].ListAssignments(map[string]string{"house": "07"}, eventTime)
	})
	require.Less(t, allocationCount, 960.0, "the schedule has 960 partitions per tick")
}
