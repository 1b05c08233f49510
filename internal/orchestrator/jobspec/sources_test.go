package jobspec

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

func compileJSON(t *testing.T, keys string) (*Spec, error) {
	job := api.Job{Name: "rollup", Partition: "rollup/{hour}", Command: []string{"true"}}
	require.NoError(t, json.Unmarshal([]byte("{"+keys+"}"), &job))
	return Compile(job)
}

// listEventPaths returns the partitions of an event of the job's first source. A variable with any value stays in braces.
func listEventPaths(spec *Spec, stream string, eventTime time.Time) (paths []string) {
	for _, streamValues := range spec.Sources[0].MatchStream("site", stream) {
		for _, values := range spec.Sources[0].ListAssignments(streamValues, eventTime) {
			path := spec.Partition
			for name, value := range values {
				path = strings.Replace(path, "{"+name+"}", value, 1)
			}
			paths = append(paths, path)
		}
	}
	slices.Sort(paths)
	return slices.Compact(paths)
}

func TestInvalidSourcesAndInputsAreRefused(t *testing.T) {
	for keys, expected := range map[string]string{
		`"sources": [{}]`:                                                                 "sources.0.stream_prefix",
		`"sources": [{"stream_prefix": "@hq/"}]`:                                          "starts with literal text",
		`"sources": [{"stream_prefix": "@site-[/sensor/"}]`:                               "realm name or a pattern",
		`"sources": [{"stream_prefix": "@{site}/sensor/"}]`:                               "{site} must be a variable",
		`"sources": [{"stream_prefix": "site-*/sensor/"}]`:                                "@site-*/sensor/",
		`"sources": [{"stream_prefix": "sensor/*"}]`:                                      "wildcard",
		`"sources": [{"stream_prefix": "sensor/{day}/"}]`:                                 "{day} must be a variable",
		`"sources": [{"stream_prefix": "s", "partition": "rollup/%H"}]`:                   "needs a time_field",
		`"sources": [{"stream_prefix": "s", "time_field": "t", "partition": "other/%H"}]`: "does not match",
		`"sources": [{"stream_prefix": "s", "time_field": "t"}], "partition": "a/{slot}"`: `time: {variable: "slot", format: "%Y-%m-%dT%H", period: 1h}`,
		`"optional_inputs": ["a"]`:                                                        "require each other",
		`"inputs": ["a/{day-1}"]`:                                                         "not a variable",
		`"inputs": ["@site-[/a"]`:                                                         "inputs.0",
		`"version": 2, "code_hash": "../a"`:                                               "code_hash",
	} {
		_, err := compileJSON(t, keys)
		require.ErrorContains(t, err, expected, keys)
	}
}

func TestTimeFieldSelectsThePartitionInTheZoneOfTheSchedule(t *testing.T) {
	spec, err := compileJSON(t, `"sources": [{"stream_prefix": "sensor/", "time_field": "at"}],
		"schedule": {"cron": "@hourly", "time_zone": "Europe/Amsterdam", "partition": "rollup/%Y%m%d%H", "offset": "-1h"}`)
	require.NoError(t, err)
	for _, value := range []string{`"2025-06-02T07:30:00.5Z"`, `"2025-06-02 09:30:00"`, `"2025-06-02T08:30:00+0100"`, "1748849400", "1748849400000", "1748849400000000000"} {
		eventTime, isValid := readUnambiguousTime(t, spec, []byte(`{"at": `+value+"}"))
		require.True(t, isValid, value)
		names := listEventPaths(spec, "site/sensor/1", eventTime)
		require.Equal(t, []string{"rollup/2025060209"}, names, value)
	}
	for _, data := range []string{"", "[]", `{"at": null}`, `{"at": "06/02/2025"}`} {
		_, isValid := readUnambiguousTime(t, spec, []byte(data))
		require.False(t, isValid, data)
	}
	since := spec.Sources[0].NewFilter("site", map[string]string{"hour": "2025060209"}).Since
	require.Equal(t, time.Date(2025, 6, 2, 7, 0, 0, 0, time.UTC), since.UTC())
}

func TestRelativeInputCountsInTheUnitOfItsValue(t *testing.T) {
	for value, expected := range map[string]string{"2028-03-01": "2028-02-29", "2027-01": "2026-12", "2027-01-01T00": "2026-12-31T23", "10": "9", "010": "009", "0": "", "north": ""} {
		inputs, err := InputScope{Realm: "site", Values: map[string]string{"n": value}}.ExpandInputs([]string{"a/{n-1}"})
		if expected == "" {
			require.ErrorContains(t, err, "{n-1} has no value")
		} else {
			require.Equal(t, []string{"site/a/" + expected}, inputs)
		}
	}
}

