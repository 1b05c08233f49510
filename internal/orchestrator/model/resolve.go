package model

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"regexp"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/jobspec"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

var shiftedTextSyntax = regexp.MustCompile(`[-+0-9]`)

// Resolution says what a partition needs in order to be built.
type Resolution struct {
	Head PartitionHead
	// The remaining fields are empty for a built partition. Job is also nil if no job matches.
	Job        *Job
	Parameters map[string]string
	// Inputs are built and Missing are not. Both are in name order.
	Inputs  []Input
	Missing []string
	// MissingOptional is the part of Missing that only optional_inputs names. The scheduler moves those to Omitted at their deadline.
	MissingOptional, Omitted []string
	// MissingPredecessors has, for a part of MissingOptional, the unbuilt partition of the same job that it is or needs.
	MissingPredecessors map[string]string
	// OptionalKeys has a Job.ComputeTemplateKey for each of MissingOptional that may lead back to the job through an unknown one.
	OptionalKeys map[string]string
	// Lost is the part of Missing whose record, if there was one, is in the lost prefix of a mirror.
	Lost []string
	// Required has the inputs that are not optional, in name order.
	Required []string
	// Failure says why the partition cannot be built.
	Failure     string
	FailureKind FailureKind
}

// DescribeMissingJob returns the message for a partition that no job matches.
func DescribeMissingJob(name string) string {
	return FormatMessage("no job matches partition %q; see `realmlog job list`", name)
}

// CheckUniqueMatch refuses a partition for which the variables of the job's pattern have no unique values.
func (j *Job) CheckUniqueMatch(name string) error {
	_, path := api.SplitStream(name)
	if err := j.Spec.CheckPath(path); err != nil {
		return api.Errorf(api.CodeInvalidArgument, "job %q: %v", j.Info.Name, err)
	}
	return nil
}

// HeadReader is Reader.ReadPartition, or returns the record of the instance that a run can use in place of the head.
type HeadReader func(name string) (PartitionHead, error)

// ResolveRun reads the heads of the declared inputs and of discoveredInputs for a run of the partition name, which has head
// and may be built. The declared inputs take their times from the jobs of findJob, and their realms from matchRealms.
func (jobs JobSet) ResolveRun(readHead HeadReader, name string, head PartitionHead, discoveredInputs []string, findJob jobspec.JobFinder, matchRealms func(pattern string) ([]string, error)) (resolution Resolution, err error) {
	resolution.Head = head
	resolution.Job, resolution.Parameters = jobs.FindJob(name)
	if resolution.Job == nil {
		resolution.Failure = DescribeMissingJob(name)
		resolution.FailureKind = FailureNoJob
		return resolution, nil
	}
	if err := resolution.Job.CheckUniqueMatch(name); err != nil {
		resolution.Failure = FormatMessage("%s", api.AsError(err, api.CodeInternal).Message)
		return resolution, nil
	}
	if resolution.Head.IsSealed {
		resolution.Failure = resolution.Head.Message
		return resolution, nil
	}
	err = resolution.resolveInputs(readHead, discoveredInputs, jobspec.InputScope{
		Job: resolution.Job.Spec, Realm: partition.Realm(name), Values: resolution.Parameters, FindJob: findJob, MatchRealms: matchRealms,
	})
	if code := api.CodeOf(err); code == api.CodeInvalidArgument || code == api.CodeUnknownRealm {
		resolution.Failure = FormatMessage("inputs of %s: %s", name, api.AsError(err, code).Message)
		resolution.FailureKind = FailureUnresolvedInputs
		return resolution, nil
	}
	return resolution, err
}

