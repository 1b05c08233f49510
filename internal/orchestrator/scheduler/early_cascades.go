package scheduler

import (
	"slices"
	"strings"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

const (
	// maxTickSearchRecords bounds the search of a partition's records for the run of a tick.
	maxTickSearchRecords = 32
	// maxTickSearchNames bounds the partitions that isNamedByFiredTick expands, and tickNamesPerRead of them cost as much as a read.
	maxTickSearchNames = 20_000
	tickNamesPerRead   = 8
)

// repeatPastTick requests the partition name again if the cascade of another realm's retraction taints it, and a tick
// that has passed has requested it. Such a cascade has no rebuild, but that tick does not fire again.
func (t *taintStep) repeatPastTick(name string, head model.PartitionHead) error {
	if t.taint.Reason != earlyTickReason || !strings.HasPrefix(t.taint.ID, cascadeIDPrefix) {
		return nil
	}
	hasRun, since, err := t.findPastTickRun(name, head)
	if err == nil && (hasRun || t.isNamedByFiredTick(name, since)) {
		t.batch.CreateWant(model.GeneratedIDPrefix+"rebuild:"+t.generateID(), model.WantCreated{Partition: name, Source: model.SourceSchedule})
	}
	return err
}

// findPastTickRun reports whether a run of the partition name was for a tick that has passed. since is the time of the oldest record that it has read.
func (t *taintStep) findPastTickRun(name string, head model.PartitionHead) (found bool, since time.Time, _ error) {
	since = head.Time
	for version := head.Version; !found && version >= 0 && version > head.Version-maxTickSearchRecords; version-- {
		t.readCount += 2
		record, err := t.reader.ReadPartitionAt(name, version)
		if err != nil {
			return false, since, model.IgnoreLost(model.IgnoreDeleted(err))
		}
		if !record.Time.IsZero() {
			since = record.Time
		}
		if record.State != api.PartitionBuilt {
			continue
		}
		run, err := t.reader.ReadScheduledRun(t.state.Realm, record.RunID)
		if err != nil {
			return false, since, model.IgnoreLost(err)
		}
		found = slices.ContainsFunc(run.WantIDs, t.isPastTickWant)
	}
	return found, since, nil
}

// isNamedByFiredTick reports whether a tick after since has requested the partition name. It has no run if the partition was built or building.
func (t *taintStep) isNamedByFiredTick(name string, since time.Time) (found bool) {
	job, _ := t.state.ActiveJobs().FindJob(name)
	if job == nil || job.Spec.Ticks == nil || since.IsZero() {
		return false
	}
	nameCount := 0
	for tick := job.Spec.Ticks.FindNext(since); !found && nameCount < maxTickSearchNames; tick = job.Spec.Ticks.FindNext(tick) {
		if tick.IsZero() || tick.After(t.state.LastTicks[job.Key]) || tick.After(t.realmTime) {
			break
		}
		names, _ := job.Spec.Ticks.ExpandPartitions(t.state.Realm, tick) // A tick without valid partitions has requested none.
		found, nameCount = slices.Contains(names, name), nameCount+max(1, len(names))
	}
	t.readCount += nameCount / tickNamesPerRead
	return found
}

func (t *taintStep) isPastTickWant(id string) bool {
	tick, isTickWant := parseTickWantID(id)
	return isTickWant && !tick.After(t.realmTime)
}
