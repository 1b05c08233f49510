package client

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/api/realmlogv1"
	"github.com/kolvana/realmlog/internal/wire"
)

const (
	// maxBatchBytes bounds a message that has more than one request.
	maxBatchBytes = 64 << 10
	// maxQueuedBytes bounds the requests that wait to be sent.
	maxQueuedBytes = 64 << 20
	// minChargedBytes is what a smaller request counts, which bounds the queue at 32,768 requests.
	minChargedBytes = 2 << 10
	// overloadedQueueCount bounds the queue for overloadPeriod after the node has refused an append for
	// overload. A longer queue would only add latency, and the node would spend its time on receiving and refusing it.
	overloadedQueueCount = 2048
	overloadPeriod       = time.Second
	// deliveryGroupCount bounds the callers that one goroutine wakes. Each takes about 1 µs, mostly in cache misses.
	deliveryGroupCount = 64
	// cancellationCheckInterval bounds how long Append outlasts its context.
	cancellationCheckInterval = 20 * time.Millisecond
	// checkIntervalPerCall extends that interval for a long backlog, so that checks take a small share of the time.
	checkIntervalPerCall = 2 * time.Microsecond
)

// A nested message takes at least 2 bytes, so a batch is within the node's limit.
const _ = uint(wire.MaxNestedMessages - maxBatchBytes/2)

// errQueueFull is formatted once, because refusals must be cheap under overload.
var errQueueFull = api.Errorf(api.CodeOverloaded,
	"the client has reached its limit of %d appends or %d MiB that wait to be sent (%d appends while the node is overloaded); retry later",
	maxQueuedBytes/minChargedBytes, maxQueuedBytes>>20, overloadedQueueCount)

// IsQueueFull reports whether err is an api.CodeOverloaded of the client's own queue of unsent appends, and not of a node.
func IsQueueFull(err error) bool {
	return err != nil && *api.AsError(err, api.CodeInternal) == *errQueueFull
}

// closedQueue is the head of the queue of a stream that has ended.
var closedQueue = new(appendCall)

// appendStream multiplexes appends over one gRPC stream. Callers push their
// encoded requests onto a lock-free list. The sender takes whatever was pushed
// during its previous send, so a lone append is not delayed and concurrent appends
// share messages. The receiver matches outcomes to calls by sequence number.
//
// Callers do not select on their contexts: goroutines that share a context would
// contend for the lock of its channel. A timer checks the contexts instead.
type appendStream struct {
	session *session
	// queueReady is signaled when queue becomes non-empty.
	queueReady chan struct{}
	// queue is the newest call that has not been sent, nil or closedQueue.
	queue            atomic.Pointer[appendCall]
	isCheckScheduled atomic.Bool
	// overloadedUntil is the end of overloadPeriod, on the clock of appendCall.queuedAt.
	overloadedUntil atomic.Int64

	mutex        sync.Mutex
	sentCalls    map[uint64]*appendCall
	nextSequence uint64
	// refusal is set once, before queue becomes closedQueue.
	refusal *api.Error
}

func startAppendStream(session *session) *appendStream {
	s := &appendStream{session: session, queueReady: make(chan struct{}, 1), sentCalls: map[uint64]*appendCall{}}
	go func() { s.failCalls(s.receiveOutcomes()) }()
	return s
}

// attempt sends call once and waits for its outcome. If ctx ends first, the stream keeps call.
func (s *appendStream) attempt(ctx context.Context, call *appendCall) ([]api.AppendResult, error) {
	call.ctx = ctx
	call.queuedAt.Store(int64(time.Since(s.session.node.createdAt)))
	if err := s.enqueue(call); err != nil {
		return nil, err
	}
	s.scheduleCancellationCheck()
	outcome := <-call.outcomes
	return outcome.results, outcome.err
}

func (s *appendStream) scheduleCancellationCheck() {
	if !s.isCheckScheduled.Load() && s.isCheckScheduled.CompareAndSwap(false, true) {
		time.AfterFunc(cancellationCheckInterval, s.releaseCanceledCalls)
	}
}

