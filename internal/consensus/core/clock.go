package core

import (
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/consensus/realmclock"
	"github.com/kolvana/realmlog/internal/consensus/wire"
)

// maxClockError is the longest round trip of a usable clock sample, and the
// smallest difference from a sample that makes the node take a new one.
const maxClockError = 500 * time.Millisecond

// clocks has the local clocks and this node's copy of the realm clock.
//
// The leader's copy is authoritative. Followers adopt it, so a new leader continues
// it, and only a leader whose peers have no running copy starts one.
type clocks struct {
	monotonic time.Duration
	wall      time.Time
	realm     *realmclock.Clock
	// anchor decides between the two middle values of an even count of system clocks. It is the
	// previous realm clock that had a peer's sample. At boot, when monotonic is 0, it is the last time in the log.
	anchor realmclock.Offset
	// hasPendingStep is the state that was last logged.
	hasPendingStep bool
}

func (c *Core) computeClockOffset(wallMicros int64) realmclock.Offset {
	return realmclock.NewOffset(time.UnixMicro(wallMicros), c.clock.monotonic)
}

// continueClock keeps a restart within one process from looking like a power cut, after which the realm would accept a rejected step.
func (c *Core) continueClock() {
	if previous := c.config.PreviousClock; previous != nil {
		c.clock.realm.Adopt(previous, 0)
		c.clock.realm.MergeLinked(previous, 0)
		c.clock.anchor = c.clock.realm.Accepted()
	}
}

func (c *Core) sampleClock(sender *peer, answer *wire.Answer) {
	roundTrip, realm := c.clock.monotonic-answer.ProbeSentAt, c.clock.realm
	if !sender.hasClockOffset || roundTrip <= maxClockError {
		sender.clockOffset, sender.hasClockOffset = c.computeClockOffset(answer.WallMicros), true
	}
	if answer.Clock != nil && sender.member != nil && roundTrip <= api.ClockTolerance/2 {
		realm.MergeLinked(answer.Clock, c.clock.monotonic)
		if sender.id == c.leader || !realm.IsRunning() {
			realm.Adopt(answer.Clock, c.clock.monotonic)
		}
	}
	c.updateClock()
}

func (c *Core) hasClockStepped(sender *peer, wallMicros int64) bool {
	return c.computeClockOffset(wallMicros).Sub(sender.clockOffset).Abs() > maxClockError
}

// updateClock gives the realm clock the median of the members' system clocks.
//
// A peer's clock is kept as an offset from the local monotonic clock, so a step
// of the local wall clock moves one value only. The sample of an unreachable peer stays
// in use. With an even count, each of the two middle values is a
// median; the one nearest to the anchor is chosen, so a wrong clock
// does not win even against a single other.
func (c *Core) updateClock() {
	offsets := append(make([]realmclock.Offset, 0, 8), c.computeClockOffset(c.clock.wall.UnixMicro()))
	for _, known := range c.peers.all {
		if known.hasClockOffset && known.member != nil {
			offsets = append(offsets, known.clockOffset)
		}
	}
	slices.Sort(offsets)
	median, upper := offsets[(len(offsets)-1)/2], offsets[len(offsets)/2]
	if upper-c.clock.anchor < c.clock.anchor-median {
		median = upper
	}
	realm := c.clock.realm
	realm.Update(c.clock.monotonic, median)
	if !realm.IsRunning() && c.isLeader() {
		realm.Start(time.UnixMicro(c.log.findLastTime()), c.log.findLastGap())
	}
	if len(offsets) > 1 {
		c.clock.anchor = realm.Accepted()
	}
	c.logPendingStep()
}

func (c *Core) logPendingStep() {
	step := c.clock.realm.PendingStep()
	switch {
	case step != 0 && !c.clock.hasPendingStep:
		c.config.Logger.Warn("the system clocks differ from the realm clock", "system_offset", step)
	case step == 0 && c.clock.hasPendingStep:
		c.config.Logger.Info("the realm clock follows the system clocks again", "realm_clock_age", c.clock.realm.Age())
	}
	c.clock.hasPendingStep = step != 0
}

// awaitsLinkedClock reports whether the leader appends only barriers, because a
// command would put a time into the commit times that a linked realm may soon contradict.
func (c *Core) awaitsLinkedClock() bool {
	if !c.config.HasLinks || !c.isLeader() {
		return false
	}
	if !c.clock.realm.IsRunning() {
		c.updateClock()
	}
	return c.clock.realm.AwaitsLinkedRealm()
}

// chooseInitialTime returns the first time in the log of a realm that starts from manifest, which is nil for an empty one.
func (c *Core) chooseInitialTime(manifest []byte) time.Time {
	if manifest == nil || c.config.ReadManifestTime == nil {
		return c.Now()
	}
	return realmclock.ChooseRestoredTime(c.config.ReadManifestTime(manifest), c.Now())
}

// Now returns the realm clock at the time of the last Advance.
func (c *Core) Now() time.Time {
	c.updateClock()
	return c.clock.realm.Accepted().Read(c.clock.monotonic)
}

// ClockStatus describes the realm clock at the time of the last Advance, without CommitTimeOffset.
func (c *Core) ClockStatus() api.ClockStatus {
	now, realm := c.Now(), c.clock.realm
	return api.ClockStatus{
		Time: now, Age: api.Duration(realm.Age()), Step: api.Duration(realm.LastStep()),
		SystemOffset: api.Duration(realm.PendingStep()), Unconfirmed: realm.IsUnconfirmed(),
	}
}

// ObserveLinkedClock records the current reading of a linked realm's clock.
func (c *Core) ObserveLinkedClock(realm string, reading time.Time) {
	c.clock.realm.ObserveLinked(realm, reading, c.clock.monotonic)
}

// BuildClockReport returns the realm clock at the time of the last Advance, or nil if it is not running.
func (c *Core) BuildClockReport() *realmclock.Report {
	c.updateClock()
	return c.clock.realm.BuildReport()
}
