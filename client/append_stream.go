package client

import (
	"context"
	"sync"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/api/realmlogv1"
	"github.com/kolvana/realmlog/internal/wire"
)

const (
	// maxBatchBytes bounds a message that has more than one request.
	maxBatchBytes = 64 << 10
	// maxQueuedBytes bounds the requests that wait to be sent.
	maxQueuedBytes = 64 << 20
	// maxRetainedQueueBytes bounds the capacity that an empty queue keeps.
	maxRetainedQueueBytes = 4 << 20
)

// A nested message takes at least 2 bytes, so a batch is within the node's limit.
const _ = uint(wire.MaxNestedMessages - maxBatchBytes/2)

// appendStream multiplexes appends over one gRPC stream. Callers copy their
// encoded requests into a queue. The sender transmits whatever was queued during
// its previous send, so a lone append is not delayed and concurrent appends share
// messages. The receiver matches outcomes to calls by sequence number.
type appendStream struct {
	session *session
	// queueReady is signaled when queue becomes non-empty.
	queueReady chan struct{}

	mutex        sync.Mutex
	queue        requestQueue
	calls        map[uint64]*appendCall
	nextSequence uint64
	// sentSequence is the first request that cannot have reached the node.
	sentSequence uint64
	// refusal is set once the stream has ended.
	refusal *api.Error
}

// requestQueue holds concatenated requests and the offsets at which messages start.
type requestQueue struct {
	data         []byte
	batchOffsets []int
}

func (q *requestQueue) add(request wire.Encoded) {
	if len(q.data) == 0 || len(q.data)+len(request)-q.batchOffsets[len(q.batchOffsets)-1] > maxBatchBytes {
		q.batchOffsets = append(q.batchOffsets, len(q.data))
	}
	q.data = append(q.data, request...)
}

// flush sends the messages and empties the queue.
func (q *requestQueue) flush(stream pb.Store_AppendStreamClient) error {
	offsets := append(q.batchOffsets, len(q.data))
	for index, end := range offsets[1:] {
		if err := stream.SendMsg(wire.Encoded(q.data[offsets[index]:end])); err != nil {
			return err
		}
	}
	q.data, q.batchOffsets = q.data[:0], offsets[:0]
	if cap(q.data) > maxRetainedQueueBytes {
		q.data = nil
	}
	return nil
}

func startAppendStream(session *session) *appendStream {
	s := &appendStream{session: session, queueReady: make(chan struct{}, 1), calls: map[uint64]*appendCall{}}
	go func() { s.failCalls(s.receiveOutcomes()) }()
	return s
}

// attempt sends call once and waits for its outcome.
func (s *appendStream) attempt(ctx context.Context, call *appendCall) ([]api.AppendResult, error) {
	if err := s.enqueue(call); err != nil {
		return nil, err
	}
	select {
	case outcome := <-call.outcomes:
		return outcome.results, outcome.err
	case <-ctx.Done():
		return nil, api.Errorf(api.CodeOutcomeUnknown, "no answer from %s", s.session.node.address)
	}
}

func (s *appendStream) enqueue(call *appendCall) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.refusal != nil {
		return s.refusal
	}
	if len(s.queue.data) > maxQueuedBytes {
		return api.Errorf(api.CodeOverloaded, "%d bytes of appends already wait to be sent to %s", len(s.queue.data), s.session.node.address)
	}
	if len(s.queue.data) == 0 {
		// This never blocks: the queue is emptied only after the previous signal was received.
		s.queueReady <- struct{}{}
	}
	s.queue.add(call.request)
	s.calls[s.nextSequence] = call
	s.nextSequence++
	return nil
}

// sendRequests leaves errors to the receiver, which gets the stream's status.
func (s *appendStream) sendRequests(stream pb.Store_AppendStreamClient) {
	var queue requestQueue
	for {
		select {
		case <-s.queueReady:
		case <-s.session.ctx.Done():
			return
		}
		if !s.swapQueue(&queue) || queue.flush(stream) != nil {
			return
		}
	}
}

// swapQueue exchanges empty with the queued requests, unless they have been refused.
func (s *appendStream) swapQueue(empty *requestQueue) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	*empty, s.queue, s.sentSequence = s.queue, *empty, s.nextSequence
	return s.refusal == nil
}

// receiveOutcomes opens the stream and returns the error that ends it.
func (s *appendStream) receiveOutcomes() error {
	stream, err := pb.NewStoreClient(s.session.node.connection).AppendStream(s.session.ctx)
	if err != nil {
		return err
	}
	// Nothing is sent before the node accepts the stream, so its rejection is a refusal of every call.
	if header, _ := stream.Header(); header != nil {
		go s.sendRequests(stream)
	}
	var calls []*appendCall
	for batch := new(pb.AppendOutcomeBatch); ; batch.ResetVT() {
		if err := stream.RecvMsg(batch); err != nil {
			return err
		}
		calls = s.takeCalls(batch, calls[:0])
		for index, call := range calls {
			if call != nil {
				results, err := wire.FromOutcome(batch.Outcomes[index])
				call.outcomes <- appendOutcome{results, err}
			}
		}
	}
}

// takeCalls appends to calls the call of each outcome, or nil for an unknown sequence number.
func (s *appendStream) takeCalls(batch *pb.AppendOutcomeBatch, calls []*appendCall) []*appendCall {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, outcome := range batch.Outcomes {
		calls = append(calls, s.calls[outcome.Sequence])
		delete(s.calls, outcome.Sequence)
	}
	return calls
}

// failCalls ends the session and the unanswered calls after the stream ended with err.
func (s *appendStream) failCalls(err error) {
	s.session.cancel()
	unknownOutcome := s.session.describeFailure(api.CodeOutcomeUnknown, err)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.refusal = s.session.classifyError(err, readCall)
	for sequence, call := range s.calls {
		if sequence < s.sentSequence {
			call.outcomes <- appendOutcome{err: unknownOutcome}
		} else {
			call.outcomes <- appendOutcome{err: s.refusal}
		}
	}
	s.calls = nil
}
