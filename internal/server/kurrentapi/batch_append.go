package kurrentapi

import (
	"context"
	"errors"
	"io"
	"maps"
	"time"

	"github.com/kurrent-io/KurrentDB-Client-Go/protos/kurrentdb/protocols/v1/streams"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/budget"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/protoconv"
	"github.com/kolvana/realmlog/internal/server/grpcapi"
)

const (
	// An unanswered append takes one of a call's windowSlotCount slots, and one more per slotBytes.
	windowSlotCount = 256
	slotBytes       = api.MaxAppendBytes / windowSlotCount
	// maxIncompleteAppends bounds the appends of a call whose final message is missing.
	maxIncompleteAppends = 1024
	// appendOverheadBytes is the memory of a batchedAppend and its response, apart from its events.
	appendOverheadBytes = 1024
	// defaultBatchTimeout applies to an append without a usable deadline. It is the clients' default.
	defaultBatchTimeout = 10 * time.Second
)

// proposedMessagesPath has the field number of BatchAppendReq.proposed_messages.
var proposedMessagesPath = []protowire.Number{3}

// batchCall serves one BatchAppend call. The handler's goroutine starts each complete append
// in order without waiting for it, and another goroutine sends the responses. A client
// that does not read them exhausts window, which stops the handler, and flow control stops the client.
type batchCall struct {
	streamsServer
	call   streams.Streams_BatchAppendServer
	window *semaphore.Weighted
	// finished has capacity for the whole window, so a send to it never blocks.
	finished chan *batchedAppend
	// incomplete is keyed by correlation ID, and retainedBytes is its memory. Both belong to the handler's goroutine.
	incomplete    map[string]*batchedAppend
	retainedBytes int
	// lastForwards has, by stream of another realm, a context that is done once its latest append and all earlier ones have ended.
	lastForwards map[string]context.Context
}

// batchedAppend is one append of a batchCall, from its first message to its response.
type batchedAppend struct {
	appendBuilder
	correlationID, streamName string
	deadline                  time.Time
	slotCount                 int64
	reservation               *budget.Reservation
	result                    api.AppendResult
	err                       error
}

func (s streamsServer) BatchAppend(call streams.Streams_BatchAppendServer) error {
	b := &batchCall{
		streamsServer: s, call: call, window: semaphore.NewWeighted(windowSlotCount),
		finished: make(chan *batchedAppend, windowSlotCount), incomplete: map[string]*batchedAppend{}, lastForwards: map[string]context.Context{},
	}
	go b.sendResponses()
	defer close(b.finished)
	var err error
	for err == nil {
		err = b.receiveMessage()
	}
	// Every started append is answered first, so err refuses only the others. The end of the call finishes them all.
	_ = b.window.Acquire(context.WithoutCancel(call.Context()), windowSlotCount)
	if errors.Is(err, io.EOF) {
		return nil
	}
	return convertError(call, err)
}

func (b *batchCall) receiveMessage() error {
	message := &streams.BatchAppendReq{}
	bounded := protoconv.BoundedMessage{Message: message, Path: proposedMessagesPath}
	if err := b.call.RecvMsg(grpcapi.ContinuedMessage{Message: bounded, RetainedBytes: b.retainedBytes}); err != nil {
		return err
	}
	correlationID := fromUUID(message.GetCorrelationId())
	if err := api.ValidateText("correlation_id", correlationID, api.MaxEventIDBytes); err != nil {
		return err
	}
	current := b.incomplete[correlationID]
	if current == nil {
		current = b.newAppend(correlationID, message.GetOptions())
	} else {
		delete(b.incomplete, correlationID)
		b.retainedBytes -= appendOverheadBytes + current.memoryBytes
	}
	for _, proposed := range message.GetProposedMessages() {
		if current.err == nil {
			current.err = current.addEvent(proposed)
		}
	}
	if message.GetIsFinal() {
		return b.startAppend(current)
	}
	return b.retainAppend(current)
}

func (b *batchCall) newAppend(correlationID string, options *streams.BatchAppendReq_Options) *batchedAppend {
	name := options.GetStreamIdentifier().GetStreamName()
	// A truncated name is still too long to be valid.
	added := &batchedAppend{correlationID: correlationID, streamName: string(name[:min(len(name), 2*api.MaxStreamBytes)])}
	added.deadline = time.Now().Add(selectTimeout(options))
	added.request.Stream = b.names.parseName(added.streamName)
	added.request.ExpectedVersion, added.err = fromExpectedPosition(options)
	return added
}

// selectTimeout ignores an absolute deadline that has passed, or a client with a slow clock could never append.
func selectTimeout(options *streams.BatchAppendReq_Options) time.Duration {
	timeout := options.GetDeadline().AsDuration()
	if deadline := options.GetDeadline_21_10_0(); deadline != nil {
		timeout = time.Until(deadline.AsTime())
	}
	if timeout <= 0 {
		return defaultBatchTimeout
	}
	return timeout
}

