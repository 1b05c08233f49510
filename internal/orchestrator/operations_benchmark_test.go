package orchestrator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/orchestrator/buildtest"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// BenchmarkOperationOf3000Sites measures one node of headquarters without its scheduler. All mirrors are in memory.
func BenchmarkOperationOf3000Sites(b *testing.B) {
	const siteCount, week = 3000, "site-*/rollup/{2027-01-01T00..2027-01-07T23}"
	store, ctx := buildtest.NewStore(b, "hq", time.Now), b.Context()
	hq := New(Config{Store: store, Realm: "hq", Now: time.Now, FS: vfs.NewMemory(), ReadView: func() StoreView { return store.View() }})
	job := newRollupJob("v1")
	job.Partition = "rollup/{hour}"
	jobs, err := hq.ApplyJobs(ctx, api.ApplyJobsRequest{Jobs: []api.Job{job}})
	require.NoError(b, err)
	for index := range siteCount {
		site := buildtest.NewStore(b, fmt.Sprintf("site-%04d", index), time.Now)
		batch := model.NewBatch(site.Realm, "import")
		batch.Add(model.KindJob.Stream(site.Realm, model.ImportedID("hq", job.Name)), api.AnyVersion, model.TypeJobImported, jobs.Jobs[0])
		batch.AddWorkerEvent("worker", model.TypeWorkerRegistered, model.WorkerRegistered{Slots: 1})
		_, err := site.Append(ctx, batch.Appends()...)
		require.NoError(b, err)
		store.AddMirror(site.Realm, true)
		store.UpdateMirror(b, site)
	}
	var id string
	measure := func(name string, step func() (*api.OperationProgress, error)) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				progress, err := step()
				require.NoError(b, err)
				require.Equal(b, siteCount, progress.RealmCount)
			}
		})
	}
	createBackfill := func() (*api.OperationProgress, error) {
		backfill, err := hq.CreateBackfill(ctx, api.CreateBackfillRequest{Partition: week})
		id = backfill.ID
		return backfill.Progress, err
	}
	getProgress := func() (*api.OperationProgress, error) {
		operation, err := hq.GetOperation(ctx, api.GetOperationRequest{ID: id})
		return operation.Progress, err
	}
	measure("create_backfill", createBackfill)
	measure("progress_cached", getProgress)
	measure("progress_uncached", func() (*api.OperationProgress, error) {
		hq.progress.requests.Purge()
		return getProgress()
	})
	measure("create_taint", func() (*api.OperationProgress, error) {
		taint, err := hq.CreateTaint(ctx, api.CreateTaintRequest{Partition: week})
		return taint.Progress, err
	})
	measure("create_backfill_after_taints", createBackfill)
}
