package jobspec

import (
	"encoding/json"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/kolvana/realmlog/api"
)

const timedSource = `sources: [{stream_prefix: sensor/, time_field: at}]`

// compileYAML compiles a new definition.
func compileYAML(t *testing.T, keys ...string) (*Spec, error) {
	job := api.Job{Name: "rollup", Partition: "rollup/{slot}", Command: []string{"true"}}
	require.NoError(t, yaml.Unmarshal([]byte(strings.Join(keys, "\n")), &job))
	return CompileNext(job, nil, "site")
}

func parseInstant(t *testing.T, text string) time.Time {
	instant, err := time.Parse(time.RFC3339, text)
	require.NoError(t, err)
	return instant
}

func TestDeclaredTimeSelectsOnePartition(t *testing.T) {
	for _, test := range []struct{ keys, instant, expected string }{
		{`format: "%Y-%m-%dT%H:%M", period: 15m`, "2027-01-08T09:07:00Z", "2027-01-08T09:00"},
		{`format: "%Y%m%d%H", period: 8h, start: "2027-01-01T06"`, "2027-01-08T05:59:59Z", "2027010722"},
		{`format: "%d.%m.%Y", period: 1w`, "2027-01-10T23:00:00Z", "04.01.2027"},
		{`format: "%Y-%m-%d", period: 1w, start: 2027-01-03`, "1999-01-02T00:00:00Z", "1998-12-27"},
		{`format: "%Y-%m-%d", start: 2027-01-01 06:00`, "2027-01-08T05:00:00Z", "2027-01-07"},
		{`format: "%Y-%m", period: 3mo, start: 2027-02`, "2027-01-31T00:00:00Z", "2026-11"},
		{`format: "%Y"`, "2027-12-31T23:59:59Z", "2027"},
		{`format: "%Y-%m-%d", zone: Pacific/Auckland`, "2027-01-08T11:00:00Z", "2027-01-09"},
		{`format: "%Y-%m-%dT%H%z", zone: Europe/Amsterdam`, "2026-10-25T01:30:00Z", "2026-10-25T02+0100"},
		{`format: "%Y-%m-%dT%H", period: 2h, zone: Europe/Amsterdam`, "2026-03-29T01:30:00Z", "2026-03-29T03"},
	} {
		spec, err := compileYAML(t, timedSource, "time: {variable: slot, "+test.keys+"}")
		require.NoError(t, err, test.keys)
		require.Equal(t, []string{"rollup/" + test.expected}, listEventPaths(spec, "site/sensor/1", parseInstant(t, test.instant)), test.keys)
		require.NoError(t, spec.CheckPath("rollup/"+test.expected), test.keys)
	}
}

func TestStartOfAPartitionIsTheInverseOfItsTime(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, zone := range []string{"UTC", "Europe/Amsterdam", "Australia/Lord_Howe", "America/Santiago", "Asia/Kathmandu"} {
		for _, keys := range []string{
			`format: "%Y-%m-%d/%H"`, `format: "%Y-%m-%d/%H%z"`, `format: "%Y%m%d/%H%M", period: 15m`, `format: "%Y%m%d/%H", period: 2h`,
			`format: "%Y/%m%d"`, `format: "%Y/%m%d", period: 1w`, `format: "%Y/%m", period: 3mo`,
		} {
			spec, err := compileYAML(t, `partition: "rollup/{a}/{b}"`, "time: {variable: a/b, zone: "+zone+", "+keys+"}")
			require.NoError(t, err)
			for range 300 {
				instant := time.Date(2026+random.IntN(3), time.Month(1+random.IntN(12)), 1, 0, 0, 0, 0, spec.clock.location)
				if _, change := instant.ZoneBounds(); !change.IsZero() && change.Year() < 2030 {
					instant = change
				}
				instant = instant.Add(time.Duration(random.IntN(6*3600)-3*3600) * time.Second)
				values := spec.scale.formatValues(instant)
				start, isPeriod := spec.scale.findStart(values)
				require.True(t, isPeriod, "%s, %s: %s gives %v", zone, keys, instant, values)
				require.False(t, start.After(instant), "%s, %s: %s gives %v, which starts at %s", zone, keys, instant, values, start)
			}
		}
	}
}