func fromExpectedPosition(options *streams.BatchAppendReq_Options) (api.Version, error) {
	switch expected := options.GetExpectedStreamPosition().(type) {
	case *streams.BatchAppendReq_Options_Any:
		return api.AnyVersion, nil
	case *streams.BatchAppendReq_Options_NoStream:
		return api.NoStream, nil
	case *streams.BatchAppendReq_Options_StreamExists:
		return api.StreamExists, nil
	case *streams.BatchAppendReq_Options_StreamPosition:
		return fromRevision(expected.StreamPosition), nil
	default:
		return 0, errMissingOptions
	}
}

// retainAppend keeps current until its next message. Of a refused append it keeps only the error.
func (b *batchCall) retainAppend(current *batchedAppend) error {
	if len(b.incomplete) == maxIncompleteAppends {
		return api.Errorf(api.CodeInvalidArgument, "more than %d appends of the call lack their final message", maxIncompleteAppends)
	}
	if current.err == nil && len(b.incomplete) > 0 && b.retainedBytes+current.memoryBytes > api.MaxAppendBytes {
		current.err = api.Errorf(api.CodeOverloaded, "the incomplete appends of the call exceed %d bytes; retry later", api.MaxAppendBytes)
	}
	if current.err != nil {
		current.request.Events, current.memoryBytes = nil, 0
	}
	b.incomplete[current.correlationID] = current
	b.retainedBytes += appendOverheadBytes + current.memoryBytes
	return nil
}

// startAppend passes current to b.finished once: with its outcome, at its deadline, or at the end of the call.
func (b *batchCall) startAppend(current *batchedAppend) error {
	if err := b.reserveResponse(current); err != nil {
		return err
	}
	request := current.request
	current.request.Events = nil
	if current.err == nil {
		current.err = b.validateAppend(request)
	}
	if current.err != nil {
		b.finished <- current
		return nil
	}
	ctx, cancel := context.WithDeadline(b.call.Context(), current.deadline)
	stopTimeout := context.AfterFunc(ctx, func() {
		current.err = errBatchTimeout
		if b.call.Context().Err() != nil {
			current.err = errBatchCanceled
		}
		b.finished <- current
	})
	b.submitInOrder(ctx, request, current.memoryBytes, func(_ uint64, results []api.AppendResult, err error) {
		defer cancel()
		if !stopTimeout() {
			return
		}
		if err == nil {
			current.result = results[0]
		} else {
			current.err = api.AsError(err, api.CodeOutcomeUnknown)
		}
		b.finished <- current
	})
	return nil
}

// submitInOrder starts an append to another realm only after the call's previous append to
// that stream has ended, because forwarded appends can overtake each other. It does not block.
func (b *batchCall) submitInOrder(ctx context.Context, request api.StreamAppend, memoryBytes int, done event.OutcomeHandler) {
	requests := []event.AppendRequest{{Appends: []api.StreamAppend{request}, Caller: ctx}}
	if b.names.isLocal(request.Stream) {
		b.backend.AppendAsync(ctx, requests, done)
		return
	}
	maps.DeleteFunc(b.lastForwards, func(_ string, forward context.Context) bool { return forward.Err() != nil })
	previous, isQueued := b.lastForwards[request.Stream]
	reservation := budget.ClientFrom(ctx).NewReservation(budget.Forward)
	if isQueued {
		if err := reservation.TryReserve(memoryBytes); err != nil {
			done(0, nil, err)
			return
		}
	}
	forward, endForward := context.WithCancel(context.Background())
	b.lastForwards[request.Stream] = forward
	finish := func(tag uint64, results []api.AppendResult, err error) {
		endForward()
		done(tag, results, err)
	}
	start := func() {
		reservation.Release()
		if ctx.Err() != nil {
			finish(0, nil, ctx.Err())
		} else {
			b.backend.AppendAsync(ctx, requests, finish)
		}
	}
	if isQueued {
		context.AfterFunc(previous, start)
	} else {
		start()
	}
}

func (b *batchCall) reserveResponse(current *batchedAppend) error {
	ctx := b.call.Context()
	client := budget.ClientFrom(ctx)
	current.slotCount = int64(min(1+current.memoryBytes/slotBytes, windowSlotCount))
	if client.AcquireForStream(ctx, b.window, current.slotCount) != nil {
		return errBatchCanceled
	}
	current.reservation = client.NewReservation(budget.Result)
	if client.ReserveForStream(ctx, current.reservation, appendOverheadBytes) != nil {
		b.window.Release(current.slotCount)
		return errBatchCanceled
	}
	return nil
}

func (b *batchCall) sendResponses() {
	for current := range b.finished {
		current.err = b.redirectDiskFull(b.call.Context(), current.request.Stream, current.err)
		// Clients select another node only if the whole call fails.
		if failure := status.Convert(convertStatus(current.err)); failure.Code() == codes.Unavailable {
			grpcapi.AbortCall(b.call.Context(), failure)
		} else {
			response := b.newResponse(current)
			current.reservation.MarkUnsent()
			// An error ends the call, which the handler's goroutine notices.
			_ = b.call.Send(response)
		}
		current.reservation.Release()
		b.window.Release(current.slotCount)
	}
}
