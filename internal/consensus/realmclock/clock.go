// Package realmclock derives a realm's time from the median of its nodes' system
// clocks. It does no I/O and reads no clock.
//
// The nodes of a site share a time source, so the median can be wrong, and commit
// times never decrease, so a forward error would outlast its correction. The realm
// clock therefore follows the median only within api.ClockTolerance. After a larger step it
// continues on the monotonic clock, until the linked realms confirm the step or the
// step has lasted for the step delay without their contradiction.
//
// After a restart of all nodes no monotonic clock spans the outage. The last time
// in the log is then a lower bound, and the clock is provisional until it is confirmed likewise.
// A provisional clock follows a plausible median that no linked realm contradicts.
package realmclock

import (
	"maps"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
)

const (
	// DefaultStepDelay is how long a step must last if no linked realm confirms it.
	DefaultStepDelay = 5 * time.Minute
	// maxUnquestionedOutage is the longest apparent outage that needs no confirmation.
	maxUnquestionedOutage = time.Hour
	// maxPlausibleOutage is the longest apparent outage that enters commit times without confirmation.
	maxPlausibleOutage = 30 * 24 * time.Hour
	// linkWaitDivisor divides the step delay into the time that commands wait for a linked realm's clock.
	linkWaitDivisor = 30
	// linkedSampleTimeout is the age at which the sample of a linked realm's clock is discarded.
	linkedSampleTimeout = 45 * time.Second
	// minPlausibleYear precedes the first release. A clock with an earlier year has not been set.
	minPlausibleYear = 2025
)

// Offset is a clock, as its Unix time minus the local monotonic time, in microseconds.
type Offset int64

// NewOffset returns the clock that shows reading at the given monotonic time.
func NewOffset(reading time.Time, monotonic time.Duration) Offset {
	return Offset(reading.UnixMicro() - monotonic.Microseconds())
}

// Read returns what the clock shows at the given monotonic time.
func (o Offset) Read(monotonic time.Duration) time.Time {
	return time.UnixMicro(int64(o) + monotonic.Microseconds()).UTC()
}

// Sub returns how far o is ahead of other. The result saturates.
func (o Offset) Sub(other Offset) time.Duration { return o.Read(0).Sub(other.Read(0)) }

func (o Offset) agreesWith(other Offset) bool {
	return int64(max(o-other, other-o)) <= api.ClockTolerance.Microseconds()
}

// Clock is one node's copy of the realm clock. It is not running until Start or Adopt.
type Clock struct {
	stepDelay time.Duration
	monotonic time.Duration

	isRunning bool
	accepted  Offset
	// acceptedSince and medianSince are the monotonic times of the last steps of accepted and median.
	acceptedSince time.Duration
	median        Offset
	medianSince   time.Duration
	lastStep      time.Duration
	// lowerBound continues the last time in the log. It is used while isProvisional is set.
	lowerBound    Offset
	isProvisional bool
	// linked is keyed by realm.
	linked map[string]linkedSample
	// reportsLinkedUntil is the monotonic time until which a peer needs the samples in linked.
	reportsLinkedUntil time.Duration
}

type linkedSample struct {
	offset     Offset
	receivedAt time.Duration
}

// New returns a Clock that accepts an unconfirmed step after stepDelay.
func New(stepDelay time.Duration) *Clock {
	return &Clock{stepDelay: stepDelay, linked: make(map[string]linkedSample)}
}

// IsRunning reports whether Start or Adopt has been called. Until then the clock is the median.
func (c *Clock) IsRunning() bool { return c.isRunning }

// Accepted returns the realm clock as of the last Update.
func (c *Clock) Accepted() Offset { return c.accepted }

// PendingStep returns how far the median is ahead of the realm clock.
func (c *Clock) PendingStep() time.Duration { return c.median.Sub(c.accepted) }

// Age returns the time since the realm clock started or last stepped.
func (c *Clock) Age() time.Duration { return c.monotonic - c.acceptedSince }

// LastStep returns the size of the step that Age counts from, or 0 if any part of that may be an outage.
func (c *Clock) LastStep() time.Duration { return c.lastStep }

// IsUnconfirmed reports whether the realm clock has skipped an apparent outage that may be a clock error.
func (c *Clock) IsUnconfirmed() bool { return c.isProvisional && c.accepted != c.lowerBound }

