package orchestrator

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/orchestrator/buildtest"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// laggingStore is the store of a follower. It serves the embedded Store until a read barrier succeeds, and then current.
type laggingStore struct {
	api.Store
	current api.Store
	// failureCount is the count of read barriers that still fail.
	failureCount int
}

func (s *laggingStore) ReadStream(ctx context.Context, request api.ReadStreamRequest) (api.StreamPage, error) {
	if !request.Stale {
		if s.failureCount > 0 {
			s.failureCount--
			return api.StreamPage{}, api.Errorf(api.CodeUnavailable, "the read barrier has failed")
		}
		s.Store = s.current
	}
	return s.Store.ReadStream(ctx, request)
}

// newLaggingFollower returns a node of the realm of r that has applied only backup.
func (r *testRealm) newLaggingFollower(backup buildtest.Backup, failureCount int) *Orchestrator {
	applied := buildtest.NewStore(r.t, r.store.Realm, time.Now)
	applied.Restore(r.t, backup)
	settings := r.settings
	settings.Store, settings.FS = &laggingStore{Store: applied, current: r.store, failureCount: failureCount}, vfs.NewMemory()
	return New(settings)
}

// requireCurrentOrUnavailable checks the answers to request of followers whose first read barriers fail.
func requireCurrentOrUnavailable[Request, Response any](
	r *testRealm, backup buildtest.Backup, method func(*Orchestrator, context.Context, Request) (Response, error), request Request,
) {
	r.t.Helper()
	expected, err := method(New(r.settings), r.t.Context(), request)
	require.NoError(r.t, err)
	for failureCount := range 4 {
		actual, err := method(r.newLaggingFollower(backup, failureCount), r.t.Context(), request)
		if failureCount == 0 || api.CodeOf(err) != api.CodeUnavailable {
			require.NoError(r.t, err, "%+v after %d failures", request, failureCount)
			require.Equal(r.t, expected, actual, "%+v after %d failures", request, failureCount)
		}
	}
}

func TestQueriesDoNotReadStaleStateAfterAFailedReadBarrier(t *testing.T) {
	runWithThreeSites(t, func(_ *testing.T, fleet testFleet) {
		hq := fleet.hq
		hq.applyJobs(newJob("a/{n}"))
		earlierID := hq.createWant("hq/a/1")
		backup := hq.store.CreateBackup()
		hq.startWorker("worker", 1)
		runID := hq.awaitWant(earlierID, api.WantSatisfied).RunID
		laterID := hq.build("hq/a/2").ID
		operationID := hq.build("site-*/rollup/2027-01-01").ID
		backfillID := call(hq.t, hq.CreateBackfill, api.CreateBackfillRequest{Partition: "hq/a/{3..4}"}).ID
		taintID := call(hq.t, hq.CreateTaint, api.CreateTaintRequest{Partition: "hq/a/2"}).ID
		hq.applyJobs(newJob("b/{n}"))
		hq.requireIdle()

		for _, id := range []string{earlierID, laterID, operationID} {
			requireCurrentOrUnavailable(hq, backup, (*Orchestrator).GetWant, api.GetRequest{ID: id})
			requireCurrentOrUnavailable(hq, backup, (*Orchestrator).ExplainWant, api.GetRequest{ID: id})
			requireCurrentOrUnavailable(hq, backup, (*Orchestrator).CancelWant, api.CancelRequest{ID: id})
		}
		requireCurrentOrUnavailable(hq, backup, (*Orchestrator).GetBackfill, api.GetRequest{ID: backfillID})
		requireCurrentOrUnavailable(hq, backup, (*Orchestrator).CancelBackfill, api.CancelRequest{ID: backfillID})
		requireCurrentOrUnavailable(hq, backup, (*Orchestrator).CreateBackfill, api.CreateBackfillRequest{Partition: "hq/a/{3..4}", DryRun: true})
		requireCurrentOrUnavailable(hq, backup, (*Orchestrator).GetTaint, api.GetRequest{ID: taintID})
		requireCurrentOrUnavailable(hq, backup, (*Orchestrator).CreateTaint, api.CreateTaintRequest{Partition: "hq/a/{1..4}", DryRun: true})
		requireCurrentOrUnavailable(hq, backup, (*Orchestrator).GetOperation, api.GetOperationRequest{ID: operationID})
		requireCurrentOrUnavailable(hq, backup, (*Orchestrator).GetRun, api.GetRequest{ID: runID})
		requireCurrentOrUnavailable(hq, backup, (*Orchestrator).GetRunLogs, api.RunLogsRequest{ID: runID})
		requireCurrentOrUnavailable(hq, backup, (*Orchestrator).GetPartition, api.PartitionRequest{Partition: "hq/a/1"})
		requireCurrentOrUnavailable(hq, backup, (*Orchestrator).GetOutput, api.PartitionRequest{Partition: "hq/a/1"})
		requireCurrentOrUnavailable(hq, backup, (*Orchestrator).GetJob, api.JobRequest{Name: "b"})
		for _, realm := range []string{"", api.AllRealms} {
			request := api.BuildListRequest{Realm: realm}
			requireCurrentOrUnavailable(hq, backup, (*Orchestrator).ListWants, request)
			requireCurrentOrUnavailable(hq, backup, (*Orchestrator).ListRuns, request)
			requireCurrentOrUnavailable(hq, backup, (*Orchestrator).ListPartitions, request)
			requireCurrentOrUnavailable(hq, backup, (*Orchestrator).ListBackfills, request)
			requireCurrentOrUnavailable(hq, backup, (*Orchestrator).ListTaints, request)
			requireCurrentOrUnavailable(hq, backup, (*Orchestrator).ListOperations, request)
			requireCurrentOrUnavailable(hq, backup, (*Orchestrator).ListJobs, request)
			requireCurrentOrUnavailable(hq, backup, (*Orchestrator).ListWorkers, request)
		}
	})
}

// pausingStore calls pause once, before the first read of stream.
type pausingStore struct {
	api.Store
	stream string
	pause  func()
}

func (s *pausingStore) ReadStream(ctx context.Context, request api.ReadStreamRequest) (api.StreamPage, error) {
	if request.Stream == s.stream {
		s.stream = ""
		s.pause()
	}
	return s.Store.ReadStream(ctx, request)
}

func TestTaintThatEndsDuringAQueryDoesNotReachTheRebuiltInstance(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.applyJobs(newJob("a/{n}"), newJob("b/{n}", "a/{n}"))
		site.startWorker("worker", 1)
		for _, name := range []string{"site/a/1", "site/b/1"} {
			firstRunID := site.build("site/b/1").RunID
			site.stopNode()
			batch := model.NewBatch("site", model.GenerateNonce())
			batch.CreateTaint(api.NewID(), model.TaintCreated{Partition: "site/a/1"})
			_, err := site.store.Append(t.Context(), batch.Appends()...)
			require.NoError(t, err)

			settings := site.settings
			settings.Store = &pausingStore{Store: site.store, stream: model.PartitionStream(name), pause: func() {
				site.startNode()
				site.requireIdle()
			}}
			answer := call(t, New(settings).GetPartition, api.PartitionRequest{Partition: name})
			require.NotEqual(t, firstRunID, site.getPartition("site/b/1").RunID)
			require.Equal(t, api.PartitionBuilt, answer.State, name)
		}
	})
}
