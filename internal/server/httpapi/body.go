package httpapi

import (
	"context"
	"errors"
	"io"
	"mime"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/budget"
)

const (
	// maxBodyBytes leaves room for the largest append in base64, with its IDs, types and stream names.
	maxBodyBytes      = 24 << 20
	maxSmallBodyBytes = budget.MaxSmallRequestBytes
	// initialBodyBytes bounds what is allocated before a client has sent anything.
	initialBodyBytes = 64 << 10
	// bodyTimeout allows maxBodyBytes at 2 Mbit/s.
	bodyTimeout = 2 * time.Minute
	// stallTimeout bounds each read of a body, so that a client that has stopped sending releases its share of the budget.
	stallTimeout = 10 * time.Second
	// maxReadBytes bounds each read, because one of a chunked body waits until the buffer is full or the chunk ends.
	maxReadBytes = 64 << 10
)

// bodyHandlerFunc is a handlerFunc that also gets the request's body.
type bodyHandlerFunc func(writer http.ResponseWriter, request *http.Request, body []byte) error

// withBody reads a JSON body within the limits and passes it to handle.
func (h *handler) withBody(handle bodyHandlerFunc) handlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) error {
		if request.ContentLength == 0 {
			return handle(writer, request, nil)
		}
		if err := checkContentType(request.Header.Get("Content-Type")); err != nil {
			return err
		}
		memory := &budget.Request{Client: findClient(request), Timeout: budget.MaxRequestWait}
		defer memory.Release()
		body, err := readBody(request.Context(), deadlineReader{request.Body, http.NewResponseController(writer), stallTimeout}, request.ContentLength, memory)
		if err != nil {
			return err
		}
		request.Body = http.NoBody
		return handle(writer, request, body)
	}
}

// withAdmission is withBody for an append, which an overloaded node refuses without decoding it.
func (h *handler) withAdmission(handle bodyHandlerFunc) handlerFunc {
	handleAdmitted := h.withBody(handle)
	return func(writer http.ResponseWriter, request *http.Request) error {
		refusal := h.admission.AdmitAppends(1, false)
		if refusal == nil {
			return handleAdmitted(writer, request)
		}
		// An unread body would close the connection, and a new one costs more than a small append.
		_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(discardTimeout))
		if _, err := io.CopyN(io.Discard, request.Body, maxSmallBodyBytes); errors.Is(err, io.EOF) {
			request.Body = http.NoBody
		}
		return refusal
	}
}

func checkContentType(contentType string) error {
	mediaType, parameters, err := mime.ParseMediaType(contentType)
	if charset := parameters["charset"]; err != nil || mediaType != "application/json" || charset != "" && !strings.EqualFold(charset, "utf-8") {
		return api.Errorf(api.CodeInvalidArgument, "Content-Type %.100q must be application/json, in UTF-8", contentType)
	}
	return nil
}

func readBody(ctx context.Context, reader deadlineReader, contentLength int64, memory *budget.Request) ([]byte, error) {
	var body []byte
	for startedAt := time.Now(); max(contentLength, int64(len(body))) <= maxBodyBytes; {
		if len(body) == cap(body) {
			capacity := selectBodyCapacity(len(body), int(contentLength))
			if err := memory.Grow(ctx, len(body), capacity); err != nil {
				return body, err
			}
			body = slices.Grow(body, capacity-len(body))[:len(body):capacity]
		}
		byteCount, err := reader.Read(body[len(body):min(cap(body), len(body)+maxReadBytes)])
		if body = body[:len(body)+byteCount]; errors.Is(err, io.EOF) {
			return body, nil
		} else if errors.Is(err, os.ErrDeadlineExceeded) || time.Since(startedAt) > bodyTimeout {
			return body, api.Errorf(api.CodeUnavailable, "after %d bytes, the body stalled for %v or was not complete within %v", len(body), stallTimeout, bodyTimeout)
		} else if err != nil {
			return body, api.Errorf(api.CodeInvalidArgument, "reading the body failed after %d bytes: %v", len(body), err)
		}
	}
	return body, api.Errorf(api.CodeTooLarge, "the body has more than %d bytes; an append is limited to %d bytes of data and metadata", maxBodyBytes, api.MaxAppendBytes)
}

// selectBodyCapacity doubles the capacity as bytes arrive, so an idle client holds little. A large body gets its
// whole contentLength at once: many that grew in steps would exhaust the budget together, and none would complete.
func selectBodyCapacity(receivedBytes, contentLength int) int {
	capacity := min(max(2*receivedBytes, initialBodyBytes), maxBodyBytes+1)
	if contentLength > 0 && capacity > min(contentLength, maxSmallBodyBytes) {
		return contentLength + 1
	}
	return capacity
}

// deadlineReader gives each read of a request body its own timeout.
type deadlineReader struct {
	body       io.Reader
	controller *http.ResponseController
	timeout    time.Duration
}

func (r deadlineReader) Read(buffer []byte) (int, error) {
	_ = r.controller.SetReadDeadline(time.Now().Add(r.timeout))
	byteCount, err := r.body.Read(buffer)
	_ = r.controller.SetReadDeadline(time.Time{})
	return byteCount, err
}
