package scheduler

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// maxPollArrivalChecks bounds the partitions of each kind that one poll examines.
const maxPollArrivalChecks = 1024

var arrivalKey = model.Key{Kind: model.KindStale, Name: "arrivals"}

// newArrivalKey names the reads for the inputs of the partition name.
func newArrivalKey(name string) model.Key { return model.Key{Kind: model.KindConsumer, Name: name} }

// arrivalWatcher selects the partitions that may have gained an input. It polls, because no event of this realm says
// that another's partition is built. It is derived from the records: a scan of them fills it in each epoch.
type arrivalWatcher struct {
	isPollDue bool
	// changePosition is that of the State at the last change of the jobs or the realms.
	changePosition api.Position
	// unscanned has the jobs whose partitions the scan has yet to list.
	unscanned []staleCheck
	// candidates may lack an input, and resumptions is the remainder of a pass over model.State.Resumptions.
	candidates  keyQueue
	resumptions []string
	// resumed has the partitions whose pending reads have ended. They are examined without waiting for the next pass.
	resumed keyQueue
	// repetitionCounts has the open repetitions by backfill, for one round. It is nil until one is due.
	repetitionCounts map[string]int
}

// mayLackInputs reports whether a run of job can succeed without an input that exists later.
func mayLackInputs(job *model.Job) bool {
	return job != nil && (len(job.Info.OptionalInputs) > 0 || job.Spec.HasRealmPattern())
}

// restartArrivalScan is called after a change of the jobs or of the retired realms.
func (s *rebuildScheduler) restartArrivalScan() {
	s.arrivals.changePosition = s.state.Position
	s.arrivals.unscanned = nil
	for _, job := range s.state.ActiveJobs() {
		if len(job.Info.OptionalInputs) > 0 || len(s.lineage.retirements.undone) > 0 && mayLackInputs(job) {
			s.arrivals.unscanned = append(s.arrivals.unscanned, staleCheck{job: job})
		}
	}
}

func (s *rebuildScheduler) watchArrivals() error {
	watcher := &s.arrivals
	if len(watcher.unscanned) > 0 {
		names, isComplete, err := s.listCheckedPartitions(&watcher.unscanned[0])
		if err != nil {
			return err
		}
		for _, name := range names {
			watcher.candidates.push(newPartitionKey(name))
		}
		if isComplete {
			watcher.unscanned = watcher.unscanned[1:]
		}
		s.hasBacklog = true
	}
	isPassDue := watcher.isPollDue && watcher.candidates.Len()+len(s.state.Resumptions) > 0
	if !isPassDue && watcher.resumed.Len() == 0 {
		return nil
	}
	s.lineage.refreshMirrors(0)
	decision := s.newDecision(arrivalKey)
	watcher.repetitionCounts = nil
	if isPassDue {
		watcher.isPollDue = false
		s.checkCandidates(decision.Batch)
		s.checkResumptions(decision.Batch)
	} else {
		s.checkResumedPartitions(decision.Batch)
	}
	s.addUnlessEmpty(decision)
	return nil
}

// checkCandidates keeps a candidate until its mark has committed. One that is unreadable now is examined in the next pass.
func (s *rebuildScheduler) checkCandidates(batch *model.Batch) {
	candidates := &s.arrivals.candidates
	s.lineage.Budget = maxRoundLineageReads
	for count := min(candidates.Len(), maxPollArrivalChecks); count > 0 && !batch.IsFull(); count-- {
		key := candidates.pop()
		lacksInput, err := s.checkCandidate(batch, key.Name)
		if err != nil || lacksInput {
			candidates.push(key)
		}
		if s.lineage.isExhausted(err) {
			return
		}
	}
}