func TestScheduleOfADeclaredTimeBuildsEachPeriod(t *testing.T) {
	spec, err := compileYAML(t, `time: {variable: slot, format: "%Y-%m-%dT%H", period: 2h}`,
		`schedule: {cron: "5 */2 * * *", time_zone: Europe/Amsterdam, partition: "rollup/%Y-%m-%dT%H", offset: -2h}`)
	require.NoError(t, err)
	for _, day := range []string{"2026-03-28T00:00:00Z", "2026-10-24T00:00:00Z"} {
		start := parseInstant(t, day)
		var scheduled []string
		for _, tick := range spec.Ticks.ListDue(start, start.Add(72*time.Hour)) {
			names, err := spec.Ticks.ExpandPartitions("site", tick)
			require.NoError(t, err)
			scheduled = append(scheduled, names...)
		}
		for _, name := range scheduled {
			require.NoError(t, spec.CheckPath(strings.TrimPrefix(name, "site/")))
		}
		for instant := start; instant.Before(start.Add(48 * time.Hour)); instant = instant.Add(30 * time.Minute) {
			require.Contains(t, scheduled, "site/rollup/"+spec.scale.formatValues(instant)["slot"])
		}
	}
}

func TestInvalidTimeIsRefused(t *testing.T) {
	const schedule = "\n" + `schedule: {cron: "@hourly", partition: "rollup/%Y-%m-%dT%H"}`
	for keys, expected := range map[string]string{
		`{variable: hour, format: "%Y"}`:                                                         "time.variable",
		`{variable: slot}`:                                                                       "time.format",
		`{variable: slot, format: "YYYY-MM-DD"}`:                                                 "time.format",
		`{variable: slot, format: "%Y/%m"}`:                                                      "one part per variable",
		`{variable: slot, format: "%Y-%j"}`:                                                      "time.format",
		`{variable: slot, format: "%Y-%m-%d", period: 6h}`:                                       "multiple of the shortest unit",
		`{variable: slot, format: "%Y-%m", period: 30d}`:                                         "multiple of the shortest unit",
		`{variable: slot, format: "%Y-%m", period: hourly}`:                                      "time.period",
		`{variable: slot, format: "%Y-%m", start: 2027-01-15}`:                                   "must start with a month",
		`{variable: slot, format: "%Y-%m", zone: Holland}`:                                       "time.zone",
		`{variable: slot, format: "%Y-%m-%dT%H", zone: Asia/Tokyo}` + schedule:                   "`time_zone: Asia/Tokyo`",
		`{variable: slot, format: "%Y%m%d%H"}` + schedule:                                        "is not the start of a period",
		`{variable: slot, format: "%Y-%m-%dT%H", period: 6h, start: "2027-01-01T01"}` + schedule: "is not the start of a period",
	} {
		_, err := compileYAML(t, "time: "+keys)
		require.ErrorContains(t, err, expected, keys)
	}
}

func TestRegularScheduleIsConvertedToItsTime(t *testing.T) {
	for schedule, expected := range map[string]string{
		`cron: "5 * * * *", partition: "rollup/%Y-%m-%dT%H", offset: -1h`:          `format: "%Y-%m-%dT%H", period: 1h`,
		`cron: "*/15 * * * *", partition: "rollup/%Y%m%d-%H%M", offset: -15m`:      `format: "%Y%m%d-%H%M", period: 15m`,
		`cron: "@every 10s", partition: "rollup/%Y%m%d%H%M%S"`:                     `format: "%Y%m%d%H%M%S", period: 10s`,
		`cron: "@hourly", partition: "rollup/v11-%d.%m.%Y"`:                        `format: "v11-%d.%m.%Y", period: 1d`,
		`cron: "10 0 * * 1", partition: "rollup/%Y-%m-%d", offset: -168h`:          `format: "%Y-%m-%d", period: 7d`,
		`cron: "0 0 * * 0", partition: "rollup/%Y-%m-%d", offset: -168h`:           `format: "%Y-%m-%d", period: 7d, start: "2027-01-03T00:00:00"`,
		`cron: "@monthly", partition: "rollup/%Y-%m", offset: -24h`:                `format: "%Y-%m", period: 1mo`,
		`cron: "@monthly", partition: "rollup/%Y-%m-%d"`:                           `format: "%Y-%m-%d", period: 1mo`,
		`cron: "@daily", partition: "rollup/%Y-%m-%dT{00..23}", offset: -24h`:      `format: "%Y-%m-%dT%H", period: 1h`,
		`cron: "@daily", partition: "rollup/%Y-%m-%dT{06,14,22}", offset: -24h`:    `format: "%Y-%m-%dT%H", period: 8h, start: "2027-01-01T06:00:00"`,
		`cron: "@yearly", partition: "rollup/%Y-{01,04,07,10}"`:                    `format: "%Y-%m", period: 3mo`,
		`cron: "@hourly", partition: "rollup/%Y%m%d%H%z", time_zone: Europe/Paris`: `format: "%Y%m%d%H%z", period: 1h`,
	} {
		spec, err := compileYAML(t, timedSource, "schedule: {"+schedule+"}")
		require.NoError(t, err, schedule)
		key := spec.getTimes().scales[0].formatKey()
		require.Equal(t, `time: {variable: "slot", `+expected+"}", key, schedule)
		_, err = compileYAML(t, timedSource, "schedule: {"+schedule+"}", key)
		require.NoError(t, err, schedule)
	}
}

