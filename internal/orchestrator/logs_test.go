package orchestrator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

func TestLogOfACanceledRunEndsWithTheExitOfItsJobOrItsLease(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.setJobDuration(time.Hour)
		site.applyJobs(newJob("a/{key}"))
		destroyWorker := site.startWorker("board", 2)
		wantIDs := []string{site.createWant("site/a/1"), site.createWant("site/a/2")}
		advanceTime(time.Second)
		destroyWorker()
		var request api.RunLogsRequest
		for index, confirmsExit := range []bool{true, false} {
			request.ID = site.getWant(wantIDs[index]).RunID
			call(t, site.CancelRun, api.CancelRequest{ID: request.ID})
			require.False(t, call(t, site.GetRunLogs, request).End)
			if confirmsExit {
				_, err := site.store.Append(t.Context(), api.StreamAppend{
					Stream: model.KindLog.Stream("site", request.ID), ExpectedVersion: api.AnyVersion,
					Events: []api.NewEvent{{ID: "remainder", Type: model.TypeLogChunk, Data: []byte("last line")}, {ID: "nonce", Type: model.TypeLogChunk}},
				})
				require.NoError(t, err)
			}
			require.Equal(t, confirmsExit, call(t, site.GetRunLogs, request).End)
		}
		advanceTime(time.Minute)
		require.True(t, call(t, site.GetRunLogs, request).End)
	})
}

func TestLogOfACanceledRunDoesNotEndByTheSystemClock(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.setJobDuration(time.Hour)
		site.applyJobs(newJob("a"))
		destroyWorker := site.startWorker("board", 1)
		wantID := site.createWant("site/a")
		advanceTime(time.Second)
		destroyWorker()
		request := api.RunLogsRequest{ID: site.getWant(wantID).RunID}
		call(t, site.CancelRun, api.CancelRequest{ID: request.ID})
		realmTime := time.Now()
		site.settings.Now = func() time.Time { return realmTime }
		site.restartNode()
		advanceTime(time.Minute)
		require.False(t, call(t, site.GetRunLogs, request).End)
	})
}
