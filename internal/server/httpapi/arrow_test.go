package httpapi

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/background"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/event/eventtable"
	"github.com/kolvana/realmlog/internal/server/service"
)

type singleEventBackend struct{ service.Backend }

func (singleEventBackend) ReadEvents(context.Context, api.ReadEventsRequest) (api.EventPage, error) {
	return api.EventPage{Events: []api.Event{{Stream: "a/b", Cursor: 1}}, Cursor: 1, End: true}, nil
}

func TestArrowBatchesWaitForABackgroundSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const otherStepDuration = 50 * time.Millisecond
		scheduler, start := background.NewScheduler(1), time.Now()
		go func() {
			_ = scheduler.Run(t.Context(), background.CatchUp, func() (int, error) { return 0, notify.Sleep(t.Context(), otherStepDuration) })
		}()
		synctest.Wait()

		request, response := httptest.NewRequest(http.MethodGet, "/v1/events", nil), httptest.NewRecorder()
		request.Header.Set("Accept", eventtable.ArrowMediaType)
		NewHandler(Config{Backend: singleEventBackend{}, Scheduler: scheduler}).ServeHTTP(response, request)
		require.GreaterOrEqual(t, time.Since(start), otherStepDuration)

		reader, err := ipc.NewReader(response.Body)
		require.NoError(t, err)
		require.True(t, reader.Next())
		require.EqualValues(t, 1, reader.RecordBatch().NumRows())
		require.False(t, reader.Next())
		require.NoError(t, reader.Err())
	})
}

type laggingBackend struct{ singleEventBackend }

func (b laggingBackend) ReadEvents(ctx context.Context, request api.ReadEventsRequest) (api.EventPage, error) {
	if request.MinPosition > 0 {
		if err := notify.Sleep(ctx, time.Hour); err != nil {
			return api.EventPage{}, err
		}
	}
	return b.singleEventBackend.ReadEvents(ctx, request)
}

func TestArrowReadWaitsForMinPositionOnlyWithinItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		request, response := httptest.NewRequest(http.MethodGet, "/v1/events?realm=site&min_position=5&timeout=2s", nil), httptest.NewRecorder()
		request.Header.Set("Accept", eventtable.ArrowMediaType)
		NewHandler(Config{Backend: laggingBackend{}, Scheduler: background.NewScheduler(1)}).ServeHTTP(response, request)
		require.Equal(t, http.StatusServiceUnavailable, response.Code)
	})
}
