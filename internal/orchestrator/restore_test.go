package orchestrator

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

func TestRequestThatReusesTheIDOfALostOneFails(t *testing.T) {
	runWithHeadquarters(t, func(t *testing.T, hq, site *testRealm, isLinkUp *atomic.Bool) {
		site.applyJobs(newJob("a/{n}"))
		isLinkUp.Store(false)
		lost, importedID := model.NewBatch("site", "lost"), model.ImportedID("hq", "x")
		lost.CreateTaint(importedID, model.TaintCreated{Partition: "site/a/1"})
		lost.CreateWant(importedID, model.WantCreated{Partition: "site/a/1", Source: model.SourceRemote})
		lost.CreateBackfill(importedID, model.BackfillCreated{Partition: "site/a/1"})
		_, err := site.store.Append(t.Context(), lost.Appends()...)
		require.NoError(t, err)
		site.requireIdle()

		taint, request := api.CreateTaintRequest{ID: "x", Partition: "site/a/2"}, api.GetRequest{ID: "x", Wait: true}
		call(t, hq.CreateTaint, taint)
		call(t, hq.CreateWant, api.CreateWantRequest{ID: "x", Partition: "site/a/2"})
		call(t, hq.CreateBackfill, api.CreateBackfillRequest{ID: "x", Partition: "site/a/2"})
		isLinkUp.Store(true)

		const expected = `"x" for site/a/1; use another id`
		requireRefusal(t, hq.GetTaint, request, api.CodeEventIDConflict, expected)
		requireRefusal(t, hq.CreateTaint, taint, api.CodeEventIDConflict, expected)
		require.Equal(t, api.TaintPending, call(t, hq.ListTaints, api.BuildListRequest{}).Taints[0].State)
		require.Contains(t, hq.awaitWant("x", api.WantFailed).Message, expected)
		backfill := call(t, hq.GetBackfill, request)
		require.Equal(t, api.BackfillFailed, backfill.State)
		require.Contains(t, backfill.Message, expected)
		require.Zero(t, backfill.SatisfiedCount)
	})
}

func TestWaitForARestoredRealmsTaintIncludesTheLocalCascade(t *testing.T) {
	runWithHeadquarters(t, func(t *testing.T, hq, _ *testRealm, _ *atomic.Bool) {
		lost := model.ImportCursor{Stream: model.InvalidationStream("site"), Version: 50, Time: time.Now()}
		hq.appendRaw(model.InboxStream("hq"), api.NewEvent{Type: model.TypeStreamImported, Data: model.Encode(lost)})
		hq.applyJobs(newSiteJob("forecast/{n}"), newJob("report/{n}", "@site/forecast/{n}"))
		hq.build("hq/report/1")
		hq.delayAppends(10 * time.Millisecond)
		id := call(t, hq.CreateTaint, api.CreateTaintRequest{Partition: "site/forecast/1"}).ID
		call(t, hq.GetTaint, api.GetRequest{ID: id, Wait: true})
		require.Equal(t, api.PartitionTainted, hq.getPartition("hq/report/1").State)
	})
}
