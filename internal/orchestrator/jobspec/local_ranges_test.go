package jobspec

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// compileLocalJob compiles a job in Amsterdam that declares its time, with further keys of that.
func compileLocalJob(t *testing.T, pattern, variable, format string, keys ...string) *Spec {
	t.Helper()
	timeKeys := slices.Concat([]string{fmt.Sprintf("variable: %s, format: %q, zone: Europe/Amsterdam", variable, format)}, keys)
	spec, err := compileYAML(t, fmt.Sprintf("partition: %q", pattern), "time: {"+strings.Join(timeKeys, ", ")+"}")
	require.NoError(t, err)
	return spec
}

// compileScheduledJob compiles a job in Amsterdam that does not declare its time.
func compileScheduledJob(t *testing.T, pattern, cron, path string) *Spec {
	t.Helper()
	spec, err := compileYAML(t, fmt.Sprintf("partition: %q", pattern),
		fmt.Sprintf("schedule: {cron: %q, partition: %q, offset: -24h, time_zone: Europe/Amsterdam}", cron, path))
	require.NoError(t, err)
	return spec
}

// expandPaths returns the paths of the input template for the partition path of consumer. All are partitions of producer.
func expandPaths(t *testing.T, consumer, producer *Spec, path, template string) []string {
	t.Helper()
	values, matches := consumer.Pattern.Match(path)
	require.True(t, matches, path)
	scope := InputScope{Job: consumer, Realm: "s", Values: values, FindJob: func(string) (*Spec, error) { return producer, nil }}
	names, err := scope.ExpandInputs([]string{template})
	require.NoError(t, err, "%s of %s", template, path)
	for index, name := range names {
		names[index] = strings.TrimPrefix(name, "s/")
	}
	return names
}

func TestRangeTakesItsTimeFromTheFormatOfItsJob(t *testing.T) {
	compact := compileLocalJob(t, "{hour}", "hour", "%Y%m%d%H")
	standard := compileLocalJob(t, "{hour}", "hour", "%Y-%m-%dT%H")
	shifts := compileLocalJob(t, "{hour}", "hour", "%Y-%m-%dT%H%z", "period: 8h", "start: 2027-01-01T02")
	for _, test := range []struct {
		job            *Spec
		text, expected string
	}{
		{compact, "20270328{01..03}", "2027032801 2027032803"},
		{compact, "{2027032801..2027032803}", "2027032801 2027032803"},
		{standard, "{2027-03-28,2027-03-27}T{02..03}", "2027-03-28T03 2027-03-27T02 2027-03-27T03"},
		{standard, "2027-03-28T{03,02,01}", "2027-03-28T03 2027-03-28T01"},
		{standard, "{2027-03-28T02,latest}", "latest"},
		{compileLocalJob(t, "y={y}/m={m}/d={d}/h={h}", "y/m/d/h", "%Y/%m/%d/%H"), "y=2027/m=03/d=28/h={01..03}", "y=2027/m=03/d=28/h=01 y=2027/m=03/d=28/h=03"},
		{compileLocalJob(t, "{day}/{zone}/{hour}", "day/hour", "%d.%m.%Y/%H%z"), "31.10.2027/{a,bb}/02%z",
			"31.10.2027/a/02+0200 31.10.2027/a/02+0100 31.10.2027/bb/02+0200 31.10.2027/bb/02+0100"},
		{compileLocalJob(t, "{day}/{zone}", "day", "%Y-%m-%d"), "2027-03-28/{01..03}", "2027-03-28/01 2027-03-28/02 2027-03-28/03"},
		{compileLocalJob(t, "{serial}/{hour}", "hour", "%Y-%m-%dT%H%z"), "2027070112/2027-01-08T00%z", "2027070112/2027-01-08T00+0100"},
		{shifts, "2027-03-28T{02,10}%z", "2027-03-28T03+0200 2027-03-28T10+0200"},
		{shifts, "2027-10-31T{02,10}%z", "2027-10-31T02+0200 2027-10-31T10+0100"},
		{compileScheduledJob(t, "{serial}/{slot}", "@hourly", "a/%Y-%m-%dT%H%z"), "10442871/2027-01-08T00%z", "10442871/2027-01-08T00+0100"},
		{compileScheduledJob(t, "{day}/{zone}", "@daily", "%Y-%m-%d/{01..03}"), "2027-03-28/{02..03}", "2027-03-28/02 2027-03-28/03"},
		{compileScheduledJob(t, "{day}/{hour}", "@daily", "%Y-%m-%d/{01..03}"), "2027-03-28/{02..03}", "2027-03-28/03"},
		{compileScheduledJob(t, "{slot}", "@daily", "%Y-%m-%dT{02,10,18}"), "2027-03-28T{02,10}", "2027-03-28T02 2027-03-28T10"},
		{nil, "87654321/20270328{02..03}%z@Europe/Amsterdam", "87654321/2027032803+0200"},
	} {
		text, err := LocalizeRange("s/"+test.text, func(string) (*Spec, error) { return test.job, nil })
		require.NoError(t, err)
		// A request is stored in its simplified form.
		for _, text := range []string{text, partition.SimplifyRange(text, 100)} {
			names, err := partition.ParseRange(text, 100)
			require.NoError(t, err, text)
			require.Equal(t, test.expected, strings.ReplaceAll(strings.Join(slices.Collect(names.All()), " "), "s/", ""), text)
		}
	}
}

