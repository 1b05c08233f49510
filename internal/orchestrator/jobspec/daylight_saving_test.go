package jobspec

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
	"github.com/kolvana/realmlog/internal/orchestrator/timezone"
)

// listBuilds returns the partitions of the ticks in (start, end], in the order of their first ticks, and those ticks.
func listBuilds(t *testing.T, schedule api.Schedule, start, end time.Time) (names []string, firstTicks map[string]time.Time) {
	spec, err := Compile(api.Job{Name: "a", Partition: "{time}", Command: []string{"true"}, Schedule: &schedule})
	require.NoError(t, err)
	firstTicks = make(map[string]time.Time)
	for tick := spec.Ticks.FindNext(start); !tick.After(end); tick = spec.Ticks.FindNext(tick) {
		expanded, err := spec.Ticks.ExpandPartitions("s", tick)
		require.NoError(t, err)
		for _, name := range expanded {
			name = strings.TrimPrefix(name, "s/")
			if firstTicks[name].IsZero() {
				names, firstTicks[name] = append(names, name), tick
			}
		}
	}
	return names, firstTicks
}

func TestOffsetsAcrossDaylightSavingChanges(t *testing.T) {
	spring, autumn := time.Date(2027, time.March, 27, 23, 30, 0, 0, time.UTC), time.Date(2027, time.October, 30, 22, 30, 0, 0, time.UTC)
	for _, test := range []struct {
		cron, path string
		hours      int
		start      time.Time
		expected   string
	}{
		{"5 1-5 * * *", "%H", -1, spring, "00 01 03 04"},
		{"5 1-5 * * *", "%H", -1, autumn, "00 01 02 03 04"},
		{"5 1-5 * * *", "%H%z", -1, autumn, "00+0200 01+0200 02+0200 02+0100 03+0100 04+0100"},
		{"5 1-5 * * *", "%dT%H", -24, spring, "27T01 27T02 27T03 27T04 27T05"},
		{"0 */2 * * *", "%H", -2, spring, "00 01 04 06"},
		{"0 */2 * * *", "%H", -2, autumn, "00 02 04"},
		{"0 */6 * * *", "%dT%H", -6, spring, "28T00"},
		{"0 6 * * *", "%Y-%m-%dT{01..03}%z", 0, spring, "2027-03-28T01+0100 2027-03-28T03+0200"},
	} {
		schedule := api.Schedule{Cron: test.cron, TimeZone: "Europe/Amsterdam", Partition: test.path, Offset: api.Duration(time.Duration(test.hours) * time.Hour)}
		names, _ := listBuilds(t, schedule, test.start, test.start.Add(7*time.Hour))
		require.Equal(t, test.expected, strings.Join(names, " "), "%+v", schedule)
	}
}

// visitZoneChanges calls visit for the day of each change of offset from 2000 to 2045, in every zone with distinct changes.
func visitZoneChanges(t *testing.T, visit func(location *time.Location, day time.Time, shift time.Duration)) {
	visited := make(map[string]bool)
	for _, zone := range timezone.ListNames() {
		location, err := timezone.Load(zone)
		require.NoError(t, err)
		for day := time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC); day.Year() <= 2045; day = day.AddDate(0, 0, 14) {
			before, after := timezone.ReadOffset(location, day), timezone.ReadOffset(location, day.AddDate(0, 0, 14))
			if before == after {
				continue
			}
			_, change := day.In(location).ZoneBounds()
			key := fmt.Sprint(change.Year() > 2025, change.Format(time.TimeOnly), before, after)
			if !visited[key] {
				visited[key] = true
				visit(location, change.UTC().Truncate(24*time.Hour), after-before)
			}
		}
	}
	require.Greater(t, len(visited), 150)
}

// listLocalHours returns the names of the local hours in [start, end) by sampling the clock, and the end of each.
func listLocalHours(location *time.Location, layout string, start, end time.Time) (names []string, ends map[string]time.Time) {
	const resolution = 15 * time.Minute
	ends = make(map[string]time.Time)
	for instant := start; instant.Before(end); instant = instant.Add(resolution) {
		name := instant.In(location).Format(layout)
		if ends[name].IsZero() {
			names = append(names, name)
		}
		ends[name] = instant.Add(resolution)
	}
	return names, ends
}

var hourLayouts = map[string]string{"": "2006-01-02T15", "%z": "2006-01-02T15-0700"}

func TestSplitHourIsBuiltByTheFirstTickAfterItsEnd(t *testing.T) {
	start := time.Date(2027, time.April, 3, 0, 0, 0, 0, time.UTC)
	schedule := api.Schedule{Cron: "5 3 * * *", TimeZone: "Pacific/Chatham", Partition: "%dT%H", Offset: api.Duration(-time.Hour)}
	names, firstTicks := listBuilds(t, schedule, start, start.AddDate(0, 0, 3))
	require.ElementsMatch(t, []string{"04T02", "05T02", "06T02"}, names)
	require.Equal(t, firstTicks["05T02"], firstTicks["04T02"])
}

