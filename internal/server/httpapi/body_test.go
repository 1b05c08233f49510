package httpapi

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/budget"
)

// maxLargeBodiesBytes fills the class budget.LargeRequest.
const maxLargeBodiesBytes = 32 << 20

// newLimitedHandler returns a handler whose requests all come from one client of the budget.
func newLimitedHandler(t *testing.T) (http.Handler, *budget.Budget) {
	memory, listener := budget.New(budget.DefaultCapacity), make(channelListener, 1)
	_, accepted := net.Pipe()
	listener <- accepted
	client, err := memory.WrapListener(listener, 1).Accept()
	require.NoError(t, err)
	ctx, inner := context.WithValue(t.Context(), http.LocalAddrContextKey, client.LocalAddr()), NewHandler(Config{Backend: refusingBackend{}})
	limited := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		inner.ServeHTTP(writer, request.WithContext(ctx))
	})
	return limited, memory
}

func requireNoRequestMemory(t *testing.T, memory *budget.Budget) {
	for class, usedBytes := range memory.ListUsage() {
		require.True(t, class <= budget.Call || usedBytes == 0, class)
	}
}

func TestLargeBodiesAreRefusedEarlyOrCompleteAndDoNotExcludeSmallOnes(t *testing.T) {
	synctest.Test(t, testLargeBodies)
}

func testLargeBodies(t *testing.T) {
	const path, document = "/v1/streams/a/stream_sealed", `{"expected_version":0}`
	const admittedCount = 4
	body := document + strings.Repeat(" ", maxLargeBodiesBytes/admittedCount-1-len(document))
	limited, memory := newLimitedHandler(t)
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
	requireNoRequestMemory(t, memory)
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

// channelListener accepts the connections that are sent to it.
type channelListener chan net.Conn

func (l channelListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (l channelListener) Close() error {
	close(l)
	return nil
}

func (channelListener) Addr() net.Addr { return &net.TCPAddr{} }

func TestSlowBodyIsRefusedOnlyAfterAStallOrItsTimeout(t *testing.T) {
	for _, test := range []struct {
		pauseCount, status int
		pause, answerDelay time.Duration
	}{
		{5, http.StatusConflict, 9 * time.Second, 45 * time.Second},
		{1, http.StatusServiceUnavailable, time.Minute, stallTimeout},
		{20, http.StatusServiceUnavailable, 9 * time.Second, 126 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			memory, listener := budget.New(budget.DefaultCapacity), make(channelListener, 1)
			server := &http.Server{Handler: NewHandler(Config{Backend: refusingBackend{}}), ReadHeaderTimeout: time.Minute}
			var tasks sync.WaitGroup
			defer tasks.Wait()
			defer server.Close()
			tasks.Go(func() { _ = server.Serve(memory.WrapListener(listener, 1)) })
			connection, accepted := net.Pipe()
			listener <- accepted
			body, startedAt := `{"expected_version":0}`+strings.Repeat(" ", maxSmallBodyBytes), time.Now()
			tasks.Go(func() {
				_, _ = fmt.Fprintf(connection, "POST /v1/streams/a/stream_sealed HTTP/1.1\r\nHost: a\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s", len(body)+test.pauseCount, body)
				for range test.pauseCount {
					time.Sleep(test.pause)
					_, _ = io.WriteString(connection, " ")
				}
			})
			response, err := http.ReadResponse(bufio.NewReader(connection), nil)
			require.NoError(t, err)
			defer response.Body.Close()
			require.Equal(t, test.status, response.StatusCode)
			require.Equal(t, test.answerDelay, time.Since(startedAt))
			synctest.Wait()
			requireNoRequestMemory(t, memory)
		})
	}
}

func TestBodyWithTooManyJobsIsRefusedWhileItIsDecoded(t *testing.T) {
	withBuilds := NewHandler(Config{Backend: refusingBackend{}, Builds: struct{ api.Builds }{}})
	response := serveRequest(withBuilds, http.MethodPost, "/v1/jobs", `{"jobs":[`+strings.Repeat("{},", 20_000)+"{}]}")
	require.Equal(t, http.StatusBadRequest, response.Code)
	require.Contains(t, response.Body.String(), "more than 10000 jobs")
}
