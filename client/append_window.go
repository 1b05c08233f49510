package client

import (
	"math"
	"time"

	"github.com/kolvana/realmlog/internal/event"
)

// appendLane queues the appends to one realm, and limits those that are sent but not answered.
//
// A request that has been sent cannot be withdrawn. Without a limit, callers that time
// out and retry fill the buffers between client and node with requests that nobody waits
// for, and the node works only on those. So the lane has a congestion window, as TCP does.
// There is none until the node refuses an append for overload or a caller times out. Each
// round trip with such a signal halves the window, and each without adds twice its square root,
// which brings competing clients to equal shares. An append whose caller has left counts
// until it is answered. The excess waits in backlog, where an expired call costs the node nothing.
//
// Times are on the clock of appendCall.queuedAt.
type appendLane struct {
	// backlog and lateCalls are ordered from oldest to newest. Those in lateCalls have passed their sendBy.
	backlog, lateCalls []*appendCall
	unansweredCount    int
	// window is 0 without a limit.
	window float64
	// Calls with a sequence number below recoverySequence were sent before the last decrease, and cause no further one.
	recoverySequence uint64
	congestedAt      time.Duration
	// openedAt is when the window last stopped blocking the backlog.
	openedAt time.Duration
}

func (l *appendLane) isOpen() bool { return l.window == 0 || l.unansweredCount < int(l.window) }

func (l *appendLane) isEmpty() bool { return len(l.backlog)+len(l.lateCalls) == 0 }

// takeCall removes and returns the next call if fits holds for it, and otherwise nil. The lane must not be empty.
//
// In order of arrival, a long backlog would send every call just before its deadline, and none would succeed.
// So while calls become late, the newest is next, unless the oldest has no deadline. Late calls are last.
func (l *appendLane) takeCall(now time.Duration, fits func(*appendCall) bool) *appendCall {
	for len(l.backlog) > 0 && now > l.backlog[0].sendBy {
		l.lateCalls = append(l.lateCalls, l.backlog[0])
		l.backlog[0] = nil
		l.backlog = l.backlog[1:]
	}
	queue, index := &l.backlog, 0
	if len(l.backlog) == 0 {
		queue = &l.lateCalls
	}
	if len(l.lateCalls) > 0 && (*queue)[0].deadline != noDeadline {
		index = len(*queue) - 1
	}
	call := (*queue)[index]
	if !fits(call) {
		return nil
	}
	(*queue)[index] = nil
	if index == 0 {
		*queue = (*queue)[1:]
	} else {
		*queue = (*queue)[:index]
	}
	return call
}

// addCall also removes the window of an overload that has ended.
func (l *appendLane) addCall(call *appendCall, now time.Duration) {
	if l.isEmpty() && l.unansweredCount == 0 && now-l.congestedAt > overloadPeriod {
		l.window = 0
	}
	l.backlog = append(l.backlog, call)
}

// recordCongestion takes the sequence numbers of the affected call and of the next one to be sent.
func (l *appendLane) recordCongestion(sequence, nextSequence uint64, now time.Duration) {
	l.congestedAt = now
	if sequence < l.recoverySequence {
		return
	}
	usedCount := float64(l.unansweredCount)
	if l.window > 0 {
		usedCount = min(usedCount, l.window)
	}
	l.window, l.recoverySequence = max(usedCount/2, event.LightClientAppends), nextSequence
}

// recordAnswer takes whether the answer was neither late nor a refusal for overload.
func (l *appendLane) recordAnswer(isUseful bool, now time.Duration) {
	if !l.isOpen() {
		l.openedAt = now
	}
	l.unansweredCount--
	if isUseful && l.window > 0 {
		l.window += 2 / math.Sqrt(l.window)
	}
}
