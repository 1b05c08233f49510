package builds

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// want is a want as one realm has recorded it.
type want struct {
	id        string
	partition partitionName
	// request is nil unless a client has made it, here or in another realm.
	request *wantRequest
	// known and readable are what the recording realm knew and could read when the want, or its backfill, was created.
	known    snapshot
	readable map[partitionName]bool
	// knownByRealm has, for a client's want in its requester, what each realm knew at that time.
	knownByRealm map[string]snapshot
	// serial is that of the last fact of any realm at that time.
	serial    int
	createdAt time.Duration
	// endPosition is 0 while the want is open.
	endPosition api.Position
}

// wantRequest is a client's call of CreateWant.
type wantRequest struct {
	api.CreateWantRequest
	requester *realm
	// known is what requester knew at sentAt.
	known      snapshot
	sentAt     time.Duration
	isCanceled bool
	// outcome is set once the requester has recorded it.
	outcome *model.WantOutcome
}

func decodeEvent[Data any](r *realm, event api.Event) (data Data) {
	require.NoError(r.t, json.Unmarshal(event.Data, &data), event.Type)
	return data
}

// recordFact gives a fact the position at which the last append ends.
func (r *realm) recordFact(recorded fact) {
	r.factCount++
	recorded.serial, recorded.position = r.factCount, r.view().Position()
	r.history.facts = append(r.history.facts, recorded)
}

var publishedFactKinds = map[string]factKind{model.TypePartitionStale: factStalePublished, model.TypePartitionTainted: factTaintPublished}

// observeEvent records the fact in a committed event, and checks the decision in it, which was derived from planned.
func (r *realm) observeEvent(event api.Event, planned snapshot) {
	if !strings.HasPrefix(event.Stream, model.StreamPrefix(r.name)) {
		return
	}
	r.logEvent(event)
	switch kind, name := model.SplitStream(event.Stream); kind {
	case model.KindJob:
		r.observeJobEvent(event)
	case model.KindRun:
		r.observeRunEvent(name, event, planned)
	case model.KindWant:
		r.observeWantEvent(name, event)
	case model.KindTaint:
		r.observeTaintEvent(name, event)
	case model.KindBackfill:
		if event.Type == model.TypeBackfillCreated {
			r.backfills[name] = r.takeSnapshot()
		}
	case model.KindStale, model.KindPartition:
		if kind, isPublished := publishedFactKinds[event.Type]; isPublished {
			r.recordFact(fact{kind: kind, run: r.runs[decodeEvent[api.Instance](r, event).RunID]})
		}
	default:
	}
}

func (r *realm) findDefinition(defined api.Job) *job {
	found := r.definitions[formatDefinitionKey(defined)]
	require.NotNil(r.t, found, "no client has applied %+v", defined)
	return found
}

func (r *realm) observeJobEvent(event api.Event) {
	if !model.IsJobDefinition(event.Type) && event.Type != model.TypeJobImported && event.Type != model.TypeCanaryDefined {
		return
	}
	defined := decodeEvent[model.JobDefined](r, event)
	definition, revision := r.findDefinition(defined.Job), event.Version
	if event.Type == model.TypeJobImported {
		revision = decodeEvent[api.JobInfo](r, event).Version
	}
	r.logf("%s: has job %s with version %s, rebuild requested: %t", r.name, definition.name, definition.version(), defined.RebuildRequested)
	activated := fact{kind: factJobActivated, job: definition, jobRevision: revision, isRebuildRequested: defined.RebuildRequested}
	if event.Type == model.TypeCanaryDefined {
		activated.canarySite = defined.CanaryRealms[0]
	} else if event.Type == model.TypeJobImported && len(defined.CanaryRealms) > 0 {
		r.counts["imported_canaries"]++
		if defined.CanaryRealms[0] != r.name {
			r.reportViolation("foreign_canary", "job %s is a canary for %v", definition.name, defined.CanaryRealms)
		}
	}
	r.recordFact(activated)
}

func (r *realm) observeRunEvent(id string, event api.Event, planned snapshot) {
	if event.Type == model.TypeRunScheduled {
		r.observeScheduledRun(id, event, planned)
		return
	}
	state, isEnd := model.RunEndTypes.FindState(event.Type)
	if !isEnd {
		return
	}
	ended, outcome := r.runs[id], decodeEvent[model.RunOutcome](r, event)
	outcome.State = state
	r.counts["run/"+string(state)+"/"+outcome.Reason]++
	r.checkRunEnd(ended, outcome)
	// A run can end again after a restore, while a mirror still shows its first end.
	ended.hasFailed = ended.hasFailed || outcome.ConsumesAttempt()
	kind := factRunAborted
	if state == api.RunSucceeded {
		kind = factRunSucceeded
	} else if outcome.ConsumesAttempt() && ended.scheduled.Attempt >= ended.job.maxAttempts {
		kind = factRunFailed
	}
	r.recordFact(fact{kind: kind, run: ended})
	if e := r.executions[id]; e != nil {
		e.observeEnd()
	}
}

