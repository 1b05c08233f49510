package httpapi

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
)

func TestLargeBodiesAreRefusedEarlyOrCompleteAndDoNotExcludeSmallOnes(t *testing.T) {
	const path, document = "/v1/streams/a/stream_sealed", `{"expected_version":0}`
	const admittedCount = 4
	body := document + strings.Repeat(" ", maxLargeBodiesBytes/admittedCount-1-len(document))
	limited := NewHandler(Config{Backend: refusingBackend{}}).(*handler)
	var handlers sync.WaitGroup
	responses := map[*io.PipeWriter]*httptest.ResponseRecorder{}
	for range admittedCount {
		reader, writer := io.Pipe()
		request, response := httptest.NewRequest(http.MethodPost, path, reader), httptest.NewRecorder()
		request.ContentLength, responses[writer] = int64(len(body)), response
		request.Header.Set("Content-Type", "application/json")
		handlers.Go(func() { limited.ServeHTTP(response, request) })
		_, err := io.WriteString(writer, body[:maxSmallBodyBytes+1])
		require.NoError(t, err)
	}
	require.Equal(t, http.StatusTooManyRequests, serveRequest(limited, http.MethodPost, path, body).Code)
	require.Equal(t, http.StatusConflict, serveRequest(limited, http.MethodPost, path, document).Code)
	for writer := range responses {
		_, err := io.WriteString(writer, body[maxSmallBodyBytes+1:])
		require.NoError(t, err)
		require.NoError(t, writer.Close())
	}
	handlers.Wait()
	for _, response := range responses {
		require.Equal(t, http.StatusConflict, response.Code)
	}
	require.True(t, limited.largeBodyBudget.TryAcquire(maxLargeBodiesBytes))
}

func TestDiscardingIsLimitedOnlyForLargeBodies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := rate.NewLimiter(maxSmallBodyBytes, maxSmallBodyBytes)
		large, small := bytes.NewReader(make([]byte, 8*maxSmallBodyBytes)), bytes.NewReader(make([]byte, maxSmallBodyBytes))
		discardBody(large, limiter)
		discardBody(small, limiter)
		require.GreaterOrEqual(t, large.Len(), 4*maxSmallBodyBytes)
		require.Zero(t, small.Len())
	})
}
