package httpapi

import (
	"cmp"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"strconv"
	"time"

	"golang.org/x/time/rate"

	"github.com/kolvana/realmlog/api"
)

const (
	// writeTimeout disconnects a client that has not read one chunk of a response for this long.
	writeTimeout = 5 * time.Minute
	// discardTimeout bounds the time spent on discarding the body of a refused request.
	discardTimeout = 2 * time.Second
	// discardBytesPerSecond bounds the CPU time that large refused bodies take from consensus and from admitted requests.
	discardBytesPerSecond = 256 << 20
)

// discardLimiter is shared by all requests of the process.
var discardLimiter = rate.NewLimiter(discardBytesPerSecond, maxBodyBytes)

var httpStatuses = map[api.Code]int{
	api.CodeInvalidArgument:      http.StatusBadRequest,
	api.CodeTooLarge:             http.StatusRequestEntityTooLarge,
	api.CodeUnauthenticated:      http.StatusUnauthorized,
	api.CodePermissionDenied:     http.StatusForbidden,
	api.CodeNotFound:             http.StatusNotFound,
	api.CodeUnknownRealm:         http.StatusNotFound,
	api.CodeWrongExpectedVersion: http.StatusConflict,
	api.CodeEventIDConflict:      http.StatusConflict,
	api.CodeEventIDExpired:       http.StatusConflict,
	api.CodeEventsDeleted:        http.StatusGone,
	api.CodeEventsLost:           http.StatusGone,
	api.CodeStreamSealed:         http.StatusConflict,
	api.CodeFailedPrecondition:   http.StatusConflict,
	api.CodeOverloaded:           http.StatusTooManyRequests,
	api.CodeUnavailable:          http.StatusServiceUnavailable,
	api.CodeOwnerUnreachable:     http.StatusServiceUnavailable,
	api.CodeDiskFull:             http.StatusInsufficientStorage,
	api.CodeOutcomeUnknown:       http.StatusGatewayTimeout,
}

type errorBody struct {
	Error *api.Error `json:"error"`
}

// WriteError answers request with the status and JSON form of err. It then
// discards the unread body, because many clients read no answer until they have sent all of it.
func WriteError(writer http.ResponseWriter, request *http.Request, err error) {
	apiError := api.AsError(err, api.CodeInternal)
	if api.IsTransient(apiError) && acceptsEventStream(request) {
		// An EventSource reconnects after a stream that ends, but never after a status other than 200.
		newEventStream(writer).sendError(apiError)
		return
	}
	hasUnreadBody := request.Body != http.NoBody
	if hasUnreadBody {
		writer.Header().Set("Connection", "close")
	}
	if api.IsTransient(apiError) {
		writer.Header().Set("Retry-After", "1")
	}
	writeErrorWithStatus(writer, cmp.Or(httpStatuses[apiError.Code], http.StatusInternalServerError), apiError)
	controller := http.NewResponseController(writer)
	if hasUnreadBody && cmp.Or(controller.EnableFullDuplex(), controller.Flush(), controller.SetReadDeadline(time.Now().Add(discardTimeout))) == nil {
		discardBody(request.Body, discardLimiter)
	}
}

// discardBody reads body until its end or for discardTimeout. The limiter applies after maxSmallBodyBytes.
func discardBody(body io.Reader, limiter *rate.Limiter) {
	ctx, cancel := context.WithTimeout(context.Background(), discardTimeout)
	defer cancel()
	for {
		if _, err := io.CopyN(io.Discard, body, maxSmallBodyBytes); err != nil || limiter.WaitN(ctx, maxSmallBodyBytes) != nil {
			return
		}
	}
}

func writeErrorWithStatus(writer http.ResponseWriter, status int, err *api.Error) {
	// An api.Error has only strings and an integer, so it always encodes.
	_ = writeJSON(writer, status, errorBody{err})
}

// writeResult answers with value as JSON, unless err is set.
func writeResult(writer http.ResponseWriter, value any, err error) error {
	if err != nil {
		return err
	}
	return writeJSON(writer, http.StatusOK, value)
}

func writeJSON(writer http.ResponseWriter, status int, value any) error {
	body, err := encodeJSON(value)
	if err == nil {
		writeBody(writer, status, "application/json", body)
	}
	return err
}

func encodeJSON(value any) ([]byte, error) {
	body, err := json.Marshal(value)
	return append(body, '\n'), err
}

// writeBody ignores write errors, which mean that the client is gone.
func writeBody(writer http.ResponseWriter, status int, contentType string, body []byte) {
	writer.Header().Set("Content-Type", contentType)
	writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
	writer.WriteHeader(status)
	_, _ = deadlineWriter{writer}.Write(body)
}

// deadlineWriter gives each write its own writeTimeout.
type deadlineWriter struct{ writer http.ResponseWriter }

func (w deadlineWriter) Write(chunk []byte) (int, error) {
	_ = http.NewResponseController(w.writer).SetWriteDeadline(time.Now().Add(writeTimeout))
	return w.writer.Write(chunk)
}