func (r *realm) observeScheduledRun(id string, event api.Event, planned snapshot) {
	scheduled := decodeEvent[model.RunScheduled](r, event)
	if r.isHeadquarters() && r.isActive(featurePlacedMirrors) {
		// A step that reads in the background sees at least what the mirrors had at its last want.
		atWant := planned.omitLostFacts(r.wants[scheduled.WantIDs[len(scheduled.WantIDs)-1]].known)
		atWant[r.name] = planned[r.name]
		planned = atWant
	}
	started := &run{
		id: id, partition: partitionName(scheduled.Partition), job: r.findDefinition(scheduled.Job.Job), scheduled: &scheduled,
		planned: planned, scheduledAt: r.WallTime(),
	}
	for _, used := range scheduled.Inputs {
		require.Contains(r.t, r.runs, used.RunID, "an input of run %s", id)
		started.inputs = append(started.inputs, r.runs[used.RunID])
	}
	for _, name := range scheduled.OmittedInputs {
		started.omitted = append(started.omitted, partitionName(name))
	}
	if previous := r.takeSnapshot().findLastRun(started.partition, factRunScheduled); previous != nil {
		previous.successors = append(previous.successors, started)
	}
	r.runs[id] = started
	r.logf("%s@%d RunScheduled %s attempt %d from %v without %v for %v",
		r.name, event.Position, started, scheduled.Attempt, started.inputs, started.omitted, scheduled.WantIDs)
	r.checkScheduledRun(started)
	r.recordFact(fact{kind: factRunScheduled, run: started})
	r.startExecution(started)
}

// trimImportPrefix returns the ID that a client has chosen, given that of a request in any realm.
func trimImportPrefix(id string) string {
	if _, original, isImported := model.SplitImportedID(id); isImported {
		return model.TrimReusePrefix(original)
	}
	return id
}

func (r *realm) observeWantEvent(id string, event api.Event) {
	if event.Type == model.TypeWantCreated {
		data := decodeEvent[model.WantCreated](r, event)
		created := &want{
			id: id, partition: partitionName(data.Partition), request: r.wantRequests[trimImportPrefix(id)],
			known: r.takeSnapshot(), readable: r.mapReadablePartitions(), serial: r.factCount, createdAt: r.Now(),
		}
		if created.request != nil && created.partition.realm() != r.name {
			// The owner may get a concurrent taint of this realm only later.
			created.known = created.request.known
		} else if data.BackfillID != "" {
			created.known = r.backfills[data.BackfillID]
		} else if data.Source != model.SourceUser && data.Source != model.SourceRemote {
			created.known = r.takePlanningSnapshot()
		}
		if created.request != nil && created.request.requester == r {
			created.knownByRealm = map[string]snapshot{}
			for _, other := range r.realms {
				created.knownByRealm[other.name] = other.takeSnapshot()
			}
		}
		r.wants[id] = created
		r.openWantCount++
		return
	}
	state, isEnd := model.WantEndTypes.FindState(event.Type)
	if !isEnd {
		return
	}
	ended, outcome := r.wants[id], decodeEvent[model.WantOutcome](r, event)
	outcome.State = state
	ended.endPosition = event.Position
	r.openWantCount--
	r.counts["want/"+string(state)]++
	if ended.request != nil && ended.request.requester == r {
		ended.request.outcome = &outcome
	}
	r.endedWants = append(r.endedWants, ended)
}

func (r *realm) observeTaintEvent(id string, event api.Event) {
	request := r.taintRequests[trimImportPrefix(id)]
	switch {
	case request == nil:
	case event.Type == model.TypeTaintCreated:
		name := partitionName(decodeEvent[model.TaintCreated](r, event).Partition)
		recorded := &taint{request: request, partition: name, known: r.takeSnapshot()}
		r.recordFact(fact{kind: factTaint, taint: recorded})
		if request.noRebuild {
			r.taintsWithoutRebuild = append(r.taintsWithoutRebuild, recorded)
		}
	case event.Type == model.TypeTaintApplied:
		created := snapshot{r.name: r.history.facts}.findLast(r.name, func(f *fact) bool { return f.taint != nil && f.taint.request == request })
		if created.taint.partition.realm() == r.name {
			r.recordFact(fact{kind: factTaintApplied, taint: created.taint})
			r.checkAppliedTaint(created.taint)
		}
	case event.Type == model.TypeTaintRefused:
		request.isRefused = true
	}
}

// mapReadablePartitions returns those whose records the realm can read. The export filter decides that.
func (r *realm) mapReadablePartitions() map[partitionName]bool {
	if r.isHeadquarters() {
		return nil
	}
	if position := r.mirrors[0].readPosition(); r.readable == nil || r.readablePosition != position {
		previous := r.readable
		r.readable, r.readablePosition = map[partitionName]bool{}, position
		for _, name := range r.partitions {
			if name.realm() == headquarters {
				_, err := r.view().ReadStream(api.ReadStreamRequest{Stream: model.PartitionStream(string(name)), Backward: true, Limit: 1})
				r.readable[name] = err == nil
				if err == nil && !previous[name] {
					r.lastExportTime = r.Now()
				}
			}
		}
	}
	return r.readable
}

// isInputNamed reports whether a site's copy of the last record of consumer names input.
func (r *realm) isInputNamed(consumer *run, input partitionName) bool {
	if consumer.partition.realm() == r.name || !r.mirrors[0].isFiltered {
		return true
	}
	if r.records[consumer] == nil {
		page, _ := r.view().ReadStream(api.ReadStreamRequest{Stream: model.PartitionStream(string(consumer.partition)), Limit: api.MaxPageEvents})
		for _, event := range page.Events {
			isLast := event.Type == model.TypePartitionBuilt || event.Type == model.TypePartitionFailed
			if isLast && bytes.Contains(event.Data, []byte(`"`+consumer.id+`"`)) {
				r.records[consumer] = slices.Clone(event.Data)
			}
		}
	}
	return bytes.Contains(r.records[consumer], []byte(input))
}
