package jobspec

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

func compileTicks(t *testing.T, schedule api.Schedule) *Ticks {
	schedule.Partition = "a/%m-%dT%H:%M%z"
	spec, err := Compile(api.Job{Name: "a", Partition: "a/{time}", Command: []string{"true"}, Schedule: &schedule})
	require.NoError(t, err)
	return spec.Ticks
}

func TestTicksAroundDaylightSavingChanges(t *testing.T) {
	for _, test := range []struct {
		cron, zone, after string
		offset            time.Duration
		expected          string
	}{
		{"30 2 * * *", "Europe/Amsterdam", "2027-03-27 00:00:00", 0, "03-27T02:30+0100 03-28T03:30+0200 03-29T02:30+0200"},
		{"30 2,3 * * *", "Europe/Amsterdam", "2027-03-28 01:10:00", 0, "03-28T03:30+0200 03-29T02:30+0200"},
		{"30 2 * * *", "Europe/Amsterdam", "2027-10-30 00:00:00", 0, "10-30T02:30+0200 10-31T02:30+0200 11-01T02:30+0100"},
		{"@hourly", "Europe/Amsterdam", "2027-03-27 23:30:00", 0, "03-28T01:00+0100 03-28T03:00+0200 03-28T04:00+0200"},
		{"*/30 * * * *", "America/New_York", "2027-11-07 04:45:00", 0, "11-07T01:00-0400 11-07T01:30-0400 11-07T01:00-0500 11-07T01:30-0500 11-07T02:00-0500"},
		{"@daily", "Europe/Amsterdam", "2027-03-27 12:00:00", -24 * time.Hour, "03-27T00:00+0100 03-28T00:00+0100 03-29T00:00+0200"},
		{"@daily", "America/Santiago", "2027-09-04 00:00:00", -time.Hour, "09-03T23:00-0400 09-04T23:00-0400 09-05T23:00-0300"},
		{"30 2 * * *", "Europe/Amsterdam", "2027-03-27 00:00:00", -3 * time.Hour, "03-26T23:30+0100 03-27T23:30+0100 03-28T23:30+0200"},
		{"15,40 2 * * *", "Australia/Lord_Howe", "2027-10-02 12:00:00", 0, "10-03T02:40+1100 10-03T02:45+1100 10-04T02:15+1100"},
		{"15,40 * * * *", "Australia/Lord_Howe", "2027-04-03 14:00:00", 0, "04-04T01:15+1100 04-04T01:40+1100 04-04T01:40+1030 04-04T02:15+1030"},
		{"0 0 13 * FRI", "", "2027-01-07 00:00:00", 0, "01-08T00:00+0000 01-13T00:00+0000 01-15T00:00+0000"},
		{"@every 20m", "", "2027-01-07 00:07:00", -time.Hour, "01-06T23:20+0000 01-06T23:40+0000"},
	} {
		ticks := compileTicks(t, api.Schedule{Cron: test.cron, TimeZone: test.zone, Offset: api.Duration(test.offset)})
		tick, err := time.Parse(time.DateTime, test.after)
		require.NoError(t, err)
		for expected := range strings.FieldsSeq(test.expected) {
			tick = ticks.FindNext(tick)
			names, err := ticks.ExpandPartitions("s", tick)
			require.NoError(t, err)
			require.Equal(t, []string{"s/a/" + expected}, names, test.cron)
		}
	}
}

func TestDueTicksDoNotDependOnWhenTheSchedulerLooks(t *testing.T) {
	start := time.Date(2027, time.January, 1, 12, 10, 0, 0, time.UTC)
	end := start.AddDate(1, 0, 0)
	for _, zone := range []string{"Europe/Amsterdam", "America/Santiago", "Pacific/Auckland"} {
		for expression, expectedCount := range map[string]int{"30 2 * * *": 365, "@daily": 365, "30 23 * * *": 365, "@hourly": 8760} {
			ticks := compileTicks(t, api.Schedule{Cron: expression, TimeZone: zone, CatchUp: 10_000})
			fired := []time.Time{start}
			for now := start; !now.After(end); now = now.Add(73 * time.Minute) {
				fired = append(fired, ticks.ListDue(fired[len(fired)-1], now)...)
			}
			require.Len(t, fired[1:], expectedCount, "%s in %s", expression, zone)
			require.Equal(t, fired[1:], ticks.ListDue(start, end))
		}
	}
}

func TestCatchUpAfterALongOutageIsBounded(t *testing.T) {
	now := time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)
	due := compileTicks(t, api.Schedule{Cron: "* * * * * *"}).ListDue(now.AddDate(-50, 0, 0), now)
	require.Len(t, due, defaultCatchUp)
	require.Equal(t, now, due[defaultCatchUp-1])
}

func TestInputsExpandVariablesRangesAndRealms(t *testing.T) {
	spec, err := Compile(api.Job{Name: "a", Partition: "a/{first}/{last}", Command: []string{"true"}, Inputs: []string{"b/{{first}..{last}}", "@site-{01..02}/c/{last}"}})
	require.NoError(t, err)
	inputs, err := InputScope{Realm: "hq", Values: map[string]string{"first": "2027-01-31", "last": "2027-02-01"}}.ExpandInputs(spec.Inputs)
	require.NoError(t, err)
	require.Equal(t, []string{"hq/b/2027-01-31", "hq/b/2027-02-01", "site-01/c/2027-02-01", "site-02/c/2027-02-01"}, inputs)
}

func TestRetryDelayDoublesUpToItsBound(t *testing.T) {
	for attempt, expected := range map[int]time.Duration{1: time.Second, 4: 8 * time.Second, 1000: maxDoubledBackoff} {
		delay, retries := ComputeRetryDelay(&api.Job{MaxAttempts: 1000}, attempt)
		require.Equal(t, expected, delay)
		require.Equal(t, attempt < 1000, retries)
	}
}