func TestRemoteInputMatchesOnlyThePartitionsOfItsTemplate(t *testing.T) {
	for _, test := range []struct{ template, matching, other string }{
		{"@hq/model", "hq/model", "hq/model-2"},
		{"@hq/a.b/{day}", "hq/a.b/20270101", "hq/a-b/20270101"},
		{"@hq/model/{day-1}", "hq/model/2027-01-01", "hq/model/2027-01-01/private"},
		{"@hq/{north,south}/{day}", "hq/south/20270101", "hq/salaries/20270101"},
		{"@hq/a/{day}T{00..11}", "hq/a/2027-01-01T11", "hq/a/2027-01-01T12"},
		{"@hq/a/{day}T{00..23}%z@Europe/Amsterdam", "hq/a/2027-01-01T11+0100", "hq/a/2027-01-01T11"},
		{"@hq/a/{{day-6}..{day}}", "hq/a/2027-01-01", "hq/a/private"},
		{"@h*/a/{day}", "hq/a/20270101", "site/a/20270101"},
		{"@{hq,lab}/a", "lab/a", "site/a"},
		{"@hq/plan/{day}", "hq/plan/20270101", "hq/plan/site-02"},
		{"@hq/plan/{site}", "hq/plan/site-01", "hq/plan/site-02"},
		{"@hq/plan/{site}", "hq/plan/site-01", "hq/plan/0042"},
		{"@hq/plan/{site}-{day}", "hq/plan/site-01-2027-01-01", "hq/plan/site-011-2027-01-01"},
	} {
		spec, err := Compile(api.Job{Name: "a", Partition: "a/{day}/{site}", Command: []string{"true"}, Inputs: []string{test.template, test.other}})
		require.NoError(t, err)
		require.True(t, spec.DeclaresRemoteInput("site-01", test.matching), test)
		require.False(t, spec.DeclaresRemoteInput("site-01", test.other), test)
	}
}

func TestSourceWithAVariableUsesTheTimeFormatOfTheSchedule(t *testing.T) {
	spec, err := compileJSON(t, `"partition": "rollup/{zone}/{hour}", "sources": [{"stream_prefix": "sensor/{zone}/", "time_field": "at"}],
		"schedule": {"cron": "@hourly", "time_zone": "Europe/Amsterdam", "partition": "rollup/{north,south}/%Y-%m-%dT%H%z"}`)
	require.NoError(t, err)
	names := listEventPaths(spec, "site/sensor/east/1", time.Date(2025, 6, 2, 7, 30, 0, 0, time.UTC))
	require.Equal(t, []string{"rollup/east/2025-06-02T09+0200"}, names)
}

func TestRangeWithAVariableAndAConstantBoundIsValid(t *testing.T) {
	for _, keys := range []string{
		`"inputs": ["a/{2031-03-01..{hour}}"]`, `"inputs": ["a/{{hour}..2026-12-31}"]`, `"inputs": ["a/{2031-03-01..{hour-1}}"]`,
		`"inputs": ["a/{2031-03-01T00..{hour}T23}"]`, `"inputs": ["a/{500..{hour}}"]`,
		`"schedule": {"cron": "@daily", "partition": "rollup/{2031-03-01..%Y-%m-%d}", "offset": "-24h"}`,
		`"schedule": {"cron": "@daily", "partition": "rollup/{%Y-%m-%d..2026-12-31}"}`,
		`"schedule": {"cron": "@hourly", "partition": "rollup/{06..%H}"}`,
	} {
		_, err := compileJSON(t, keys)
		require.NoError(t, err, keys)
	}
	_, err := compileJSON(t, `"inputs": ["a/{hour}/{2031-03-02..2031-03-01}"]`)
	require.ErrorContains(t, err, "ends before it starts")
}

func TestEventBetweenTwoTicksSelectsThePartitionOfItsPeriod(t *testing.T) {
	for schedule, expected := range map[string][]string{
		`"cron": "*/15 * * * *", "partition": "rollup/%H:%M", "offset": "-15m"`: {"rollup/09:00", "rollup/09:07"},
		`"cron": "0 */2 * * *", "partition": "rollup/%H", "offset": "-2h"`:      {"rollup/08", "rollup/09"},
		`"cron": "10 * * * *", "partition": "rollup/%H", "offset": "-1h"`:       {"rollup/09"},
		`"cron": "5 * * * *", "partition": "rollup/%H", "offset": "-1h"`:        {"rollup/09"},
	} {
		spec, err := compileJSON(t, `"sources": [{"stream_prefix": "sensor/", "time_field": "at"}], "schedule": {`+schedule+`}`)
		require.NoError(t, err)
		for _, value := range []string{`"2025-06-02t09:07:00z"`, `"1748855220"`, `"1748855220000.5"`} {
			eventTime, isValid := readUnambiguousTime(t, spec, []byte(`{"at": `+value+"}"))
			require.True(t, isValid, value)
			names := listEventPaths(spec, "site/sensor/1", eventTime)
			require.Equal(t, expected, names, schedule)
		}
	}
}

