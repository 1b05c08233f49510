package grpcapi

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/api/realmlogv1"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/budget"
	"github.com/kolvana/realmlog/internal/protoconv"
)

const (
	// reservationTimeout ends a call that keeps a reservation. It allows the largest message at 2 Mbit/s.
	reservationTimeout = 2 * time.Minute
	// stallTimeout ends it earlier if its client sends nothing while the call receives.
	stallTimeout = 10 * time.Second
	// progressInterval is well below the time after which a client takes a node that sends nothing for failed.
	progressInterval = time.Second
	// maxDiscardedBytes bounds what is read, in chunks of discardedChunkBytes, of a client stream that is already refused.
	maxDiscardedBytes   = 4 * api.MaxAppendBytes
	discardedChunkBytes = 16 << 10
)

// slowSenderStatus has no api.Error, which would also refuse earlier appends that may still commit.
var slowSenderStatus = status.Newf(codes.Unavailable, "a request stalled for %v or was not complete within %v", stallTimeout, reservationTimeout)

// messageReader is the part of gRPC's transport stream that yields a message's size
// before its bytes, and can end a blocked read. RecvMsg would buffer the whole message first.
//
// That type is internal to gRPC, which has no public equivalent. If an upgrade
// changes these methods, every test of a call in this package fails.
type messageReader interface {
	ReadMessageHeader(header []byte) error
	Read(byteCount int) (mem.BufferSlice, error)
	WriteStatus(final *status.Status) error
}

// findClient returns nil if the listener of the call has no budget.
func findClient(ctx context.Context) *budget.Client {
	remote, _ := peer.FromContext(ctx)
	return budget.FindClient(remote.LocalAddr)
}

// chargeUnaryRequests is chargeRequests for unary methods. It runs the interceptors first, without
// the message, so that a call without credentials is refused before any memory is reserved for that.
func chargeUnaryRequests(description *grpc.ServiceDesc) *grpc.ServiceDesc {
	charged := *description
	charged.Methods = slices.Clone(charged.Methods)
	for index, method := range charged.Methods {
		charged.Methods[index].Handler = func(server any, ctx context.Context, _ func(any) error, intercept grpc.UnaryServerInterceptor) (reply any, err error) {
			call := newReceiver(ctx, protoconv.MaxSmallRequestBytes, oneMessage)
			err = call.run(func() (err error) {
				handle := func(ctx context.Context, _ any) (any, error) {
					return method.Handler(server, ctx, func(message any) error { return call.receiveUnlessCanceled(ctx, message) }, nil)
				}
				if intercept == nil {
					reply, err = handle(ctx, nil)
				} else {
					fullMethod, _ := grpc.Method(ctx)
					reply, err = intercept(ctx, nil, &grpc.UnaryServerInfo{Server: server, FullMethod: fullMethod}, handle)
				}
				return err
			})
			return reply, err
		}
	}
	return &charged
}

// chargeRequests must be the first stream interceptor.
func chargeRequests(server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	maxBytes, use := protoconv.MaxRequestBytes, retainedMessages
	switch {
	case !info.IsClientStream:
		maxBytes, use = protoconv.MaxSmallRequestBytes, oneMessage
	case info.FullMethod == pb.Maintenance_Restore_FullMethodName, info.FullMethod == pb.Maintenance_PlanRestore_FullMethodName:
		maxBytes, use = protoconv.MaxSmallRequestBytes, independentMessages
	case protoconv.IsLargeUnaryMethod(info.FullMethod):
		use = oneMessage
	case info.IsServerStream:
		use = independentMessages
	}
	call := newReceiver(stream.Context(), maxBytes, use)
	err := call.run(func() error { return handle(server, budgetedStream{stream, call}) })
	if err != nil && use == retainedMessages {
		call.discardInput()
	}
	return err
}

type budgetedStream struct {
	grpc.ServerStream
	receiver *receiver
}

func (s budgetedStream) RecvMsg(message any) error { return s.receiver.receiveMessage(message) }

// messageUse says for how long the handler of a call needs each message.
type messageUse int

const (
	// oneMessage and retainedMessages are needed until the end of the call. They wait for budget.MaxRequestWait.
	oneMessage messageUse = iota
	retainedMessages
	// independentMessages are needed until the next is received. They wait without a limit, because a refusal ends their stream.
	independentMessages
)

// rawMessage receives a message without decoding it. Its owner frees data and releases reservation.
type rawMessage struct {
	data        mem.BufferSlice
	reservation *budget.Reservation
	// reportProgress, unless it is nil, is called once per progressInterval in which bytes of a large message arrive.
	reportProgress func()
}

// ContinuedMessage receives Message in a bidirectional call whose handler still holds RetainedBytes of
// an incomplete request. They are charged with Message, and the timeouts of one request apply to all its messages.
type ContinuedMessage struct {
	Message       any
	RetainedBytes int
}

