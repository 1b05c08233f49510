package transfer

import (
	"math"
	"sync"
	"time"
)

const (
	// packedFraction is about the size of a packed block relative to a stored one.
	packedFraction = 0.5
	// A backlog has slack if its link, without packing, needs less than slackFraction of the node's remaining time.
	// The rest is a margin for the time in which the link waits for credit.
	slackFraction = 2.0 / 3
	// scarcityHoldTime passes after the last interval in which steps have waited for longer than they ran.
	scarcityHoldTime = 5 * time.Second
	// Among more than crowdedBacklogsPerCore, a backlog below minLongBacklogEvents packs only once its link is proven slow.
	crowdedBacklogsPerCore = 4
	minLongBacklogEvents   = 1 << 20

	// A backlog of minParallelEvents may use several cores. Half of those grants are kept for links that have reached minParallelBytesPerSecond.
	// The others may have the rest, because a link can seem slow only because its steps wait.
	minParallelEvents         = 1 << 18
	minParallelBytesPerSecond = 1e6
	// parallelBacklogsPerCore bounds the backlogs that have a pipeline and further lanes, and so their memory.
	parallelBacklogsPerCore = 2
)

// Planner divides the cores of a node among the backlogs that it receives, so that the last one ends early.
//
// Packing trades the node's CPU time for a link's time. While cores are idle, every link packs. When they are scarce, the
// planner estimates when the node will be done: not before it has processed all remaining events at its present rate, nor
// before the slowest link has carried its events packed. A link that can finish sooner without packing does not pack.
// The others are critical: they pack at least enough to end in time, and their steps go first. Its methods are safe for concurrent use.
type Planner struct {
	coreCount int

	mutex         sync.Mutex
	reports       map[*backlog]backlogReport
	parallelCount int
	// waitTime and runTime are those of the steps since plannedAt.
	waitTime, runTime                    time.Duration
	plannedAt, scarceUntil               time.Time
	remainingSeconds, longestLinkSeconds float64
}

// NewPlanner returns the Planner of a node that has coreCount cores.
func NewPlanner(coreCount int) *Planner {
	return &Planner{coreCount: coreCount, reports: map[*backlog]backlogReport{}}
}

// backlogReport is what a transfer has measured. The rates are 0 before its first interval.
type backlogReport struct {
	remainingEvents       float64
	eventsPerSecond       float64
	storedBytesPerEvent   float64
	highestBytesPerSecond float64
	// idleBytesPerSecond is the highest rate of an interval in which the receiver mostly waited for the link.
	idleBytesPerSecond float64
}

// estimateLinkSeconds returns the time that the link needs without packing. It is an upper bound, since the link may never have been full.
func (r backlogReport) estimateLinkSeconds() float64 {
	if r.highestBytesPerSecond == 0 {
		return 0
	}
	return r.remainingEvents * r.storedBytesPerEvent / r.highestBytesPerSecond
}

// isSlowLinkProven reports whether the highest rate is that of the link, and not what the node allowed.
func (r backlogReport) isSlowLinkProven() bool {
	return r.idleBytesPerSecond > 0 && r.highestBytesPerSecond <= min(fastLinkBytesPerSecond, 1.5*r.idleBytesPerSecond)
}

// plan is the decision for one backlog. The zero value is that without a Planner.
type plan struct {
	// laneCount is above 1 if the backlog may use a pipeline and that many lanes.
	laneCount            int
	hasSlack, isCritical bool
	// needsLargeWindow is true for a long backlog while cores are scarce.
	needsLargeWindow bool
	// minShare is what a critical backlog must pack to regain its slack.
	minShare Share
}

func (p *Planner) recordStep(waitTime, runTime time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.waitTime, p.runTime = p.waitTime+waitTime, p.runTime+runTime
}

// updatePlan replaces the report of b, and returns its next plan.
func (p *Planner) updatePlan(now time.Time, b *backlog, report backlogReport) (next plan) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.reports[b] = report
	if now.Sub(p.plannedAt) >= shareInterval {
		p.estimateRemainingTime(now)
	}
	next = p.planPacking(now, report)
	next.needsLargeWindow = now.Before(p.scarceUntil) && (b.plan.needsLargeWindow || report.remainingEvents >= minLongBacklogEvents)
	wasParallel := b.plan.laneCount > 1
	if wasParallel {
		p.parallelCount--
	}
	limit := parallelBacklogsPerCore * p.coreCount
	if report.highestBytesPerSecond < minParallelBytesPerSecond {
		limit /= 2
	}
	if (wasParallel || report.remainingEvents >= minParallelEvents) && p.coreCount > 1 && p.parallelCount < limit {
		next.laneCount = min(p.coreCount, maxLaneCount)
		p.parallelCount++
	}
	return next
}

func (p *Planner) planPacking(now time.Time, report backlogReport) plan {
	isScarce, isProven, linkSeconds := now.Before(p.scarceUntil), report.isSlowLinkProven(), report.estimateLinkSeconds()
	isCrowded := len(p.reports) > crowdedBacklogsPerCore*p.coreCount
	switch {
	case !isProven && report.remainingEvents < minLongBacklogEvents:
		// A link whose steps wait seems slow, and hundreds of them would all be critical.
		return plan{hasSlack: isCrowded}
	case !isScarce || linkSeconds == 0:
		return plan{}
	case linkSeconds < slackFraction*p.remainingSeconds:
		// With few backlogs, the node's rate also falls when one site is slow.
		return plan{hasSlack: isCrowded || linkSeconds < slackFraction*p.longestLinkSeconds}
	case !isProven:
		return plan{isCritical: true}
	}
	savedFraction := 1 - slackFraction*p.remainingSeconds/linkSeconds
	return plan{isCritical: true, minShare: Share(math.Ceil(min(savedFraction/(1-packedFraction), 1) * float64(FullShare)))}
}

// estimateRemainingTime visits only the transfers that have a backlog.
func (p *Planner) estimateRemainingTime(now time.Time) {
	if p.waitTime > p.runTime {
		p.scarceUntil = now.Add(scarcityHoldTime)
	}
	p.waitTime, p.runTime, p.plannedAt, p.longestLinkSeconds = 0, 0, now, 0
	var remainingEvents, eventsPerSecond float64
	for _, report := range p.reports {
		if report.eventsPerSecond > 0 {
			remainingEvents, eventsPerSecond = remainingEvents+report.remainingEvents, eventsPerSecond+report.eventsPerSecond
			p.longestLinkSeconds = max(p.longestLinkSeconds, report.estimateLinkSeconds())
		}
	}
	p.remainingSeconds = max(packedFraction*p.longestLinkSeconds, remainingEvents/max(eventsPerSecond, 1))
}

func (p *Planner) removeBacklog(b *backlog) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.reports, b)
	if b.plan.laneCount > 1 {
		p.parallelCount--
	}
}