func TestRangeWithALayoutHasTheLocalHoursOfEveryZone(t *testing.T) {
	t.Parallel()
	visitZoneChanges(t, func(location *time.Location, day time.Time, _ time.Duration) {
		days := fmt.Sprintf("s/{%s..%s}", day.AddDate(0, 0, -2).Format(time.DateOnly), day.AddDate(0, 0, 2).Format(time.DateOnly))
		for _, suffix := range []string{"", "%z"} {
			// TestRangesHaveExactlyTheLocalHoursOfEveryZone checks the names without a layout.
			text := days + "T{00..23}" + suffix + "@" + location.String()
			expected, err := partition.ParseRange(text, 1000)
			require.NoError(t, err)
			actual, err := partition.ParseRange(text+"@%Y-%m-%dT%H"+suffix, 1000)
			require.NoError(t, err)
			require.ElementsMatch(t, slices.Collect(expected.All()), slices.Collect(actual.All()), text)
		}
	})
}

func TestIntervalCountsInTheFormatOfItsJob(t *testing.T) {
	for _, test := range []struct{ format, value, template, expected string }{
		{"%Y%m%d", "20270101", "{{slot-2}..{slot}}", "20261230 20261231 20270101"},
		{"%Y%m%d", "20270201", "{20270131..{slot}}", "20270131 20270201"},
		{"%d.%m.%Y", "01.03.2028", "{{slot-1}..{slot+1}}", "29.02.2028 01.03.2028 02.03.2028"},
		{"%Y%m", "202701", "{{slot-1}..{slot}}", "202612 202701"},
		{"%Y%m%d%H", "2027032803", "{{slot-3}..{slot}}", "2027032723 2027032800 2027032801 2027032803"},
		{"%Y%m%d%H%z", "2027103102+0100", "{{slot-2}..{slot}}", "2027103101+0200 2027103102+0200 2027103102+0100"},
		{"%H", "10", "{slot-1}", "09"},
	} {
		spec := compileLocalJob(t, "{slot}", "slot", test.format)
		require.Equal(t, test.expected, strings.Join(expandPaths(t, spec, spec, test.value, test.template), " "), test)
	}
	spec := compileLocalJob(t, "{slot}", "slot", "%Y%m%d%H")
	require.Len(t, expandPaths(t, spec, spec, "2027040100", "{{slot-743}..{slot}}"), 744)
}

func TestOffsetOfOneOfSeveralTimeVariablesFollowsTheirTime(t *testing.T) {
	spec := compileLocalJob(t, "{day}/{h}", "day/h", "%Y%m%d/%H")
	for template, expected := range map[string]string{
		"{day}/{h-1}": "20270328/01", "{day-1}/{h-1}": "20270327/02", "{day}/{{h-2}..{h}}": "20270328/00 20270328/01 20270328/03",
		"{{day+3}..{day+4}}/{h}": "20270331/03 20270401/03",
	} {
		require.Equal(t, expected, strings.Join(expandPaths(t, spec, spec, "20270328/03", template), " "), template)
	}
	_, err := InputScope{Job: spec, Realm: "s", Values: map[string]string{"day": "20270328", "h": "00"}}.ExpandInputs([]string{"{day}/{h-1}"})
	require.ErrorContains(t, err, "{h-1} has no value")
}

// listPeriods returns the distinct paths of spec, whose pattern is one variable, for the 72 hours from start.
func listPeriods(spec *Spec, start time.Time) (paths []string) {
	for hour := range 72 {
		paths = append(paths, spec.Pattern.Format(spec.scale.formatValues(start.Add(time.Duration(hour)*time.Hour))))
	}
	return slices.Compact(paths)
}

func TestPeriodsReadEachHourOnceAndFindTheirNeighbors(t *testing.T) {
	for _, format := range []string{"%Y-%m-%dT%H", "%Y%m%d%H", "%Y-%m-%dT%H%z"} {
		hourly := compileLocalJob(t, "{hour}", "hour", format)
		for _, length := range []int{2, 3, 8} {
			for startHour := range length {
				spec := compileLocalJob(t, "{hour}", "hour", format, fmt.Sprintf("period: %dh, start: 2027-01-01T%02d", length, startHour))
				for _, day := range []string{"2027-03-27T00:00:00Z", "2027-10-30T00:00:00Z"} {
					periods := listPeriods(spec, parseInstant(t, day))
					var hours []string
					for index := 1; index < len(periods)-1; index++ {
						period := periods[index]
						require.Equal(t, periods[index-1:index], expandPaths(t, spec, spec, period, fmt.Sprintf("{hour-%d}", length)), period)
						require.Equal(t, periods[index+1:index+2], expandPaths(t, spec, spec, period, fmt.Sprintf("{hour+%d}", length)), period)
						hours = append(hours, expandPaths(t, spec, hourly, period, fmt.Sprintf("{{hour}..{hour+%d}}", length-1))...)
					}
					expected := listPeriods(hourly, parseInstant(t, day))
					require.Equal(t, expected[slices.Index(expected, periods[1]):][:len(hours)], hours, "%s of %d hours", format, length)
				}
			}
		}
	}
}

