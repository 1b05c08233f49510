package jobfile

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

const validFile = `jobs:
  - name: forecast
    partition: "forecast/{day}"
    command: ["python3", "/opt/jobs/forecast.py", 007, 1.50]
    timeout: 30m
`

func TestFileGivesOneResultHoweverItIsSaved(t *testing.T) {
	expected := []api.Job{{
		Name: "forecast", Partition: "forecast/{day}", Command: []string{"python3", "/opt/jobs/forecast.py", "007", "1.50"}, Timeout: api.Duration(30 * time.Minute),
	}}
	for _, content := range []string{
		validFile, "\ufeff" + validFile, strings.ReplaceAll(validFile, "\n", " \r\n\r\n"), strings.TrimSpace(validFile), "# title\n---\n" + validFile + "---\n",
	} {
		jobs, err := Parse("jobs.yaml", []byte(content))
		require.NoError(t, err)
		require.Equal(t, expected, jobs)
	}
}

func TestAnchorsAndFurtherDocumentsAreRead(t *testing.T) {
	jobs, err := Parse("jobs.yaml", []byte(validFile+"---\njobs:\n- &a {name: a, partition: a, command: [x]}\n- {<<: *a, name: b, partition: b}\n"))
	require.NoError(t, err)
	require.Equal(t, api.Job{Name: "b", Partition: "b", Command: []string{"x"}}, jobs[2])
}

func TestInvalidFileIsRefusedWithItsLine(t *testing.T) {
	const schedule = "    schedule:\n      partition: forecast/%Y\n"
	for addition, expected := range map[string]string{
		"    retries: 3":                    `:6: unknown key "retries"`,
		"    timeout: 1h":                   `:6: mapping key "timeout" already defined`,
		"    retry_backoff: 30":             `:6: retry_backoff: duration "30"`,
		"    max_attempts: 1.5":             `:6: max_attempts: "1.5"`,
		"    max_attempts: -1":              `:6: job "forecast": max_attempts: -1 is negative`,
		"    labels: [a, ~]":                `:6: labels has a null item`,
		"    inputs:\n    - a\n    - a/{n}": `:8: job "forecast": inputs.1: "a/{n}" uses {n}`,
		"    inputs: [../a]":                `:6: job "forecast": inputs.0:`,
		"    realms: ['[']":                 `:6: job "forecast": realms.0:`,
		"    env:\n      REALMLOG_X: a":     `:7: job "forecast": env.REALMLOG_X:`,

		schedule + "      cron: 61 * * * *":                         `:8: job "forecast": schedule.cron: "61 * * * *" is not a cron expression`,
		schedule + "      cron: 0 0 30 2 *":                         `:8: job "forecast": schedule.cron: "0 0 30 2 *" never fires`,
		schedule + "      cron: '@daily'\n      time_zone: Holland": `:9: job "forecast": schedule.time_zone:`,
		schedule + "      zone: UTC":                                `:8: unknown key "zone"`,
		"    schedule: {cron: '@daily', partition: other/%Y}":       `:6: job "forecast": schedule.partition:`,

		"  - name: b\n    command: [x]\n    partition: '{kind}/today'": `:8: job "b": partition: pattern "{kind}/today" overlaps pattern "forecast/{day}"`,
		"  - name: forecast\n    command: [x]\n    partition: b":       `:6: job "forecast": name: the name is used twice`,
		"  - name: b\n    partition: b\n    command: echo hello":       `:8: command must be a list`,
		"  - name: b\n    partition: b":                                `:6: job "b": command:`,
	} {
		_, err := Parse("jobs.yaml", []byte(validFile+addition))
		require.ErrorContains(t, err, "jobs.yaml"+expected)
	}
	_, err := Parse("jobs.yaml", nil)
	require.ErrorContains(t, err, "at least one job")
}

func TestEqualPatternsAreAllowedForDisjointRealms(t *testing.T) {
	const other = "    realms: ['site-0[1-5]']\n  - {name: b, command: [x], partition: 'forecast/{day}', realms: "
	_, err := Parse("jobs.yaml", []byte(validFile+other+"[hq, 'site-1*']}"))
	require.NoError(t, err)
	_, err = Parse("jobs.yaml", []byte(validFile+other+"['*-05']}"))
	require.ErrorContains(t, err, "overlaps")
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(validFile + "    inputs: ['@hq/a/{day}T{00..23}']\n    schedule: {cron: '5 * * * *', partition: forecast/%Y, time_zone: UTC}\n"))
	f.Add([]byte("jobs: &a [{<<: *a}]"))
	f.Fuzz(func(t *testing.T, content []byte) {
		jobs, err := Parse("jobs.yaml", content)
		require.Equal(t, err == nil, len(jobs) > 0)
	})
}

func TestZeroIsNotReadAsTheDefault(t *testing.T) {
	for addition, expected := range map[string]string{
		"    max_attempts: 0":   ":6: max_attempts must not be 0",
		"    retry_backoff: 0s": ":6: retry_backoff must not be 0",
		"    rebuild_delay: 0s": ":6: rebuild_delay must not be 0",
		"    schedule:\n      cron: '@daily'\n      partition: forecast/%d\n      catch_up: 0": ":9: schedule.catch_up must not be 0",
	} {
		_, err := Parse("jobs.yaml", []byte(validFile+addition))
		require.ErrorContains(t, err, "jobs.yaml"+expected)
	}
}
