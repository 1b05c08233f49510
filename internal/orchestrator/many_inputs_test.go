package orchestrator

import (
	"flag"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/buildtest"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

var aggregatedSiteCount = flag.Int("aggregated-sites", 50, "the count of sites in TestAggregateReadsTheInputsOfAllSitesConcurrently")

// mirrorBuiltPartitions mirrors a new realm in which the partitions with paths are built by a job that is unknown here.
func (r *testRealm) mirrorBuiltPartitions(realm string, paths ...string) {
	origin := buildtest.NewStore(r.t, realm, time.Now)
	batch := model.NewBatch(realm, model.GenerateNonce())
	for index, path := range paths {
		batch.Add(model.PartitionStream(realm+"/"+path), api.NoStream, model.TypePartitionBuilt, model.PartitionRecord{
			RunID: model.NewRunID(realm, fmt.Sprint("abcdefghijkl-", 100_000+index)), Job: "unknown", CodeVersion: "3825c831",
			Output: &api.Output{SizeBytes: 100_000, SHA256: strings.Repeat("0", 64)},
		})
	}
	_, err := origin.Append(r.t.Context(), batch.Appends()...)
	require.NoError(r.t, err)
	r.store.AddMirror(realm, true)
	r.store.UpdateMirror(r.t, origin)
	r.store.RecordContact(origin)
}

// mirrorBuiltSales mirrors count built partitions shop/sales/N.
func (r *testRealm) mirrorBuiltSales(count int) {
	paths := make([]string, count)
	for index := range paths {
		paths[index] = fmt.Sprint("sales/", index)
	}
	r.mirrorBuiltPartitions("shop", paths...)
}

func TestRunHasUpToTheLimitOfInputs(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.mirrorBuiltSales(api.MaxRunInputs)
		site.applyJobs(newJob("total/{n}", "@shop/sales/{0..{n}}"))
		site.startWorker("w", 1)
		name := fmt.Sprint("site/total/", api.MaxRunInputs-1)
		site.build(name)
		require.Len(t, site.getPartition(name).Inputs, api.MaxRunInputs)
		refused := site.awaitWant(site.createWant(fmt.Sprint("site/total/", api.MaxRunInputs)), api.WantFailed)
		require.Contains(t, refused.Message, "more than 4000 partitions")
	})
}

func TestScheduledRunOmitsMoreInputsThanOneAppendCanRequest(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		const inputCount = api.MaxAppendEvents/3 + 1
		site.mirrorBuiltSales(1)
		job := newJob("total/{day}")
		job.OptionalInputs = []string{fmt.Sprintf("@shop/sales/{1..%d}", inputCount)}
		job.OptionalAfter = api.Duration(time.Millisecond)
		job.Schedule = &api.Schedule{Cron: "1 0 * * *", Partition: "total/%Y-%m-%d"}
		site.applyJobs(job)
		site.startWorker("w", 1)
		advanceTime(time.Minute + 3*time.Second)
		require.Len(t, site.getPartition("site/total/2000-01-01").OmittedInputs, inputCount)
	})
}

func TestAggregateReadsTheInputsOfAllSitesConcurrently(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, hq *testRealm) {
		hq.restartWithRemoteMirrors(&slowMirrorStore{Store: hq.store, delay: 10 * time.Millisecond})
		for index := range *aggregatedSiteCount {
			hq.mirrorBuiltPartitions(fmt.Sprintf("shop-%04d", index), "rollup/2027-01-15T08")
		}
		hq.applyJobs(newJob("total/{hour}", "@shop-*/rollup/{hour}"))
		hq.startWorker("w", 1)
		hq.setJobDuration(0)
		// The sites are out of contact by then, so the want asks none.
		advanceTime(time.Minute)
		start := time.Now()
		hq.build("site/total/2027-01-15T08")
		run := hq.readRuns().ForPartition("site/total/2027-01-15T08")[0]
		require.Len(t, run.Inputs, *aggregatedSiteCount)
		require.Less(t, call(t, hq.GetRun, api.GetRequest{ID: run.ID}).ScheduledAt.Sub(start), 300*time.Millisecond)
	})
}
