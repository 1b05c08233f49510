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
	// reservationTimeout ends a call that has stopped sending. It allows the largest message at 2 Mbit/s.
	reservationTimeout = 2 * time.Minute
)

// errSlowSender is not an api.Error, which would also refuse earlier appends that may still commit.
var errSlowSender = status.Errorf(codes.Unavailable, "a large request was not complete within %v", reservationTimeout)

// messageReader is the part of gRPC's transport stream that yields a message's size
// before its bytes, and can end a blocked read. RecvMsg would buffer the whole message first.
type messageReader interface {
	ReadMessageHeader(header []byte) error
	Read(byteCount int) (mem.BufferSlice, error)
	WriteStatus(final *status.Status) error
}

// budgetedStream reserves memory before it receives a large message. Until then,
// flow control limits the call to receiveWindowBytes.
//
//   - Append is refused if its message does not fit.
//   - A bidirectional stream waits, because a refusal would end the other appends
//     on it. It keeps the reservation until it receives again.
//   - A client stream waits once, for the largest append, and keeps that until its
//     end. Calls that reserved message by message could deadlock.
type budgetedStream struct {
	grpc.ServerStream
	reader messageReader
	info   *grpc.StreamServerInfo
	budget *semaphore.Weighted
	// endReservation is nil without a reservation, which also ends with the call.
	endReservation context.CancelFunc
	retainedBytes  int
}

// newRequestBudget returns an interceptor for the client-streaming calls of every service, except
// Restore, which is long and retains no messages. It must be the first interceptor.
func newRequestBudget() grpc.StreamServerInterceptor {
	budget := semaphore.NewWeighted(requestBudgetBytes)
	return func(server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
		if !info.IsClientStream || info.FullMethod == pb.Maintenance_Restore_FullMethodName {
			return handle(server, stream)
		}
		budgeted := &budgetedStream{ServerStream: stream, reader: grpc.ServerTransportStreamFromContext(stream.Context()).(messageReader), info: info, budget: budget}
		return handle(server, budgeted)
	}
}

// RecvMsg implements grpc.ServerStream.
func (s *budgetedStream) RecvMsg(message any) error {
	if s.info.IsServerStream {
		s.retainedBytes = 0
		s.releaseBytes()
	}
	byteCount, err := s.readMessageSize()
	if err != nil {
		return err
	}
	if s.retainedBytes += byteCount; s.retainedBytes > maxUnchargedBytes && s.endReservation == nil {
		if err := s.reserveBytes(int64(byteCount)); err != nil {
			return err
		}
	}
	data, err := s.reader.Read(byteCount)
	if err != nil {
		return status.Errorf(codes.Unavailable, "a message of %d bytes is incomplete: %v", byteCount, err)
	}
	defer data.Free()
	if err := (wire.Codec{}).Unmarshal(data, message); err != nil {
		return status.Errorf(codes.Internal, "cannot decode the message: %v", err)
	}
	return nil
}

// readMessageSize returns io.EOF after the last message.
func (s *budgetedStream) readMessageSize() (int, error) {
	var header [5]byte
	if err := s.reader.ReadMessageHeader(header[:]); err != nil {
		return 0, err
	}
	switch byteCount := binary.BigEndian.Uint32(header[1:]); {
	case header[0] != 0:
		return 0, status.Error(codes.Internal, "compressed messages are not supported")
	case byteCount > wire.MaxRequestBytes:
		return 0, status.Errorf(codes.ResourceExhausted, "the message has %d bytes; the limit is %d", byteCount, wire.MaxRequestBytes)
	default:
		return int(byteCount), nil
	}
}

func (s *budgetedStream) reserveBytes(byteCount int64) error {
	if s.info.FullMethod == pb.Store_Append_FullMethodName {
		if !s.budget.TryAcquire(byteCount) {
			return wire.ToStatusError(api.Errorf(api.CodeOverloaded, "large requests in progress use the limit of %d bytes", requestBudgetBytes))
		}
	} else {
		if !s.info.IsServerStream {
			byteCount = max(byteCount, api.MaxAppendBytes)
		}
		if err := s.budget.Acquire(s.Context(), byteCount); err != nil {
			return err
		}
	}
	reservation, cancel := context.WithTimeoutCause(s.Context(), reservationTimeout, errSlowSender)
	s.endReservation = cancel
	context.AfterFunc(reservation, func() {
		if errors.Is(context.Cause(reservation), errSlowSender) {
			_ = s.reader.WriteStatus(status.Convert(errSlowSender))
		}
		s.budget.Release(byteCount)
	})
	return nil
}

func (s *budgetedStream) releaseBytes() {
	if s.endReservation != nil {
		s.endReservation()
		s.endReservation = nil
	}
}