func (r *Resolution) resolveInputs(readHead HeadReader, discoveredInputs []string, scope jobspec.InputScope) error {
	if len(discoveredInputs) > api.MaxDiscoveredInputs {
		return api.Errorf(api.CodeInvalidArgument, "there are %d that its runs have reported; the limit is %d", len(discoveredInputs), api.MaxDiscoveredInputs)
	}
	required, err := scope.ExpandInputs(r.Job.Info.Inputs)
	if err != nil {
		return err
	}
	optional, err := scope.ExpandInputs(r.Job.Info.OptionalInputs)
	if err != nil {
		return err
	}
	r.Required = mergeNames(required, discoveredInputs)
	names := r.Required
	if len(optional) > 0 {
		names = mergeNames(names, optional)
	}
	err = r.readInputs(readHead, names)
	for _, input := range r.Missing {
		if _, isRequired := slices.BinarySearch(r.Required, input); !isRequired {
			r.MissingOptional = append(r.MissingOptional, input)
		}
	}
	if err == nil && len(r.MissingOptional) > 0 {
		err = r.findMissingPredecessors(readHead, scope)
	}
	return err
}

func (r *Resolution) findOptionalKeys(scope jobspec.InputScope, templates []string) error {
	r.OptionalKeys = make(map[string]string)
	for _, template := range templates {
		inputs, err := scope.ExpandInputs([]string{template})
		if err != nil {
			return err
		}
		key := r.Job.ComputeTemplateKey(template, r.Parameters)
		for _, input := range inputs {
			if _, isMissing := slices.BinarySearch(r.MissingOptional, input); isMissing {
				r.OptionalKeys[input] = key
			}
		}
	}
	return nil
}

// ComputeTemplateKey returns a digest of one of the job's templates that is equal in each realm that has this definition,
// and for all values that an offset can lead to: those differ only in their digits, and in the sign of a time zone.
// It includes the time of the definition, so that another realm cannot confirm a guess of its names.
func (j *Job) ComputeTemplateKey(template string, values map[string]string) string {
	fixedText := shiftedTextSyntax.ReplaceAll(Encode(values), nil)
	digest := sha256.Sum256(Encode([]any{j.Info.Realm, j.Info.Name, j.Info.UpdatedAt.UnixMicro(), template, fixedText}))
	return hex.EncodeToString(digest[:8])
}

func (r *Resolution) findMissingPredecessors(readHead HeadReader, scope jobspec.InputScope) error {
	predecessors, undecided, err := scope.FindPredecessors()
	if err == nil {
		err = r.findOptionalKeys(scope, undecided)
	}
	r.MissingPredecessors = make(map[string]string)
	for _, input := range r.MissingOptional {
		if predecessor := predecessors[input]; predecessor != "" && err == nil {
			var head PartitionHead
			if head, err = readHead(predecessor); head.State != api.PartitionBuilt {
				r.MissingPredecessors[input], err = predecessor, ignoreUnreadable(err)
			}
		}
	}
	return err
}

// ExcludeInputs makes the built optional inputs in names count as missing.
func (r *Resolution) ExcludeInputs(names []string) {
	r.Inputs = slices.DeleteFunc(r.Inputs, func(input Input) bool { return slices.Contains(names, input.Partition) })
	r.Missing, r.MissingOptional = mergeNames(r.Missing, names), mergeNames(r.MissingOptional, names)
}

// readInputs continues after a pending read, so that the reads of all inputs start at once.
func (r *Resolution) readInputs(readHead HeadReader, inputs []string) (pendingErr error) {
	if len(inputs) > api.MaxRunInputs {
		return api.Errorf(api.CodeInvalidArgument, "there are %d; the limit is %d", len(inputs), api.MaxRunInputs)
	}
	r.Inputs = slices.Grow(r.Inputs, len(inputs))
	for _, input := range inputs {
		if err := partition.Validate(input); err != nil {
			return err
		}
		head, err := readHead(input)
		switch {
		case IsLost(err):
			r.Missing, r.Lost = append(r.Missing, input), append(r.Lost, input)
		case IsNotExported(err):
			// A want makes the owner export it, or build it.
			r.Missing = append(r.Missing, input)
		case IsPending(err):
			pendingErr = err
		case err != nil:
			return cmp.Or(pendingErr, err)
		case head.State == api.PartitionBuilt:
			r.Inputs = append(r.Inputs, Input{
				Instance: api.Instance{Partition: input, RunID: head.RunID}, Version: head.Version, Output: head.Output, CodeVersion: head.CodeVersion, job: head.Job,
			})
		default:
			r.Missing = append(r.Missing, input)
		}
	}
	return pendingErr
}
