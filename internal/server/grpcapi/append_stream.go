package grpcapi

import (
	"errors"
	"io"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/api/realmlogv1"
	"github.com/kolvana/realmlog/internal/server/service"
	"github.com/kolvana/realmlog/internal/wire"
)

const (
	// maxUnansweredResults bounds the results that one stream owes its client.
	maxUnansweredResults = 32_768
	// scratchLifetimeBytes is the input after which reused messages are dropped,
	// because they retain earlier input.
	scratchLifetimeBytes = 8 << 20
)

// appendStream serves one AppendStream call. One goroutine starts each received
// append without waiting for it. Another sends the outcomes that have
// accumulated during its previous send, so a commit group becomes about one
// message and no timer is involved. A client that does not read its outcomes
// exhausts resultBudget, which stops the receiver, and flow control stops the client.
type appendStream struct {
	stream       pb.Store_AppendStreamServer
	backend      service.Backend
	resultBudget *semaphore.Weighted
	// outcomesReady is signaled when outcomes becomes non-empty.
	outcomesReady chan struct{}

	mutex          sync.Mutex
	outcomes       *pb.AppendOutcomeBatch
	outcomesWeight int64
}

func newAppendStream(stream pb.Store_AppendStreamServer, backend service.Backend) *appendStream {
	return &appendStream{
		stream:        stream,
		backend:       backend,
		resultBudget:  semaphore.NewWeighted(maxUnansweredResults),
		outcomesReady: make(chan struct{}, 1),
		outcomes:      &pb.AppendOutcomeBatch{},
	}
}

// run sends outcomes until the input has ended and every started append is answered.
func (s *appendStream) run() error {
	if err := s.stream.SendHeader(nil); err != nil {
		return err
	}
	drained := make(chan error, 1)
	go func() {
		err := s.receiveBatches()
		if drainError := s.resultBudget.Acquire(s.stream.Context(), maxUnansweredResults); errors.Is(err, io.EOF) {
			err = drainError
		}
		drained <- err
	}()
	batch := &pb.AppendOutcomeBatch{}
	for {
		select {
		case err := <-drained:
			return err
		case <-s.outcomesReady:
		}
		batch.Outcomes = batch.Outcomes[:0]
		s.mutex.Lock()
		weight := s.outcomesWeight
		batch, s.outcomes, s.outcomesWeight = s.outcomes, batch, 0
		s.mutex.Unlock()
		if err := s.stream.Send(batch); err != nil {
			return err
		}
		s.resultBudget.Release(weight)
	}
}

func (s *appendStream) receiveBatches() error {
	var (
		sequence     uint64
		batch        = &pb.AppendBatch{}
		scratch      []api.StreamAppend
		scratchBytes int
	)
	for {
		var data wire.Encoded
		err := s.stream.RecvMsg(&data)
		if err != nil {
			return err
		}
		if err := wire.DecodeAppendBatch(data, batch); err != nil {
			return wire.ToStatusError(err)
		}
		for _, request := range batch.Requests {
			if scratch, err = s.startAppend(sequence, request, scratch); err != nil {
				return err
			}
			sequence++
		}
		if scratchBytes += len(data); scratchBytes > scratchLifetimeBytes {
			batch, scratch, scratchBytes = &pb.AppendBatch{}, nil, 0
		}
	}
}

// startAppend returns scratch for the next call.
func (s *appendStream) startAppend(sequence uint64, request *pb.AppendRequest, scratch []api.StreamAppend) ([]api.StreamAppend, error) {
	ctx := s.stream.Context()
	weight := int64(min(max(len(request.Appends), 1), api.MaxAppendEvents))
	if err := s.resultBudget.Acquire(ctx, weight); err != nil {
		return nil, err
	}
	done := func(results []api.AppendResult, err error) { s.addOutcome(sequence, weight, results, err) }
	appends, err := wire.FromAppendRequest(request, scratch)
	if err != nil {
		done(nil, err)
		return scratch, nil
	}
	s.backend.AppendAsync(ctx, appends, done)
	return appends, nil
}

func (s *appendStream) addOutcome(sequence uint64, weight int64, results []api.AppendResult, err error) {
	s.mutex.Lock()
	wasEmpty := len(s.outcomes.Outcomes) == 0
	wire.AddOutcome(s.outcomes, sequence, results, err)
	s.outcomesWeight += weight
	s.mutex.Unlock()
	if wasEmpty {
		// This never blocks: outcomes is emptied only after the previous signal was received.
		s.outcomesReady <- struct{}{}
	}
}
