package export_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/store/machine"
)

// deletingSite has a filtered copy of hq.
type deletingSite struct {
	*receiver
	t  *testing.T
	hq *origin
}

func newDeletingSite(t *testing.T) deletingSite {
	hq := newOrigin(t, machine.Config{})
	hq.electLeader("hq/prices/", "hq/build/partition/model")
	config := machine.Config{Realm: "site", Resources: indexedlog.NewResources(indexedlog.ResourceOptions{SegmentBytes: 1})}
	return deletingSite{receiver: hq.newReceiver(config, "first"), t: t, hq: hq}
}

// deleteMirror deletes all events of hq so far, but none that appendLater adds.
func (s deletingSite) deleteMirror(appendLater func()) {
	end := s.hq.View().Position()
	s.hq.appendEvents("hq/prices/", 3000)
	limit := s.hq.View().Position() - 1
	appendLater()
	s.catchUp()
	require.NoError(s.t, s.RaiseFloors(map[string]api.Position{"hq.0": limit}))
	require.NoError(s.t, s.DeleteFiles())
	require.Greater(s.t, s.View().Histories()[0].Deleted.Floor.Position, end)
}

func (s deletingSite) isKept(stream string, version api.Version) bool {
	_, err := s.View().ReadStream(api.ReadStreamRequest{Stream: stream, From: new(version), Limit: 1})
	require.NoError(s.t, model.IgnoreDeleted(err))
	return err == nil
}

func (s deletingSite) commitBatch(id string, add func(*model.Batch)) {
	batch := model.NewBatch("site", id)
	add(batch)
	require.NoError(s.t, s.Commit(machine.EncodeAppend(batch.Appends()))[0].Err)
}

func TestRetentionFreesTheImportedMessagesOfAFilteredCopy(t *testing.T) {
	site, outbox := newDeletingSite(t), model.KindOutbox.Stream("hq", "site")
	for range 8 {
		site.hq.commitAppends(site.hq.newAppend(outbox))
	}
	readCursor := func(version api.Version) model.ImportCursor {
		_, cursor, err := model.Reader(site.View().ReadStream).ReadImportCursor(outbox, version)
		require.NoError(t, err)
		return *cursor
	}
	requireKept := func(expected ...api.Version) {
		site.deleteMirror(func() {})
		var kept []api.Version
		for version := range api.Version(8) {
			if site.isKept(outbox, version) {
				kept = append(kept, version)
			}
		}
		require.Equal(t, expected, kept)
	}
	requireKept(0, 1, 2, 3, 4, 5, 6, 7)

	ofOtherHistory := readCursor(5)
	ofOtherHistory.EventID = "lost"
	site.commitBatch("other", func(batch *model.Batch) { batch.RecordImport(ofOtherHistory) })
	requireKept(0, 1, 2, 3, 4, 5, 6, 7)

	site.commitBatch("partial", func(batch *model.Batch) { batch.RecordImport(readCursor(4)) })
	requireKept(0, 4, 5, 6, 7)
	start, err := model.Reader(site.View().ReadStream).FindReimportStart(model.ImportCursor{Stream: outbox, Version: 50})
	require.NoError(t, err)
	require.EqualValues(t, 4, start)

	site.commitBatch("whole", func(batch *model.Batch) { batch.RecordImport(readCursor(7)) })
	requireKept(0, 7)
}

func TestRetentionFreesTheReplacedOutputsOfAFilteredCopyThatNoRunReads(t *testing.T) {
	site, runIDs := newDeletingSite(t), []string{"hq.replaced", "hq.read", "hq.current"}
	requireKept := func(expected ...string) {
		var kept []string
		for _, runID := range runIDs {
			if site.isKept(model.KindOutput.Stream("hq", runID), 0) {
				kept = append(kept, runID)
			}
		}
		require.Equal(t, expected, kept)
	}
	addRecord := func(name, eventType, runID string) {
		batch := model.NewBatch("hq", fmt.Sprint("record-", site.hq.View().Position()))
		batch.Add(model.PartitionStream(name), api.AnyVersion, eventType, model.PartitionRecord{RunID: runID, Job: "job"})
		site.hq.commitAppends(batch.Appends())
	}
	for _, runID := range runIDs {
		site.hq.buildPartition("hq/model", runID)
	}
	// The last instance stays for --last-good, also if the record of another partition names its run.
	addRecord("hq/model", model.TypePartitionTainted, "hq.current")
	addRecord("hq/model2", model.TypePartitionBuilt, "hq.current")
	site.hq.buildPartition("hq/model2", "hq.other")
	reader := &model.RunScheduled{Partition: "site/report", Worker: "worker", Attempt: 1, LeaseTimeout: 1, HeartbeatInterval: 1, Inputs: []model.Input{
		{Instance: api.Instance{Partition: "hq/model", RunID: "hq.read"}},
	}}
	site.commitBatch("start", func(batch *model.Batch) {
		batch.AddWorkerEvent("worker", model.TypeWorkerRegistered, model.WorkerRegistered{Slots: 1})
		batch.ScheduleRun("site.reader", reader, api.AnyVersion)
	})
	site.deleteMirror(func() {})
	requireKept("hq.read", "hq.current")

	site.commitBatch("end", func(batch *model.Batch) {
		batch.EndRun("site.reader", reader, api.AnyVersion, model.RunOutcome{State: api.RunSucceeded})
	})
	// A restore of hq can still lose a successor that follows the deleted prefix.
	site.deleteMirror(func() { site.hq.buildPartition("hq/model", "hq.successor") })
	requireKept("hq.current")
	site.deleteMirror(func() {})
	requireKept()
	require.True(t, site.isKept(model.KindOutput.Stream("hq", "hq.successor"), 0))
}
