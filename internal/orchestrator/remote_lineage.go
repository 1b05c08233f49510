package orchestrator

import (
	"errors"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

const (
	// maxRemoteLineageCost bounds the reads of one findBlockedPartition.
	maxRemoteLineageCost      = 10_000
	remoteLineagePollInterval = 100 * time.Millisecond
)

// awaitValidLineage waits while the owner of the partitions names could answer a want from an instance that
// a taint of the local realm will reach. The owner learns of that only from an invalidation, which must precede the want.
func (q *query) awaitValidLineage(names []string) error {
	for deadline := time.Now().Add(clientTaintTimeout); ; {
		name, blocker, err := q.newQuery(q.ctx).findBlockedPartition(names)
		if blocker == "" || err != nil {
			return err
		}
		if time.Now().After(deadline) || notify.Sleep(q.ctx, remoteLineagePollInterval) != nil {
			return api.Errorf(api.CodeUnavailable, "%s depends on an invalid instance, and %s; retry later", name, blocker)
		}
	}
}

// findBlockedPartition returns the first of names for which findRemoteBlocker has a result.
func (q *query) findBlockedPartition(names []string) (name, blocker string, err error) {
	var check *model.LineageCheck
	if err := q.fold.withState(q.ctx, func(state *model.State) { check = state.NewLineageCheckFor(partition.Realm(names[0])) }); err != nil || check == nil {
		return "", "", err
	}
	check.Budget = maxRemoteLineageCost
	isVisited := make(map[api.Instance]bool)
	for _, name := range names {
		if blocker, err := q.findRemoteBlocker(check, name, isVisited); blocker != "" || err != nil {
			return name, blocker, err
		}
	}
	return "", "", nil
}

// findRemoteBlocker checks the first instance outside the owner's realm on each path through the recorded or declared inputs of name.
func (q *query) findRemoteBlocker(check *model.LineageCheck, name string, isVisited map[api.Instance]bool) (blocker string, err error) {
	owner := partition.Realm(name)
	for queue := []api.Instance{{Partition: name}}; len(queue) > 0 && blocker == "" && q.cost < maxRemoteLineageCost; queue = queue[1:] {
		var inputs []api.Instance
		switch instance := queue[0]; {
		case isVisited[instance]:
		case partition.Realm(instance.Partition) == owner:
			inputs, err = q.listRemoteInputs(instance.Partition)
		case instance.RunID != "":
			blocker, err = q.checkInputOfOtherRealm(check, instance)
		}
		if err != nil && !model.IsUnreadable(err) && !errors.Is(err, model.ErrBudgetExhausted) {
			return "", err
		}
		isVisited[queue[0]], queue, err = true, append(queue, inputs...), nil
	}
	return blocker, nil
}

// listRemoteInputs returns the inputs of a partition of another realm. One that is not built has no RunID.
func (q *query) listRemoteInputs(name string) (inputs []api.Instance, _ error) {
	if head, err := q.reader.ReadPartition(name); err != nil || head.State == api.PartitionBuilt {
		return head.Inputs, err
	}
	diagnosis, err := q.diagnosePartition(name)
	for _, input := range diagnosis.Inputs {
		inputs = append(inputs, input.Instance)
	}
	for _, missing := range diagnosis.Missing {
		inputs = append(inputs, api.Instance{Partition: missing})
	}
	return inputs, err
}

// checkInputOfOtherRealm ignores a local instance that has been replaced or tainted, because its invalidation is in the log.
func (q *query) checkInputOfOtherRealm(check *model.LineageCheck, instance api.Instance) (blocker string, _ error) {
	if partition.Realm(instance.Partition) == q.config.Realm {
		if head, err := q.reader.ReadPartition(instance.Partition); err != nil || !head.IsInstance(instance.RunID) {
			return "", err
		}
	}
	return check.CheckResolution(q.reader, "", model.Resolution{Inputs: []model.Input{{Instance: instance}}})
}
