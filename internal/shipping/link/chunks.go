package link

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/transport/mux"
)

// The answer to a request for a chunk is its length and then pieces, each of which the receiver acknowledges with one
// byte. As in LEDBAT, the sender keeps only so many pieces in flight that they add chunkTargetDelay to the round trip.
// So events wait at most about that long behind chunks, and any other traffic that builds a queue displaces them.

const (
	chunkPieceBytes  = 8 << 10
	chunkTargetDelay = 100 * time.Millisecond
	// maxPieceTime is the transmission time of a piece at 0.4 Mbit/s. A slower link gets minChunkWindow.
	maxPieceTime         = 160 * time.Millisecond
	minChunkWindow       = 2
	maxChunkWindow       = 1024
	maxChunkRequestBytes = 4 << 10
	maxChunkAnswerBytes  = 2 * api.MaxChunkBytes
	// The window grows by a quarter per round trip without a queue, and halves per round trip with a long one.
	chunkWindowGain = 0.25
	chunkWindowLoss = 0.5
)

// ChunkHandler is the part of a Handler that answers FetchChunk.
type ChunkHandler interface {
	AnswerChunk(ctx context.Context, link *Link, request []byte) []byte
}

// chunkWindow bounds the unacknowledged pieces of one link.
type chunkWindow struct {
	// sendMutex makes the answers serial, so that one is in memory, and a cut discards little.
	sendMutex sync.Mutex
	changed   notify.Broadcaster
	mutex     sync.Mutex
	// growth is the size of the window above minChunkWindow.
	growth        float64
	inFlightCount int
	minDelay      time.Duration
}

func (w *chunkWindow) tryAcquire() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	hasRoom := w.inFlightCount < minChunkWindow+int(w.growth)
	if hasRoom {
		w.inFlightCount++
	}
	return hasRoom
}

// release takes the time until a piece was acknowledged, or 0 if it never was, and the link's shortest round trip, or 0 if that is unknown.
func (w *chunkWindow) release(delay, roundTrip time.Duration) {
	defer w.changed.Broadcast()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	isInUse := float64(w.inFlightCount) >= w.growth/2
	if w.inFlightCount--; delay == 0 {
		return
	}
	if w.minDelay == 0 || delay < w.minDelay {
		w.minDelay = delay
	}
	if roundTrip > 0 {
		// The first pieces may all have met the queue of other traffic.
		w.minDelay = min(w.minDelay, roundTrip+maxPieceTime)
	}
	switch queueDelay := delay - w.minDelay; {
	case queueDelay > chunkTargetDelay:
		w.growth = max(w.growth-chunkWindowLoss, 0)
	case isInUse:
		w.growth = min(w.growth+chunkWindowGain, maxChunkWindow)
	}
}

// FetchChunk returns the result of the other end's AnswerChunk. With an error, it returns the prefix that has arrived.
func (l *Link) FetchChunk(ctx context.Context, request []byte) ([]byte, error) {
	if l.Format < format.V3 {
		return nil, api.Errorf(api.CodeFailedPrecondition, "large outputs cross a link from format version %d, but the link to realm %q has version %d", format.V3, l.ID.Realm, l.Format)
	}
	if err := l.checkOpen(); err != nil {
		return nil, err
	}
	stream, err := l.bulk.Open(kindChunk)
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	defer context.AfterFunc(ctx, func() { _ = stream.Close() })()
	var length uint32
	if err = stream.WriteMessage(request); err == nil {
		err = binary.Read(stream, binary.BigEndian, &length)
	}
	if err != nil {
		return nil, err
	} else if length > maxChunkAnswerBytes {
		return nil, fmt.Errorf("the answer has %d bytes; the limit is %d", length, maxChunkAnswerBytes)
	}
	answer := make([]byte, length)
	receivedBytes := 0
	for piece := range slices.Chunk(answer, chunkPieceBytes) {
		pieceBytes, err := io.ReadFull(stream, piece)
		if receivedBytes += pieceBytes; err != nil {
			return answer[:receivedBytes], err
		}
		_ = stream.WriteMessage(nil) // The next read fails too.
	}
	return answer, nil
}

func (l *Link) newChunkServer(handler Handler) mux.Handler {
	return func(ctx context.Context, stream *mux.Stream) {
		server, isServer := handler.(ChunkHandler)
		request, err := stream.ReadMessage(maxChunkRequestBytes)
		if !isServer || err != nil {
			return
		}
		sentAt := make(chan time.Time, maxChunkAnswerBytes/chunkPieceBytes)
		var acknowledgments sync.WaitGroup
		acknowledgments.Go(func() { l.receiveAcknowledgments(stream, sentAt) })
		defer acknowledgments.Wait()
		defer close(sentAt)
		l.chunkWindow.sendMutex.Lock()
		defer l.chunkWindow.sendMutex.Unlock()
		if ctx.Err() != nil || l.sendPieces(ctx, stream, server.AnswerChunk(ctx, l, request), sentAt) != nil {
			_ = stream.Close()
		}
	}
}

func (l *Link) sendPieces(ctx context.Context, stream *mux.Stream, answer []byte, sentAt chan<- time.Time) error {
	if err := binary.Write(stream, binary.BigEndian, uint32(len(answer))); err != nil {
		return err
	}
	for piece := range slices.Chunk(answer, chunkPieceBytes) {
		if err := l.chunkWindow.changed.WaitUntil(ctx, l.chunkWindow.tryAcquire); err != nil {
			return err
		}
		sentAt <- time.Now()
		if _, err := stream.Write(piece); err != nil {
			return err
		}
	}
	return nil
}

func (l *Link) receiveAcknowledgments(stream *mux.Stream, sentAt <-chan time.Time) {
	for start := range sentAt {
		var delay time.Duration
		if _, err := stream.ReadMessage(0); err == nil {
			delay = max(time.Since(start), 1)
		}
		l.chunkWindow.release(delay, l.control.RoundTrip())
	}
}
