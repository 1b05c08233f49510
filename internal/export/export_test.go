package export_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/export"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/log/transfer"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/store/machine"
)

var siteConfig = machine.Config{Realm: "site"}

func TestHiddenEventsCostLessThanAByteEach(t *testing.T) {
	const eventCount = 200_000
	disk := vfs.NewMemory()
	hq := newOrigin(t, machine.Config{Resources: indexedlog.NewResources(indexedlog.ResourceOptions{})})
	site := hq.newReceiver(machine.Config{Realm: "site", FS: disk, Resources: indexedlog.NewResources(indexedlog.ResourceOptions{})}, "id")
	hq.electLeader("hq/public")
	hq.appendEvents("hq/employee/", eventCount)
	hq.appendEvents("hq/public", 1)
	site.catchUp()
	log, err := site.MirrorLog("hq")
	require.NoError(t, err)
	_, err = log.Sync()
	require.NoError(t, err)
	t.Logf("bytes per hidden event: %.4f on the link, %.3f on disk", float64(site.receivedBytes)/eventCount, float64(disk.UsedBytes())/eventCount)
	require.Less(t, site.receivedBytes, eventCount/50)
	require.Less(t, int(disk.UsedBytes()), eventCount)

	for _, realm := range []string{"", "hq"} {
		page, err := site.View().ReadEvents(api.ReadEventsRequest{Realm: realm, Limit: 10})
		require.NoError(t, err)
		require.True(t, page.End, "one page must skip all placeholders")
	}
}

func TestCopyOfAWholeExportIsIdenticalUntilTheExportIsNarrowed(t *testing.T) {
	hq := newOrigin(t, machine.Config{})
	site := hq.newReceiver(siteConfig, "id")
	hq.electLeader("hq/")
	hq.appendEvents("hq/employee/", 2000)
	site.catchUp()
	require.Equal(t, hq.ReadMark(hq.View().Position()), site.readBoundary())
	_, _, err := site.View().PlanBackup(api.BackupRequest{Realm: "hq"})
	require.NoError(t, err)

	hq.electLeader("hq/public")
	hq.commitPlans()
	hq.appendEvents("hq/employee/", 1)
	site.catchUp()
	require.Equal(t, 2, site.countStored("hq/employee/0"))
	_, _, err = site.View().PlanBackup(api.BackupRequest{Realm: "hq"})
	require.ErrorContains(t, err, "cannot be restored from it")
	_, _, err = site.View().PlanFence("hq", "fence")
	require.ErrorContains(t, err, "cannot be restored from it")
}

func TestBackfillOfAStreamThatGrowsFasterThanItsSpareSlotsEnds(t *testing.T) {
	hq := newOrigin(t, machine.Config{})
	site := hq.newReceiver(siteConfig, "id")
	hq.electLeader("hq/public")
	site.catchUp()
	hq.electLeader("hq/busy")
	for _, eventCount := range []int{1, 1, 50, 200, 200, 200} {
		planned := hq.planAppend()
		require.NotEmpty(t, planned)
		for range eventCount {
			hq.commitAppends(hq.newAppend("hq/busy"))
		}
		hq.commitAppends(planned)
	}
	require.Zero(t, len(hq.planAppend()))
	site.catchUp()
	site.requireExported("hq/busy")
}

func TestReadersResumeAcrossABackfill(t *testing.T) {
	for _, realm := range []string{"", "hq"} {
		hq := newOrigin(t, machine.Config{})
		site := hq.newReceiver(siteConfig, "id")
		hq.electLeader("hq/public")
		for range 3 {
			hq.commitAppends(hq.newAppend("hq/late", "hq/public"))
		}
		var streams []string
		request := api.ReadEventsRequest{Realm: realm, Limit: 1, Filter: api.Filter{Types: []string{"Reading"}}}
		readToEnd := func() {
			site.catchUp()
			for isAtEnd := false; !isAtEnd; {
				page, err := site.View().ReadEvents(request)
				require.NoError(t, err)
				for _, stored := range page.Events {
					streams = append(streams, fmt.Sprint(stored.Stream, stored.Version))
				}
				request.Token, isAtEnd = page.Token, page.End
			}
		}
		readToEnd()
		hq.electLeader("hq/public", "hq/late")
		readToEnd()
		require.Equal(t, []string{"hq/public0", "hq/public1", "hq/public2", "hq/late0", "hq/late1", "hq/late2"}, streams)
	}
}

