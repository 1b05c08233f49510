package orchestrator

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

// stalledArchiveStore takes 10 s for each read of a realm "site-N" while isStalled is true, whatever the caller's deadline.
type stalledArchiveStore struct {
	api.Store
	isStalled atomic.Bool
}

func (s *stalledArchiveStore) ReadStream(ctx context.Context, request api.ReadStreamRequest) (api.StreamPage, error) {
	if strings.HasPrefix(request.Stream, "site-") && s.isStalled.Load() {
		time.Sleep(10 * time.Second)
		return api.StreamPage{}, api.Errorf(api.CodeUnavailable, "the archive does not answer")
	}
	return s.Store.ReadStream(ctx, request)
}

func TestReadsThatIgnoreTheirDeadlineStopNoOtherBuild(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		store := &stalledArchiveStore{Store: site.store}
		stalled, healthy := startRealm(t, "site-0"), startRealm(t, "warehouse")
		linkRealms(site, stalled)
		linkRealms(site, healthy)
		for index := range 20 {
			site.store.AddMirror(fmt.Sprint("site-", index+1), true)
		}
		site.applyJobs(newJob("a/{n}"))
		site.startWorker("w", 2)
		store.isStalled.Store(true)
		site.settings.Store = store
		site.restartNode()
		stalledID := stalled.createWant("site/a/stalled")
		for index := range 4 {
			for _, requester := range []*testRealm{site, healthy} {
				start := time.Now()
				requester.build(fmt.Sprint("site/a/", requester.store.Realm, index))
				require.Less(t, time.Since(start), 5*time.Second)
			}
		}
		store.isStalled.Store(false)
		stalled.awaitWant(stalledID, api.WantSatisfied)

		// A stall that begins later blocks the scheduler for one read.
		advanceTime(time.Minute)
		store.isStalled.Store(true)
		advanceTime(11 * time.Second)
		for index := range 40 {
			start := time.Now()
			site.build(fmt.Sprint("site/a/later", index))
			require.Less(t, time.Since(start), 5*time.Second)
		}
	})
}

// slowStore takes a second for each read of a want or an outbox, and for each list, whatever the caller's deadline.
type slowStore struct{ api.Store }

func (s slowStore) ReadStream(ctx context.Context, request api.ReadStreamRequest) (api.StreamPage, error) {
	if strings.Contains(request.Stream, "/want/") || strings.Contains(request.Stream, "/outbox/") {
		time.Sleep(time.Second)
	}
	return s.Store.ReadStream(ctx, request)
}

func (s slowStore) ListStreams(ctx context.Context, request api.ListStreamsRequest) (api.StreamList, error) {
	time.Sleep(time.Second)
	return s.Store.ListStreams(ctx, request)
}

func TestStepWhoseReadsAreAlwaysSlowSucceeds(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		hq := startRealm(t, "hq")
		linkRealms(hq, site)
		site.applyJobs(newJob("a/{n}"))
		site.startWorker("w", 2)
		site.settings.Store = slowStore{site.store}
		site.restartNode()
		for _, id := range []string{hq.createWant("site/a/1"), hq.createWant("site/a/2")} {
			hq.awaitWant(id, api.WantSatisfied)
		}
	})
}

func TestWantIsAcknowledgedWhileReadsOfItsInputStall(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		store, stalled := &stalledArchiveStore{Store: site.store}, startRealm(t, "site-0")
		linkRealms(site, stalled)
		stalled.applyJobs(newJob("a"))
		stalled.startWorker("w", 1)
		site.applyJobs(newJob("report", "@site-0/a"))
		site.startWorker("w", 1)
		store.isStalled.Store(true)
		site.settings.Store = store
		site.restartNode()
		request := api.CreateWantRequest{ID: "report", Partition: "site/report"}
		for range 2 {
			start := time.Now()
			require.Equal(t, api.WantPending, call(t, site.CreateWant, request).State)
			require.Less(t, time.Since(start), 5*time.Second)
		}
		store.isStalled.Store(false)
		site.awaitWant(request.ID, api.WantSatisfied)
		advanceTime(10 * time.Second)
		require.Equal(t, api.WantSatisfied, call(t, site.CreateWant, request).State)
	})
}
