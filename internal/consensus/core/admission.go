package core

import (
	"time"

	"github.com/kolvana/realmlog/api"
)

const (
	// maxQueueDelay is how long proposals may persistently wait for earlier ones.
	maxQueueDelay = 40 * time.Millisecond
	// maxLatencyTarget makes a node refuse at once what would otherwise wait for queueTimeout and fail then.
	maxLatencyTarget = queueTimeout - time.Second
	// admissionInterval is the shortest period over which latency and throughput are measured.
	admissionInterval = 100 * time.Millisecond
	// A queue is long from longQueueCount proposals, or from minLongQueueCount if they have longQueueBytes.
	longQueueCount    = 2048
	minLongQueueCount = 128
	longQueueBytes    = 4 << 20
)

// errOverloaded is constant and short, because refusals must be cheap under overload.
var errOverloaded = api.Errorf(api.CodeOverloaded, "the node has too many appends in progress; retry later")

// admission lowers the limit of unresolved proposals while the realm is overloaded.
//
// The fixed limits let a node absorb a burst, a slow sync or an election. Under
// lasting overload the queue stays at them, and only adds latency. So if even the
// fastest batch of two consecutive intervals took longer than the latency target,
// the limit becomes what the realm commits within that target (Little's law). It is
// removed after an interval without a refusal. The target is maxQueueDelay above
// twice the latency with a short queue, so a slow disk or network is not overload.
type admission struct {
	// maxCount is 0 if only the fixed limits apply. It never applies to a short queue.
	maxCount    int
	baseLatency time.Duration
	wasSlow     bool
	interval    commitInterval
}

// commitInterval describes the node's proposals that committed since startedAt.
type commitInterval struct {
	startedAt, minLatency    time.Duration
	proposalCount            int
	hadLongQueue, hadRefusal bool
}

// CheckAdmission returns the refusal for overload that a proposal would get now, or nil. The caller must not modify it.
func (c *Core) CheckAdmission() *api.Error {
	p := &c.proposals
	exceedsTarget := p.admission.maxCount > 0 && p.admittedCount >= p.admission.maxCount && isLongQueue(p.admittedCount, p.admittedBytes)
	if !exceedsTarget && p.admittedCount < maxAdmittedCount && p.admittedBytes < maxAdmittedBytes {
		return nil
	}
	p.admission.interval.hadRefusal = true
	return errOverloaded
}

func isLongQueue(count, byteCount int) bool {
	return count >= longQueueCount || count >= minLongQueueCount && byteCount >= longQueueBytes
}

// recordCommit is called after the release of committed.
func (p *proposals) recordCommit(committed *batch, now time.Duration) {
	interval, latency := &p.admission.interval, now-committed.arrivedAt
	if interval.proposalCount == 0 || latency < interval.minLatency {
		interval.minLatency = latency
	}
	interval.proposalCount += len(committed.proposals)
	interval.hadLongQueue = interval.hadLongQueue || isLongQueue(p.admittedCount, p.admittedBytes)
	if now-interval.startedAt >= max(admissionInterval, p.admission.computeTarget()) {
		p.admission.finishInterval(now)
	}
}

func (a *admission) computeTarget() time.Duration {
	return min(maxQueueDelay+2*a.baseLatency, maxLatencyTarget)
}

func (a *admission) finishInterval(now time.Duration) {
	ended := a.interval
	if !ended.hadLongQueue || ended.minLatency < a.baseLatency {
		a.baseLatency = ended.minLatency
	}
	isSlow := ended.minLatency > a.computeTarget()
	isOverloaded := isSlow && a.wasSlow || a.maxCount > 0 && ended.hadRefusal
	a.maxCount, a.wasSlow, a.interval = 0, isSlow, commitInterval{startedAt: now}
	if isOverloaded {
		a.maxCount = 1 + int(time.Duration(ended.proposalCount)*a.computeTarget()/(now-ended.startedAt))
	}
}

// resetIfIdle removes the limit of an overload that ended without further proposals.
func (p *proposals) resetIfIdle(now time.Duration) {
	if a := &p.admission; p.admittedCount == 0 && now-a.interval.startedAt > 2*max(admissionInterval, a.computeTarget()) {
		a.maxCount, a.wasSlow = 0, false
	}
}
