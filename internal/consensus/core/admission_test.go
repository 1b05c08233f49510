package core

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/event"
)

// modelRealm commits proposals in order, capacity per millisecond, and none before minLatency.
type modelRealm struct {
	proposalQueue
	capacity, credit int
	minLatency       time.Duration
	queue            []*batch
}

type loadSummary struct {
	committedCount, refusedCount int
	maxLatency                   time.Duration
}

// offerLoad proposes rate commands in each millisecond of duration.
func (r *modelRealm) offerLoad(rate int, duration time.Duration) (summary loadSummary) {
	p := &r.proposalQueue
	for end := r.now + duration; r.now < end; r.now += time.Millisecond {
		for range rate {
			p.resetIfIdle()
			if r.checkAdmission(event.PriorityNormal) == nil {
				r.enqueue(nil, 300, event.PriorityNormal)
			} else {
				summary.refusedCount++
			}
		}
		r.queue, p.waiting = append(r.queue, p.waiting...), nil
		for r.credit = min(r.credit, 0) + r.capacity; r.credit > 0 && len(r.queue) > 0 && r.now-r.queue[0].arrivedAt >= r.minLatency; {
			oldest := r.queue[0]
			p.release(oldest)
			p.recordCommit(oldest)
			r.queue, r.credit = slices.Delete(r.queue, 0, 1), r.credit-len(oldest.proposals)
			summary.committedCount, summary.maxLatency = summary.committedCount+len(oldest.proposals), max(summary.maxLatency, r.now-oldest.arrivedAt)
		}
	}
	return summary
}

func startModelRealm(minLatency time.Duration) *modelRealm {
	r := &modelRealm{proposalQueue: proposalQueue{environment: &environment{config: Config{}.withDefaults()}}, capacity: 50, minLatency: minLatency}
	r.offerLoad(1, time.Second)
	return r
}

func TestLastingOverloadKeepsTheThroughputWithAShortQueue(t *testing.T) {
	r := startModelRealm(5 * time.Millisecond)
	r.offerLoad(100, time.Second)
	summary := r.offerLoad(100, 10*time.Second)
	require.InEpsilon(t, 500_000, summary.committedCount, 0.01)
	// The fixed limit alone would give 328 ms.
	require.Less(t, summary.maxLatency, 60*time.Millisecond)
}

func TestBurstAfterAnOverloadIsAdmitted(t *testing.T) {
	for _, rateBetween := range []int{0, 10} {
		r := startModelRealm(5 * time.Millisecond)
		require.NotZero(t, r.offerLoad(100, time.Second).refusedCount)
		r.offerLoad(rateBetween, time.Second)
		require.Zero(t, r.offerLoad(15_000, time.Millisecond).refusedCount)
	}
}

func TestStallBelowTheFixedLimitCausesNoRefusal(t *testing.T) {
	r := startModelRealm(5 * time.Millisecond)
	r.capacity = 0
	require.Zero(t, r.offerLoad(10, time.Second).refusedCount)
	r.capacity = 100
	require.Zero(t, r.offerLoad(10, time.Second).refusedCount)
}

func TestSlowDiskIsNotOverload(t *testing.T) {
	require.Zero(t, startModelRealm(200*time.Millisecond).offerLoad(40, 5*time.Second).refusedCount)

	r := startModelRealm(time.Millisecond)
	r.offerLoad(40, time.Second)
	r.minLatency = 200 * time.Millisecond
	r.offerLoad(40, 5*time.Second)
	require.Zero(t, r.offerLoad(40, 5*time.Second).refusedCount, "after the disk became slow under load")
}

func TestOverloadOfAVerySlowDiskIsRefusedBeforeAppendsTimeOutInTheQueue(t *testing.T) {
	r := startModelRealm(3 * time.Second)
	r.offerLoad(0, 10*time.Second)
	r.capacity = 1
	r.offerLoad(2, time.Minute)
	summary := r.offerLoad(2, time.Minute)
	require.InEpsilon(t, 60_000, summary.committedCount, 0.01)
	require.Less(t, summary.maxLatency, queueTimeout)
}

func TestEachPriorityIsAdmittedAfterLowerOnesHaveFilledTheQueue(t *testing.T) {
	queue := proposalQueue{environment: &environment{config: Config{}.withDefaults()}}
	for priority := range event.PriorityControl + 1 {
		require.Nil(t, queue.checkAdmission(priority))
		for queue.checkAdmission(priority) == nil {
			queue.enqueue(nil, 300, priority)
		}
	}
}
