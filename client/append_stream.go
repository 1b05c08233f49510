package client

import (
	"context"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"
	"google.golang.org/grpc/mem"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/api/realmlogv1"
	"github.com/kolvana/realmlog/internal/base/bufferpool"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/protoconv"
)

const (
	// maxBatchBytes bounds a message that has more than one request. After a send that flow control has delayed by
	// slowSendDuration, maxSlowBatchBytes does: a node with a small window accepts one message of any size per round trip.
	maxBatchBytes     = 64 << 10
	maxSlowBatchBytes = 1 << 20
	slowSendDuration  = 10 * time.Millisecond
	// maxQueuedBytes bounds the requests that wait to be sent.
	maxQueuedBytes = 64 << 20
	// minChargedBytes is what a smaller request counts, which bounds the queue at 32,768 requests.
	minChargedBytes = 2 << 10
	// overloadedQueueCount bounds the queue for overloadPeriod after the node has refused an append for
	// overload. A longer queue would only add latency, and the node would spend its time on receiving and refusing it.
	overloadedQueueCount = 2048
	overloadPeriod       = time.Second
	// minCongestionDelay is the time since sending from which a caller's timeout indicates congestion.
	minCongestionDelay = 50 * time.Millisecond
	// deliveryGroupCount bounds the callers that one goroutine wakes. Each takes about 1 µs, mostly in cache misses.
	deliveryGroupCount = 64
	// cancellationCheckInterval bounds how long Append outlasts its context.
	cancellationCheckInterval = 20 * time.Millisecond
	// checkIntervalPerCall extends that interval for a long backlog, so that checks take a small share of the time.
	checkIntervalPerCall = 2 * time.Microsecond
)

// errQueueFull is formatted once, because refusals must be cheap under overload.
var errQueueFull = api.Errorf(api.CodeOverloaded,
	"the client has reached its limit of %d appends or %d MiB that wait to be sent (%d appends while the node is overloaded); retry later",
	maxQueuedBytes/minChargedBytes, maxQueuedBytes>>20, overloadedQueueCount)

// errNotSent is the refusal of a call whose context ended first.
var errNotSent = api.Errorf(api.CodeUnavailable, "the request was not sent")

// IsQueueFull reports whether err is an api.CodeOverloaded of the client's own queue of unsent appends, and not of a node.
func IsQueueFull(err error) bool {
	return err != nil && *api.AsError(err, api.CodeInternal) == *errQueueFull
}

// closedQueue is the head of the queue of a stream that has ended.
var closedQueue = new(appendCall)

// appendStream multiplexes appends over one gRPC stream. Callers push their
// encoded requests onto a lock-free list. The sender takes whatever was pushed
// during its previous send, so a lone append is not delayed and concurrent appends
// share messages. What the window of its appendLane excludes waits there.
// The receiver matches outcomes to calls by sequence number.
//
// Callers do not select on their contexts: goroutines that share a context would
// contend for the lock of its channel. A timer checks the contexts instead.
type appendStream struct {
	session *session
	// sendable is signaled when queue becomes non-empty, or an answer may have opened the window of a backlog.
	sendable chan struct{}
	_        cpu.CacheLinePad
	// queue is the newest call that has not been sent, nil or closedQueue. Every caller writes it.
	queue            atomic.Pointer[appendCall]
	_                cpu.CacheLinePad
	isCheckScheduled atomic.Bool
	// overloadedUntil is the end of overloadPeriod, on the clock of appendCall.queuedAt.
	overloadedUntil atomic.Int64

	// backlogBytes and backlogCount sum the backlogs of the lanes. They change only under mutex.
	backlogBytes, backlogCount atomic.Int64

	mutex sync.Mutex
	lanes map[string]*appendLane
	// backloggedLanes has each lane with a backlog once, in the order of service.
	backloggedLanes []*appendLane
	sentCalls       map[uint64]sentCall
	nextSequence    uint64
	// refusal is set once, before queue becomes closedQueue.
	refusal *api.Error
}

// sentCall has what the receiver needs, so that it has no cache miss in call.
type sentCall struct {
	call   *appendCall
	lane   *appendLane
	sentAt time.Duration
	// isReleased is set once the caller has left.
	isReleased bool
}

func newAppendStream(session *session) *appendStream {
	return &appendStream{session: session, sendable: make(chan struct{}, 1), lanes: map[string]*appendLane{}, sentCalls: map[uint64]sentCall{}}
}

