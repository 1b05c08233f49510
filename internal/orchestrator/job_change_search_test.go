package orchestrator

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
)

// sourceReadHookStore calls hook once, before the next read of the events with prefix.
type sourceReadHookStore struct {
	api.Store
	prefix string
	hook   atomic.Pointer[func()]
}

func (s *sourceReadHookStore) ReadEvents(ctx context.Context, request api.ReadEventsRequest) (api.EventPage, error) {
	if request.Filter.StreamPrefix == s.prefix {
		if hook := s.hook.Swap(nil); hook != nil {
			(*hook)()
		}
	}
	return s.Store.ReadEvents(ctx, request)
}

func TestLateEventDirectlyAfterAJobChangeRebuildsThePartitionsOfItsNewSource(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		followerSettings := site.settings
		followerSettings.FS, followerSettings.Leadership = vfs.NewMemory(), func() (bool, <-chan struct{}) { return false, nil }
		follower := New(followerSettings)
		store, source := &sourceReadHookStore{Store: site.store, prefix: "site/sensor/"}, api.JobSource{StreamPrefix: "sensor/"}
		site.settings.Store = store
		site.restartNode()
		site.applyJobs(newSourceJob("first", source), newJob("second"))
		site.startWorker("w", 1)
		site.build("site/second")

		// Both appends commit after the fold of the scheduler's round, and before its search.
		store.hook.Store(new(func() {
			call(t, follower.ApplyJobs, api.ApplyJobsRequest{Jobs: []api.Job{newSourceJob("second", source)}})
			_, err := site.store.Append(t.Context(), api.StreamAppend{Stream: "site/sensor/late", ExpectedVersion: api.AnyVersion, Events: []api.NewEvent{{ID: "late", Type: "Reading", Data: []byte("{}")}}})
			require.NoError(t, err)
		}))
		advanceTime(time.Minute)
		require.Nil(t, store.hook.Load())
		site.requireRunCount("site/second", 2)
	})
}
