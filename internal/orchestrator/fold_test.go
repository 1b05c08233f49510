package orchestrator

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// countingStore counts the events that replays return.
type countingStore struct {
	api.Store
	eventCount int
}

func (s *countingStore) ReadEvents(ctx context.Context, request api.ReadEventsRequest) (api.EventPage, error) {
	page, err := s.Store.ReadEvents(ctx, request)
	s.eventCount += len(page.Events)
	return page, err
}

// foldFrom returns the encoded state of a new node that has the given checkpoint file, and the count of events that it read.
func (r *testRealm) foldFrom(checkpoint []byte) (state string, eventCount int) {
	settings, store := r.settings, &countingStore{Store: r.store}
	settings.FS, settings.Store = vfs.NewMemory(), store
	node := New(settings)
	if checkpoint != nil {
		node.fold.saveCheckpoint(checkpoint)
	}
	require.NoError(r.t, node.fold.withState(r.t.Context(), func(folded *model.State) { state = string(model.Encode(folded)) }))
	return state, store.eventCount
}

func TestCheckpointBoundsTheReplayAndGivesTheSameState(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.applyJobs(newJob("a/{n}"), newJob("b/{n}", "a/{n}"))
		site.startWorker("w", 100)
		call(t, site.CreateBackfill, api.CreateBackfillRequest{Partition: "site/b/{1..100000}", MaxActive: 50})
		for site.countEvents() < 3*minCheckpointEvents/2 {
			advanceTime(time.Second)
		}
		checkpoint, err := vfs.ReadFile(site.settings.FS, filepath.Join(site.settings.Directory, checkpointFileName))
		require.NoError(t, err)

		expected, fullCount := site.foldFrom(nil)
		state, eventCount := site.foldFrom(checkpoint)
		require.Equal(t, expected, state)
		require.LessOrEqual(t, eventCount, fullCount-minCheckpointEvents)

		recreated := startRealm(t, "site")
		state, _ = recreated.foldFrom(checkpoint)
		require.Equal(t, string(model.Encode(model.NewState("site"))), state, "the checkpoint of another history is discarded")

		checkpoint[len(checkpoint)/2] ^= 1
		state, _ = site.foldFrom(checkpoint)
		require.Equal(t, expected, state, "a damaged checkpoint is discarded")
	})
}

func (r *testRealm) appendRaw(stream string, event api.NewEvent) {
	event.ID = model.GenerateNonce()
	_, err := r.store.Append(r.t.Context(), api.StreamAppend{Stream: stream, ExpectedVersion: api.AnyVersion, Events: []api.NewEvent{event}})
	require.NoError(r.t, err)
}

func TestMalformedEventsAreSkipped(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		hq := startRealm(t, "hq")
		linkRealms(hq, site)
		hq.applyJobs(newSiteJob("a/{n}"), newSiteJob("b/{n}", "a/{n}"))
		destroy := site.startWorker("w", 1)
		site.build("site/a/1")
		id := site.createWant("site/b/1")
		destroy()
		for _, realm := range []*testRealm{hq, site} {
			prefix := model.StreamPrefix(realm.store.Realm)
			streams := call(t, realm.store.ListStreams, api.ListStreamsRequest{Prefix: prefix}).Streams
			for _, name := range []string{"want/x", "run/x", "taint/x", "backfill/x", "partition/a/2", "outbox/site", "scheduler/invalidations", "unknown"} {
				streams = append(streams, api.StreamInfo{Stream: prefix + name})
			}
			for _, info := range streams {
				for _, eventType := range []string{"Other", model.TypeWantCreated, model.TypeJobDefined, model.TypePartitionBuilt, model.TypeTaintCreated} {
					if !info.Sealed {
						realm.appendRaw(info.Stream, api.NewEvent{Type: eventType, Data: []byte(`[1]`)})
					}
				}
			}
		}
		site.startWorker("w", 1)
		site.awaitWant(id, api.WantSatisfied)
		hq.build("site/b/2")
		require.Len(t, call(t, site.ListWants, api.BuildListRequest{}).Wants, 4)
		site.requireIdle()
	})
}