func TestEventSelectsItsOwnHourIfTheScheduleHasConstantHours(t *testing.T) {
	for _, test := range []struct{ prefix, hours, expected string }{
		{"meter/{meter}/", "{06..18}", "north/2027-01-05T21"},
		{"meter/{meter}/", "{06..18}", "north/2027-01-05T18"},
		{"meter/{meter}/", "06", "north/2027-01-05T06"},
		{"meter/{meter}/", "06", "north/2027-01-05T21"},
		{"meter/{meter}/", "{06..18}%z", "north/2027-01-05T21+0000"},
		{"meter/", "{06..18}", "{meter}/2027-01-05T21"},
	} {
		spec, err := compileJSON(t, `"partition": "rollup/{meter}/{hour}", "sources": [{"stream_prefix": "`+test.prefix+`", "time_field": "at"}],
			"schedule": {"cron": "0 19 * * *", "time_zone": "Europe/London", "partition": "rollup/{north,south}/%Y-%m-%dT`+test.hours+`"}`)
		require.NoError(t, err)
		eventTime := time.Date(2027, 1, 5, 21, 30, 0, 0, time.UTC)
		names := listEventPaths(spec, "site/meter/north/power", eventTime)
		require.Contains(t, names, "rollup/"+test.expected, test)
	}
}

func TestEventSelectsItsUnscheduledPartitionInTheFormatOfTheSchedule(t *testing.T) {
	for _, test := range []struct{ pattern, scheduled, expected string }{
		{"{hour}", "%Y%m%d{06..18}", "2027011504"},
		{"{slot}", "%Y%m%d{06,18}", "2027011504"},
		{"{slot}", "%Y%m%dT0600", "20270115T0400"},
		{"{slot}", "%Y%m%dT0600", "20270115T0600"},
		{"{slot}", "{%Y%m%d06..%Y%m%d18}", "2027011504"},
		{"{slot}", "{%Y%m%d06..%Y%m%d18}", "2027011506"},
		{"{slot}", "{%Y-%m-%dT06..%Y-%m-%dT18}", "2027-01-15T04"},
		{"{hour}", "%Y%m%d{06..18}", "2027-01-15T04"},
		{"{hour}", "%Y-%m-%d", "2027-01-15T04"},
		{"{day}/{hour}", "%Y-%m-%d/{6..18}", "2027-01-15/{hour}"},
		{"v2/{hour}/{shard}/{day}", "v2/{06..18}/{01..02}/%Y%m%d", "v2/{hour}/{shard}/20270115"},
		{"{slot}", "{a,b}-%Y%m%d", "b-20270115"},
		{"{day}", "%Y%m{01..07}", "20270115"},
		{"{minute}", "%Y%m%d%H{00..15}", "202701150430"},
	} {
		spec, err := compileJSON(t, `"partition": "rollup/{meter}/`+test.pattern+`", "sources": [{"stream_prefix": "meter/{meter}/", "time_field": "at"}],
			"schedule": {"cron": "0 19 * * *", "partition": "rollup/{north,south}/`+test.scheduled+`"}`)
		require.NoError(t, err, test)
		eventTime := time.Date(2027, 1, 15, 4, 30, 0, 0, time.UTC)
		names := listEventPaths(spec, "site/meter/north/power", eventTime)
		require.Contains(t, names, "rollup/north/"+test.expected, test)
		if !strings.Contains(test.expected, "{") {
			require.NoError(t, spec.CheckPath("rollup/north/"+test.expected), test)
		}
		for _, name := range names {
			require.Contains(t, name, "rollup/north/", test)
		}
	}
}