// AwaitsLinkedRealm reports whether the clock is unconfirmed, and links have not had the time to connect.
func (c *Clock) AwaitsLinkedRealm() bool {
	return c.IsUnconfirmed() && c.Age() < c.stepDelay/linkWaitDivisor
}

// Start runs the clock of a realm in which no node's is running. It follows an Update.
func (c *Clock) Start(lastLogTime time.Time, gap Gap) {
	c.isRunning, c.isProvisional = true, true
	c.lowerBound, c.acceptedSince = NewOffset(lastLogTime, c.monotonic), c.monotonic
	c.accepted = c.lowerBound
	gapMicros := Offset(gap.To - gap.From)
	if gap.isRecent(lastLogTime.UnixMicro(), c.stepDelay) && c.isWithinOutage(maxPlausibleOutage-gapMicros.Sub(0)) {
		c.lowerBound -= gapMicros
	}
	c.Update(c.monotonic, c.median)
}

// Update advances the clock to the given monotonic time, at which the system clocks have the given median.
func (c *Clock) Update(monotonic time.Duration, median Offset) {
	if !median.agreesWith(c.median) {
		c.medianSince = monotonic
	}
	c.monotonic, c.median = monotonic, median
	switch {
	case !c.isRunning || !c.isProvisional && median.agreesWith(c.accepted) || c.isMedianConfirmed():
		c.accept(median)
		c.isProvisional = false
	case c.isProvisional && c.isWithinOutage(maxPlausibleOutage) && c.countVotes() >= 0:
		c.accept(median)
	case c.isProvisional && !c.isSet(median):
		// A reset of the system clocks says nothing against their earlier reading.
	case c.isProvisional:
		c.accept(c.lowerBound)
	}
}

func (c *Clock) isPossible(linked Offset) bool {
	return linked > c.lowerBound || linked.agreesWith(c.lowerBound)
}

func (c *Clock) accept(next Offset) {
	if !next.agreesWith(c.accepted) {
		c.acceptedSince = c.monotonic
		c.lastStep = 0
		if c.isRunning && !c.isProvisional {
			c.lastStep = next.Sub(c.accepted)
		}
	}
	c.accepted = next
}

func (c *Clock) isSet(clock Offset) bool { return clock.Read(c.monotonic).Year() >= minPlausibleYear }

// isWithinOutage reports whether an outage of at most limit explains the median.
func (c *Clock) isWithinOutage(limit time.Duration) bool {
	outage := c.median.Sub(c.lowerBound)
	return -api.ClockTolerance <= outage && outage <= limit
}

func (c *Clock) isMedianConfirmed() bool {
	known := c.accepted
	if c.isProvisional {
		known = c.lowerBound
	}
	if !c.isSet(known) || !c.isSet(c.median) {
		return !c.isSet(known)
	}
	if votes := c.countVotes(); votes != 0 {
		return votes > 0
	}
	return c.monotonic-c.medianSince >= c.stepDelay || c.isProvisional && c.isWithinOutage(maxUnquestionedOutage)
}

// countVotes returns the count of linked realms that agree with the median, minus the count of those that contradict it.
// A realm contradicts it by agreeing with the realm clock or, after a restart, by showing a shorter outage.
func (c *Clock) countVotes() (votes int) {
	for _, sample := range c.linked {
		switch {
		case c.monotonic-sample.receivedAt > linkedSampleTimeout:
		case sample.offset.agreesWith(c.median):
			votes++
		case sample.offset.agreesWith(c.accepted), c.isProvisional && c.isPossible(sample.offset) && c.median.Sub(sample.offset) > maxUnquestionedOutage:
			votes--
		}
	}
	return votes
}

// ObserveLinked records that the linked realm's clock showed reading at the given monotonic time.
func (c *Clock) ObserveLinked(realm string, reading time.Time, monotonic time.Duration) {
	if known, found := c.linked[realm]; reading.Year() >= minPlausibleYear && (!found || monotonic > known.receivedAt) {
		c.linked[realm] = linkedSample{NewOffset(reading, monotonic), monotonic}
	}
}