// AbortCall ends the call of ctx with final, also while its handler is blocked in RecvMsg.
func AbortCall(ctx context.Context, final *status.Status) {
	_ = grpc.ServerTransportStreamFromContext(ctx).(messageReader).WriteStatus(final)
}

// receiver reserves memory for each message of one call before it receives it. Until then, flow
// control limits the call to its window. Reading a message extends the window to its size.
type receiver struct {
	ctx             context.Context
	reader          messageReader
	maxMessageBytes int
	use             messageUse
	request         budget.Request
	retainedBytes   int
	header          [5]byte
	// hasDecoded is true once request may hold the reservation of a message other than a rawMessage.
	hasDecoded bool
	// isContinued is true while request includes the RetainedBytes of a ContinuedMessage.
	isContinued bool

	// mutex guards the remaining fields, which end a call that keeps its reservation for too long.
	mutex sync.Mutex
	timer *time.Timer
	// expiresAt is zero while there is no such limit, and readStartedAt between reads.
	expiresAt, readStartedAt time.Time
}

func newReceiver(ctx context.Context, maxMessageBytes int, use messageUse) *receiver {
	r := &receiver{ctx: ctx, reader: grpc.ServerTransportStreamFromContext(ctx).(messageReader), maxMessageBytes: maxMessageBytes, use: use}
	r.request.Client = findClient(ctx)
	if use != independentMessages {
		r.request.Timeout = budget.MaxRequestWait
	}
	return r
}

// countMetadataBytes estimates the memory of the metadata that the call of ctx keeps.
func countMetadataBytes(ctx context.Context) (byteCount int) {
	const fieldOverheadBytes = 128
	fields, _ := metadata.FromIncomingContext(ctx)
	for key, values := range fields {
		for _, value := range values {
			byteCount += fieldOverheadBytes + len(key) + len(value)
		}
	}
	return byteCount
}

// run admits the call and passes it to handle, after whose return only a rawMessage may still be received.
func (r *receiver) run(handle func() error) error {
	admission, err := r.request.Client.AdmitCall()
	defer admission.Release()
	if excessBytes := countMetadataBytes(r.ctx) - budget.FreeRequestBytes; err == nil && excessBytes > 0 {
		err = admission.TryReserve(excessBytes)
	}
	if err == nil {
		err = handle()
	}
	r.setExpiry(0)
	if r.hasDecoded {
		r.request.Release()
	}
	if _, isRefusal := errors.AsType[*api.Error](err); isRefusal {
		return protoconv.ToStatusError(err)
	}
	return err
}

// receiveMessage refuses a message with an *api.Error, and must not be called after an error.
func (r *receiver) receiveMessage(message any) error {
	continued, isContinued := message.(ContinuedMessage)
	if isContinued {
		message = continued.Message
	}
	raw, isRaw := message.(*rawMessage)
	var reportProgress func()
	if isRaw {
		reportProgress = raw.reportProgress
	}
	data, err := r.readMessage(continued.RetainedBytes, reportProgress)
	if isRaw {
		raw.data, raw.reservation = data, r.request.TakeReservation()
		return err
	}
	r.hasDecoded = true
	defer data.Free()
	if err != nil {
		return err
	}
	if err := (protoconv.Codec{}).Unmarshal(data, message); err != nil {
		return api.AsError(err, api.CodeInvalidArgument)
	}
	return nil
}

// receiveUnlessCanceled is receiveMessage for a call whose credentials can be revoked, which cancels ctx, while it waits for its message.
func (r *receiver) receiveUnlessCanceled(ctx context.Context, message any) error {
	err := r.receiveMessage(message)
	if err == nil && ctx.Err() != nil {
		return api.Errorf(api.CodeUnavailable, "the call was canceled or its credentials have changed")
	}
	return err
}

// retainBytes replaces the independentMessages that have been received by byteCount bytes.
func (r *receiver) retainBytes(byteCount int) error {
	wasContinued := r.isContinued
	r.retainedBytes, r.isContinued = byteCount, byteCount > budget.FreeRequestBytes
	if !r.isContinued {
		r.request.Release()
	}
	switch {
	case r.isContinued && !wasContinued:
		r.setExpiry(reservationTimeout)
	case wasContinued && !r.isContinued:
		r.setExpiry(0)
	}
	return r.reserveBytes(0)
}

