package grpcapi

import (
	"errors"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/api/realmlogv1"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/server/service"
	"github.com/kolvana/realmlog/internal/wire"
)

const (
	// maxUnansweredResults bounds the results that one stream owes its client.
	maxUnansweredResults = 32_768
	// scratchLifetimeBytes is the input after which the reused buffer and messages
	// are dropped, because each grows to its largest use.
	scratchLifetimeBytes = 8 << 20
	// maxGroupWeight is the count of results from which a group of requests is started.
	maxGroupWeight = 256
	// A client whose requests wait longer than maxQueueDelay before they are sent is limited to
	// minBackloggedCount unanswered ones. A client on a slow link has fewer, so it is not refused.
	maxQueueDelay      = 40 * time.Millisecond
	minBackloggedCount = 1024
	// The tag of a request has its sequence number, and its weight in the low weightBits.
	weightBits = 14
	_          = uint(1<<weightBits - 1 - api.MaxAppendEvents)
)

// appendStream serves one AppendStream call. One goroutine starts each received
// append without waiting for it. Another sends the outcomes that have
// accumulated during its previous send, so a commit group becomes about one
// message and no timer is involved. A client that does not read its outcomes
// exhausts resultBudget, which stops the receiver, and flow control stops the client.
type appendStream struct {
	stream       pb.Store_AppendStreamServer
	backend      service.Backend
	admission    service.Admission
	resultBudget *semaphore.Weighted
	// outcomesReady is signaled when outcomes becomes non-empty.
	outcomesReady chan struct{}
	// nextSequence belongs to the receiver.
	nextSequence uint64

	mutex   sync.Mutex
	encoder wire.OutcomeEncoder
	// outcomes is an AppendOutcomeBatch.
	outcomes       wire.Encoded
	outcomesWeight int64
	answeredCount  uint64
}

func newAppendStream(stream pb.Store_AppendStreamServer, backend service.Backend, admission service.Admission) *appendStream {
	return &appendStream{
		stream:        stream,
		backend:       backend,
		admission:     admission,
		resultBudget:  semaphore.NewWeighted(maxUnansweredResults),
		outcomesReady: make(chan struct{}, 1),
	}
}

// run sends outcomes until the input has ended and every started append is answered.
// So an api.Error that it returns refuses exactly the requests without an outcome.
func (s *appendStream) run() error {
	if err := s.stream.SendHeader(nil); err != nil {
		return err
	}
	drained := make(chan error, 1)
	go func() {
		err := s.receiveBatches()
		if s.resultBudget.Acquire(s.stream.Context(), maxUnansweredResults) != nil {
			err = status.Error(codes.Unavailable, "the call was canceled or its credentials have changed")
		} else if errors.Is(err, io.EOF) {
			err = nil
		}
		drained <- err
	}()
	var batch wire.Encoded
	for {
		select {
		case err := <-drained:
			return err
		case <-s.outcomesReady:
		}
		s.mutex.Lock()
		weight := s.outcomesWeight
		batch, s.outcomes, s.outcomesWeight = s.outcomes, batch[:0], 0
		s.mutex.Unlock()
		if err := s.stream.SendMsg(batch); err != nil {
			return err
		}
		s.resultBudget.Release(weight)
	}
}

// requestScratch is the memory that consecutive messages reuse.
type requestScratch struct {
	buffer wire.ReusedBuffer
	batch  pb.AppendBatch
	// appends is parallel to the requests of a group.
	appends   [][]api.StreamAppend
	group     []event.AppendRequest
	usedBytes int
}

func (s *appendStream) receiveBatches() error {
	for scratch := new(requestScratch); ; {
		if err := s.stream.RecvMsg(&scratch.buffer); err != nil {
			return err
		}
		if err := s.startBatch(scratch); err != nil {
			return err
		}
		if scratch.usedBytes += len(scratch.buffer.Encoded); scratch.usedBytes > scratchLifetimeBytes || len(scratch.buffer.Encoded) > maxUnchargedBytes {
			scratch = new(requestScratch)
		}
	}
}

func (s *appendStream) startBatch(scratch *requestScratch) error {
	if count, queueDelay := wire.InspectAppendBatch(scratch.buffer.Encoded); count > 0 && count <= maxUnansweredResults {
		if refusal := s.admission.AdmitAppends(count, queueDelay > maxQueueDelay && s.countUnanswered() >= minBackloggedCount); refusal != nil {
			return s.refuseRequests(count, refusal)
		}
	}
	if err := wire.DecodeAppendBatch(scratch.buffer.Encoded, &scratch.batch); err != nil {
		return wire.ToStatusError(err)
	}
	for requests := scratch.batch.Requests; len(requests) > 0; {
		count, weight := measureGroup(requests)
		if err := s.resultBudget.Acquire(s.stream.Context(), int64(weight)); err != nil {
			return err
		}
		s.startGroup(s.nextSequence, requests[:count], scratch)
		s.nextSequence, requests = s.nextSequence+uint64(count), requests[count:]
	}
	return nil
}

func (s *appendStream) countUnanswered() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.nextSequence - s.answeredCount
}

func (s *appendStream) refuseRequests(count int, refusal error) error {
	if err := s.resultBudget.Acquire(s.stream.Context(), int64(count)); err != nil {
		return err
	}
	for range count {
		s.addOutcome(s.nextSequence<<weightBits|1, nil, refusal)
		s.nextSequence++
	}
	return nil
}

// weighRequest returns the count of results for which request is charged.
func weighRequest(request *pb.AppendRequest) int {
	return min(max(len(request.Appends), 1), api.MaxAppendEvents)
}

// measureGroup returns the count and total weight of the leading requests that are started together.
func measureGroup(requests []*pb.AppendRequest) (count, weight int) {
	for ; count < len(requests) && weight < maxGroupWeight; count++ {
		weight += weighRequest(requests[count])
	}
	return count, weight
}

func (s *appendStream) startGroup(firstSequence uint64, requests []*pb.AppendRequest, scratch *requestScratch) {
	scratch.group = scratch.group[:0]
	for index, request := range requests {
		if index == len(scratch.appends) {
			scratch.appends = append(scratch.appends, nil)
		}
		tag := (firstSequence+uint64(index))<<weightBits | uint64(weighRequest(request))
		appends, err := wire.FromAppendRequest(request, scratch.appends[index])
		if err != nil {
			s.addOutcome(tag, nil, err)
			continue
		}
		scratch.appends[index], scratch.group = appends, append(scratch.group, event.AppendRequest{Tag: tag, Appends: appends})
	}
	s.backend.AppendAsync(s.stream.Context(), scratch.group, s.addOutcome)
}

// addOutcome encodes at once, because a refusal may refer to the reused memory of its request.
func (s *appendStream) addOutcome(tag uint64, results []api.AppendResult, err error) {
	s.mutex.Lock()
	wasEmpty := len(s.outcomes) == 0
	s.outcomes = s.encoder.AppendOutcome(s.outcomes, tag>>weightBits, results, err)
	s.answeredCount++
	s.outcomesWeight += int64(tag & (1<<weightBits - 1))
	s.mutex.Unlock()
	if wasEmpty {
		// This never blocks: outcomes is emptied only after the previous signal was received.
		s.outcomesReady <- struct{}{}
	}
}
