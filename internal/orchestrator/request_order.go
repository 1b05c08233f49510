package orchestrator

import (
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

const (
	// maxRemoteLineageCost bounds the partitions of one request that awaitValidLineage examines.
	maxRemoteLineageCost      = 10_000
	remoteLineagePollInterval = 100 * time.Millisecond
)

// awaitValidLineage waits while the owner of the partitions names could answer from an instance that is invalid here.
// The owner applies this realm's taints before the request, but not those that have yet to reach it through a third realm.
func (q *query) awaitValidLineage(names []string) error {
	for deadline := time.Now().Add(clientTaintTimeout); ; {
		name, reason, err := q.newQuery(q.ctx).findInvalidLineage(names)
		if reason == "" || err != nil {
			return err
		}
		if time.Now().After(deadline) || notify.Sleep(q.ctx, remoteLineagePollInterval) != nil {
			return describeInvalidLineage(name, reason)
		}
	}
}

// findInvalidLineage returns the first of names, or of the inputs that their owner would build for them, that awaitValidLineage waits for.
func (q *query) findInvalidLineage(names []string) (name, reason string, _ error) {
	owner, hasTaints := partition.Realm(names[0]), false
	if err := q.fold.withState(q.ctx, func(state *model.State) { hasTaints = state.LastTaintPosition > 0 }); err != nil || !hasTaints {
		return "", "", err
	}
	isVisited := make(map[string]bool)
	for queue := slices.Clone(names); len(queue) > 0; queue = queue[1:] {
		name := queue[0]
		if isVisited[name] {
			continue
		}
		isVisited[name] = true
		status, err := q.evaluatePartition(name)
		if status.HasInstance() && slices.ContainsFunc(status.UninformedRealms, func(realm string) bool { return realm != owner }) {
			return name, status.Reason, nil
		}
		if err == nil && !status.HasInstance() && partition.Realm(name) == owner {
			var result diagnosis
			result, err = q.diagnosePartition(name, q.readCachedHead, false)
			queue = slices.Concat(queue, result.Missing, listPartitions(result.Inputs))
		}
		if err != nil && !model.IsUnreadable(err) {
			return "", "", err
		}
	}
	return "", "", nil
}

func describeInvalidLineage(name, reason string) error {
	return api.Errorf(api.CodeUnavailable, "%s depends on an invalid instance, and %s; retry later", name, reason)
}

func listFirstNames(names partition.Range, maxCount int) []string {
	firstNames := make([]string, min(names.Len(), maxCount))
	for index := range firstNames {
		firstNames[index] = names.At(index)
	}
	return firstNames
}