func (r *receiver) readMessage(retainedBytes int, reportProgress func()) (mem.BufferSlice, error) {
	if r.use == independentMessages {
		if err := r.retainBytes(retainedBytes); err != nil {
			return nil, err
		}
	}
	if !r.isContinued && (r.use == independentMessages || r.maxMessageBytes == protoconv.MaxSmallRequestBytes) {
		// Such a call may last indefinitely.
		defer r.setExpiry(0)
	}
	byteCount, err := r.readMessageSize()
	if err != nil {
		return nil, err
	}
	if err := r.reserveBytes(byteCount); err != nil {
		return nil, err
	}
	defer r.startRead()()
	if reportProgress != nil && byteCount > budget.FreeRequestBytes && r.request.Client != nil {
		defer r.startProgressReports(reportProgress)()
	}
	data, err := r.reader.Read(byteCount)
	if err != nil {
		return nil, status.Errorf(codes.Unavailable, "a message of %d bytes is incomplete: %v", byteCount, err)
	}
	if r.use == oneMessage {
		err = r.readEndOfInput()
	}
	return data, err
}

// startProgressReports starts a goroutine only for a read that lasts a progressInterval.
func (r *receiver) startProgressReports(reportProgress func()) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	timer := time.AfterFunc(progressInterval, func() {
		for err := ctx.Err(); err == nil; err = notify.Sleep(ctx, progressInterval) {
			if r.request.Client.MeasureSilence() < progressInterval {
				reportProgress()
			}
		}
	})
	return func() {
		timer.Stop()
		cancel()
	}
}

// readEndOfInput ensures that the window of the call stays empty, because no reservation covers it while the handler runs.
func (r *receiver) readEndOfInput() error {
	switch err := r.reader.ReadMessageHeader(r.header[:]); {
	case err == nil:
		return api.Errorf(api.CodeInvalidArgument, "the method takes one request message, but the call has several")
	case errors.Is(err, io.EOF):
		return nil
	default:
		return status.Errorf(codes.Unavailable, "the input did not end after the request message: %v", err)
	}
}

// readMessageSize returns io.EOF after the last message.
func (r *receiver) readMessageSize() (int, error) {
	defer r.startRead()()
	if err := r.reader.ReadMessageHeader(r.header[:]); err != nil {
		return 0, err
	}
	const tooLargeFormat = "the message has %d bytes; the limit is %d"
	switch byteCount := binary.BigEndian.Uint32(r.header[1:]); {
	case r.header[0] != 0:
		return 0, api.Errorf(api.CodeInvalidArgument, "compressed messages are not supported")
	case byteCount <= uint32(r.maxMessageBytes):
		return int(byteCount), nil
	case r.maxMessageBytes == protoconv.MaxSmallRequestBytes:
		// This is the status of gRPC's own limit.
		return 0, status.Errorf(codes.ResourceExhausted, tooLargeFormat, byteCount, r.maxMessageBytes)
	default:
		return 0, api.Errorf(api.CodeTooLarge, tooLargeFormat, byteCount, r.maxMessageBytes)
	}
}

func (r *receiver) reserveBytes(byteCount int) error {
	receivedBytes := r.retainedBytes
	r.retainedBytes += byteCount
	if r.retainedBytes <= r.request.Capacity() || r.request.Client == nil {
		return nil
	}
	// Further messages are likely to follow several, so the reservation doubles.
	capacity := max(r.retainedBytes, min(2*receivedBytes, api.MaxAppendBytes))
	if err := r.request.Grow(r.ctx, receivedBytes, capacity); err != nil {
		return err
	}
	if receivedBytes <= budget.FreeRequestBytes {
		r.setExpiry(reservationTimeout)
	}
	return nil
}

// setExpiry takes 0 for none.
func (r *receiver) setExpiry(timeout time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.timer != nil {
		r.timer.Stop()
	}
	r.expiresAt, r.timer = time.Time{}, nil
	if timeout > 0 {
		r.expiresAt, r.timer = time.Now().Add(timeout), time.AfterFunc(stallTimeout, r.checkProgress)
	}
}

func (r *receiver) startRead() (endRead func()) {
	if r.retainedBytes <= budget.FreeRequestBytes {
		return func() {}
	}
	r.setReadStart(time.Now())
	return func() { r.setReadStart(time.Time{}) }
}

func (r *receiver) setReadStart(startedAt time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.readStartedAt = startedAt
}

func (r *receiver) checkProgress() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.timer == nil {
		return
	}
	remaining := stallTimeout
	if !r.readStartedAt.IsZero() {
		remaining -= min(time.Since(r.readStartedAt), r.request.Client.MeasureSilence())
	}
	remaining = min(remaining, time.Until(r.expiresAt))
	if remaining > 0 {
		r.timer.Reset(remaining)
	} else {
		AbortCall(r.ctx, slowSenderStatus)
	}
}

// discardInput is for KurrentDB clients, which report EOF instead of a refusal that arrives while they send.
func (r *receiver) discardInput() {
	for range maxDiscardedBytes / discardedChunkBytes {
		chunk, err := r.reader.Read(discardedChunkBytes)
		if err != nil {
			return
		}
		chunk.Free()
	}
}
