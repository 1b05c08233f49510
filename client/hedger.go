package client

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/kolvana/realmlog/api"
)

const (
	// A call is repeated on another node after hedgeFactor times the usual duration, or minHedgeDelay.
	minHedgeDelay = 200 * time.Millisecond
	hedgeFactor   = 3
	// minSlowDuration is the least mean duration with which a node counts as slow.
	minSlowDuration = 50 * time.Millisecond
	// recoveryProbeInterval is how often a suspected node gets a copy of a call.
	recoveryProbeInterval = time.Second
)

// hedger spreads the calls that any node can answer, and keeps a dead, slow or lagging node from delaying them.
//
// A call goes to the node of the best rank that has the fewest calls. If it fails or is late, it also goes to the
// next one, and the first answer wins. A node that has failed, was overtaken or is hedgeFactor times
// slower than another is suspected, and ranks below all others.
// It gets only copies of calls, for which nobody waits, until it answers one in time.
// A late call does not go to the last resort while it only waits behind earlier ones.
// The zero value is ready to use.
type hedger struct {
	mutex sync.Mutex
	loads map[*node]*nodeLoad
	// usualDuration is a moving average over the attempts that won.
	usualDuration time.Duration
}

type nodeLoad struct {
	callCount int
	// usualDuration is a moving average, and 0 while the node is suspected.
	usualDuration time.Duration
	// The call that the node answered last lasted from askedAt to answeredAt.
	askedAt, answeredAt time.Time
	// suspectedAt is the time of the last failure or probe, and zero unless the node is suspected.
	suspectedAt time.Time
}

// candidate is a node that can answer a call. A lower rank is better.
type candidate struct {
	node *node
	rank int
	// isLastResort ranks the node even below the suspected ones, while any other node answers.
	isLastResort bool
}

// findLoad requires the mutex.
func (h *hedger) findLoad(target *node) *nodeLoad {
	if h.loads == nil {
		h.loads = map[*node]*nodeLoad{}
	}
	if h.loads[target] == nil {
		h.loads[target] = &nodeLoad{}
	}
	return h.loads[target]
}

func (h *hedger) updateLoad(target *node, update func(*nodeLoad)) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	update(h.findLoad(target))
}

// acquireNode counts a call on the best of candidates, and returns the others. With isQueued, it returns nil instead of a last resort.
func (h *hedger) acquireNode(candidates []candidate, isQueued bool) (best *node, others []candidate) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	slices.SortStableFunc(candidates, func(a, b candidate) int {
		first, second := h.findLoad(a.node), h.findLoad(b.node)
		return cmp.Or(first.suspectedAt.Compare(second.suspectedAt), a.rank-b.rank, first.callCount-second.callCount, first.answeredAt.Compare(second.answeredAt))
	})
	isResponsive := func(next candidate) bool {
		return !next.isLastResort && time.Since(h.findLoad(next.node).answeredAt) < recoveryProbeInterval
	}
	if index := slices.IndexFunc(candidates, isResponsive); candidates[0].isLastResort && index > 0 {
		candidates[0], candidates[index] = candidates[index], candidates[0]
	}
	if candidates[0].isLastResort && isQueued {
		return nil, candidates
	}
	h.findLoad(candidates[0].node).callCount++
	return candidates[0].node, candidates[1:]
}

// isQueued reports whether a node of asked is still answering the calls from before lateAt.
func (h *hedger) isQueued(asked []*node, lateAt time.Time) bool {
	delay := h.computeDelay()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.ContainsFunc(asked, func(target *node) bool {
		load := h.findLoad(target)
		return load.askedAt.Before(lateAt) && time.Since(load.answeredAt) < hedgeFactor*delay
	})
}