func TestEventNextToADaylightSavingChangeSelectsThePartitionOfItsPeriod(t *testing.T) {
	for schedule, expectedByTime := range map[string]map[string]string{
		`"cron": "10 0 * * 1", "partition": "rollup/%Y-%m-%d", "offset": "-168h"`: {
			"2026-03-22T12:00:00Z": "2026-03-16", "2026-03-22T22:59:00Z": "2026-03-16", "2026-03-24T00:00:00Z": "2026-03-23", "2026-03-29T12:00:00Z": "2026-03-23",
			"2026-03-29T21:59:00Z": "2026-03-23", "2026-10-18T21:59:00Z": "2026-10-12", "2026-10-25T12:00:00Z": "2026-10-19", "2026-10-25T22:59:00Z": "2026-10-19",
		},
		`"cron": "5 */6 * * *", "partition": "rollup/%Y-%m-%dT%H", "offset": "-6h"`: {
			"2026-03-28T22:30:00Z": "2026-03-28T18", "2026-03-29T00:30:00Z": "2026-03-29T00", "2026-03-29T02:30:00Z": "2026-03-29T00", "2026-03-29T05:30:00Z": "2026-03-29T06",
			"2026-10-24T21:30:00Z": "2026-10-24T18", "2026-10-24T23:01:00Z": "2026-10-25T00", "2026-10-25T01:30:00Z": "2026-10-25T00", "2026-10-25T04:59:00Z": "2026-10-25T00",
		},
		`"cron": "*/15 6-18 * * *", "partition": "rollup/%Y-%m-%dT%H:%M", "offset": "-24h"`: {
			"2026-03-28T08:07:00Z": "2026-03-28T09:00", "2026-10-24T07:07:00Z": "2026-10-24T09:00",
		},
	} {
		spec, err := compileJSON(t, `"sources": [{"stream_prefix": "sensor/", "time_field": "at"}], "schedule": {"time_zone": "Europe/Amsterdam", `+schedule+`}`)
		require.NoError(t, err)
		for text, expected := range expectedByTime {
			eventTime, err := time.Parse(time.RFC3339, text)
			require.NoError(t, err)
			names := listEventPaths(spec, "site/sensor/1", eventTime)
			require.Contains(t, names, "rollup/"+expected, text)
		}
	}
}

func TestFilterOfAPartitionStartsAtItsTimeInEveryFormat(t *testing.T) {
	for _, test := range []struct{ pattern, template, path, expected string }{
		{"{hour}", "%Y%m%d%H", "2027010916", "2027-01-09T15:00:00Z"},
		{"{hour}", "%Y%m%d%H", "2026102502", "2026-10-25T00:00:00Z"},
		{"{hour}", "%Y%m%dT%H%z", "20270109T16+0100", "2027-01-09T15:00:00Z"},
		{"{year}/{month}/{day}", "%Y/%m/%d", "2027/01/09", "2027-01-08T23:00:00Z"},
		{"{meter}/{day}", "{north,south}/%d.%m.%Y", "east/09.01.2027", "2027-01-08T23:00:00Z"},
		{"{hour}", "%Y%m%d{06..18}", "2027010921", "2027-01-09T20:00:00Z"},
		{"{hour}", "%H", "16", "0001-01-01T00:00:00Z"},
		{"{hour}", "%Y%m%d%H", "other", "0001-01-01T00:00:00Z"},
		{"{hour}", "{1,2}%Y%m{01..28}", "120270109", "0001-01-01T00:00:00Z"},
	} {
		spec, err := compileJSON(t, `"partition": "rollup/`+test.pattern+`", "sources": [{"stream_prefix": "meter/", "time_field": "at"}],
			"schedule": {"cron": "@hourly", "time_zone": "Europe/Amsterdam", "partition": "rollup/`+test.template+`"}`)
		require.NoError(t, err, test)
		values, matches := spec.Pattern.Match("rollup/" + test.path)
		require.True(t, matches, test)
		require.Equal(t, test.expected, spec.Sources[0].NewFilter("site", values).Since.UTC().Format(time.RFC3339), test)
	}
}

func TestEventSelectsItsPartitionInTheCompactFormatsOfItsVariable(t *testing.T) {
	eventTime := time.Date(2027, 1, 9, 16, 30, 0, 0, time.UTC)
	for variable, values := range map[string][]string{
		"month": {"2027-01", "202701"}, "day": {"2027-01-09", "20270109"},
		"hour": {"2027-01-09T16", "2027010916", "20270109T16"}, "minute": {"2027-01-09T16:30", "202701091630", "20270109T1630"},
	} {
		spec, err := compileJSON(t, `"partition": "rollup/{meter}/{`+variable+`}", "sources": [{"stream_prefix": "meter/{meter}/", "time_field": "at"}]`)
		require.NoError(t, err)
		source := spec.Sources[0]
		names := listEventPaths(spec, "site/meter/a/1", eventTime)
		for _, value := range values {
			require.Contains(t, names, "rollup/a/"+value)
			filter := source.NewFilter("site", map[string]string{"meter": "a", variable: value})
			require.Equal(t, source.NewFilter("site", map[string]string{"meter": "a", variable: values[0]}).Since.UTC(), filter.Since.UTC(), value)
		}
	}
}

func TestDeclaredTimeVariableOfARemoteInputMatchesAnyTime(t *testing.T) {
	job := api.Job{Name: "a", Partition: "a/{week}", Command: []string{"true"}, Inputs: []string{"@hq/model/{week}"}}
	for _, declared := range []*api.JobTime{nil, {Variable: "week", Format: "%Y-%m-%d", Period: "1w"}} {
		job.Time = declared
		spec, err := Compile(job)
		require.NoError(t, err)
		require.Equal(t, declared != nil, spec.DeclaresRemoteInput("site", "hq/model/2027-01-04"))
	}
}
