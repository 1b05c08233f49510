package scheduler

import (
	"maps"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/jobspec"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

var retirementScanKey = model.Key{Kind: model.KindStale, Name: "retirements"}

// retirementScan finds the instances that lack an input because a realm pattern did not match a realm whose
// retirement has been undone since. Its zero value starts from model.RetirementsListed. Repeating it has no further effect.
type retirementScan struct {
	// checks has the jobs that remain. It is nil until the first step has committed.
	checks     []staleCheck
	isComplete bool
}

// advanceRetirementScan records the realms that are retired, and examines one page of partitions for those that no longer are.
func (s *Scheduler) advanceRetirementScan() error {
	stream := model.NameRetirementStream(s.state.Realm)
	listed, _, err := model.ReadLatest[model.RetirementsListed](s.environment.Reader, stream, model.TypeRetirementsListed)
	if model.IgnoreLost(err) != nil {
		return err
	}
	positions, err := s.addRetirements(listed.Positions)
	if err != nil {
		return err
	}
	undone := maps.Clone(positions)
	maps.DeleteFunc(undone, func(realm string, _ api.Position) bool {
		mirror, isMirrored := s.topology.Statuses[realm]
		return !isMirrored || mirror.Retired
	})
	decision, next := s.newDecision(retirementScanKey), retirementScan{}
	if len(undone) > 0 {
		if next.checks, err = s.checkNextPage(decision.Batch, undone); err != nil {
			return err
		}
	}
	if next.isComplete = len(next.checks) == 0; next.isComplete {
		maps.DeleteFunc(positions, func(realm string, _ api.Position) bool { return undone[realm] > 0 })
	}
	if !maps.Equal(positions, listed.Positions) {
		decision.Add(stream, api.AnyVersion, model.TypeRetirementsListed, model.RetirementsListed{Positions: positions})
	}
	decision.onCommit = func() { s.retirementScan = next }
	if !s.addUnlessEmpty(decision) {
		s.retirementScan = next
	}
	s.hasBacklog = s.hasBacklog || !next.isComplete
	return nil
}

// addRetirements returns a copy of listed that also has each retired realm.
func (s *Scheduler) addRetirements(listed map[string]api.Position) (positions map[string]api.Position, err error) {
	positions = make(map[string]api.Position)
	maps.Copy(positions, listed)
	for _, realm := range s.topology.Mirrored {
		if err == nil && s.topology.Statuses[realm].Retired && positions[realm] == 0 {
			positions[realm], err = s.environment.Reader.FindRetirementPosition(s.state.Realm, realm, s.state.Position)
		}
	}
	return positions, err
}

// checkNextPage returns the checks that remain once batch has committed.
func (s *Scheduler) checkNextPage(batch *model.Batch, undone map[string]api.Position) ([]staleCheck, error) {
	checks := slices.Clone(s.retirementScan.checks)
	for _, job := range s.state.ActiveJobs() {
		if s.retirementScan.checks == nil && job.Spec.HasRealmPattern() {
			checks = append(checks, staleCheck{job: job})
		}
	}
	if len(checks) == 0 {
		return nil, nil
	}
	names, isComplete, err := s.listCheckedPartitions(&checks[0])
	for index := 0; err == nil && index < len(names); index++ {
		err = s.checkUnmatchedInputs(batch, names[index], undone)
	}
	if isComplete {
		checks = checks[1:]
	}
	return checks, err
}

// checkUnmatchedInputs marks the instance or the live run of the partition name as stale if it lacks an input of a realm in undone.
func (s *Scheduler) checkUnmatchedInputs(batch *model.Batch, name string, undone map[string]api.Position) error {
	job, values := s.state.ActiveJobs().FindJob(name)
	if job == nil || !job.Spec.HasRealmPattern() {
		return nil
	}
	head, err := s.environment.Reader.ReadPartition(name)
	if err != nil || head.State != api.PartitionBuilt && head.State != api.PartitionBuilding {
		return model.IgnoreLost(err)
	}
	// An instance from before a retirement lacks that realm only if it was not mirrored yet.
	realms := slices.DeleteFunc(slices.Sorted(maps.Keys(undone)), func(realm string) bool {
		return head.State == api.PartitionBuilt && head.Position <= undone[realm]
	})
	if len(realms) == 0 {
		return nil
	}
	run, err := s.environment.Reader.ReadScheduledRun(s.state.Realm, head.RunID)
	if err != nil {
		return err
	}
	if run.Partition == "" {
		// Retention has deleted the run.
		run = model.RunScheduled{Job: job.Info, Parameters: values, OmittedInputs: head.OmittedInputs}
		for _, instance := range head.Inputs {
			run.Inputs = append(run.Inputs, model.Input{Instance: instance})
		}
	}
	input := run.FindUnmatchedInput(jobspec.InputScope{Realm: s.state.Realm, Values: run.Parameters, FindZone: s.state.DefinedJobs().FindZone, MatchRealms: s.matchRealms}, realms)
	if input == "" {
		return nil
	}
	reason := model.FormatMessage("run %s lacks the input %s, whose realm is no longer retired", head.RunID, input)
	return s.markStale(batch, name, model.PartitionStale{RunID: head.RunID, Reason: reason, Immediate: true})
}
