package orchestrator

import (
	"errors"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// liveRun is what a preview or a worker's state needs of a run that has not ended.
type liveRun struct {
	api.Instance
	worker string
	inputs []api.Instance
}

// listLiveRuns returns the runs of realm that have not ended, oldest first. A filtered copy of realm may lack some.
func (q *query) listLiveRuns(realm string) (runs []liveRun, _ error) {
	add := func(id string, run *model.RunScheduled) {
		runs = append(runs, liveRun{api.Instance{Partition: run.Partition, RunID: id}, run.Worker, run.ListInputInstances()})
	}
	if realm == q.config.Realm {
		err := q.withState(realm, func(state *model.State) {
			for _, run := range model.SortByCreation(state.Runs) {
				add(run.ID, &run.RunScheduled)
			}
		})
		return runs, err
	}
	for entry, err := range q.scanOpenItems(model.KindRun, model.TypeRunScheduled, nil)(realm, "") {
		if err != nil {
			return nil, err
		}
		// The owner ignores a malformed run.
		if _, scheduled, err := model.DecodeFirst[model.RunScheduled](*entry.event, model.TypeRunScheduled); err == nil && !entry.isExcluded {
			add(entry.name, &scheduled)
		}
	}
	slices.Reverse(runs)
	return runs, nil
}

// previewCanceledRuns returns the live runs of realm that build or read one of the partitions in tainted, or that are among rootRuns.
func (q *query) previewCanceledRuns(realm string, tainted []string, rootRuns []api.Instance) ([]api.Instance, error) {
	if len(tainted) == 0 {
		return rootRuns, nil
	}
	isTainted := make(map[string]bool, len(tainted))
	for _, name := range tainted {
		isTainted[name] = true
	}
	runs, err := q.listLiveRuns(realm)
	canceled := slices.Clone(rootRuns)
	for _, run := range runs {
		readsTainted := slices.ContainsFunc(run.inputs, func(input api.Instance) bool { return isTainted[input.Partition] })
		if (readsTainted || isTainted[run.Partition]) && !slices.Contains(rootRuns, run.Instance) {
			canceled = append(canceled, run.Instance)
		}
	}
	if model.IsUnreadable(err) {
		err = nil
	}
	return canceled, err
}

// addLocalCanceledRuns adds the runs of the local realm to the preview of a taint of other realms.
func (q *query) addLocalCanceledRuns(preview *api.Taint) error {
	local, err := q.previewCanceledRuns(q.config.Realm, preview.Partitions, nil)
	preview.CanceledRuns = append(preview.CanceledRuns, local...)
	return err
}

func truncateTaintLists(taint *api.Taint) {
	var hasMorePartitions, hasMoreRuns bool
	taint.Partitions, hasMorePartitions = truncateList(taint.Partitions, api.MaxListedTaintPartitions)
	taint.CanceledRuns, hasMoreRuns = truncateList(taint.CanceledRuns, api.MaxListedTaintPartitions)
	taint.PartitionsTruncated = taint.PartitionsTruncated || hasMorePartitions || hasMoreRuns
}

// listCanceledRuns returns the runs that the steps at positions of the taint with ownerStream have canceled, up to one more than a list has.
func (q *query) listCanceledRuns(ownerStream string, positions model.PositionRange) (runs []api.Instance, _ error) {
	owner, _ := api.SplitStream(ownerStream)
	_, taintID := model.SplitStream(ownerStream)
	err := itemScan{query: q, kind: model.KindRun, realm: owner}.visitEvents(model.TypeRunCanceled, positions, func(event api.Event) error {
		if outcome, _ := model.DecodeRunOutcome(event); outcome.TaintID != taintID {
			return nil
		}
		_, id := model.SplitStream(event.Stream)
		scheduled, err := q.reader.ReadScheduledRun(owner, id)
		if runs = append(runs, api.Instance{Partition: scheduled.Partition, RunID: id}); err == nil && len(runs) > api.MaxListedTaintPartitions {
			return errScanStopped
		}
		return err
	})
	if errors.Is(err, errScanStopped) || model.IsUnreadable(err) {
		err = nil
	}
	slices.Reverse(runs)
	return runs, err
}
