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
	"github.com/kolvana/realmlog/internal/server/service"
)

// maxPendingBatches bounds the record batches of one response that are being encoded or sent.
const maxPendingBatches = 6

// serveArrow answers with the replay up to the head, or with its first selection.Limit events, as one Arrow IPC stream.
func (h *handler) serveArrow(writer http.ResponseWriter, request *http.Request, parameters *query, selection api.ReadEventsRequest) error {
	if err := requireChunkedEncoding(request); err != nil {
		return err
	}
	maxEvents := selection.Limit
	selection.Limit = min(maxEvents, api.MaxPageEvents)
	if _, err := callRead(request.Context(), parameters, (&replaySubscription{selection}).probeStart, api.Store(h.backend)); err != nil {
		return err
	}
	writer.Header().Set("Content-Type", eventtable.ArrowMediaType)
	encoding := negotiateEncoding(writer, request)
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	stream := arrowStream{scheduler: h.scheduler, usesZstd: encoding == encodingZstd, parts: make(chan arrowPart, min(runtime.GOMAXPROCS(0)/2, maxPendingBatches))}
	go func() {
		defer close(stream.parts)
		stream.startPart(ctx, eventtable.WriteArrowSchema, 0, func() {})
		replayErr := stream.encodeReplay(ctx, h.backend, selection, maxEvents)
		stream.startPart(ctx, func(output io.Writer) error { return eventtable.WriteArrowEnd(output, replayErr) }, 0, func() {})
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
type arrowStream struct {
	scheduler *background.Scheduler
	usesZstd  bool
	parts     chan arrowPart
}

type arrowPart struct {
	encoded <-chan encodedPart
	release func()
}

type encodedPart struct {
	buffer *[]byte
	err    error
}

func (s arrowStream) encodeReplay(ctx context.Context, backend service.Backend, selection api.ReadEventsRequest, maxEvents int) error {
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
			s.startPart(ctx, func(output io.Writer) error { return eventtable.WriteArrowBatch(output, events) }, byteCount, release)
		}
		if isLast {
			break
		}
		maxEvents = max(maxEvents-len(events), 0)
	}
	return nil
}

func (s arrowStream) startPart(ctx context.Context, write func(io.Writer) error, estimatedBytes int, release func()) {
	encoded := make(chan encodedPart, 1)
	s.parts <- arrowPart{encoded, release}
	go func() {
		var part encodedPart
		// A canceled replay still needs its last part, which makes readers refuse the stream.
		part.err = s.scheduler.Run(context.WithoutCancel(ctx), background.Replay, func() (_ int, err error) {
			part.buffer = fillBuffer(estimatedBytes, func(output io.Writer) { err = write(output) })
			if s.usesZstd {
				part.buffer = encodingZstd.compressAndRecycle(part.buffer)
			}
			// The read of the page was charged for its bytes.
			return 0, err
		})
		encoded <- part
	}()
}

// writeParts returns once parts is closed. It calls cancel at the first error.
func (s arrowStream) writeParts(output io.Writer, cancel func()) (err error) {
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
