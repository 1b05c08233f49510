package model

import (
	"maps"
	"slices"

	"github.com/kolvana/realmlog/internal/orchestrator/jobspec"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// A realm pattern in the inputs of a job can match more realms now than it did at the start of a run.

// hasComparablePattern reports whether trace, of the partition name, shows which realms the patterns of job have matched.
func (e *Evaluator) hasComparablePattern(name string, trace PartitionHead, job *Job) bool {
	// A worker of format version 2 records no inputs with a failure.
	hasUnknownInputs := trace.IsFinalFailure() && len(trace.Inputs) == 0
	return partition.Realm(name) == e.facts.Realm && !hasUnknownInputs && job.Spec.HasRealmPattern() && job.MatchesVersion(trace.CodeVersion)
}

// addReturnedRealms adds the staleness from an input that trace lacks because its realm was retired.
func (e *Evaluator) addReturnedRealms(verdict *Verdict, trace PartitionHead, job *Job, values map[string]string) error {
	undone, err := e.facts.ReadUndoneRetirements()
	// An instance from before a retirement lacks that realm only if it was not mirrored yet.
	realms := slices.DeleteFunc(slices.Sorted(maps.Keys(undone)), func(realm string) bool { return trace.Position <= undone[realm] })
	if err != nil || len(realms) == 0 {
		return err
	}
	isRecorded := indexInputs(trace, func(name string) string { return name })
	for _, template := range job.Spec.ListInputTemplates() {
		inputs, err := e.expandForRealms(template, job, values, realms)
		if err != nil {
			return err
		}
		if index := slices.IndexFunc(inputs, func(input string) bool { return !isRecorded[input] }); index >= 0 {
			verdict.addDirectStaleness(StaleDue, "run %s lacks the input %s, whose realm is no longer retired", trace.RunID, inputs[index])
			break
		}
	}
	return nil
}

// addNewRealms adds the staleness from an input that trace lacks because its realm was not mirrored.
// It causes no rebuild, because each new site would rebuild every earlier report.
func (e *Evaluator) addNewRealms(verdict *Verdict, trace PartitionHead, job *Job, values map[string]string) error {
	active, err := e.facts.ListActiveRealms()
	if err != nil {
		return err
	}
	hasRealm := indexInputs(trace, partition.Realm)
	added := slices.DeleteFunc(slices.Clone(active), func(realm string) bool { return hasRealm[realm] })
	for _, template := range job.Spec.ListInputTemplates() {
		lacked, err := e.expandForRealms(template, job, values, added)
		var expected []string
		if len(lacked) > 0 {
			expected, err = e.expandForRealms(template, job, values, slices.Sorted(maps.Keys(hasRealm)))
		}
		if err != nil {
			return err
		} else if len(expected) == 0 {
			continue
		}
		// A run has none of them if the job has gained template without a change of its version.
		isRecorded := indexInputs(trace, func(name string) string { return name })
		if slices.ContainsFunc(expected, func(input string) bool { return isRecorded[input] }) {
			verdict.addDirectStaleness(StaleVersion, "run %s lacks the input %s, whose realm was added later; taint the partition to include it", trace.RunID, lacked[0])
			break
		}
	}
	return nil
}

// indexInputs returns the set of the results of selectKey for the partitions that trace has read or omitted.
func indexInputs(trace PartitionHead, selectKey func(name string) string) map[string]bool {
	keys := make(map[string]bool, len(trace.Inputs)+len(trace.OmittedInputs))
	for _, input := range trace.Inputs {
		keys[selectKey(input.Partition)] = true
	}
	for _, omitted := range trace.OmittedInputs {
		keys[selectKey(omitted)] = true
	}
	return keys
}

// expandForRealms returns the inputs in the sorted realms that template names for the local partition of job with values.
func (e *Evaluator) expandForRealms(template string, job *Job, values map[string]string, realms []string) ([]string, error) {
	if len(realms) == 0 {
		return nil, nil
	}
	local := e.facts.Realm
	scope := jobspec.InputScope{Job: job.Spec, Realm: local, Values: values, FindJob: e.NewJobFinder(local, e.facts.DefinedJobs)}
	scope.MatchRealms = func(pattern string) ([]string, error) {
		return slices.Compact(slices.Sorted(slices.Values(selectMatchingRealms(local, realms, pattern)))), nil
	}
	inputs, err := scope.ExpandInputs([]string{template})
	if err != nil {
		return nil, ignoreUnreadable(err) // An invalid template would also fail the rebuild.
	}
	return slices.DeleteFunc(inputs, func(input string) bool {
		_, isSelected := slices.BinarySearch(realms, partition.Realm(input))
		return !isSelected
	}), nil
}
