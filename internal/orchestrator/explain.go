package orchestrator

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

const maxBlockerCount = 200

// diagnosis is what the scheduler of a partition's realm would find. For
// another realm it lacks what only that realm's State has: retry times, slot use and open taints.
type diagnosis struct {
	model.Resolution
	retryAt time.Time
	// isFiltered is true if the realm exports too little for more than Head.
	isFiltered bool
	// revokedWait says which revoked run the partition waits for, if any.
	revokedWait string
	// deferredFailure is that of the partition's target.
	deferredFailure *model.DeferredFailure
	// currencyWait says which invalid or stale instance the partition waits for. staleInputs are those among its inputs.
	currencyWait string
	staleInputs  []string
	// awaitsRun is true if the target has a want that needs a further run.
	awaitsRun bool
}

// diagnosePartition takes the inputs from readInput. With needsRun, it resolves them although the partition may be built.
func (q *query) diagnosePartition(name string, readInput model.HeadReader, needsRun bool) (result diagnosis, err error) {
	var jobs, definedJobs model.JobSet
	var discoveredInputs []string
	if partition.Realm(name) != q.config.Realm {
		result.Head, err = q.readCachedHead(name)
		if err == nil {
			result.isFiltered, err = q.isFiltered(partition.Realm(name))
		} else if model.IsNotExported(err) {
			result.isFiltered, err = true, nil
		}
		if err != nil || result.isFiltered {
			return result, err
		}
		discoveredInputs = result.Head.DiscoveredInputs
	}
	err = q.withState(partition.Realm(name), func(state *model.State) {
		jobs, definedJobs = state.ActiveJobs(), state.DefinedJobs()
		if target := state.Targets[name]; target != nil {
			discoveredInputs, result.retryAt, result.deferredFailure = state.ListDiscoveredInputs(target), target.RetryAt, target.DeferredFailure
			result.awaitsRun = target.DeferredFailure == nil
		}
		if run := state.FindRevokedRun(name); run != nil {
			result.revokedWait = fmt.Sprintf("run %s has ended, but its job may still be running; the next run starts once worker %s confirms its exit or the lease of %s elapses",
				run.ID, run.Worker, run.LeaseTimeout)
		}
	})
	if err != nil {
		return result, err
	}
	result.Head, err = q.readCachedHead(name)
	if err != nil || result.Head.State == api.PartitionBuilt && !needsRun {
		return result, err
	}
	readHead, matchRealms := readInput, q.matchRealms
	if owner := partition.Realm(name); owner != q.config.Realm {
		readHead = ignoreUnknownRealms(readInput)
		matchRealms = func(pattern string) ([]string, error) { return q.reader.MatchDeclaredRealms(owner, pattern) }
	}
	evaluator, err := q.loadEvaluator(q.config.Realm)
	if err != nil {
		return result, err
	}
	result.Resolution, err = jobs.ResolveRun(readHead, name, result.Head, discoveredInputs, evaluator.NewJobFinder(partition.Realm(name), definedJobs), matchRealms)
	q.cost += (len(result.Inputs) + len(result.Missing)) / inputsPerRead
	return result, err
}

// ignoreUnknownRealms returns a missing partition if its realm is not mirrored here, because the realm that reads it has other mirrors.
func ignoreUnknownRealms(readHead model.HeadReader) model.HeadReader {
	return func(name string) (model.PartitionHead, error) {
		head, err := readHead(name)
		if api.CodeOf(err) == api.CodeUnknownRealm {
			return model.PartitionHead{State: api.PartitionMissing}, nil
		}
		return head, err
	}
}

func (q *query) matchRealms(pattern string) ([]string, error) {
	topology, err := q.readTopology()
	if err != nil {
		return nil, err
	}
	return topology.MatchRealms(q.config.Realm, pattern)
}

// explanation collects blockers depth first.
type explanation struct {
	*query
	blockers []api.Blocker
	visited  map[string]bool
}

// ExplainWant implements api.Builds.
func (o *Orchestrator) ExplainWant(ctx context.Context, request api.GetRequest) (api.WantExplanation, error) {
	e := explanation{query: o.newQuery(ctx), blockers: []api.Blocker{}, visited: make(map[string]bool)}
	if isOperation, err := wantOperations.isOperation(e.query, request.ID); err != nil {
		return api.WantExplanation{}, err
	} else if isOperation {
		return e.explainOperation(request)
	}
	want, err := getItem(e.query, describeWant, request)
	if err == nil {
		err = e.explainWant(want, 0)
	}
	if err == nil {
		err = e.explainClock(want)
	}
	blockers, isTruncated := truncateList(e.blockers, maxBlockerCount)
	return api.WantExplanation{Want: want, Blockers: blockers, BlockersTruncated: isTruncated}, err
}

