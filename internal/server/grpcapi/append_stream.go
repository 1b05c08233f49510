package grpcapi

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/api/realmlogv1"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/budget"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/protoconv"
)

const (
	// maxUnansweredResults bounds the results that one stream owes its client.
	maxUnansweredResults = 32_768
	// Each of those beyond freeResultCount reserves resultBytes, which covers a refusal with its message.
	freeResultCount = 16
	resultBytes     = 512
	// scratchLifetimeBytes is the input after which the reused buffer and messages
	// are dropped, because each grows to its largest use.
	scratchLifetimeBytes = 8 << 20
	// maxGroupWeight is the count of results from which a group of requests is started.
	maxGroupWeight = 256
	// A client whose requests wait longer than maxQueueDelay before they are sent is limited to
	// minBackloggedCount unanswered ones. A client on a slow link has fewer, so it is not refused.
	maxQueueDelay      = 40 * time.Millisecond
	minBackloggedCount = 1024
	// maxLightClientBytes bounds a message with event.PriorityLightClient.
	maxLightClientBytes = 8 << 10
	// The tag of a request has its sequence number, and its weight in the low weightBits.
	weightBits = 14
	_          = uint(1<<weightBits - 1 - api.MaxAppendEvents)
)

var errCallCanceled = status.Error(codes.Unavailable, "the call was canceled or its credentials have changed")

// appendStream serves one AppendStream call. One goroutine starts each received
// append without waiting for it. Another sends the outcomes that have
// accumulated during its previous send, so a commit group becomes about one
// message and no timer is involved. A client that does not read its outcomes
// exhausts resultSlots, which stops the receiver, and flow control stops the client.
type appendStream struct {
	stream      pb.Store_AppendStreamServer
	server      storeServer
	resultSlots *semaphore.Weighted
	client      *budget.Client
	results     *budget.Reservation
	// outcomesReady is signaled when outcomes becomes non-empty, and during a slow upload.
	outcomesReady chan struct{}
	// nextSequence belongs to the receiver.
	nextSequence uint64

	mutex   sync.Mutex
	encoder protoconv.OutcomeEncoder
	// outcomes is an AppendOutcomeBatch.
	outcomes       protoconv.Encoded
	outcomesWeight int64
	answeredCount  uint64
	// unsentWeight counts the results that have not been sent, and reservedWeight those in results.
	unsentWeight, reservedWeight int64
	isSending                    bool
}

func newAppendStream(stream pb.Store_AppendStreamServer, server storeServer) *appendStream {
	client := findClient(stream.Context())
	return &appendStream{
		stream:        stream,
		server:        server,
		resultSlots:   semaphore.NewWeighted(maxUnansweredResults),
		client:        client,
		results:       client.NewReservation(budget.Result),
		outcomesReady: make(chan struct{}, 1),
	}
}

// run sends outcomes until the input has ended and every started append is answered.
// So an api.Error that it returns refuses exactly the requests without an outcome.
func (s *appendStream) run() error {
	defer s.results.Release()
	if err := s.stream.SendHeader(nil); err != nil {
		return err
	}
	drained := make(chan error, 1)
	go func() {
		err := s.receiveBatches()
		if s.resultSlots.Acquire(s.stream.Context(), maxUnansweredResults) != nil {
			err = errCallCanceled
		} else if errors.Is(err, io.EOF) {
			err = nil
		}
		drained <- err
	}()
	var batch protoconv.Encoded
	for {
		select {
		case err := <-drained:
			return err
		case <-s.outcomesReady:
		}
		var err error
		if batch, err = s.sendOutcomes(batch[:0]); err != nil {
			return err
		}
	}
}

// sendOutcomes replaces the accumulated outcomes by the buffer empty, and returns one for the next call.
func (s *appendStream) sendOutcomes(empty protoconv.Encoded) (protoconv.Encoded, error) {
	s.mutex.Lock()
	batch, weight, hasReservation := s.outcomes, s.outcomesWeight, s.unsentWeight > freeResultCount
	s.outcomes, s.outcomesWeight = empty, 0
	s.isSending = true
	s.mutex.Unlock()
	if hasReservation {
		s.results.MarkUnsent()
	}
	if err := s.stream.SendMsg(batch); err != nil {
		return nil, err
	}
	s.releaseResults(weight)
	if cap(batch) > freeResultCount*resultBytes {
		return nil, nil
	}
	return batch, nil
}

