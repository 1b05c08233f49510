package scheduler

import (
	"maps"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// backlogTracker delays the run for another realm's request until the messages up to the request's BacklogEnd are
// imported, because one of them may cancel it. That end is fixed, so an origin that keeps appending delays no request
// indefinitely. The delay only saves work: a cancel that follows BacklogEnd may arrive after the run has started.
type backlogTracker struct {
	// startedAt is the realm time of the first poll. A restarted node has the time of an earlier contact, but not the
	// end that the origin has reported then.
	startedAt time.Time
	// importedEnds has, by origin, the position of its log up to which the State has the effect of every message.
	importedEnds map[string]api.Position
	// delayed is keyed by origin.
	delayed map[string]*delayedPartitions
}

// delayedPartitions have wants that wait for the backlog of one origin.
type delayedPartitions struct {
	keys             keyQueue
	lowestBacklogEnd api.Position
}

func newBacklogTracker() *backlogTracker {
	return &backlogTracker{importedEnds: make(map[string]api.Position), delayed: make(map[string]*delayedPartitions)}
}

// isReached reports whether a request of origin with backlogEnd has nothing to wait for.
func (t *backlogTracker) isReached(topology *model.Topology, origin string, backlogEnd api.Position) bool {
	mirror, isMirrored := topology.Statuses[origin]
	if mirror.LastContact != nil && mirror.LastContact.After(t.startedAt) {
		// The log of the origin is shorter after its restore.
		backlogEnd = min(backlogEnd, mirror.SourcePosition)
	}
	return !isMirrored || topology.IsClosed(origin) || t.importedEnds[origin] >= backlogEnd
}

// delayWants reports whether each want of the partition name waits for the backlog of its realm.
func (t *backlogTracker) delayWants(state *model.State, topology *model.Topology, name string) (isDelayed bool) {
	for _, want := range state.Targets[name].Wants {
		origin, backlogEnd := state.FindBacklogEnd(want)
		if t.isReached(topology, origin, backlogEnd) {
			return false
		}
		if t.delayed[origin] == nil {
			t.delayed[origin] = &delayedPartitions{lowestBacklogEnd: backlogEnd}
		}
		delayed := t.delayed[origin]
		delayed.keys.push(newPartitionKey(name))
		delayed.lowestBacklogEnd = min(delayed.lowestBacklogEnd, backlogEnd)
	}
	return true
}

// releaseWants is called at each poll. It calls markDirty for the delayed partitions that may no longer have to wait.
func (t *backlogTracker) releaseWants(topology *model.Topology, now time.Time, markDirty func(model.Key)) {
	if t.startedAt.IsZero() {
		t.startedAt = now
	}
	for _, origin := range slices.Sorted(maps.Keys(t.delayed)) {
		delayed := t.delayed[origin]
		if !t.isReached(topology, origin, delayed.lowestBacklogEnd) {
			continue
		}
		delete(t.delayed, origin)
		for delayed.keys.Len() > 0 {
			markDirty(delayed.keys.pop())
		}
	}
}