func (e *explanation) explainWant(want api.Want, depth int) (err error) {
	blocker := api.Blocker{Partition: want.Partition, Depth: depth, RunID: want.RunID}
	switch {
	case want.PendingDelivery:
		blocker.Kind = api.BlockerDelivery
		blocker.Message, err = e.describeDelivery(want)
	case want.State == api.WantFailed:
		blocker.Message = want.Message
		blocker.Kind, err = e.classifyFailure(want)
		if want.RunID != "" {
			blocker.Message += fmt.Sprintf("; see `realmlog run logs %s`", want.RunID)
		}
	case want.State.IsTerminal():
		return nil
	default:
		return e.explainPartition(want.Partition, depth)
	}
	e.blockers = append(e.blockers, blocker)
	return err
}

func (e *explanation) classifyFailure(want api.Want) (api.BlockerKind, error) {
	stored, err := e.reader.ReadWant(want.Realm, want.ID)
	if stored != nil && stored.Outcome != nil && stored.Outcome.FailureKind == model.FailureNoJob && stored.Outcome.FailedInput == "" {
		return api.BlockerNoJob, nil
	}
	return api.BlockerFailure, err
}

func (e *explanation) explainPartition(name string, depth int) error {
	diagnosis, err := e.diagnoseCurrency(name)
	if api.CodeOf(err) == api.CodeUnknownRealm {
		message := fmt.Sprintf("its state is unknown, because realm %s does not mirror realm %s; run `realmlog want why` in the realm that reads it", e.config.Realm, partition.Realm(name))
		e.blockers, e.visited[name] = append(e.blockers, api.Blocker{Kind: api.BlockerScheduler, Partition: name, Depth: depth, Message: message}), true
		return nil
	} else if err != nil {
		return err
	}
	blocker := api.Blocker{Partition: name, Depth: depth}
	if diagnosis.Head.State == api.PartitionBuilding || diagnosis.Head.State == api.PartitionFailed {
		blocker.RunID = diagnosis.Head.RunID
	}
	if blocker.Message, err = e.describeBacklogWait(name); blocker.Message != "" || err != nil {
		blocker.Kind = api.BlockerDelivery
		e.blockers, e.visited[name] = append(e.blockers, blocker), true
		return err
	}
	blocker.Kind, blocker.Message, err = e.classifyBlocker(name, diagnosis)
	if err == nil {
		blocker.Message, err = e.addLastContact(blocker.Message, name)
	}
	e.blockers, e.visited[name] = append(e.blockers, blocker), true
	for _, input := range slices.Concat(diagnosis.Missing, diagnosis.staleInputs) {
		if err == nil && !e.visited[input] && len(e.blockers) <= maxBlockerCount {
			err = e.explainInput(input, depth+1)
		}
	}
	return err
}

func (e *explanation) explainInput(input string, depth int) error {
	var wantID string
	err := e.withState(e.config.Realm, func(state *model.State) {
		for _, want := range state.InputWants(input) {
			wantID = want.ID
		}
	})
	if err != nil {
		return err
	}
	if wantID == "" || partition.Realm(input) == e.config.Realm {
		return e.explainPartition(input, depth)
	}
	want, _, err := describeWant(e.query, e.config.Realm, wantID)
	if err != nil {
		return err
	}
	return e.explainWant(want, depth)
}

// diagnoseCurrency is diagnosePartition with the results of the model.Evaluator.
func (e *explanation) diagnoseCurrency(name string) (diagnosis, error) {
	evaluator, err := e.loadEvaluator(partition.Realm(name))
	if err != nil {
		return diagnosis{}, err
	}
	status, err := evaluator.EvaluatePartition(name)
	if err != nil && !model.IsNotExported(err) {
		return diagnosis{}, err
	}
	result, err := e.diagnosePartition(name, evaluator.ReadUsableInstance, status.IsUsable() && status.Staleness >= model.StaleLate)
	if err != nil || result.Head.State == api.PartitionBuilding {
		return result, err
	}
	result.currencyWait = evaluator.DescribeOpenTaint(name)
	if status.HasInstance() && status.IsInvalid {
		result.currencyWait = status.Reason
	}
	if status.IsUsable() && status.HasUnmirroredInput {
		result.currencyWait = cmp.Or(result.currencyWait, fmt.Sprintf("the mirrors of the realms %q have yet to receive a part of its lineage", status.HiddenRealms))
	}
	verdict := status.Verdict
	for _, name := range slices.Concat(result.Missing, listPartitions(result.Inputs)) {
		input, err := evaluator.EvaluatePartition(name)
		switch {
		case err != nil && !model.IsUnreadable(err):
			return result, err
		case input.HasInstance() && input.IsInvalid:
			result.currencyWait = cmp.Or(result.currencyWait, fmt.Sprintf("its input %s is invalid, and %s", name, input.Reason))
		case input.HasInstance() && input.Staleness >= model.StaleLate:
			result.staleInputs = append(result.staleInputs, name)
		}
		verdict.HiddenRealms = slices.Concat(verdict.HiddenRealms, input.HiddenRealms)
	}
	if realm, _ := evaluator.FindUnconfirmedTaint(verdict); realm != "" && len(result.Missing) == 0 {
		result.currencyWait = cmp.Or(result.currencyWait, fmt.Sprintf("realm %s has yet to apply a taint that may reach it; see `realmlog taint list`", realm))
	}
	return result, nil
}

