package bench

import (
	"context"
	"time"

	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/bench/load"
)

// healPreparationTime is how long before the heal a realm's term and CPU time are first read.
const healPreparationTime = 100 * time.Millisecond

// liveLoad is the live traffic of one realm around the heal, and its measurements.
type liveLoad struct {
	realm   *realm
	healAt  time.Time
	traffic *load.Traffic
	result  *RealmCatchup

	before, during, indexing, after *load.Recorder
	termAtHeal                      uint64
	stopMeter                       func() *Usage
	stopSeries                      func()
}

// runUntilHeal starts live traffic, measures its baseline and returns at the time of the heal.
// The function fetchBacklog returns the count of the realm's events that headquarters cannot read yet.
func (c *catchup) runUntilHeal(target *realm, writer *load.Writer, rate float64, result *RealmCatchup, fetchBacklog func(context.Context) (uint64, error)) (*liveLoad, error) {
	healAt, err := c.waitForHealTime()
	if err != nil {
		return nil, err
	}
	result.Realm = target.name
	live := &liveLoad{realm: target, healAt: healAt, result: result, traffic: writer.StartOpenLoop(c.ctx, c.abort, rate)}
	c.sleepUntil(healAt.Add(-time.Duration(c.scenario.Baseline)))
	live.before = live.traffic.StartPhase()
	live.stopSeries = c.startTask(func(ctx context.Context) error { return live.recordSeries(ctx, fetchBacklog) })
	c.sleepUntil(healAt.Add(-healPreparationTime))
	live.termAtHeal, live.stopMeter = target.fetchTerm(), func() *Usage { return nil }
	// The metrics of a node on another machine grow with the sites, and reading them each second would disturb it.
	if target.local != nil || c.scenario.EmulatedSiteCount == 0 {
		live.stopMeter = target.startUsageMeter()
	}
	c.sleepUntil(healAt)
	live.during = live.traffic.StartPhase()
	return live, c.ctx.Err()
}

// recordSeries takes one sample at each whole second relative to the heal.
func (l *liveLoad) recordSeries(ctx context.Context, fetchBacklog func(context.Context) (uint64, error)) error {
	var sample CatchupSample
	l.traffic.Completions.SummarizeAndReset()
	for second := int(time.Since(l.healAt).Round(time.Second)/time.Second) + 1; ; second++ {
		if err := notify.Sleep(ctx, time.Until(l.healAt.Add(time.Duration(second)*time.Second))); err != nil {
			return err
		}
		sample.Second, sample.LiveP99 = second, l.traffic.Completions.SummarizeAndReset().P99
		sampleContext, cancel := context.WithTimeout(ctx, time.Second/2)
		// While a realm does not answer, the previous backlog is repeated.
		if backlog, err := fetchBacklog(sampleContext); err == nil {
			sample.BacklogEvents = backlog
		}
		cancel()
		l.result.Series = append(l.result.Series, sample)
	}
}

// startIndexingPhase ends the measurement of the time until the backlog is replayable.
func (l *liveLoad) startIndexingPhase() { l.indexing = l.traffic.StartPhase() }

// startSteadyState ends the measurements of the catch-up.
func (l *liveLoad) startSteadyState() {
	l.after = l.traffic.StartPhase()
	l.result.Server, l.result.Elections = l.stopMeter(), l.realm.fetchTerm()-l.termAtHeal
}

func (l *liveLoad) stop() {
	l.stopSeries()
	l.traffic.Stop()
	l.result.LiveBefore, l.result.LiveDuring, l.result.LiveAfter = l.before.Summarize(), l.during.Summarize(), l.after.Summarize()
	l.result.LiveUntilIndexed = load.SummarizeTogether(l.during, l.indexing)
}
