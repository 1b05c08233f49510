package httpapi

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/budget"
	"github.com/kolvana/realmlog/internal/server/service"
)

// refusingBackend refuses an append with the code that is its stream's name.
type refusingBackend struct{ service.Backend }

func (refusingBackend) Append(_ context.Context, appends ...api.StreamAppend) ([]api.AppendResult, error) {
	_, name := api.SplitStream(appends[0].Stream)
	return nil, api.Errorf(api.Code(name), "refused")
}

func (refusingBackend) BriefStatus(context.Context) (api.Status, error) {
	return api.Status{State: api.StateRecovering, Detail: "catching up"}, nil
}

func serveRequest(handler http.Handler, method, path, body string) *httptest.ResponseRecorder {
	request, response := httptest.NewRequest(method, path, strings.NewReader(body)), httptest.NewRecorder()
	request.Header.Set("Content-Type", "application/json; charset=UTF-8")
	handler.ServeHTTP(response, request)
	return response
}

func TestEachErrorCodeHasItsStatus(t *testing.T) {
	for status, codes := range map[int]string{
		400: "invalid_argument", 413: "too_large", 401: "unauthenticated", 403: "permission_denied", 404: "not_found unknown_realm",
		409: "wrong_expected_version event_id_conflict event_id_expired stream_sealed failed_precondition", 410: "events_deleted",
		429: "overloaded", 503: "unavailable owner_unreachable", 507: "disk_full", 504: "outcome_unknown", 500: "internal",
	} {
		for code := range strings.FieldsSeq(codes) {
			response := serveRequest(NewHandler(Config{Backend: refusingBackend{}}), http.MethodPost, "/v1/streams/a/"+code, `{"expected_version":0}`)
			require.Equal(t, status, response.Code, code)
			require.JSONEq(t, `{"error":{"code":"`+code+`","message":"refused"}}`, response.Body.String())
		}
	}
}

func TestRecoveringNodeIsLiveButNotReady(t *testing.T) {
	handler := NewHandler(Config{Backend: refusingBackend{}})
	require.Equal(t, http.StatusOK, serveRequest(handler, http.MethodGet, "/healthz", "").Code)
	response := serveRequest(handler, http.MethodGet, "/readyz", "")
	require.Equal(t, http.StatusServiceUnavailable, response.Code)
	require.Contains(t, response.Body.String(), "catching up")
}

func TestBodiesBeyondTheMemoryLimitAreRefusedAndLeakNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const freeBytes = 1 << 20
		limited, memory := newLimitedHandler(t)
		other := memory.NewReservation(budget.LargeRequest, "other")
		require.NoError(t, other.TryReserve(2*(maxLargeBodiesBytes-freeBytes)))
		for paddingBytes, status := range map[int]int{freeBytes: http.StatusTooManyRequests, freeBytes / 2: http.StatusConflict} {
			response := serveRequest(limited, http.MethodPost, "/v1/streams/a/stream_sealed", `{"expected_version":0}`+strings.Repeat(" ", paddingBytes))
			require.Equal(t, status, response.Code)
		}
		other.Release()
		requireNoRequestMemory(t, memory)
	})
}

func TestDoubleSlashOutsideANameIsNotFoundInsteadOfRedirected(t *testing.T) {
	handler := NewHandler(Config{Backend: refusingBackend{}})
	response := serveRequest(handler, http.MethodPost, "//v1/streams/a/stream_sealed", `{"expected_version":0}`)
	require.Equal(t, http.StatusNotFound, response.Code)
	require.Contains(t, response.Body.String(), "//v1/streams")
}