// releaseCanceledCalls gives an unknown outcome to the calls whose context has ended.
func (s *appendStream) releaseCanceledCalls() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	waitingCount := 0
	check := func(call *appendCall) {
		if call.ctx != nil && call.ctx.Err() != nil {
			call.ctx = nil
			call.outcomes <- appendOutcome{err: api.Errorf(api.CodeOutcomeUnknown, "no answer from %s", s.session.node.address)}
		} else if call.ctx != nil {
			waitingCount++
		}
	}
	newest := s.queue.Load()
	for call := newest; call != nil; call = call.older {
		check(call)
	}
	for _, call := range s.sentCalls {
		check(call)
	}
	// Only now may the next check be scheduled. Overlapping checks would hold mutex continuously.
	if waitingCount > 0 {
		time.AfterFunc(max(cancellationCheckInterval, time.Duration(waitingCount)*checkIntervalPerCall), s.releaseCanceledCalls)
	} else if s.isCheckScheduled.Store(false); s.queue.Load() != newest {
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
		if queuedBytes > maxQueuedBytes || queuedCount >= overloadedQueueCount && call.queuedAt.Load() < s.overloadedUntil.Load() {
			return new(*errQueueFull)
		}
		call.older = newest
		call.queuedBytes.Store(queuedBytes + int64(max(len(call.request), minChargedBytes)))
		call.queuedCount.Store(queuedCount + 1)
		if !s.queue.CompareAndSwap(newest, call) {
			continue
		}
		if newest == nil {
			// This never blocks: the queue becomes nil only after the previous signal was received.
			s.queueReady <- struct{}{}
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

// sendRequests leaves errors to the receiver, which gets the stream's status.
func (s *appendStream) sendRequests(ctx context.Context, stream pb.Store_AppendStreamClient) {
	var calls []*appendCall
	var batch wire.Encoded
	for {
		select {
		case <-s.queueReady:
		case <-ctx.Done():
			return
		}
		if len(calls) > 1 {
			// Under load, let the callers that are already runnable join this batch.
			runtime.Gosched()
		}
		calls = s.registerQueuedCalls(calls[:0])
		for index, call := range calls {
			batch = append(batch, call.request...)
			if index+1 < len(calls) && len(batch)+len(calls[index+1].request) <= maxBatchBytes {
				continue
			}
			batch = wire.AppendQueueDelay(batch, time.Since(s.session.node.createdAt)-time.Duration(call.queuedAt.Load()))
			if stream.SendMsg(batch) != nil {
				return
			}
			batch = batch[:0]
		}
		clear(calls)
	}
}

// registerQueuedCalls numbers the queued calls, which from then on may have reached the node.
func (s *appendStream) registerQueuedCalls(calls []*appendCall) []*appendCall {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.refusal != nil {
		return nil
	}
	calls = s.takeQueue(nil, calls)
	for _, call := range calls {
		s.sentCalls[s.nextSequence] = call
		s.nextSequence++
	}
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
		answers[index].outcome.results, answers[index].outcome.err = wire.FromOutcome(outcome)
	}
	if slices.ContainsFunc(answers, func(answer appendAnswer) bool { return api.CodeOf(answer.outcome.err) == api.CodeOverloaded }) {
		s.overloadedUntil.Store(int64(time.Since(s.session.node.createdAt) + overloadPeriod))
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, outcome := range batch.Outcomes {
		answers[index].call = s.sentCalls[outcome.Sequence]
		delete(s.sentCalls, outcome.Sequence)
	}
	return answers
}

// failCalls ends the unanswered calls after the stream ended with err. A node that ends a stream for
// overload has answered every append that it started, and stays in use. Any other end cancels the session.
func (s *appendStream) failCalls(err error) {
	refusal := s.session.classifyError(err, readCall)
	sentError := refusal
	if refusal.Code == api.CodeOverloaded {
		s.session.resetAppendStream()
	} else {
		s.session.cancel()
		sentError = s.session.describeFailure(api.CodeOutcomeUnknown, err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.refusal = refusal
	for _, call := range s.takeQueue(closedQueue, nil) {
		call.outcomes <- appendOutcome{err: s.refusal}
	}
	for _, call := range s.sentCalls {
		call.outcomes <- appendOutcome{err: sentError}
	}
	s.sentCalls = nil
}