func TestAmbiguousScheduleIsRefusedWithTheKeyToAdd(t *testing.T) {
	for schedule, expected := range map[string]string{
		`cron: "0 1 * * 1-5", partition: "rollup/%Y-%m-%d"`:             `format: "%Y-%m-%d", period: 1d`,
		`cron: "*/15 6-18 * * *", partition: "rollup/%Y-%m-%dT%H:%M"`:   `format: "%Y-%m-%dT%H:%M", period: 15m`,
		`cron: "0 19 * * *", partition: "rollup/%Y-%m-%dT{06..18}"`:     `format: "%Y-%m-%dT%H", period: 1h`,
		`cron: "0 6,14,20 * * *", partition: "rollup/%Y-%m-%dT%H"`:      `format: "%Y-%m-%dT%H", period: 2h`,
		`cron: "0 0 1,15 * *", partition: "rollup/%Y-%m-%d"`:            `format: "%Y-%m-%d", period: 1d`,
		`cron: "@daily", partition: "rollup/%Y-%m-%dT{06,14,20}"`:       `format: "%Y-%m-%dT%H", period: 2h`,
		`cron: "0 0 * * 1", partition: "rollup/%Y-%m-%dT{00,06,12,18}"`: `format: "%Y-%m-%dT%H", period: 6h`,
	} {
		key := `time: {variable: "slot", ` + expected + "}"
		_, err := compileYAML(t, timedSource, "schedule: {"+schedule+"}")
		require.ErrorContains(t, err, "add `"+key+"`", schedule)
		_, err = compileYAML(t, timedSource, "schedule: {"+schedule+"}", key)
		require.NoError(t, err, schedule)
		_, err = compileYAML(t, "schedule: {"+schedule+"}")
		require.NoError(t, err, "a job without a time_field needs no time")
	}
}

func TestPartitionThatNoEventCouldSelectIsRefused(t *testing.T) {
	spec, err := compileYAML(t, `time: {variable: slot, format: "%Y-%m-%dT%H:%M", period: 15m, zone: Europe/Amsterdam}`)
	require.NoError(t, err)
	for _, value := range []string{"2027-01-08T09:07", "2027-01-08", "2027-02-30T09:00", "2027-03-28T02:15"} {
		require.ErrorContains(t, spec.CheckPath("rollup/"+value), "is not the start of a period", value)
	}
	spec, err = compileYAML(t, `partition: "rollup/{hour}"`, timedSource)
	require.NoError(t, err)
	require.NoError(t, spec.CheckPath("rollup/2027010809"))
	require.ErrorContains(t, spec.CheckPath("rollup/09"), `no late event would select "09"`)
}

func TestOrdinarySpellingsOfATimeAreRead(t *testing.T) {
	spec, err := compileYAML(t, timedSource, `time: {variable: slot, format: "%Y", zone: Europe/Amsterdam}`)
	require.NoError(t, err)
	readTime := func(value any) (time.Time, bool) {
		data, err := json.Marshal(map[string]any{"at": value})
		require.NoError(t, err)
		return readUnambiguousTime(t, spec, data)
	}
	expected := parseInstant(t, "2026-12-01T08:30:00Z")
	for _, value := range []any{
		"2026-12-01T08:30:00Z", "2026-12-01t14:00:00.25+05:30", "2026-12-01 09:30:00", "2026-12-01T09:30:00,5+0100", "2026-12-01T09:30+01:00",
		"2026-12-01 09:30", "2026-12-01 9:30", "2026/12/01 09:30:00", "2026-12-01 10:30:00+02", "2026-12-01 08:30:00 UTC", "20261201T083000Z",
		"20261201093000", "2026-12-01 03:30:00 -0500 EST", "2026-12-01T09:30:00+01:00[Europe/Paris]", " 2026-12-01_09-30-00 ",
		"Tue, 01 Dec 2026 08:30:00 GMT", "Tue, 01 Dec 2026 09:30:00 +0100",
		expected.Unix(), expected.UnixMilli(), expected.UnixNano(), "1796113800", "1796113800000.5", json.Number("1.7961138e9"),
	} {
		actual, isValid := readTime(value)
		require.True(t, isValid, value)
		require.Equal(t, expected, actual.UTC(), value)
	}
	instants, _ := spec.Sources[0].ListEventTimes([]byte(`{"at": 202612010930}`))
	require.Len(t, instants, 2, "202612010930 is a minute, and also a Unix time in milliseconds")
	require.Equal(t, []int64{expected.Unix(), 202612010}, []int64{instants[0].Unix(), instants[1].Unix()})
	for _, value := range []any{
		nil, true, "", "01/12/2026 09:30", "2026-12-01 09:30 EST", "2026-12-01 09:30 PM", "2026-13-01", "09:30", 46357.4, 0, -1796113800, []int{1},
	} {
		_, isValid := readTime(value)
		require.False(t, isValid, value)
	}
}

