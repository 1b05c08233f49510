package grpcapi

import (
	"context"
	"encoding/binary"
	"errors"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/api/realmlogv1"
	"github.com/kolvana/realmlog/internal/wire"
)

const (
	// maxUnchargedBytes is what a call may receive without a reservation, so that small appends never wait for large ones.
	maxUnchargedBytes = 256 << 10
	// requestBudgetBytes bounds the sum of the reservations.
	requestBudgetBytes = 48 << 20
	// maxWaitingCalls bounds the calls that wait for a reservation, each of which holds receiveWindowBytes.
	maxWaitingCalls = 64
	// reservationTimeout ends a call with a reservation. It allows the largest message at 2 Mbit/s.
	reservationTimeout = 2 * time.Minute
	// stallTimeout ends it earlier if the next header or chunkBytes of a message do not arrive.
	stallTimeout = 10 * time.Second
	chunkBytes   = 16 << 10
	// maxDiscardedBytes bounds what is read of a client stream that is already refused.
	maxDiscardedBytes = 4 * api.MaxAppendBytes
)

// slowSenderStatus has no api.Error, which would also refuse earlier appends that may still commit.
var slowSenderStatus = status.Newf(codes.Unavailable, "a large request stalled for %v or was not complete within %v", stallTimeout, reservationTimeout)

// messageReader is the part of gRPC's transport stream that yields a message's size
// before its bytes, and can end a blocked read. RecvMsg would buffer the whole message first.
//
// That type is internal to gRPC, which has no public equivalent. If an upgrade
// changes these methods, every test of an append in this package fails.
type messageReader interface {
	ReadMessageHeader(header []byte) error
	Read(byteCount int) (mem.BufferSlice, error)
	WriteStatus(final *status.Status) error
}

// requestBudget bounds the memory of the large messages that a server receives.
type requestBudget struct{ bytes, waitingCalls *semaphore.Weighted }

func newRequestBudget() requestBudget {
	return requestBudget{semaphore.NewWeighted(requestBudgetBytes), semaphore.NewWeighted(maxWaitingCalls)}
}

// interceptStream applies to the client-streaming calls of every service, except
// Restore, which is long and retains no messages. It must be the first interceptor.
func (b requestBudget) interceptStream(server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	if !info.IsClientStream || info.FullMethod == pb.Maintenance_Restore_FullMethodName {
		return handle(server, stream)
	}
	budgeted := &budgetedStream{
		ServerStream: stream, reader: grpc.ServerTransportStreamFromContext(stream.Context()).(messageReader), budget: b,
		isUnary: wire.IsLargeUnaryMethod(info.FullMethod), isBidirectional: info.IsServerStream,
	}
	err := handle(server, budgeted)
	if err != nil && !budgeted.isUnary && !budgeted.isBidirectional {
		budgeted.discardInput()
	}
	if _, isRefusal := errors.AsType[*api.Error](err); isRefusal {
		return wire.ToStatusError(err)
	}
	return err
}

func (b requestBudget) acquireBytes(ctx context.Context, byteCount int64, mayWait bool) error {
	if b.bytes.TryAcquire(byteCount) {
		return nil
	}
	if !mayWait || !b.waitingCalls.TryAcquire(1) {
		return api.Errorf(api.CodeOverloaded, "large requests in progress use the limit of %d bytes", requestBudgetBytes)
	}
	defer b.waitingCalls.Release(1)
	return b.bytes.Acquire(ctx, byteCount)
}

// budgetedStream reserves memory before it receives a large message. Until then,
// flow control limits the call to receiveWindowBytes.
//
//   - A unary call is refused if its message does not fit.
//   - A bidirectional stream waits, because a refusal ends it. It keeps the
//     reservation until it receives again.
//   - A client stream waits once, for the largest append, and keeps that until its
//     end. Calls that reserved message by message could deadlock.
//   - Both kinds of stream are refused while maxWaitingCalls others wait.
type budgetedStream struct {
	grpc.ServerStream
	reader                   messageReader
	budget                   requestBudget
	isUnary, isBidirectional bool
	retainedBytes            int
	// reservation is nil without one.
	reservation *reservation
}

