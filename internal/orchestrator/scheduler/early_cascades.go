package scheduler

import (
	"slices"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// maxTickSearchRecords bounds the search of a partition's records for the run of a tick.
const maxTickSearchRecords = 32

// repeatPastTick requests the partition name again if the cascade of another realm's retraction taints it, and one of
// its runs was for a tick that has passed. Such a cascade has no rebuild, but that tick does not fire again.
func (t *taintStep) repeatPastTick(name string, head model.PartitionHead) error {
	if t.taint.Reason != earlyTickReason || !strings.HasPrefix(t.taint.ID, cascadeIDPrefix) {
		return nil
	}
	for version := head.Version; version >= 0 && version > head.Version-maxTickSearchRecords; version-- {
		t.readCount += 2
		record, err := t.reader.ReadPartitionAt(name, version)
		if err != nil {
			return model.IgnoreLost(model.IgnoreDeleted(err))
		}
		if record.State != api.PartitionBuilt {
			continue
		}
		run, err := t.reader.ReadScheduledRun(t.state.Realm, record.RunID)
		if err != nil {
			return model.IgnoreLost(err)
		}
		if slices.ContainsFunc(run.WantIDs, t.isPastTickWant) {
			t.batch.CreateWant(model.GeneratedIDPrefix+"rebuild:"+t.generateID(), model.WantCreated{Partition: name, Source: model.SourceSchedule})
			return nil
		}
	}
	return nil
}

func (t *taintStep) isPastTickWant(id string) bool {
	tick, isTickWant := parseTickWantID(id)
	return isTickWant && !tick.After(t.realmTime)
}