// Report is the state of a Clock, as one node sends it to another. Its times are in Unix microseconds.
type Report struct {
	Micros int64         `json:"us"`
	Age    time.Duration `json:"age"`
	// Step is Clock.LastStep. A node of format version 2 ignores and omits it.
	Step time.Duration `json:"step,omitempty"`
	// LowerBoundMicros is set for a provisional clock.
	LowerBoundMicros *int64 `json:"lower_bound_us,omitempty"`
	// NeedsLinked is set while the clock awaits a confirmation. The receiver then fills Linked in its own reports.
	NeedsLinked bool           `json:"needs_linked,omitempty"`
	Linked      []LinkedReport `json:"linked,omitempty"`
	// MedianMicros and MedianAge are set with NeedsLinked, so that a restart of one node does not restart the step delay.
	MedianMicros int64         `json:"median_us,omitempty"`
	MedianAge    time.Duration `json:"median_age,omitempty"`
}

// LinkedReport is the reading that a linked realm sent Age ago.
type LinkedReport struct {
	Realm  string        `json:"realm"`
	Micros int64         `json:"us"`
	Age    time.Duration `json:"age"`
}

// BuildReport returns the state as of the last Update, or nil if the clock is not running.
func (c *Clock) BuildReport() *Report {
	if !c.isRunning {
		return nil
	}
	report := &Report{Micros: c.accepted.Read(c.monotonic).UnixMicro(), Age: c.Age(), Step: c.lastStep, NeedsLinked: c.isProvisional || c.median != c.accepted}
	if report.NeedsLinked {
		report.MedianMicros, report.MedianAge = c.median.Read(c.monotonic).UnixMicro(), c.monotonic-c.medianSince
	}
	if c.isProvisional {
		report.LowerBoundMicros = new(c.lowerBound.Read(c.monotonic).UnixMicro())
	}
	if !report.NeedsLinked && c.monotonic >= c.reportsLinkedUntil {
		return report
	}
	for _, realm := range slices.Sorted(maps.Keys(c.linked)) {
		sample := c.linked[realm]
		if age := c.monotonic - sample.receivedAt; age <= linkedSampleTimeout {
			report.Linked = append(report.Linked, LinkedReport{realm, sample.offset.Read(sample.receivedAt).UnixMicro(), age})
		}
	}
	return report
}

// Advance returns r as it would be after elapsed.
func (r Report) Advance(elapsed time.Duration) *Report {
	micros := elapsed.Microseconds()
	r.Micros, r.Age, r.Linked = r.Micros+micros, r.Age+elapsed, slices.Clone(r.Linked)
	if r.LowerBoundMicros != nil {
		r.LowerBoundMicros = new(*r.LowerBoundMicros + micros)
	}
	for index := range r.Linked {
		r.Linked[index].Age += elapsed
	}
	// The next Clock has no median yet, so its step delay starts again.
	r.MedianMicros, r.MedianAge = 0, 0
	return &r
}

// MergeLinked takes the samples of linked realms from a report that arrived at the given monotonic time.
func (c *Clock) MergeLinked(report *Report, monotonic time.Duration) {
	if report.NeedsLinked {
		c.reportsLinkedUntil = monotonic + linkedSampleTimeout
	}
	for _, sample := range report.Linked {
		// A known reading is not taken again: its transit time would renew it indefinitely.
		known, reading := c.linked[sample.Realm], time.UnixMicro(sample.Micros)
		if !known.offset.Read(known.receivedAt).Equal(reading) {
			c.ObserveLinked(sample.Realm, reading, monotonic-sample.Age)
		}
	}
}

// Adopt continues the clock of another node, whose report arrived at the given monotonic time.
func (c *Clock) Adopt(report *Report, monotonic time.Duration) {
	c.isRunning, c.isProvisional = true, report.LowerBoundMicros != nil
	c.accepted, c.acceptedSince = NewOffset(time.UnixMicro(report.Micros), monotonic), monotonic-report.Age
	c.lastStep = report.Step
	if report.MedianAge > 0 && NewOffset(time.UnixMicro(report.MedianMicros), monotonic).agreesWith(c.median) {
		c.medianSince = min(c.medianSince, monotonic-report.MedianAge)
	}
	if c.isProvisional {
		c.lowerBound = NewOffset(time.UnixMicro(*report.LowerBoundMicros), monotonic)
	}
}