// buildPartition records a run of hq with an output.
func (o *origin) buildPartition(name, runID string) {
	run, batch := &model.RunScheduled{Partition: name, Worker: "worker"}, model.NewBatch("hq", runID)
	batch.ScheduleRun(runID, run, api.AnyVersion)
	built := model.NewBatch("hq", runID+"-built")
	built.Add(model.PartitionStream(name), api.AnyVersion, model.TypePartitionBuilt, model.PartitionRecord{RunID: runID, Job: "job"})
	o.commitAppends(batch.Appends(), o.newAppend(model.KindOutput.Stream("hq", runID)), built.Appends())
}

func TestRealmThatPrecedesThePolicyKeepsOnlyThePartThatItHasReceivedUnfiltered(t *testing.T) {
	hq := newOrigin(t, machine.Config{})
	site := hq.newReceiver(siteConfig, "")
	hq.publishJob("site", "@hq/model")
	hq.buildPartition("hq/model", "hq.first")
	site.Commit(machine.EncodeAppend(hq.newAppend(model.KindConsumer.Stream("site", "hq.first"))))
	hq.Mirror(site.Node, 2)
	hq.appendEvents("hq/employee/", 1)
	require.NoError(t, site.transferLog())
	site.requireExported("hq/employee/0")
	hq.electLeader("hq/public")
	hq.commitPlans()
	require.ErrorContains(t, site.transferLog(), export.ErrFilterRequired.Error())

	hq.appendEvents("hq/employee/", 1)
	hq.buildPartition("hq/model", "hq.second")
	site.id, site.exchange = "id", nil
	site.catchUp()
	require.Equal(t, 1, site.countStored("hq/employee/0"))
	site.requireRefused("hq/employee/0")
	site.requireExported("hq/build/partition/model")
	site.requireExported("hq/build/output/hq.second")
	require.ErrorContains(t, hq.newReceiver(siteConfig, "").transferLog(), export.ErrFilterRequired.Error())

	emptyNode, replacement := hq.newReceiver(siteConfig, "id"), hq.newReceiver(siteConfig, "other-id")
	emptyNode.catchUp()
	require.Equal(t, site.readBoundary(), emptyNode.readBoundary())
	replacement.catchUp()
	require.Zero(t, replacement.countStored("hq/employee/0"))
}

// publishJob replaces the only job of hq by one that realm runs.
func (o *origin) publishJob(realm string, inputs ...string) {
	earlier, _ := readStream(o.Node, "hq/build/job/plan")
	batch := model.NewBatch("hq", model.GenerateNonce())
	batch.Add("hq/build/job/plan", api.AnyVersion, model.TypeJobDefined, api.Job{Name: "plan", Partition: "plan/{site}/{day}", Command: []string{"true"}, Realms: []string{realm}, Inputs: inputs})
	batch.Add(model.CatalogStream("hq"), api.AnyVersion, model.TypeCatalogPublished, model.CatalogPublished{Jobs: map[string]api.Version{"plan": api.Version(len(earlier))}})
	o.commitAppends(batch.Appends())
}