func (s *rebuildScheduler) checkCandidate(batch *model.Batch, name string) (lacksInput bool, err error) {
	var verdict model.Verdict
	var runID string
	s.trackReads(newArrivalKey(name), func() { verdict, runID, err = s.lineage.FindArrival(name) })
	if err == nil && verdict.Staleness >= model.StaleLate && s.state.Targets[name] == nil {
		err = s.markStale(batch, name, model.PartitionStale{RunID: runID, Reason: verdict.Reason, Immediate: verdict.Staleness >= model.StaleDue})
	}
	return runID != "", err
}

// checkResumedPartitions leaves a partition with an error to the next pass.
func (s *rebuildScheduler) checkResumedPartitions(batch *model.Batch) {
	resumed := &s.arrivals.resumed
	s.lineage.Budget = maxRoundLineageReads
	for count := min(resumed.Len(), maxPollArrivalChecks); count > 0 && !batch.IsFull(); count-- {
		name := resumed.pop().Name
		var err error
		if s.state.Resumptions[name] != nil {
			err = s.checkResumption(batch, name)
		} else {
			_, err = s.checkCandidate(batch, name)
		}
		if s.lineage.isExhausted(err) {
			break
		}
	}
	s.hasBacklog = s.hasBacklog || resumed.Len() > 0
}

// checkResumptions repeats the wants that the cause of their failure would no longer fail.
func (s *rebuildScheduler) checkResumptions(batch *model.Batch) {
	watcher := &s.arrivals
	if len(watcher.resumptions) == 0 {
		watcher.resumptions = slices.Sorted(maps.Keys(s.state.Resumptions))
	}
	s.lineage.Budget = maxRoundLineageReads
	for count := 0; count < maxPollArrivalChecks && len(watcher.resumptions) > 0 && !batch.IsFull(); count++ {
		if s.lineage.isExhausted(s.checkResumption(batch, watcher.resumptions[0])) {
			return
		}
		watcher.resumptions = watcher.resumptions[1:]
	}
}

func (s *rebuildScheduler) checkResumption(batch *model.Batch, name string) (err error) {
	resumption := s.state.Resumptions[name]
	if resumption == nil || s.state.Targets[name] != nil {
		return nil
	}
	var isDue bool
	s.trackReads(newArrivalKey(name), func() { isDue, err = s.isResumptionDue(resumption) })
	if isDue && s.reserveRepetition(batch, resumption.ResumptionCause) {
		createRebuildWant(batch, s.generateID(), resumption.NewWant(name, resumption.Tick))
	}
	return err
}

// reserveRepetition reports whether the limits of cause allow a further want in batch, and counts it. Otherwise a later pass creates it.
func (s *rebuildScheduler) reserveRepetition(batch *model.Batch, cause model.ResumptionCause) bool {
	wantLimit := model.MaxOpenWants
	if cause.Background {
		wantLimit /= 2
	}
	if s.countOpenFor(model.KindWant, cause.BackfillID)+batch.CountRequests(model.KindWant) >= wantLimit {
		return false
	} else if cause.BackfillID == "" {
		return true
	}
	watcher := &s.arrivals
	if watcher.repetitionCounts == nil {
		watcher.repetitionCounts = make(map[string]int)
		for _, want := range s.state.Wants {
			if want.Source == model.SourceResume {
				watcher.repetitionCounts[want.ConsumerBackfillID]++
			}
		}
	}
	if watcher.repetitionCounts[cause.BackfillID] >= cmp.Or(cause.MaxActive, defaultBackfillMaxActive) {
		return false
	}
	watcher.repetitionCounts[cause.BackfillID]++
	return true
}

func (s *rebuildScheduler) isResumptionDue(resumption *model.Resumption) (bool, error) {
	if hasChanged := resumption.Position <= s.arrivals.changePosition; len(resumption.Inputs) == 0 || resumption.EndsCycle && hasChanged {
		return hasChanged, nil
	}
	status, err := s.lineage.EvaluatePartition(resumption.Inputs[0])
	return err == nil && status.IsUsable() && status.Staleness < model.StaleDue && status.Head.State == api.PartitionBuilt, err
}