func TestScheduledRangeGivesEachHourItsOffset(t *testing.T) {
	for date, pattern := range map[string]string{"%Y%m%dT": "{hour}", "%Y%m%d": "{slot}", "%Y/%m/%d/": "{y}/{m}/{d}/{h}", "%Y-%m-%d/hour=": "{day}/hour={hour}"} {
		spec := compileScheduledJob(t, pattern, "10 0 * * *", date+"{00..23}%z")
		names, err := spec.Ticks.ExpandPartitions("s", parseInstant(t, "2027-10-31T23:10:00Z"))
		require.NoError(t, err)
		var expected []string
		for hour := range 25 {
			local := parseInstant(t, "2027-10-30T22:00:00Z").Add(time.Duration(hour) * time.Hour).In(spec.clock.location)
			expected = append(expected, "s/"+replaceVerbs(date+"%H%z", local, true))
		}
		require.Equal(t, expected, names)
	}
}

func TestHourlyScheduleBuildsADayOf25HoursAfterItsEnd(t *testing.T) {
	start := parseInstant(t, "2027-10-30T00:00:00Z")
	schedule := api.Schedule{Cron: "5 * * * *", TimeZone: "Europe/Amsterdam", Partition: "%Y-%m-%d", Offset: api.Duration(-24 * time.Hour)}
	_, firstTicks := listBuilds(t, schedule, start, start.AddDate(0, 0, 3))
	require.Equal(t, parseInstant(t, "2027-10-31T23:05:00Z"), firstTicks["2027-10-31"])
}

func TestIntervalScheduleBuildsADayOf25HoursAfterItsEnd(t *testing.T) {
	start := parseInstant(t, "2027-10-30T00:00:00Z")
	schedule := api.Schedule{Cron: "@every 1h", TimeZone: "Europe/Amsterdam", Partition: "%Y-%m-%d", Offset: api.Duration(-24 * time.Hour)}
	_, firstTicks := listBuilds(t, schedule, start, start.AddDate(0, 0, 3))
	require.Equal(t, parseInstant(t, "2027-10-31T23:00:00Z"), firstTicks["2027-10-31"])
}

func TestInputWithAnOffsetLeavesTheTimeOfTheScheduleIntact(t *testing.T) {
	spec, err := compileYAML(t, timedSource, `inputs: ["a/{slot-1}"]`, `schedule: {cron: "@hourly", partition: "rollup/%Y-%m-%dT%H"}`)
	require.NoError(t, err)
	require.Equal(t, []string{"rollup/2027-01-08T09"}, listEventPaths(spec, "site/sensor/1", parseInstant(t, "2027-01-08T09:30:00Z")))
}

func TestEventHasEachTimeThatItsValueCanMean(t *testing.T) {
	spec, err := compileYAML(t, timedSource, `time: {variable: slot, format: "%Y", zone: Europe/Amsterdam}`)
	require.NoError(t, err)
	for value, expected := range map[string]string{
		`"2026-12-01T09-05:00"`: "2026-12-01T14:00:00Z", `"2026-12-01T09-0500"`: "2026-12-01T14:00:00Z", `"2026-12-01T09:30-05"`: "2026-12-01T14:30:00Z",
		`"20261201T0930-05"`: "2026-12-01T14:30:00Z", `"2026-12-01T09-30"`: "2026-12-01T08:30:00Z", `"2026-12-01T09-30-05"`: "2026-12-01T08:30:05Z",
		`"2026-12-01T09-05"`: "2026-12-01T08:05:00Z 2026-12-01T14:00:00Z", `"2026-10-25 02:30"`: "2026-10-25T00:30:00Z 2026-10-25T01:30:00Z",
		`"2026-03-29 02:30"`:  "2026-03-29T01:30:00Z",
		"1798761599999999999": "2026-12-31T23:59:59Z", "1798761599.999999999": "2026-12-31T23:59:59Z", "1.798761599999999999e18": "2026-12-31T23:59:59Z",
		"2026120109": "2026-12-01T08:00:00Z 2034-03-16T11:08:29Z", `"01/12/2026"`: "",
	} {
		instants, hasValue := spec.Sources[0].ListEventTimes([]byte(`{"at": ` + value + "}"))
		var texts []string
		for _, instant := range instants {
			texts = append(texts, instant.UTC().Format(time.RFC3339))
		}
		require.True(t, hasValue, value)
		require.Equal(t, expected, strings.Join(texts, " "), value)
	}
	for _, data := range []string{"", "[]", "{}", `{"at": null}`, `{"at": ""}`} {
		_, hasValue := spec.Sources[0].ListEventTimes([]byte(data))
		require.False(t, hasValue, data)
	}
}
