package jobspec

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"
	_ "time/tzdata" // A node must evaluate schedules on a system without a time zone database.

	cron "github.com/netresearch/go-cron"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

const (
	defaultCatchUp    = 100
	maxCatchUp        = 10_000
	maxTickPartitions = 1_000
	allHoursMask      = 1<<24 - 1
)

var cronParser = cron.MustNewParser(cron.SecondOptional | cron.Minute | cron.Hour | cron.Dom | cron.Month | cron.Dow | cron.Descriptor | cron.DowOrDom)

// Ticks is a compiled schedule.
//
// A schedule that names hours follows the local clock: a time that daylight
// saving skips fires as much later as the clock jumped, and a time that it
// repeats fires the first time only. A schedule for every hour follows elapsed
// time, so it fires 23 or 25 times on those days.
type Ticks struct {
	definition api.Schedule
	location   *time.Location
	// fields is evaluated on wall clock readings expressed in UTC. It is nil for @every.
	fields   *cron.SpecSchedule
	interval time.Duration
}

func (v *validator) compileSchedule(definition api.Schedule, pattern *partition.Pattern) *Ticks {
	ticks := &Ticks{definition: definition}
	v.recordError("schedule.cron", ticks.parseCron())
	var err error
	if ticks.location, err = time.LoadLocation(definition.TimeZone); err != nil || definition.TimeZone == "Local" {
		v.recordError("schedule.time_zone", fmt.Errorf("%.100q is not an IANA time zone such as Europe/Amsterdam", definition.TimeZone))
	}
	if definition.CatchUp < 0 || definition.CatchUp > maxCatchUp {
		v.recordError("schedule.catch_up", fmt.Errorf("%d must be between 1 and %d", definition.CatchUp, maxCatchUp))
	}
	if v.recordError("schedule.ttl", validateNonNegative(definition.TTL)); v.err != nil {
		return nil
	}
	sample := ticks.FindNext(time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC))
	if sample.IsZero() {
		v.recordError("schedule.cron", fmt.Errorf("%q never fires", definition.Cron))
	}
	v.recordError("schedule.partition", ticks.validatePartitions(sample, pattern))
	return ticks
}

func (t *Ticks) parseCron() error {
	if strings.Contains(t.definition.Cron, "TZ=") {
		return fmt.Errorf("%.100q has a time zone; use the key time_zone", t.definition.Cron)
	}
	parsed, err := cronParser.Parse(t.definition.Cron)
	if err != nil {
		return fmt.Errorf("%.100q is not a cron expression: %w", t.definition.Cron, err)
	}
	switch schedule := parsed.(type) {
	case *cron.SpecSchedule:
		schedule.Location = time.UTC
		t.fields = schedule
	case cron.ConstantDelaySchedule:
		t.interval = max(schedule.Delay.Truncate(time.Second), time.Second)
	default:
		return fmt.Errorf("%.100q never fires", t.definition.Cron)
	}
	return nil
}

func (t *Ticks) validatePartitions(sample time.Time, pattern *partition.Pattern) error {
	if t.definition.Partition == "" {
		return errors.New(`a path such as "rollup/%Y-%m-%dT%H" is required`)
	}
	names, err := t.ExpandPartitions("realm", sample)
	for index := range names.Len() {
		_, path := api.SplitStream(names.At(index))
		if _, matches := pattern.Match(path); !matches {
			return fmt.Errorf("%q gives %q, which the job's partition pattern does not match", t.definition.Partition, path)
		}
	}
	return err
}

// ExpandPartitions returns the partitions of realm that tick builds.
func (t *Ticks) ExpandPartitions(realm string, tick time.Time) (partition.Range, error) {
	local := tick.Add(time.Duration(t.definition.Offset)).In(t.location)
	if !t.followsElapsedTime() {
		// An offset of -24h is then the previous day, also after a day of 23 or 25 hours.
		local = t.resolveWallClock(t.findScheduledWallClock(tick).Add(time.Duration(t.definition.Offset))).In(t.location)
	}
	replacements := []string{"%Y", "2006", "%m", "01", "%d", "02", "%H", "15", "%M", "04", "%S", "05", "%z", "-0700"}
	for index := 1; index < len(replacements); index += 2 {
		replacements[index] = local.Format(replacements[index])
	}
	return partition.ParseRange(realm+"/"+strings.NewReplacer(replacements...).Replace(t.definition.Partition), maxTickPartitions)
}

