package httpapi

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"runtime"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/background"
	"github.com/kolvana/realmlog/internal/base/bufferpool"
	"github.com/kolvana/realmlog/internal/budget"
	"github.com/kolvana/realmlog/internal/event/eventtable"
	"github.com/kolvana/realmlog/internal/log/history"
	"github.com/kolvana/realmlog/internal/server/service"
)

// maxPendingBatches bounds the record batches of one response that are being encoded or sent.
const maxPendingBatches = 6

// serveArrow answers with the replay up to the head, or with its first selection.Limit events, as one Arrow IPC stream.
func (h *handler) serveArrow(writer http.ResponseWriter, request *http.Request, parameters *query, selection api.ReadEventsRequest) error {
	if err := requireChunkedEncoding(request); err != nil {
		return err
	}
	if selection.Realm == "" && selection.After != 0 && history.IsSpecific(selection.History) && !selection.Priority {
		moveTokenToCursor(&selection)
	}
	maxEvents := selection.Limit
	selection.Limit = min(maxEvents, api.MaxPageEvents)
	// This read waits for MinPosition, because no timeout applies once the status is sent.
	probe := selection
	probe.Limit = selectProbeLimit(selection.Limit)
	if _, err := callRead(request.Context(), parameters, h.backend.ReadEvents, probe); err != nil {
		return err
	}
	writer.Header().Set("Content-Type", eventtable.ArrowMediaType)
	// Some clients that offer both encodings decode only the first frame of zstd.
	encoding := negotiateEncoding(writer, request, encodingGzip, encodingZstd)
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	stream := &arrowStream{scheduler: h.scheduler, usesZstd: encoding == encodingZstd, parts: make(chan arrowPart, min(runtime.GOMAXPROCS(0)/2, maxPendingBatches))}
	go func() {
		defer close(stream.parts)
		stream.startPart(ctx, eventtable.WriteArrowSchema, 0, false, func() {})
		replayErr := stream.encodeReplay(ctx, h.backend, selection, maxEvents)
		stream.startPart(ctx, func(output io.Writer) error { return eventtable.WriteArrowEnd(output, replayErr) }, 0, true, func() {})
	}()

	var err error
	if encoding == encodingGzip {
		compressor := newGzipWriter(deadlineWriter{writer})
		if err = stream.writeParts(compressor, cancel); err == nil {
			err = compressor.Close()
		}
	} else {
		err = stream.writeParts(deadlineWriter{writer}, cancel)
	}
	if err != nil {
		// The status has been sent, so only an incomplete body can report the failure.
		_ = http.NewResponseController(writer).Flush()
		panic(http.ErrAbortHandler)
	}
	return nil
}

// arrowStream encodes the parts of a response concurrently, as background work. With zstd, each is a frame of its own.
// Readers take the end of any message for the end of the stream, so the last byte of a part moves to the next frame.
type arrowStream struct {
	scheduler *background.Scheduler
	usesZstd  bool
	parts     chan arrowPart
	// lastByte receives that of the latest part. It is nil before the first, and without zstd.
	lastByte chan byte
}

type arrowPart struct {
	encoded <-chan encodedPart
	release func()
}

type encodedPart struct {
	buffer *[]byte
	err    error
}

func (s *arrowStream) encodeReplay(ctx context.Context, backend service.Backend, selection api.ReadEventsRequest, maxEvents int) error {
	for page, err := range service.ReplayPages(ctx, backend, selection) {
		if err != nil {
			return err
		}
		events := page.Events
		isLast := maxEvents > 0 && len(events) >= maxEvents
		if isLast {
			events = events[:maxEvents]
		}
		if len(events) > 0 {
			byteCount := eventtable.EstimateBytes(events)
			// The events, their columns and the serialized batch exist at the same time.
			release := budget.HoldEncodedPage(ctx, 3*byteCount)
			s.startPart(ctx, func(output io.Writer) error { return eventtable.WriteArrowBatch(output, events) }, byteCount, false, release)
		}
		if isLast {
			break
		}
		maxEvents = max(maxEvents-len(events), 0)
	}
	return nil
}

func (s *arrowStream) startPart(ctx context.Context, write func(io.Writer) error, estimatedBytes int, isLast bool, release func()) {
	encoded := make(chan encodedPart, 1)
	s.parts <- arrowPart{encoded, release}
	previousByte := s.lastByte
	if s.usesZstd {
		s.lastByte = make(chan byte, 1)
	}
	lastByte := s.lastByte
	// A canceled replay still needs its last part, which makes readers refuse the stream.
	runStep := func(step func()) {
		// The read of the page was charged for its bytes. Only a canceled context fails the step.
		_ = s.scheduler.Run(context.WithoutCancel(ctx), background.Replay, func() (int, error) {
			step()
			return 0, nil
		})
	}
	go func() {
		var part encodedPart
		runStep(func() {
			part.buffer = fillBuffer(estimatedBytes, func(output io.Writer) {
				if previousByte != nil {
					_, _ = output.Write([]byte{0})
				}
				part.err = write(output)
			})
		})
		if s.usesZstd {
			// The wait for the previous part must not hold a slot, which that part may need.
			moveLastByte(part.buffer, previousByte, lastByte, isLast)
			runStep(func() { part.buffer = encodingZstd.compressAndRecycle(part.buffer) })
		}
		encoded <- part
	}()
}

// moveLastByte sets the first byte of buffer from previous, unless that is nil. Without isLast, it moves the last byte to next.
func moveLastByte(buffer *[]byte, previous <-chan byte, next chan<- byte, isLast bool) {
	defer close(next)
	if previous != nil {
		(*buffer)[0] = <-previous
	}
	if lastIndex := len(*buffer) - 1; !isLast && lastIndex >= 0 {
		next <- (*buffer)[lastIndex]
		*buffer = (*buffer)[:lastIndex]
	}
}

// writeParts returns once parts is closed. It calls cancel at the first error.
func (s *arrowStream) writeParts(output io.Writer, cancel func()) (err error) {
	for part := range s.parts {
		encoded := <-part.encoded
		if err == nil {
			_, err = output.Write(*encoded.buffer)
			err = cmp.Or(encoded.err, err)
		}
		if err != nil {
			cancel()
		}
		bufferpool.Put(encoded.buffer)
		part.release()
	}
	return err
}