// takeDueProbes returns the suspected nodes among candidates whose next probe is due.
func (h *hedger) takeDueProbes(candidates []candidate) (due []*node) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, next := range candidates {
		if load := h.findLoad(next.node); !load.suspectedAt.IsZero() && time.Since(load.suspectedAt) >= recoveryProbeInterval+hedgeFactor*h.usualDuration {
			load.suspectedAt = time.Now()
			due = append(due, next.node)
		}
	}
	return due
}

func (h *hedger) computeDelay() time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return max(minHedgeDelay, hedgeFactor*h.usualDuration)
}

// recordWinner suspects the nodes that were asked before winner, which has answered after duration.
func (h *hedger) recordWinner(asked []*node, winner *node, duration time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, overtaken := range asked[:slices.Index(asked, winner)] {
		h.findLoad(overtaken).markSuspected()
	}
	h.usualDuration = updateAverage(h.usualDuration, duration)
	h.recordAnswer(h.findLoad(winner), duration)
}

// recordAnswer requires the mutex.
func (h *hedger) recordAnswer(load *nodeLoad, duration time.Duration) {
	load.usualDuration, load.answeredAt, load.suspectedAt = updateAverage(load.usualDuration, duration), time.Now(), time.Time{}
	load.askedAt = load.answeredAt.Add(-duration)
	for _, other := range h.loads {
		isComparable := other.usualDuration > 0 && time.Since(other.answeredAt) < recoveryProbeInterval
		if isComparable && load.usualDuration > max(minSlowDuration, hedgeFactor*other.usualDuration) {
			load.markSuspected()
		}
	}
}

func (l *nodeLoad) markSuspected() { l.suspectedAt, l.usualDuration = time.Now(), 0 }

func updateAverage(average, sample time.Duration) time.Duration {
	const smoothingDivisor = 8
	average = cmp.Or(average, sample)
	return average + (sample-average)/smoothingDivisor
}

// callHedged returns the first successful result of call on one of candidates, or an error once all have failed or are silent.
func callHedged[Result any](ctx context.Context, h *hedger, candidates []candidate, call func(context.Context, *node) (Result, error)) (Result, error) {
	for _, suspected := range h.takeDueProbes(candidates) {
		go func() {
			ctx, cancel := context.WithTimeout(ctx, h.computeDelay())
			defer cancel()
			startedAt := time.Now()
			if _, err := call(ctx, suspected); err == nil {
				h.updateLoad(suspected, func(load *nodeLoad) { h.recordAnswer(load, time.Since(startedAt)) })
			}
		}()
	}
	type outcome struct {
		node     *node
		duration time.Duration
		result   Result
		err      error
	}
	attemptCtx, cancel := context.WithTimeout(ctx, maxIdleTime+time.Duration(len(candidates))*h.computeDelay())
	defer cancel()
	rand.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	outcomes := make(chan outcome, len(candidates))
	last := outcome{err: api.Errorf(api.CodeUnavailable, "no node is known")}
	var asked []*node
	lateAt := time.Now().Add(h.computeDelay())
	for pendingCount := 0; pendingCount > 0 || len(candidates) > 0; {
		var late <-chan time.Time
		var target *node
		if len(candidates) > 0 {
			target, candidates = h.acquireNode(candidates, pendingCount > 0 && h.isQueued(asked, lateAt))
			late = time.After(h.computeDelay())
		}
		if target != nil {
			asked = append(asked, target)
			pendingCount++
			// On a slow link every attempt is late, and more of them only slow it further.
			late = time.After(time.Duration(pendingCount) * h.computeDelay())
			go func() {
				startedAt := time.Now()
				result, err := call(attemptCtx, target)
				h.updateLoad(target, func(load *nodeLoad) { load.callCount-- })
				outcomes <- outcome{target, time.Since(startedAt), result, err}
			}()
		}
		select {
		case <-late:
		case last = <-outcomes:
			pendingCount--
		}
		if last.err == nil {
			h.recordWinner(asked, last.node, last.duration)
			break
		}
	}
	return last.result, last.err
}
