package core

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/memory"
	"github.com/kolvana/realmlog/internal/event"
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

var errAbandoned = api.Errorf(api.CodeUnavailable, "the timeout of the append passed while it waited for earlier ones")

// RankedProposal is a Proposal that tells an overloaded node how much it matters.
// Any other Proposal has event.PriorityNormal, and is never abandoned.
type RankedProposal interface {
	Proposal
	Priority() event.Priority
	// IsAbandoned reports whether nobody waits for the outcome any more. It must not block.
	IsAbandoned() bool
}

func readPriority(proposal Proposal) event.Priority {
	if ranked, isRanked := proposal.(RankedProposal); isRanked {
		return ranked.Priority()
	}
	return event.PriorityNormal
}

// admission lowers the limit of unresolved proposals while the realm is overloaded.
//
// The fixed limits let a node absorb a burst, a slow sync or an election. Under
// lasting overload the queue stays at them, and only adds latency. So if even the
// fastest batch of two consecutive intervals took longer than the latency target,
// the limit becomes what the realm commits within that target (Little's law). It is
// removed after an interval without a refusal. The target is maxQueueDelay above
// twice the latency with a short queue, so a slow disk or network is not overload.
//
// The lowered limit applies to event.PriorityNormal only. Each higher priority may exceed the fixed limits by a further quarter.
type admission struct {
	// maxCount is 0 if only the fixed limits apply. It never applies to a short queue.
	maxCount    int
	baseLatency time.Duration
	// lastLatency is the minLatency of the previous interval.
	lastLatency time.Duration
	wasSlow     bool
	interval    commitInterval
}

// commitInterval describes the node's proposals that committed since startedAt.
type commitInterval struct {
	startedAt, minLatency    time.Duration
	proposalCount            int
	hadLongQueue, hadRefusal bool
}

func (p *proposalQueue) checkAdmission(priority event.Priority) *api.Error {
	quarterCount := 4 + int(priority)
	exceedsTarget := priority == event.PriorityNormal && p.admission.maxCount > 0 && p.admittedCount >= p.admission.maxCount && isLongQueue(p.admittedCount, p.admittedBytes)
	if !exceedsTarget && p.admittedCount < maxAdmittedCount/4*quarterCount && p.admittedBytes < int(p.config.Memory[memory.Proposals])/4*quarterCount {
		return nil
	}
	p.admission.interval.hadRefusal = true
	return errOverloaded
}

func isLongQueue(count, byteCount int) bool {
	return count >= longQueueCount || count >= minLongQueueCount && byteCount >= longQueueBytes
}

// recordCommit is called after the release of committed.
func (p *proposalQueue) recordCommit(committed *batch) {
	interval, latency := &p.admission.interval, p.now-committed.arrivedAt
	if interval.proposalCount == 0 || latency < interval.minLatency {
		interval.minLatency = latency
	}
	interval.proposalCount += len(committed.proposals)
	interval.hadLongQueue = interval.hadLongQueue || isLongQueue(p.admittedCount, p.admittedBytes)
	if p.now-interval.startedAt >= max(admissionInterval, p.admission.computeTarget()) {
		p.admission.finishInterval(p.now)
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
	a.lastLatency = ended.minLatency
	if isOverloaded {
		a.maxCount = 1 + int(time.Duration(ended.proposalCount)*a.computeTarget()/(now-ended.startedAt))
	}
}

// resetIfIdle removes the limit of an overload that ended without further proposals.
func (p *proposalQueue) resetIfIdle() {
	if a := &p.admission; p.admittedCount == 0 && p.now-a.interval.startedAt > 2*max(admissionInterval, a.computeTarget(), a.lastLatency) {
		a.maxCount, a.wasSlow = 0, false
	}
}

// isStalled reports whether the oldest batch in flight is overdue. Further proposals then
// wait on this node, where control commands can overtake them and abandoned ones can be dropped.
func (p *proposalQueue) isStalled() bool {
	return len(p.inFlight) > 0 && p.now-p.inFlight[0].sentAt > max(admissionInterval, p.admission.computeTarget())
}

// dropAbandoned refuses the abandoned proposals of the next batch, if that has waited for maxQueueDelay.
func (p *proposalQueue) dropAbandoned() {
	for len(p.waiting) > 0 && p.now-p.waiting[0].arrivedAt >= maxQueueDelay {
		next, dropped := p.waiting[0], new(batch)
		next.proposals = slices.DeleteFunc(next.proposals, func(proposal Proposal) bool {
			ranked, isRanked := proposal.(RankedProposal)
			if !isRanked || !ranked.IsAbandoned() {
				return false
			}
			dropped.proposals = append(dropped.proposals, proposal)
			dropped.byteCount += len(proposal.Command()) + binary.MaxVarintLen32
			return true
		})
		if len(dropped.proposals) > 0 {
			next.byteCount -= dropped.byteCount
			p.waitingBytes -= dropped.byteCount
			p.failBatch(dropped, new(*errAbandoned))
		}
		if len(next.proposals) > 0 {
			return
		}
		p.waiting = slices.Delete(p.waiting, 0, 1)
	}
}