// startAppendStream calls reset if the stream ends although its session remains usable.
func startAppendStream(session *session, reset func()) *appendStream {
	s := newAppendStream(session)
	go func() { s.failCalls(s.receiveOutcomes(), reset) }()
	return s
}

// attempt sends call once and waits for its outcome. If ctx ends first, the stream keeps call.
func (s *appendStream) attempt(ctx context.Context, call *appendCall) ([]api.AppendResult, error) {
	call.ctx = ctx
	call.queuedAt = readClock()
	if err := s.enqueue(call); err != nil {
		return nil, err
	}
	s.scheduleCancellationCheck()
	outcome := <-call.outcomes
	return outcome.results, outcome.err
}

func (s *appendStream) scheduleCancellationCheck() {
	if !s.isCheckScheduled.Load() && s.isCheckScheduled.CompareAndSwap(false, true) {
		s.session.pendingCount.Add(1)
		time.AfterFunc(cancellationCheckInterval, s.releaseCanceledCalls)
	}
}

// releaseCanceledCalls answers the calls whose context has ended. Those that have not been sent never will be.
func (s *appendStream) releaseCanceledCalls() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.refusal != nil {
		s.session.pendingCount.Add(-1)
		return
	}
	now := readClock()
	s.moveQueueToLanes(nil, now)
	releaseIfCanceled := func(call *appendCall) bool {
		if call.ctx.Err() == nil {
			return false
		}
		s.backlogBytes.Add(-call.countChargedBytes())
		s.backlogCount.Add(-1)
		call.outcomes <- appendOutcome{err: new(*errNotSent)}
		return true
	}
	s.backloggedLanes = slices.DeleteFunc(s.backloggedLanes, func(lane *appendLane) bool {
		lane.backlog, lane.lateCalls = slices.DeleteFunc(lane.backlog, releaseIfCanceled), slices.DeleteFunc(lane.lateCalls, releaseIfCanceled)
		return lane.isEmpty()
	})
	waitingCount := s.backlogCount.Load()
	for sequence, sent := range s.sentCalls {
		call := sent.call
		if sent.isReleased {
			continue
		}
		if call.ctx.Err() == nil {
			waitingCount++
			continue
		}
		if now-sent.sentAt >= minCongestionDelay && sent.sentAt <= call.sendBy {
			sent.lane.recordCongestion(sequence, s.nextSequence, now)
		}
		sent.isReleased = true
		s.sentCalls[sequence] = sent
		call.outcomes <- appendOutcome{err: api.Errorf(api.CodeOutcomeUnknown, "no answer from %s", s.session.node.address)}
	}
	// Only now may the next check be scheduled. Overlapping checks would hold mutex continuously.
	if waitingCount > 0 {
		time.AfterFunc(max(cancellationCheckInterval, time.Duration(waitingCount)*checkIntervalPerCall), s.releaseCanceledCalls)
		return
	}
	s.session.pendingCount.Add(-1)
	s.isCheckScheduled.Store(false)
	if s.queue.Load() != nil {
		s.scheduleCancellationCheck()
	}
}

func (s *appendStream) enqueue(call *appendCall) error {
	for {
		newest, queuedBytes, queuedCount := s.queue.Load(), int64(0), int64(0)
		if newest == closedQueue {
			return s.refusal
		}
		if newest != nil {
			queuedBytes, queuedCount = newest.queuedBytes.Load(), newest.queuedCount.Load()
		}
		isFull := queuedBytes+s.backlogBytes.Load() > maxQueuedBytes ||
			queuedCount+s.backlogCount.Load() >= overloadedQueueCount && int64(call.queuedAt) < s.overloadedUntil.Load()
		if isFull {
			return new(*errQueueFull)
		}
		call.older = newest
		call.queuedBytes.Store(queuedBytes + call.countChargedBytes())
		call.queuedCount.Store(queuedCount + 1)
		if !s.queue.CompareAndSwap(newest, call) {
			continue
		}
		if newest == nil {
			notify.Signal(s.sendable)
		}
		return nil
	}
}

// takeQueue replaces the queue with head and appends its calls to the empty slice calls, oldest first.
func (s *appendStream) takeQueue(head *appendCall, calls []*appendCall) []*appendCall {
	for call := s.queue.Swap(head); call != nil; {
		calls = append(calls, call)
		call.older, call = nil, call.older
	}
	slices.Reverse(calls)
	return calls
}

