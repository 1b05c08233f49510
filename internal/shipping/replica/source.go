package replica

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/log/transfer"
	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/store/machine"
)

const (
	minRetryDelay = 100 * time.Millisecond
	// MaxRetryDelay is also the pause after an error of StartAttempt or a blocked Sync.
	MaxRetryDelay = 2 * time.Second
	// persistentFailures is the count of failures without progress that is worth a warning.
	persistentFailures = 5
	// discardDelay gives a repair, or a watermark in flight, the time to keep the intact blocks after a damaged one.
	discardDelay = 5 * time.Second
)

type writerState struct {
	// failures and forks count the failed attempts since the log or its watermark last differed from progress.
	failures, forks int
	progress        [2]api.Position
	// discard asks the next attempt to drop the unverified end of the log.
	discard bool
}

// Attempt is one transfer into Log. If Source is zero, the writer waits instead.
type Attempt struct {
	Source plan.Source
	Log    *indexedlog.Log
	Origin machine.Origin
}

// LogName returns the log to request from Source. A peer is asked for the exact
// history: until it applies a fork resolution, the realm's name means the old one there.
func (a Attempt) LogName() string {
	if a.Source.IsLink() {
		return a.Origin.Realm
	}
	return a.Origin.LogName()
}

// FindLinkFormat returns the version of the link of Source, whichever node carries it, or 0 if view lacks it.
func (a Attempt) FindLinkFormat(view *plan.View) format.Version {
	for link := range view.LinksTo(a.Source.Link.Realm) {
		if link.LinkID == a.Source.Link {
			return link.Format
		}
	}
	return 0
}

// Failure is the response to a failed Attempt.
type Failure struct {
	// RetryDelay is how long the source is avoided.
	RetryDelay time.Duration
	// IsPersistent is true once in a series of failures without progress.
	IsPersistent bool
	// Fork, unless empty, is the description with which to commit a fork.
	Fork string
}

func (m *Mirror) loadSource() plan.Source {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.source
}

// AssignSource selects the source that view calls for, or none unless enabled.
// If that is a change, or damage must be discarded, the writer must start a new attempt.
func (m *Mirror) AssignSource(now time.Time, view *plan.View, enabled bool) (changed bool) {
	origin := convertOrigin(ReadOrigin(m.store, m.Origin))
	m.HasBacklog.Store(view.HasBacklog(origin))
	m.AwaitsIndex.Store(view.AwaitsIndex(origin))
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.trackCatchUp(view)
	m.adoptPrimaryConflicts(view)
	maps.DeleteFunc(m.retryTimes, func(_ plan.Source, retryTime time.Time) bool { return !now.Before(retryTime) })
	m.avoidStalledPeer(now, view)
	m.detectConflictingPartialAppend(now, view, origin)
	var source plan.Source
	if enabled && m.state.log != nil {
		source = view.ChooseSource(origin, m.source, slices.Collect(maps.Keys(m.retryTimes)))
	}
	changed, m.source = source != m.source, source
	return m.advanceDiscardTimer(now, origin) || changed || m.discardsPartialAppend
}

// advanceDiscardTimer returns true after each discardDelay with damage beyond the watermark. It requires mutex.
func (m *Mirror) advanceDiscardTimer(now time.Time, origin plan.Origin) (isDue bool) {
	isBeyondWatermark := func(damaged eventlog.Range) bool { return damaged.Last > origin.Watermark.Position }
	if m.state.log == nil || !slices.ContainsFunc(m.state.log.Damaged(), isBeyondWatermark) {
		m.discardTime = time.Time{}
	} else if !now.Before(m.discardTime) {
		isDue, m.discardTime = !m.discardTime.IsZero(), now.Add(discardDelay)
	}
	return isDue
}

// StartAttempt makes the log fit the committed state. The previous attempt must have ended.
func (m *Mirror) StartAttempt() (attempt Attempt, err error) {
	m.endAttempt()
	attempt.Source = m.loadSource()
	attempt.Log, attempt.Origin, err = m.reconcileLog(m.takePartialAppendDiscard() || m.writer.discard)
	m.writer.discard = false
	return attempt, err
}

// FailAttempt records that attempt has ended with err, and stops the use of its source for a while.
func (m *Mirror) FailAttempt(now time.Time, view *plan.View, attempt Attempt, err error) (failure Failure) {
	m.endAttempt()
	w := &m.writer
	if progress := [2]api.Position{attempt.Log.End(), attempt.Origin.Watermark.Position}; progress != w.progress {
		w.progress, w.failures, w.forks = progress, 0, 0
	}
	fork, isFork := errors.AsType[*transfer.ForkError](err)
	if isFork {
		failure.Fork = m.classifyFork(now, view, attempt, fork)
	}
	failure.RetryDelay = min(minRetryDelay<<min(w.failures, persistentFailures), MaxRetryDelay)
	w.failures++
	failure.IsPersistent = w.failures == persistentFailures
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.retryTimes[attempt.Source] = now.Add(failure.RetryDelay)
	if attempt.Source.IsLink() && !isFork {
		m.linkFailure.record(now, w.progress[0], err)
	}
	if m.source == attempt.Source {
		m.source = plan.Source{}
	}
	return failure
}

// classifyFork returns Failure.Fork.
func (m *Mirror) classifyFork(now time.Time, view *plan.View, attempt Attempt, fork *transfer.ForkError) string {
	origin := ReadOrigin(m.store, m.Origin)
	if origin.Generation != attempt.Origin.Generation {
		return ""
	}
	if m.hasOnlyPartialAppend(attempt.Log) {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.discardPartialAppend(now, view, convertOrigin(origin))
		return ""
	}
	m.writer.forks++
	response := view.ClassifyFork(convertOrigin(origin), attempt.Source, min(fork.Local.Position, fork.Remote.Position), m.writer.forks)
	m.writer.discard = response == plan.ForkTruncate
	if response != plan.ForkCommit || origin.Fork != "" && !attempt.Source.IsLink() {
		return ""
	}
	if attempt.Source.IsLink() {
		m.recordConflict(view, attempt)
		if view.HasWorkingOffer(m.Origin, attempt.Source.Link) {
			return ""
		}
	}
	return fmt.Sprintf("%s has another history than this mirror: its position and chain hash are %s, the mirror's are %s", attempt.Source, fork.Remote, fork.Local)
}
