package grpcapi

import (
	"errors"
	"io"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	"github.com/kolvana/realmlog/internal/budget"
	"github.com/kolvana/realmlog/internal/protoconv"
)

// chargeEndedStream charges a bidirectional call from the return of its handler until its answers are sent.
// gRPC queues the status behind them, and keeps accepting a window of input until then.
func chargeEndedStream(server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	if !info.IsClientStream || !info.IsServerStream {
		return handle(server, stream)
	}
	client := findClient(stream.Context())
	window := client.NewReservation(budget.Call)
	tracked := &trackedStream{ServerStream: stream, marker: protoconv.NewMarkerBuffer(window.Release)}
	defer func() {
		if tracked.endOutput() {
			client.HoldWindow(window)
		}
	}()
	return handle(server, tracked)
}

// trackedStream adds a reference to marker to each message that it sends.
type trackedStream struct {
	grpc.ServerStream

	mutex sync.Mutex
	// marker is nil after endOutput.
	marker        mem.Buffer
	hasInputEnded bool
}

func (s *trackedStream) SendMsg(message any) error {
	buffers, err := protoconv.Codec{}.Marshal(message)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	if s.marker != nil {
		s.marker.Ref()
		buffers = append(buffers, s.marker)
	}
	s.mutex.Unlock()
	return s.ServerStream.SendMsg(buffers)
}

func (s *trackedStream) RecvMsg(message any) error {
	err := s.ServerStream.RecvMsg(message)
	if errors.Is(err, io.EOF) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.hasInputEnded = true
	}
	return err
}

// endOutput leaves only the references of unsent messages to marker.
func (s *trackedStream) endOutput() (acceptsInput bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.marker.Free()
	s.marker = nil
	return !s.hasInputEnded
}