// reservation lasts until release is called or the call ends.
type reservation struct {
	release context.CancelFunc
	// timer ends the call, at expiresAt or earlier.
	timer     *time.Timer
	expiresAt time.Time
}

// resetTimer does nothing if r is nil.
func (r *reservation) resetTimer(timeout time.Duration) {
	if r != nil {
		r.timer.Reset(min(timeout, time.Until(r.expiresAt)))
	}
}

// RecvMsg implements grpc.ServerStream. It refuses a message with an *api.Error, and must not be called after an error.
func (s *budgetedStream) RecvMsg(message any) error {
	if s.isBidirectional {
		s.releaseBytes()
	}
	byteCount, err := s.readMessageSize()
	if err != nil {
		return err
	}
	if s.retainedBytes += byteCount; s.retainedBytes > maxUnchargedBytes && s.reservation == nil {
		if err := s.reserveBytes(int64(byteCount)); err != nil {
			return err
		}
	}
	data, err := s.readMessageBytes(byteCount)
	defer data.Free()
	if err != nil {
		return status.Errorf(codes.Unavailable, "a message of %d bytes is incomplete: %v", byteCount, err)
	}
	if err := (wire.Codec{}).Unmarshal(data, message); err != nil {
		return api.AsError(err, api.CodeInvalidArgument)
	}
	return nil
}

// readMessageSize returns io.EOF after the last message.
func (s *budgetedStream) readMessageSize() (int, error) {
	s.reservation.resetTimer(stallTimeout)
	defer s.reservation.resetTimer(reservationTimeout)
	var header [5]byte
	if err := s.reader.ReadMessageHeader(header[:]); err != nil {
		return 0, err
	}
	switch byteCount := binary.BigEndian.Uint32(header[1:]); {
	case header[0] != 0:
		return 0, api.Errorf(api.CodeInvalidArgument, "compressed messages are not supported")
	case byteCount > wire.MaxRequestBytes:
		return 0, api.Errorf(api.CodeTooLarge, "the message has %d bytes; the limit is %d", byteCount, wire.MaxRequestBytes)
	default:
		return int(byteCount), nil
	}
}

func (s *budgetedStream) readMessageBytes(byteCount int) (data mem.BufferSlice, _ error) {
	if s.reservation == nil {
		return s.reader.Read(byteCount)
	}
	for ; byteCount > 0; byteCount -= chunkBytes {
		s.reservation.resetTimer(stallTimeout)
		chunk, err := s.reader.Read(min(byteCount, chunkBytes))
		if err != nil {
			return data, err
		}
		data = append(data, chunk...)
	}
	s.reservation.resetTimer(reservationTimeout)
	return data, nil
}

// discardInput is for KurrentDB clients, which report EOF instead of a refusal that arrives while they send.
func (s *budgetedStream) discardInput() {
	s.releaseBytes()
	for range maxDiscardedBytes / chunkBytes {
		chunk, err := s.reader.Read(chunkBytes)
		if err != nil {
			return
		}
		chunk.Free()
	}
}

func (s *budgetedStream) reserveBytes(byteCount int64) error {
	if !s.isUnary && !s.isBidirectional {
		byteCount = max(byteCount, api.MaxAppendBytes)
	}
	if err := s.budget.acquireBytes(s.Context(), byteCount, !s.isUnary); err != nil {
		return err
	}
	lifetime, release := context.WithCancel(s.Context())
	timer := time.AfterFunc(stallTimeout, func() { _ = s.reader.WriteStatus(slowSenderStatus) })
	s.reservation = &reservation{release: release, timer: timer, expiresAt: time.Now().Add(reservationTimeout)}
	context.AfterFunc(lifetime, func() {
		timer.Stop()
		s.budget.bytes.Release(byteCount)
	})
	return nil
}

func (s *budgetedStream) releaseBytes() {
	if s.retainedBytes = 0; s.reservation != nil {
		s.reservation.release()
		s.reservation = nil
	}
}