func listPartitions(inputs []model.Input) (names []string) {
	for _, input := range inputs {
		names = append(names, input.Partition)
	}
	return names
}

func (e *explanation) classifyBlocker(name string, d diagnosis) (kind api.BlockerKind, message string, err error) {
	switch isRemote := partition.Realm(name) != e.config.Realm; {
	case d.currencyWait != "":
		return api.BlockerScheduler, d.currencyWait, nil
	case len(d.staleInputs) > 0 && len(d.Missing) == 0:
		return api.BlockerInput, fmt.Sprintf("%d of %d inputs are stale; the first is %s", len(d.staleInputs), len(d.Inputs), d.staleInputs[0]), nil
	case d.Head.State == api.PartitionBuilt && d.Job == nil:
		return api.BlockerScheduler, "it is built, and the scheduler has not recorded that yet", nil
	case d.revokedWait != "":
		return api.BlockerRunning, d.revokedWait, nil
	case d.isFiltered && d.Head.State == api.PartitionBuilding:
		return api.BlockerRunning, fmt.Sprintf("run %s is building it", d.Head.RunID), nil
	case d.isFiltered:
		return api.BlockerScheduler, fmt.Sprintf("realm %s has not built it and does not export the cause; run `realmlog want why` there", partition.Realm(name)), nil
	case d.Head.State == api.PartitionBuilding:
		run, _, err := describeRun(e.query, partition.Realm(name), d.Head.RunID)
		return api.BlockerRunning, describeLiveRun(run), err
	case d.Job == nil:
		return api.BlockerNoJob, d.Failure, nil
	case d.Failure != "":
		return api.BlockerFailure, d.Failure, nil
	case len(d.Missing) > 0:
		return api.BlockerInput, fmt.Sprintf("%d of %d inputs are not built; the first is %s", len(d.Missing), len(d.Missing)+len(d.Inputs), d.Missing[0]), nil
	case d.deferredFailure != nil:
		return api.BlockerRetry, fmt.Sprintf("run %s failed: %s; it is repeated if the job's other runs show that worker %s is at fault",
			d.Head.RunID, d.Head.Message, d.deferredFailure.Worker), nil
	case d.retryAt.After(e.config.Now()):
		return api.BlockerRetry, fmt.Sprintf("run %s failed: %s; the next attempt is at %s", d.Head.RunID, d.Head.Message, d.retryAt.Format(time.RFC3339)), nil
	case isRemote && d.Head.State == api.PartitionFailed:
		return api.BlockerRetry, fmt.Sprintf("run %s failed: %s; the next attempt has not started", d.Head.RunID, d.Head.Message), nil
	}
	if message := e.describeOutputWait(name, d.Inputs); message != "" {
		return api.BlockerDelivery, message, nil
	}
	err = e.withState(partition.Realm(name), func(state *model.State) {
		var isBackground bool
		var failures model.FailureHistory
		if target := state.Targets[name]; target != nil {
			isBackground = !slices.ContainsFunc(target.Wants, func(want *model.Want) bool { return !want.ComputeRank(0).Background })
			failures = target.Failures
		}
		_, kind = state.NewCapacity().SelectWorker(d.Job, isBackground, failures)
	})
	kind, message = e.describeCapacity(name, kind, d.Job.Info)
	return kind, message, err
}

func describeLiveRun(run api.Run) string {
	if run.StartedAt.IsZero() {
		return fmt.Sprintf("worker %s has not started run %s, which it was given at %s", run.Worker, run.ID, run.ScheduledAt.Format(time.RFC3339))
	}
	return fmt.Sprintf("run %s has been live on worker %s since %s, and last renewed its lease at %s",
		run.ID, run.Worker, run.StartedAt.Format(time.RFC3339), cmp.Or(run.LastHeartbeatAt, run.StartedAt).Format(time.RFC3339))
}

func (e *explanation) describeCapacity(name string, kind api.BlockerKind, job api.JobInfo) (api.BlockerKind, string) {
	switch {
	case kind == api.BlockerWorker && len(job.Labels) > 0:
		return kind, fmt.Sprintf("no ready worker has the labels %q of job %s; see `realmlog worker list`", job.Labels, job.Name)
	case kind == api.BlockerWorker:
		return kind, "no worker is ready, so there is no slot; see `realmlog worker list`"
	case kind == api.BlockerConcurrency:
		return kind, fmt.Sprintf("job %s has no free slot within its max_concurrency of %d", job.Name, job.MaxConcurrency)
	case kind == api.BlockerSlot || partition.Realm(name) != e.config.Realm:
		return api.BlockerSlot, fmt.Sprintf("it needs a free slot for job %s", job.Name)
	}
	return api.BlockerScheduler, "it is ready, and the scheduler has not assigned a slot yet"
}
