package model

import (
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// Resolution says what a partition needs in order to be built.
type Resolution struct {
	Head PartitionHead
	// The remaining fields are empty for a built partition. Job is also nil if no job matches.
	Job        *Job
	Parameters map[string]string
	// Inputs are built and Missing are not. Both are in name order.
	Inputs  []Input
	Missing []string
	// Failure says why the partition cannot be built.
	Failure string
}

// DescribeMissingJob returns the message for a partition that no job matches.
func DescribeMissingJob(name string) string {
	return FormatMessage("no job matches partition %q; see `realmlog job list`", name)
}

// Resolve reads the heads of a partition of the jobs' realm, of its declared
// inputs and of discoveredInputs.
func (jobs JobSet) Resolve(reader Reader, name string, discoveredInputs []string) (resolution Resolution, err error) {
	if resolution.Head, err = reader.ReadPartition(name); err != nil || resolution.Head.State == api.PartitionBuilt {
		return resolution, err
	}
	if resolution.Job, resolution.Parameters = jobs.FindJob(name); resolution.Job == nil {
		resolution.Failure = DescribeMissingJob(name)
		return resolution, nil
	}
	if resolution.Head.IsSealed {
		resolution.Failure = resolution.Head.Message
		return resolution, nil
	}
	inputs, err := resolution.Job.Spec.ExpandInputs(partition.Realm(name), resolution.Parameters)
	if err == nil {
		err = resolution.readInputs(reader, mergeNames(inputs, discoveredInputs))
	}
	if code := api.CodeOf(err); code == api.CodeInvalidArgument || code == api.CodeUnknownRealm {
		resolution.Failure = FormatMessage("inputs of %s: %s", name, api.AsError(err, code).Message)
		return resolution, nil
	}
	return resolution, err
}

func (r *Resolution) readInputs(reader Reader, inputs []string) error {
	if len(inputs) > api.MaxRunInputs {
		return api.Errorf(api.CodeInvalidArgument, "there are %d; the limit is %d", len(inputs), api.MaxRunInputs)
	}
	for _, input := range inputs {
		if err := partition.Validate(input); err != nil {
			return err
		}
		head, err := reader.ReadPartition(input)
		switch {
		case err != nil:
			return err
		case head.State == api.PartitionBuilt:
			r.Inputs = append(r.Inputs, Input{Instance: api.Instance{Partition: input, RunID: head.RunID}, Version: head.Version, Output: head.Output})
		default:
			r.Missing = append(r.Missing, input)
		}
	}
	return nil
}

// HasInput reports whether name is among Inputs.
func (r *Resolution) HasInput(name string) bool {
	return slices.ContainsFunc(r.Inputs, func(input Input) bool { return input.Partition == name })
}
