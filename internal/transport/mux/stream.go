package mux

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-yamux/v5"

	"github.com/kolvana/realmlog/internal/base/bincodec"
)

const (
	minFrameBytes   = 2 << 10
	maxFrameBytes   = 64 << 10
	framesPerSecond = 64
	// messageFrameBytes keeps a node's report on 200 mirrors in one frame.
	messageFrameBytes  = 16 << 10
	messageBufferBytes = 1024
)

// ErrNotSent marks the failure of a call whose request cannot have arrived.
var ErrNotSent = errors.New("request was not sent")

// Stream is a byte stream within a Session. It has one writer, and one reader
// that uses either Read or ReadMessage.
type Stream struct {
	raw      *yamux.Stream
	messages *bufio.Reader
	closed   atomic.Bool
	// writeRate, in bytes per second, is a moving average as of writtenAt.
	writeRate float64
	writtenAt time.Time
}

func (s *Stream) Read(buffer []byte) (int, error) { return s.raw.Read(buffer) }

// Write cuts data into frames that each take a short time at the stream's recent
// rate. The reader sees only whole frames, and would take the transmission time
// of a large one on a slow link for queueing and shrink its credit window.
func (s *Stream) Write(data []byte) (int, error) {
	now := time.Now()
	s.writeRate, s.writtenAt = s.writeRate*math.Exp(-now.Sub(s.writtenAt).Seconds())+float64(len(data)), now
	return writeChunks(data, min(max(int(s.writeRate/framesPerSecond), minFrameBytes), maxFrameBytes), s.raw.Write)
}

// Close ends both directions and interrupts Read, without waiting for the network.
func (s *Stream) Close() error {
	if !s.closed.Swap(true) {
		_ = s.raw.SetDeadline(time.Unix(1, 0))
		go func() { _ = s.raw.Close() }()
	}
	return nil
}

// WriteMessage writes message with a length prefix.
func (s *Stream) WriteMessage(message []byte) error {
	_, err := writeChunks(bincodec.AppendBytes(nil, message), messageFrameBytes, s.raw.Write)
	return err
}

// ReadMessage reads what WriteMessage wrote, into new memory.
func (s *Stream) ReadMessage(maxBytes int) ([]byte, error) {
	return bincodec.ReadFrame(s.bufferMessages(), nil, maxBytes)
}

// PeekMessageLength returns the length of the next message without consuming it.
func (s *Stream) PeekMessageLength() (uint64, error) {
	for count := 1; count <= binary.MaxVarintLen64; count++ {
		prefix, err := s.bufferMessages().Peek(count)
		if length, size := binary.Uvarint(prefix); err != nil || size > 0 {
			return length, err
		}
	}
	return 0, bincodec.ErrMalformed
}

// DiscardMessage consumes the next message without storing it.
func (s *Stream) DiscardMessage() error {
	length, err := binary.ReadUvarint(s.bufferMessages())
	if err == nil {
		_, err = s.messages.Discard(int(length))
	}
	return err
}

func (s *Stream) bufferMessages() *bufio.Reader {
	if s.messages == nil {
		s.messages = bufio.NewReaderSize(s, messageBufferBytes)
	}
	return s.messages
}

// Call sends request on a new stream and returns the one message that answers
// it. Unless the error is ErrNotSent, the other end may have received request.
func (s *Session) Call(ctx context.Context, kind Kind, request []byte, maxResponseBytes int) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNotSent, err)
	}
	var response []byte
	done := make(chan error, 1)
	// Opening a stream on a stalled connection cannot be interrupted.
	go func() {
		stream, err := s.Open(kind)
		if err != nil {
			done <- fmt.Errorf("%w: %w", ErrNotSent, err)
			return
		}
		defer stream.Close()
		defer context.AfterFunc(ctx, func() { _ = stream.Close() })()
		if err = stream.WriteMessage(request); err == nil {
			response, err = stream.ReadMessage(maxResponseBytes)
		}
		done <- err
	}()
	select {
	case err := <-done:
		return response, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func writeChunks(data []byte, chunkBytes int, write func([]byte) (int, error)) (written int, err error) {
	for chunk := range slices.Chunk(data, chunkBytes) {
		count, err := write(chunk)
		if written += count; err != nil {
			return written, err
		}
	}
	return written, nil
}