func (s *appendStream) reserveResults(weight int64) error {
	if s.client.AcquireForStream(s.stream.Context(), s.resultSlots, weight) != nil {
		return errCallCanceled
	}
	s.mutex.Lock()
	s.unsentWeight += weight
	missingWeight := s.unsentWeight - freeResultCount - s.reservedWeight
	s.mutex.Unlock()
	if missingWeight <= 0 {
		return nil
	}
	if s.client.ReserveForStream(s.stream.Context(), s.results, int(missingWeight)*resultBytes) != nil {
		return errCallCanceled
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.reservedWeight += missingWeight
	if s.isSending {
		s.results.MarkUnsent()
	}
	return nil
}

func (s *appendStream) releaseResults(weight int64) {
	defer s.resultSlots.Release(weight)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	hadReservation := s.unsentWeight > freeResultCount || s.reservedWeight > 0
	s.isSending = false
	s.unsentWeight -= weight
	if hadReservation {
		excessWeight := max(s.reservedWeight-max(s.unsentWeight-freeResultCount, 0), 0)
		s.reservedWeight -= excessWeight
		s.results.MarkSent()
		s.results.Shrink(int(excessWeight) * resultBytes)
	}
}

// requestScratch is the memory that messages reuse.
type requestScratch struct {
	buffer protoconv.Encoded
	batch  pb.AppendBatch
	// appends is parallel to the requests of a group.
	appends   [][]api.StreamAppend
	group     []event.AppendRequest
	usedBytes int
}

// scratchPool keeps an idle stream from holding a requestScratch.
var scratchPool = sync.Pool{New: func() any { return new(requestScratch) }}

func (s *appendStream) receiveBatches() error {
	// The probes of a client on a slow link queue behind its upload, so an empty batch shows that this node is alive.
	for message := (&rawMessage{reportProgress: func() { notify.Signal(s.outcomesReady) }}); ; {
		if err := s.receiveBatch(message); err != nil {
			return err
		}
	}
}

func (s *appendStream) receiveBatch(message *rawMessage) error {
	if err := s.stream.RecvMsg(message); err != nil {
		message.data.Free()
		message.reservation.Release()
		return err
	}
	s.server.messageCount.Add(1)
	scratch, byteCount := scratchPool.Get().(*requestScratch), message.data.Len()
	scratch.buffer = slices.Grow(scratch.buffer[:0], byteCount)[:byteCount]
	message.data.CopyTo(scratch.buffer)
	message.data.Free()
	scratch.usedBytes += byteCount
	if scratch.usedBytes <= scratchLifetimeBytes {
		defer scratchPool.Put(scratch)
	}
	if byteCount <= budget.MaxSmallRequestBytes {
		defer message.reservation.Release()
		return s.startBatch(scratch, s.addOutcome)
	}
	return s.startLargeBatch(scratch, message.reservation)
}

// startLargeBatch keeps reservation until the last outcome. Further large requests then
// wait in their clients, instead of being received only for consensus to refuse them.
func (s *appendStream) startLargeBatch(scratch *requestScratch, reservation *budget.Reservation) error {
	// The count is negative, or 0 without an outcome, until the started requests are added.
	var unansweredCount atomic.Int64
	startedAt := time.Now()
	addUnanswered := func(delta int64) {
		if unansweredCount.Add(delta) == 0 {
			reservation.ReleaseAnswered(time.Since(startedAt))
		}
	}
	firstSequence := s.nextSequence
	err := s.startBatch(scratch, func(tag uint64, results []api.AppendResult, err error) {
		s.addOutcome(tag, results, err)
		addUnanswered(-1)
	})
	addUnanswered(int64(s.nextSequence - firstSequence))
	return err
}

// batchDeadline is the event.Caller of the requests of a batch with a timeout.
type batchDeadline time.Time

func (d batchDeadline) Err() error {
	if time.Until(time.Time(d)) < 0 {
		return context.DeadlineExceeded
	}
	return nil
}

func (s *appendStream) startBatch(scratch *requestScratch, done event.OutcomeHandler) error {
	count, timing := protoconv.InspectBatch(scratch.buffer)
	unansweredCount := s.countUnanswered()
	var template event.AppendRequest
	if unansweredCount+uint64(count) <= event.LightClientAppends && len(scratch.buffer) <= maxLightClientBytes {
		template.Priority = event.PriorityLightClient
	}
	if timing.Timeout > 0 {
		template.Caller = batchDeadline(time.Now().Add(timing.Timeout))
	}
	// Requests that may have a higher priority are rarely refused, and then after decoding.
	if count > 0 && count <= maxUnansweredResults && template.Priority == event.PriorityNormal && !event.MayHaveControlAppend(scratch.buffer) {
		isBacklogged := timing.QueueDelay > maxQueueDelay && unansweredCount >= minBackloggedCount
		if refusal := s.server.admission.AdmitAppends(count, isBacklogged); refusal != nil {
			return s.refuseRequests(count, refusal, done)
		}
	}
	if err := protoconv.DecodeAppendBatch(scratch.buffer, &scratch.batch); err != nil {
		return protoconv.ToStatusError(err)
	}
	for requests := scratch.batch.Requests; len(requests) > 0; {
		count, weight := measureGroup(requests)
		if err := s.reserveResults(int64(weight)); err != nil {
			return err
		}
		s.startGroup(s.nextSequence, requests[:count], template, scratch, done)
		s.nextSequence, requests = s.nextSequence+uint64(count), requests[count:]
	}
	return nil
}

func (s *appendStream) countUnanswered() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.nextSequence - s.answeredCount
}