func TestSiteGetsARequestedPartitionOnlyIfAJobForItDeclaresThatInput(t *testing.T) {
	for name, addRequest := range map[string]func(*model.Batch){
		"want": func(batch *model.Batch) { batch.CreateWant("id", model.WantCreated{Partition: "hq/map/20270101"}) },
		"consumer": func(batch *model.Batch) {
			batch.Add("site/build/consumer/hq.0", api.AnyVersion, model.TypeInstanceConsumed, model.Empty{})
		},
	} {
		for _, changesLeader := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/", changesLeader), func(t *testing.T) {
				hq := newOrigin(t, machine.Config{})
				site := hq.newReceiver(siteConfig, "id")
				hq.electLeader("hq/public")
				hq.buildPartition("hq/map/20270101", "hq.0")
				batch := model.NewBatch("site", "request")
				addRequest(batch)
				site.Commit(machine.EncodeAppend(batch.Appends()))
				hq.Mirror(site.Node, site.View().Position())
				for _, job := range [][2]string{{"site-other", "@hq/map/{day}"}, {"site", "@hq/map/{east,west}"}} {
					hq.publishJob(job[0], job[1])
					site.catchUp()
					site.requireRefused("hq/build/partition/map/20270101")
					require.Zero(t, site.countStored("hq/build/output/hq.0"))
					require.Equal(t, api.CodePermissionDenied, hq.checkPartitions("site", "hq/map/20270101"))
				}

				if changesLeader {
					hq.electLeader("hq/public")
				}
				hq.publishJob("site", "@hq/map/{day}")
				site.catchUp()
				site.requireExported("hq/build/partition/map/20270101")
				site.requireExported("hq/build/output/hq.0")
			})
		}
	}
}

func TestExportsLimitTheRequestsOfASiteThatHasNotSubscribed(t *testing.T) {
	hq := newOrigin(t, machine.Config{})
	legacy := hq.newReceiver(siteConfig, "")
	hq.Mirror(legacy.Node, legacy.View().Position())
	hq.electLeader("hq/build/partition/public/")
	hq.commitPlans()
	require.Equal(t, api.CodePermissionDenied, hq.checkPartitions(legacy.Realm, "hq/hidden/1"))
	require.Empty(t, hq.checkPartitions("site-new", "hq/public/1"))
	require.Equal(t, api.CodePermissionDenied, hq.checkPartitions("site-new", "hq/public/1", "hq/hidden/1"))
}

func TestLineageIsHiddenOnlyBehindAPartitionThatAFilteredRealmMayGet(t *testing.T) {
	hq := newOrigin(t, machine.Config{})
	hidesLineage := func(realm, name string) bool {
		isHidden, err := hq.config.HidesLineage(hq.openSnapshot("hq"), []string{realm}, name)
		require.NoError(t, err)
		return isHidden
	}
	hq.electLeader("hq/build/partition/public/")
	hq.commitPlans()
	hq.publishJob("site", "@hq/map/{day}")
	require.True(t, hidesLineage("site", "hq/public/1"))
	require.True(t, hidesLineage("site", "hq/map/20270101"))
	require.False(t, hidesLineage("site", "hq/private"))
	require.False(t, hidesLineage("other", "hq/map/20270101"))
	hq.electLeader("hq/")
	hq.commitPlans()
	require.False(t, hidesLineage("site", "hq/public/1"))
}

func TestTaintOfASiteDoesNotNameHiddenConsumers(t *testing.T) {
	hq := newOrigin(t, machine.Config{})
	site := hq.newReceiver(siteConfig, "id")
	hq.electLeader("hq/build/partition/model")
	stream, batch := model.KindTaint.Stream("hq", model.ImportedID("site", "id")), model.NewBatch("hq", "step")
	instances := []api.Instance{{Partition: "hq/salaries", RunID: "hq.1"}, {Partition: "hq/model", RunID: "hq.0"}}
	batch.Add(stream, api.AnyVersion, model.TypeTaintAdvanced, model.TaintAdvanced{NextIndex: 1, Instances: instances})
	hq.commitAppends(batch.Appends())
	site.catchUp()
	events, _ := readStream(site.Node, stream)
	step, err := model.Decode[model.TaintAdvanced](events[0])
	require.NoError(t, err)
	require.Equal(t, model.TaintAdvanced{NextIndex: 1, Instances: instances[1:]}, step)
}