// moveQueueToLanes requires the mutex. It uses the memory of the empty slice scratch, and returns it.
func (s *appendStream) moveQueueToLanes(scratch []*appendCall, now time.Duration) []*appendCall {
	calls := s.takeQueue(nil, scratch)
	var lane *appendLane
	var byteCount int64
	for index, call := range calls {
		if index == 0 || call.realm != calls[index-1].realm {
			lane = s.findOrAddLane(call.realm)
		}
		if lane.isEmpty() {
			s.backloggedLanes = append(s.backloggedLanes, lane)
		}
		lane.addCall(call, now)
		byteCount += call.countChargedBytes()
	}
	s.backlogBytes.Add(byteCount)
	s.backlogCount.Add(int64(len(calls)))
	clear(calls)
	return calls[:0]
}

func (s *appendStream) findOrAddLane(realm string) *appendLane {
	if s.lanes[realm] == nil {
		s.lanes[strings.Clone(realm)] = new(appendLane)
	}
	return s.lanes[realm]
}

// sendRequests leaves errors to the receiver, which gets the stream's status.
func (s *appendStream) sendRequests(ctx context.Context, stream pb.Store_AppendStreamClient) {
	var calls []*appendCall
	maxBytes := maxBatchBytes
	for isBusy := false; notify.WaitForSignal(ctx, s.sendable); isBusy = len(calls) > 1 {
		if isBusy && s.backlogCount.Load() == 0 {
			// Under load, let the callers that are already runnable join this batch.
			runtime.Gosched()
		}
		var timing protoconv.BatchTiming
		calls, timing = s.takeBatch(calls[:0], maxBytes)
		if len(calls) == 0 {
			continue
		}
		message := encodeBatch(calls, timing)
		clear(calls)
		startedAt := readClock()
		if stream.SendMsg(message) != nil {
			return
		}
		if readClock()-startedAt >= slowSendDuration {
			maxBytes = maxSlowBatchBytes
		} else {
			maxBytes = maxBatchBytes
		}
	}
}

// encodeBatch returns an AppendBatch in a buffer that gRPC takes without a copy.
func encodeBatch(calls []*appendCall, timing protoconv.BatchTiming) mem.BufferSlice {
	suffix := timing.Append(nil)
	byteCount := len(suffix)
	for _, call := range calls {
		byteCount += len(call.request)
	}
	buffer := bufferpool.Get(byteCount)
	message := (*buffer)[:0]
	for _, call := range calls {
		message = append(message, call.request...)
	}
	copy((*buffer)[len(message):], suffix)
	return mem.BufferSlice{mem.NewBuffer(buffer, protoconv.BufferPool{})}
}

// takeBatch numbers the calls of the next message, which from then on may have reached
// the node, and appends them to the empty slice calls. They are from one lane.
func (s *appendStream) takeBatch(calls []*appendCall, maxBytes int) (_ []*appendCall, timing protoconv.BatchTiming) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.refusal != nil {
		return calls, timing
	}
	now := readClock()
	calls = s.moveQueueToLanes(calls, now)
	index := slices.IndexFunc(s.backloggedLanes, (*appendLane).isOpen)
	if index < 0 {
		return calls, timing
	}
	lane := s.backloggedLanes[index]
	calls = s.takeFromLane(lane, calls, maxBytes, now)
	s.backloggedLanes = slices.Delete(s.backloggedLanes, index, index+1)
	if !lane.isEmpty() {
		s.backloggedLanes = append(s.backloggedLanes, lane)
	}
	if slices.ContainsFunc(s.backloggedLanes, (*appendLane).isOpen) {
		notify.Signal(s.sendable)
	}
	var deadline time.Duration
	for _, call := range calls {
		s.sentCalls[s.nextSequence] = sentCall{call: call, lane: lane, sentAt: now}
		s.nextSequence++
		deadline = max(deadline, call.deadline)
	}
	if len(calls) > 0 {
		timing.QueueDelay = now - max(calls[len(calls)-1].queuedAt, lane.openedAt)
	}
	if deadline != noDeadline {
		timing.Timeout = max(deadline-now, time.Millisecond)
	}
	return calls, timing
}