func (s *appendStream) refuseRequests(count int, refusal error, done event.OutcomeHandler) error {
	if err := s.reserveResults(int64(count)); err != nil {
		return err
	}
	for range count {
		done(s.nextSequence<<weightBits|1, nil, refusal)
		s.nextSequence++
	}
	return nil
}

// weighRequest returns the count of results for which request is charged.
func weighRequest(request *pb.AppendRequest) int {
	// eventsPerResult is the count of event results that take about resultBytes.
	const eventsPerResult = 32
	weight := len(request.Appends)
	for _, part := range request.Appends {
		if part.OnDuplicate == pb.OnDuplicate_ON_DUPLICATE_SKIP {
			weight += len(part.Events) / eventsPerResult
		}
	}
	return min(max(weight, 1), api.MaxAppendEvents)
}

// measureGroup returns the count and total weight of the leading requests that are started together.
func measureGroup(requests []*pb.AppendRequest) (count, weight int) {
	for ; count < len(requests) && weight < maxGroupWeight; count++ {
		weight += weighRequest(requests[count])
	}
	return count, weight
}

func (s *appendStream) startGroup(firstSequence uint64, requests []*pb.AppendRequest, template event.AppendRequest, scratch *requestScratch, done event.OutcomeHandler) {
	scratch.group = scratch.group[:0]
	for index, request := range requests {
		if index == len(scratch.appends) {
			scratch.appends = append(scratch.appends, nil)
		}
		tag := (firstSequence+uint64(index))<<weightBits | uint64(weighRequest(request))
		appends, err := protoconv.FromAppendRequest(request, scratch.appends[index])
		if err != nil {
			done(tag, nil, err)
			continue
		}
		template.Tag, template.Appends = tag, appends
		scratch.appends[index], scratch.group = appends, append(scratch.group, template)
	}
	s.server.backend.AppendAsync(s.stream.Context(), scratch.group, done)
}

// addOutcome encodes at once, because a refusal may refer to the reused memory of its request.
// It must not block, because the state machine calls it.
func (s *appendStream) addOutcome(tag uint64, results []api.AppendResult, err error) {
	s.mutex.Lock()
	wasEmpty := len(s.outcomes) == 0
	s.outcomes = s.encoder.AppendOutcome(s.outcomes, tag>>weightBits, results, err)
	s.answeredCount++
	s.outcomesWeight += int64(tag & (1<<weightBits - 1))
	s.mutex.Unlock()
	if wasEmpty {
		notify.Signal(s.outcomesReady)
	}
}
