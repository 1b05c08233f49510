package model

import (
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// maxLostOutputRuns bounds the runs of one Target that cause a rebuild of their inputs, in case each new output is lost too.
const maxLostOutputRuns = 3

// ReadOutputWorkers returns the RunScheduled.OutputWorkers for a run of realm.
func (r Reader) ReadOutputWorkers(realm string, inputs []Input) (map[string]string, error) {
	workers := make(map[string]string)
	for _, input := range inputs {
		if input.Output == nil || input.Output.SizeBytes <= api.MaxOutputBytes || input.Output.IsChunked() || partition.Realm(input.Partition) != realm {
			continue
		}
		producer, err := r.ReadScheduledRun(realm, input.RunID)
		if err != nil {
			return nil, err
		}
		workers[input.Partition] = producer.Worker
	}
	return workers, nil
}

// recordLostOutputs sets target.LostInputs, and reports whether the failure of run has one.
//
// A local output is lost if its realm lacks a chunk. One in an output directory is lost if the worker that wrote it lacks it, or if that worker is
// gone and another lacks it. Otherwise the two workers may not share their directory, which no rebuild would repair.
func (s *State) recordLostOutputs(target *Target, run *Run, outcome RunOutcome) (found bool) {
	target.LostInputs = nil
	if len(outcome.AbsentInputs)+len(outcome.LostInputs) == 0 || target.LostOutputRunCount >= maxLostOutputRuns {
		return false
	}
	for _, input := range run.Inputs {
		name, isLocalFile := run.OutputWorkers[input.Partition]
		producer := s.Workers[name]
		lacksChunk := partition.Realm(input.Partition) == s.Realm && slices.Contains(outcome.LostInputs, input.Partition)
		if lacksChunk || isLocalFile && slices.Contains(outcome.AbsentInputs, input.Partition) && (name == run.Worker || producer == nil || producer.State != api.WorkerReady) {
			target.LostInputs = append(target.LostInputs, input.Instance)
		}
	}
	if len(target.LostInputs) > 0 {
		target.LostOutputRunCount++
	}
	return len(target.LostInputs) > 0
}