// findScheduledWallClock returns the reading for which tick fires. If the clock skipped it, that is not the reading at tick.
func (t *Ticks) findScheduledWallClock(tick time.Time) time.Time {
	if wallClock := t.readWallClock(tick); t.fields.Next(wallClock.Add(-time.Second)).Equal(wallClock) {
		return wallClock
	}
	return tick.UTC().Add(t.listNearbyOffsets(tick)[0])
}

// ListDue returns the ticks in (last, now], or the latest of them if they exceed the catch-up bound.
func (t *Ticks) ListDue(last, now time.Time) []time.Time {
	limit := cmp.Or(t.definition.CatchUp, defaultCatchUp)
	// The window doubles, so that the cost does not depend on the length of an outage.
	for window := time.Minute; ; window *= 2 {
		start := now.Add(-window)
		coversOutage := window >= now.Sub(last)/2
		if coversOutage {
			start = last
		}
		var due []time.Time
		for tick := t.FindNext(start); !tick.IsZero() && !tick.After(now); tick = t.FindNext(tick) {
			due = append(due, tick)
		}
		if coversOutage || len(due) >= limit {
			return due[max(0, len(due)-limit):]
		}
	}
}

// FindNext returns the first tick later than after, in UTC, or the zero time if there is none.
func (t *Ticks) FindNext(after time.Time) time.Time {
	after = after.UTC()
	if t.fields == nil {
		return after.Truncate(t.interval).Add(t.interval)
	}
	// Around a change of offset, wall clock order differs from time order. So
	// the search starts from the reading under each nearby offset.
	var earliest time.Time
	for _, offset := range t.listNearbyOffsets(after) {
		earliest = selectEarlier(earliest, t.findNextFrom(after.Add(offset), after))
	}
	// A skipped reading fires after the change, so one that follows the gap can precede it.
	if change, _ := earliest.In(t.location).ZoneBounds(); change.After(after) {
		earliest = selectEarlier(earliest, t.findNextFrom(t.readWallClock(change).Add(-time.Second), after))
	}
	return earliest
}

// findNextFrom returns the tick later than after that has the first matching reading later than wallClock.
func (t *Ticks) findNextFrom(wallClock, after time.Time) time.Time {
	for wallClock = t.fields.Next(wallClock); !wallClock.IsZero(); wallClock = t.fields.Next(wallClock) {
		instants := t.listInstants(wallClock)
		if !t.followsElapsedTime() {
			instants = []time.Time{t.resolveWallClock(wallClock)}
		}
		for _, instant := range instants {
			if instant.After(after) {
				return instant
			}
		}
	}
	return time.Time{}
}

// selectEarlier treats the zero time as later than any other.
func selectEarlier(first, second time.Time) time.Time {
	if first.IsZero() || !second.IsZero() && second.Before(first) {
		return second
	}
	return first
}

func (t *Ticks) followsElapsedTime() bool {
	return t.fields == nil || t.fields.Hour&allHoursMask == allHoursMask
}

func (t *Ticks) readOffset(instant time.Time) time.Duration {
	_, seconds := instant.In(t.location).Zone()
	return time.Duration(seconds) * time.Second
}

func (t *Ticks) readWallClock(instant time.Time) time.Time {
	return instant.UTC().Add(t.readOffset(instant))
}

// listNearbyOffsets returns the offsets from UTC that apply within a day of instant, in time order.
func (t *Ticks) listNearbyOffsets(instant time.Time) []time.Duration {
	earlier, later := t.readOffset(instant.Add(-24*time.Hour)), t.readOffset(instant.Add(24*time.Hour))
	if earlier == later {
		return []time.Duration{earlier}
	}
	return []time.Duration{earlier, later}
}

// listInstants returns the zero, one or two instants at which the local clock reads wallClock, in time order.
func (t *Ticks) listInstants(wallClock time.Time) []time.Time {
	var instants []time.Time
	for _, offset := range t.listNearbyOffsets(wallClock) {
		if instant := wallClock.Add(-offset); t.readOffset(instant) == offset {
			instants = append(instants, instant)
		}
	}
	return instants
}

// resolveWallClock returns the one instant that stands for wallClock.
func (t *Ticks) resolveWallClock(wallClock time.Time) time.Time {
	if instants := t.listInstants(wallClock); len(instants) > 0 {
		return instants[0]
	}
	return wallClock.Add(-t.listNearbyOffsets(wallClock)[0])
}
