package transfer

import (
	"sync/atomic"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/eventlog"
)

// minBacklogEvents is the lag from which a Receiver reports to its Planner, until it has reached the source's end.
const minBacklogEvents = 8192

// backlog is what a Receiver measures for its Planner, and the plan that it follows.
type backlog struct {
	planner *Planner
	plan    plan
	// isActive is true while the planner has a report.
	isActive                bool
	lastEnd                 api.Position
	bytes, events, busyTime rateMeter
	report                  backlogReport
	// storedBytesPerEvent is that of a recent block. The pipeline writes it too.
	storedBytesPerEvent atomic.Int64
}

func (b *backlog) recordBlock(header eventlog.Header) {
	b.storedBytesPerEvent.Store(int64(header.Length) / int64(header.End.Position-header.Previous.Position))
}

// recordInput takes the ends of the sink and of the source after byteCount bytes were handled from start to now. It updates the plan when that is due.
func (b *backlog) recordInput(start, now time.Time, byteCount int, sinkEnd, sourceEnd api.Position) {
	switch {
	case sinkEnd >= sourceEnd:
		b.finish()
		return
	case b.isActive:
		b.events.add(now, now, int64(sinkEnd-b.lastEnd))
		b.busyTime.add(now, now, int64(now.Sub(start)))
		if b.lastEnd = sinkEnd; !b.bytes.add(now, now, int64(byteCount)) {
			return
		}
		b.report.highestBytesPerSecond = max(b.report.highestBytesPerSecond, b.bytes.perSecond)
		if b.busyTime.perSecond < float64(time.Second/2) {
			b.report.idleBytesPerSecond = max(b.report.idleBytesPerSecond, b.bytes.perSecond)
		}
	case b.planner == nil || sourceEnd-sinkEnd < minBacklogEvents:
		return
	default:
		meter := rateMeter{start: now}
		b.isActive, b.lastEnd, b.bytes, b.events, b.busyTime, b.report = true, sinkEnd, meter, meter, meter, backlogReport{}
	}
	b.report.remainingEvents, b.report.eventsPerSecond = float64(sourceEnd-sinkEnd), b.events.perSecond
	b.report.storedBytesPerEvent = float64(b.storedBytesPerEvent.Load())
	b.plan = b.planner.updatePlan(now, b, b.report)
}

// finish returns to the plan of a live tail.
func (b *backlog) finish() {
	if b.isActive {
		b.planner.removeBacklog(b)
		b.isActive, b.plan = false, plan{}
	}
}

// recordWork records that handling byteCount bytes took from start to end.
func (r *Receiver) recordWork(start, end time.Time, byteCount int) {
	r.backlog.recordInput(start, end, byteCount, r.findEnd(), min(r.sourceEnd, r.request.until))
	// On a LAN, the rate includes what the node's other transfers have received meanwhile.
	if total := r.options.LANBytes; total != nil {
		if r.window.baseRoundTrip < lanRoundTrip {
			byteCount = int(total.Add(int64(byteCount)) - r.lastLANBytes)
		}
		r.lastLANBytes = total.Load()
	}
	r.packing.recordWork(start, end, byteCount)
}

func (r *Receiver) computeShare() Share {
	// A node that has many origins first learns the length of the backlog, because all of them may have reconnected.
	if r.backlog.plan.hasSlack || r.options.ScheduleCritical != nil && !r.hasAnswered {
		return 0
	}
	if r.options.ScheduleCritical != nil {
		// Without precedence, a link that waits for the node would seem slow, and packing would delay it further.
		return max(r.packing.share, min(r.backlog.plan.minShare, r.options.MaxPackedShare))
	}
	return r.packing.share
}

// selectSchedule returns the function through which the next step of sealed blocks runs, or nil.
func (r *Receiver) selectSchedule() func(step func() (int, error)) error {
	schedule, planner := r.options.Schedule, r.backlog.planner
	if r.backlog.plan.isCritical && r.options.ScheduleCritical != nil {
		schedule = r.options.ScheduleCritical
	}
	if schedule == nil || !r.backlog.isActive {
		return schedule
	}
	return func(step func() (int, error)) error {
		queuedAt := time.Now()
		return schedule(func() (int, error) {
			startedAt := time.Now()
			defer func() { planner.recordStep(startedAt.Sub(queuedAt), time.Since(startedAt)) }()
			return step()
		})
	}
}