func TestEveryLocalHourIsBuiltAfterItHasEndedInEveryZone(t *testing.T) {
	t.Parallel()
	visitZoneChanges(t, func(location *time.Location, day time.Time, shift time.Duration) {
		if _, change := day.Add(-time.Second).In(location).ZoneBounds(); day.Year() < 2025 && (change.Minute() != 0 || shift%time.Hour != 0) {
			return // No zone still splits an hour in these ways.
		}
		for suffix, layout := range hourLayouts {
			_, ends := listLocalHours(location, layout, day.AddDate(0, 0, -4), day.AddDate(0, 0, 5))
			expected, _ := listLocalHours(location, layout, day.Add(-6*time.Hour), day.Add(30*time.Hour))
			for _, offset := range []time.Duration{-time.Hour, -3 * time.Hour, -24 * time.Hour} {
				for _, cron := range []string{"5 * * * *", "5 0-15,17-23 * * *", "50 * * * *"} {
					schedule := api.Schedule{Cron: cron, TimeZone: location.String(), Partition: "%Y-%m-%dT%H" + suffix, Offset: api.Duration(offset)}
					names, firstTicks := listBuilds(t, schedule, day.AddDate(0, 0, -1), day.AddDate(0, 0, 3))
					for _, name := range names {
						require.False(t, ends[name].IsZero() || firstTicks[name].Before(ends[name]), "%+v builds %s at %v", schedule, name, firstTicks[name])
					}
					omittedHour := fmt.Sprintf("T%02d", (16+24+offset/time.Hour)%24)
					for _, name := range expected {
						require.True(t, !firstTicks[name].IsZero() || strings.Contains(name, omittedHour), "%+v never builds %s", schedule, name)
					}
				}
			}
		}
	})
}

func TestDailyScheduleBuildsEveryLocalDayInEveryZone(t *testing.T) {
	t.Parallel()
	visitZoneChanges(t, func(location *time.Location, day time.Time, _ time.Duration) {
		for hour := range 4 {
			for _, offset := range []time.Duration{-24 * time.Hour, -time.Duration(hour+1) * time.Hour} {
				schedule := api.Schedule{Cron: fmt.Sprintf("30 %d * * *", hour), TimeZone: location.String(), Partition: "%Y-%m-%d", Offset: api.Duration(offset)}
				names, _ := listBuilds(t, schedule, day.AddDate(0, 0, -4), day.AddDate(0, 0, 6))
				expected, _ := listLocalHours(location, time.DateOnly, day.AddDate(0, 0, -2), day.AddDate(0, 0, 3))
				require.Subset(t, names, expected, "%+v", schedule)
			}
		}
	})
}

func TestRangesHaveExactlyTheLocalHoursOfEveryZone(t *testing.T) {
	t.Parallel()
	visitZoneChanges(t, func(location *time.Location, day time.Time, _ time.Duration) {
		if _, change := day.Add(-time.Second).In(location).ZoneBounds(); change.Minute()%15 != 0 {
			return // Below the resolution of listLocalHours.
		}
		first, last := day.AddDate(0, 0, -2).Format(time.DateOnly), day.AddDate(0, 0, 2).Format(time.DateOnly)
		for suffix, layout := range hourLayouts {
			expected, _ := listLocalHours(location, layout, day.AddDate(0, 0, -4), day.AddDate(0, 0, 5))
			expected = slices.DeleteFunc(expected, func(name string) bool { return name < first || name[:len(last)] > last })
			for _, format := range []string{"s/{%s..%s}T{00..23}%s@%s", "s/{%sT00..%sT23}%s@%s"} {
				text := fmt.Sprintf(format, first, last, suffix, location)
				names, err := partition.ParseRange(text, 1000)
				require.NoError(t, err)
				require.Equal(t, "s/"+strings.Join(expected, " s/"), strings.Join(slices.Collect(names.All()), " "), text)
			}
		}
	})
}

func TestRangeOfDecadesHasEveryElapsedHour(t *testing.T) {
	for _, zone := range []string{"Europe/Amsterdam", "America/Santiago", "America/St_Johns", "Asia/Kolkata"} {
		names, err := partition.ParseRange("s/{2020-01-01T00..2059-12-31T23}%z@"+zone, api.MaxBackfillPartitions)
		require.NoError(t, err)
		require.Equal(t, (40*365+10)*24, names.Len(), zone)
	}
}

// Cron requires both day fields to match if either starts with "*", and otherwise one of them.
func TestDayFieldsCombineAsInCron(t *testing.T) {
	start := time.Date(2027, time.January, 1, 12, 0, 0, 0, time.UTC)
	for cron, expected := range map[string]string{
		"0 0 */2 * 1":    "11",
		"0 0 0 */2 * 1":  "11",
		"0 0 1-31/2 * 1": "03 04 05 07 09 11",
		"0 0 2-5 * */2":  "02 03 05",
		"0 0 */5 * *":    "06 11",
	} {
		names, _ := listBuilds(t, api.Schedule{Cron: cron, Partition: "%d"}, start, start.AddDate(0, 0, 11))
		require.Equal(t, expected, strings.Join(names, " "), cron)
	}
}

func TestZoneFilesOfTheHostAreIgnored(t *testing.T) {
	if os.Getenv("ZONEINFO") != "" {
		start := time.Date(2027, time.July, 1, 0, 0, 0, 0, time.UTC)
		names, _ := listBuilds(t, api.Schedule{Cron: "@daily", TimeZone: "Europe/Amsterdam", Partition: "%H%z"}, start, start.AddDate(0, 0, 1))
		require.Equal(t, []string{"00+0200"}, names)
		return
	}
	// Package time reads ZONEINFO once per process. The file is a zone with the constant offset 0.
	directory := t.TempDir()
	zoneFile := "TZif" + strings.Repeat("\x00", 32) + "\x00\x00\x00\x01\x00\x00\x00\x04" + strings.Repeat("\x00", 6) + "UTC\x00"
	require.NoError(t, os.Mkdir(filepath.Join(directory, "Europe"), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "Europe", "Amsterdam"), []byte(zoneFile), 0o600))
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), "ZONEINFO="+directory)
	output, err := child.CombinedOutput()
	require.NoError(t, err, "%s", output)
}