func TestOutputsFollowTheirPartition(t *testing.T) {
	hq := newOrigin(t, machine.Config{})
	site := hq.newReceiver(siteConfig, "id")
	hq.electLeader("hq/public")
	site.catchUp()
	for index, name := range []string{"hq/model", "hq/model", "hq/model-2", "hq/map/20270101"} {
		hq.buildPartition(name, fmt.Sprint("hq.", index))
	}
	hq.publishJob("site", "@hq/model", "@hq/map/{day}")
	countOutputs := func() (counts []int) {
		site.catchUp()
		for index := range 4 {
			counts = append(counts, site.countStored(fmt.Sprint("hq/build/output/hq.", index)))
		}
		return counts
	}
	require.Equal(t, []int{0, 1, 0, 0}, countOutputs())
	site.requireExported("hq/build/job/plan")

	hq.electLeader("hq/build/partition/map/")
	require.Equal(t, []int{0, 1, 0, 1}, countOutputs())
}

func TestRequestOfARealmWithoutTheWholeLogIsIgnored(t *testing.T) {
	hq := newOrigin(t, machine.Config{})
	site := hq.newReceiver(siteConfig, "id")
	hq.electLeader("hq/public")
	hq.commitPlans()
	site.Commit(machine.EncodeAppend([]api.StreamAppend{export.NewRequestAppend("site", export.Request{Origin: "hq", Realm: "site", ID: "id", VerbatimEnd: 1000})}))
	hq.Mirror(site.Node, 2)
	hq.appendEvents("hq/employee/", 1)
	site.catchUp()
	require.Zero(t, site.countStored("hq/employee/0"))
}

func TestNoBoundaryOfACopySplitsTheVisibleEventsOfAnAppend(t *testing.T) {
	hq := newOrigin(t, machine.Config{})
	site := hq.newReceiver(siteConfig, "id")
	hq.electLeader("hq/early")
	site.catchUp()
	// The backfill's first round would end within the last append.
	hq.appendEvents("hq/late/", api.MaxAppendEvents-1)
	hq.commitAppends(hq.newAppend("hq/early-first", "hq/late-first", "hq/hidden", "hq/early-last", "hq/late-last", "hq/hidden-last"))
	hq.electLeader("hq/early", "hq/late")
	site.catchUp()
	log, err := site.MirrorLog("hq")
	require.NoError(t, err)
	for _, prefix := range []string{"hq/early-", "hq/late-"} {
		events := site.Replay(api.ReadEventsRequest{Realm: "hq", Filter: api.Filter{StreamPrefix: prefix}})
		require.Len(t, events, 2)
		boundary, err := log.BoundaryAt(api.Position(events[1].Cursor) - 1)
		require.NoError(t, err)
		require.Less(t, api.Cursor(boundary.Position), events[0].Cursor, prefix)
	}
}

func TestRollbackOfTheOriginIsAForkEvenIfOnlyHiddenEventsDiffer(t *testing.T) {
	for _, eventCount := range []int{5, 20} {
		hq, rolledBack := newOrigin(t, machine.Config{}), newOrigin(t, machine.Config{})
		var site *receiver
		for _, history := range []*origin{rolledBack, hq} {
			history.electLeader("hq/public")
			site = history.newReceiver(siteConfig, "id")
			site.catchUp()
		}
		hq.appendEvents("hq/employee/", 10)
		site.catchUp()

		site.origin, site.exchange = rolledBack, nil
		require.NoError(t, site.transferLog(), "a source that is only behind is no fork")
		rolledBack.now = hq.now.Add(time.Second)
		rolledBack.appendEvents("hq/employee/", eventCount)
		require.ErrorAs(t, site.transferLog(), new(*transfer.ForkError))
	}
}