func TestOffsetCountsInTheZoneOfItsInput(t *testing.T) {
	const shiftKeys = `format: "%Y-%m-%dT%H", period: 8h, start: "2026-01-01T06", zone: Europe/Paris`
	for _, test := range []struct{ keys, template, value, expected string }{
		{"", "a/{hour-1}", "2026-03-29T03", "2026-03-29T01"},
		{"", "a/{hour+1}", "2026-03-29T01", "2026-03-29T03"},
		{"", "a/{hour-1}", "2026032903", "2026032901"},
		{"", "a/{hour-1}", "2026-10-25T03", "2026-10-25T02"},
		{"", "a/{hour-1}", "2026-10-25T02+0100", "2026-10-25T02+0200"},
		{"", "a/{hour-15}", "2026-03-29T03:00", "2026-03-29T01:45"},
		{"", "a/{{hour-2}..{hour}}", "2026-03-29T03", "2026-03-29T00 2026-03-29T01 2026-03-29T03"},
		{"", "utc/{hour-1}", "2026-03-29T03", "2026-03-29T02"},
		{"", "utc/{hour-1}@Europe/Paris", "2026-03-29T03", "2026-03-29T01"},
		{`format: "%d.%m.%Y"`, "a/{hour-1}", "01.03.2028", "29.02.2028"},
		{`format: "%Y-%m-%dT%H", zone: Europe/Paris`, "other/{hour-1}", "2026-03-29T03", "2026-03-29T01"},
		{shiftKeys, "a/{hour-8}", "2026-03-29T06", "2026-03-28T22"},
		{shiftKeys, "a/{hour-4}", "2026-03-29T06", "2026-03-29T01"},
		{shiftKeys, "a/{{hour+3}..{hour+7}}", "2026-03-28T22", "2026-03-29T01 2026-03-29T03 2026-03-29T04 2026-03-29T05"},
		{shiftKeys, "a/{hour-8}", "2026-10-25T06+0100", "2026-10-24T22+0200"},
	} {
		keys := []string{`partition: "delta/{hour}"`, "inputs: ['" + test.template + "']"}
		if test.keys != "" {
			keys = append(keys, "time: {variable: hour, "+test.keys+"}")
		}
		spec, err := compileYAML(t, keys...)
		require.NoError(t, err, test)
		inputs, err := newZonedScope(t, spec, test.value).ExpandInputs(spec.Inputs)
		require.NoError(t, err, test)
		directory, _, _ := strings.Cut(test.template, "/")
		require.Equal(t, test.expected, strings.ReplaceAll(strings.Join(inputs, " "), "site/"+directory+"/", ""), test)
	}
	spec, err := compileYAML(t, "inputs: ['a/2026-03-29T02@Europe/Paris']")
	require.NoError(t, err)
	_, err = newZonedScope(t, spec, "").ExpandInputs(spec.Inputs)
	require.ErrorContains(t, err, "only local times that its time zone skips")
}

func newZonedScope(t *testing.T, spec *Spec, hour string) InputScope {
	return InputScope{Job: spec, Realm: "site", Values: map[string]string{"hour": hour}, FindJob: func(name string) (*Spec, error) {
		directory := strings.Split(name, "/")[1]
		zone, found := map[string]string{"a": "Europe/Amsterdam", "utc": "UTC"}[directory]
		if !found {
			return nil, nil
		}
		return compileYAML(t, `partition: "`+directory+`/{hour}"`, `schedule: {cron: "@hourly", partition: "`+directory+`/%Y-%m-%dT%H", time_zone: `+zone+"}")
	}}
}

// readUnambiguousTime returns the time of an event, and requires that data has no second reading.
func readUnambiguousTime(t *testing.T, spec *Spec, data []byte) (_ time.Time, isValid bool) {
	instants, _ := spec.Sources[0].ListEventTimes(data)
	if len(instants) == 0 {
		return time.Time{}, false
	}
	require.Len(t, instants, 1, "%s", data)
	return instants[0], true
}