// takeFromLane appends the calls that the window and the limits of a message allow to calls.
func (s *appendStream) takeFromLane(lane *appendLane, calls []*appendCall, maxBytes int, now time.Duration) []*appendCall {
	batchBytes, nestedCount, chargedBytes := 0, 0, int64(0)
	fits := func(call *appendCall) bool {
		return len(calls) == 0 || batchBytes+len(call.request) <= maxBytes && nestedCount+call.nestedCount <= protoconv.MaxNestedMessages
	}
	for lane.isOpen() && !lane.isEmpty() {
		call := lane.takeCall(now, fits)
		if call == nil {
			break
		}
		batchBytes += len(call.request)
		nestedCount += call.nestedCount
		calls = append(calls, call)
		chargedBytes += call.countChargedBytes()
		lane.unansweredCount++
	}
	s.backlogBytes.Add(-chargedBytes)
	s.backlogCount.Add(-int64(len(calls)))
	return calls
}

// receiveOutcomes opens the stream and returns the error that ends it.
func (s *appendStream) receiveOutcomes() error {
	ctx, cancel := context.WithCancel(s.session.ctx)
	defer cancel()
	stream, err := pb.NewStoreClient(s.session.node.connection).AppendStream(ctx)
	if err != nil {
		return err
	}
	// Nothing is sent before the node accepts the stream, so its rejection is a refusal of every call.
	if header, _ := stream.Header(); header != nil {
		go s.sendRequests(ctx, stream)
	}
	for batch := new(pb.AppendOutcomeBatch); ; {
		if err := stream.RecvMsg(batch); err != nil {
			return err
		}
		answers := s.takeCalls(batch)
		for ; len(answers) > deliveryGroupCount; answers = answers[deliveryGroupCount:] {
			go deliverAnswers(answers[:deliveryGroupCount])
		}
		deliverAnswers(answers)
	}
}

// appendAnswer is an outcome with its call.
type appendAnswer struct {
	call    *appendCall
	outcome appendOutcome
}

func deliverAnswers(answers []appendAnswer) {
	for _, answer := range answers {
		if answer.call != nil {
			answer.call.outcomes <- answer.outcome
		}
	}
}

// takeCalls pairs each outcome with its call, or with nil for an unknown sequence number.
func (s *appendStream) takeCalls(batch *pb.AppendOutcomeBatch) []appendAnswer {
	answers := make([]appendAnswer, len(batch.Outcomes))
	for index, outcome := range batch.Outcomes {
		answers[index].outcome.results, answers[index].outcome.err = protoconv.FromOutcome(outcome)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := readClock()
	for index, outcome := range batch.Outcomes {
		sent, isKnown := s.sentCalls[outcome.Sequence]
		if !isKnown {
			continue
		}
		delete(s.sentCalls, outcome.Sequence)
		answers[index].call = sent.call
		isOverloaded := api.CodeOf(answers[index].outcome.err) == api.CodeOverloaded
		if isOverloaded {
			sent.lane.recordCongestion(outcome.Sequence, s.nextSequence, now)
			s.overloadedUntil.Store(int64(now + overloadPeriod))
		}
		sent.lane.recordAnswer(!isOverloaded && !sent.isReleased, now)
	}
	if len(s.backloggedLanes) > 0 {
		notify.Signal(s.sendable)
	}
	return answers
}

// failCalls ends the unanswered calls after the stream ended with err. A node that ends a stream for
// overload has answered every append that it started, and stays in use. Any other end cancels the session.
func (s *appendStream) failCalls(err error, reset func()) {
	refusal := s.session.classifyError(err, readCall)
	sentError := refusal
	if refusal.Code == api.CodeOverloaded {
		reset()
	} else {
		s.session.cancel()
		sentError = s.session.describeFailure(api.CodeOutcomeUnknown, err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.refusal = refusal
	unsentCalls := s.takeQueue(closedQueue, nil)
	for _, lane := range s.backloggedLanes {
		unsentCalls = slices.Concat(unsentCalls, lane.lateCalls, lane.backlog)
	}
	for _, call := range unsentCalls {
		call.outcomes <- appendOutcome{err: s.refusal}
	}
	for _, sent := range s.sentCalls {
		sent.call.outcomes <- appendOutcome{err: sentError}
	}
	s.lanes, s.backloggedLanes, s.sentCalls = nil, nil, nil
}
