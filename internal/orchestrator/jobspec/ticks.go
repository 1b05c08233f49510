package jobspec

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"
	"strings"
	"time"

	cron "github.com/netresearch/go-cron"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/timezone"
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
	job        *Spec
	localClock
	// hasLongPeriods is true if the job declares periods of more than an hour.
	hasLongPeriods bool
	// fields is evaluated on wall clock readings expressed in UTC. It is nil for @every.
	fields   *cron.SpecSchedule
	interval time.Duration
}

// compileSchedule sets the Ticks and the clock of spec.
func (v *validator) compileSchedule(spec *Spec) {
	definition := *spec.Schedule
	ticks := &Ticks{definition: definition, job: spec, hasLongPeriods: spec.scale != nil && spec.scale.exceedsHour()}
	v.recordError("schedule.cron", ticks.parseCron())
	var err error
	ticks.location, err = timezone.Load(definition.TimeZone)
	v.recordError("schedule.time_zone", err)
	if definition.CatchUp < 0 || definition.CatchUp > maxCatchUp {
		v.recordError("schedule.catch_up", fmt.Errorf("%d must be between 1 and %d", definition.CatchUp, maxCatchUp))
	}
	v.recordError("schedule.ttl", validateNonNegative(definition.TTL))
	if v.err != nil {
		return
	}
	spec.Ticks, spec.clock = ticks, ticks.localClock
	sample := ticks.FindNext(time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC))
	if sample.IsZero() {
		v.recordError("schedule.cron", fmt.Errorf("%q never fires", definition.Cron))
		return
	}
	err = ticks.validatePartitions(sample, spec)
	if err != nil && strings.Contains(definition.Partition, "..") && slices.ContainsFunc(ticks.listSampleTicks(sample), func(tick time.Time) bool {
		return !tick.IsZero() && ticks.validatePartitions(tick, spec) == nil
	}) {
		err = nil
	}
	v.recordError("schedule.partition", err)
	if spec.scale != nil {
		for _, tick := range ticks.listSampleTicks(sample) {
			names, _ := ticks.ExpandPartitions("realm", tick) // A tick may have no valid partitions.
			if len(names) > 0 && !tick.IsZero() && v.err == nil {
				v.recordError("schedule.partition", spec.checkScheduledName(names[0]))
			}
		}
	}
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
		schedule.DowOrDom = !hasWildcardDayField(t.definition.Cron)
		t.fields = schedule
	case cron.ConstantDelaySchedule:
		t.interval = max(schedule.Delay.Truncate(time.Second), time.Second)
	default:
		return fmt.Errorf("%.100q never fires", t.definition.Cron)
	}
	return nil
}

// hasWildcardDayField reports whether the day of the month or of the week starts with "*", as "*/2" does.
// Cron then requires both fields to match. The parser does so only for a field without a step.
func hasWildcardDayField(expression string) bool {
	fields := strings.Fields(expression)
	return len(fields) >= 5 && (fields[len(fields)-3][0] == '*' || fields[len(fields)-1][0] == '*')
}

func (t *Ticks) validatePartitions(sample time.Time, spec *Spec) error {
	if t.definition.Partition == "" {
		return errors.New(`a path such as "rollup/%Y-%m-%dT%H" is required`)
	}
	names, err := t.ExpandPartitions("realm", sample)
	for _, name := range names {
		err = cmp.Or(err, spec.checkScheduledName(name))
	}
	return err
}

func (s *Spec) checkScheduledName(name string) error {
	_, path := api.SplitStream(name)
	if _, matches := s.Pattern.Match(path); !matches {
		return fmt.Errorf("%q gives %q, which the job's partition pattern does not match", s.Schedule.Partition, path)
	}
	if s.scale == nil {
		return nil
	}
	return s.CheckPath(path)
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

// findPrevious returns the last tick up to instant, or the zero time if there is none within a year.
func (t *Ticks) findPrevious(instant time.Time) (previous time.Time) {
	const maxSeconds = 366 * 24 * 3600
	hasTickWithin := func(seconds int) bool {
		tick := t.FindNext(instant.Add(-time.Duration(seconds) * time.Second))
		if tick.IsZero() || tick.After(instant) {
			return false
		}
		previous = tick
		return true
	}
	// The last call that returns true has the shortest window.
	sort.Search(maxSeconds, hasTickWithin)
	return previous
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
		if !t.followsElapsedTime(wallClock) {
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

// followsElapsedTime is true also for a repeated reading that builds a repeated past hour.
// The second occurrence of that hour follows the first occurrence of the reading, so both must fire.
func (t *Ticks) followsElapsedTime(wallClock time.Time) bool {
	if t.fields == nil || t.fields.Hour&allHoursMask == allHoursMask {
		return true
	}
	return t.buildsPastHours() && len(t.listInstants(wallClock)) == 2 && len(t.listInstants(wallClock.Add(time.Duration(t.definition.Offset)))) == 2
}
