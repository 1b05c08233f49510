// Package jobspec validates job definitions and evaluates their patterns,
// inputs and schedules.
package jobspec

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

const (
	defaultMaxAttempts  = 3
	defaultRetryBackoff = time.Second
	// maxDoubledBackoff is the delay at which a retry backoff stops doubling.
	maxDoubledBackoff = 15 * time.Minute
)

// Spec is a valid job definition. It is immutable.
type Spec struct {
	api.Job
	Pattern *partition.Pattern
	// Ticks is nil if the job has no schedule.
	Ticks *Ticks
}

// FieldError says which key of a definition is invalid.
type FieldError struct {
	Job string
	// Key is a path such as "schedule.cron" or "inputs.1".
	Key   string
	Cause string
}

func (e *FieldError) Error() string { return fmt.Sprintf("job %.100q: %s: %s", e.Job, e.Key, e.Cause) }

// AppliesTo reports whether realm runs the job when publisher has published it.
func (s *Spec) AppliesTo(publisher, realm string) bool {
	return api.MatchRealm(s.resolveRealms(publisher), realm)
}

func (s *Spec) resolveRealms(publisher string) []string {
	if len(s.Realms) == 0 {
		return []string{publisher}
	}
	return s.Realms
}

// CheckOverlap returns a *FieldError if one partition would match both jobs
// when publisher has published them.
func (s *Spec) CheckOverlap(other *Spec, publisher string) error {
	if !s.Pattern.Overlaps(other.Pattern) {
		return nil
	}
	for _, glob := range s.resolveRealms(publisher) {
		for _, otherGlob := range other.resolveRealms(publisher) {
			if partition.GlobsOverlap(glob, otherGlob) {
				return &FieldError{s.Name, "partition", fmt.Sprintf("pattern %q overlaps pattern %q of job %q", s.Partition, other.Partition, other.Name)}
			}
		}
	}
	return nil
}

// CompileNext compiles job, and checks it against the earlier jobs of the same file or request.
func CompileNext(job api.Job, earlier []*Spec, publisher string) (*Spec, error) {
	spec, err := Compile(job)
	if err != nil {
		return nil, err
	}
	if len(earlier) >= MaxJobCount {
		return nil, &FieldError{job.Name, "name", fmt.Sprintf("a realm publishes at most %d jobs", MaxJobCount)}
	}
	for _, other := range earlier {
		if other.Name == job.Name {
			return nil, &FieldError{job.Name, "name", "the name is used twice"}
		}
		if err := spec.CheckOverlap(other, publisher); err != nil {
			return nil, err
		}
	}
	return spec, nil
}

// ExpandInputs returns the declared inputs of the partition of realm that has the given variable values.
func (s *Spec) ExpandInputs(realm string, values map[string]string) ([]string, error) {
	var inputs []string
	for _, template := range s.Inputs {
		names, err := parseInput(template, realm, values)
		if err != nil {
			return nil, err
		}
		for index := range names.Len() {
			inputs = append(inputs, names.At(index))
		}
		if len(inputs) > api.MaxRunInputs {
			return nil, api.Errorf(api.CodeInvalidArgument, "the job has more than %d inputs", api.MaxRunInputs)
		}
	}
	return inputs, nil
}

func parseInput(template, realm string, values map[string]string) (partition.Range, error) {
	text, err := partition.Substitute(template, values)
	if err != nil {
		return partition.Range{}, api.AsError(err, api.CodeInvalidArgument)
	}
	text, isRemote := strings.CutPrefix(text, "@")
	if !isRemote {
		text = realm + "/" + text
	}
	return partition.ParseRange(text, api.MaxRunInputs)
}

// ComputeRetryDelay returns the delay after the failure of attempt, or false if it is the last one.
func ComputeRetryDelay(job *api.Job, attempt int) (delay time.Duration, retries bool) {
	delay = cmp.Or(time.Duration(job.RetryBackoff), defaultRetryBackoff)
	for count := 1; count < attempt && 0 < delay && delay < maxDoubledBackoff; count++ {
		delay = min(2*delay, maxDoubledBackoff)
	}
	return delay, attempt < cmp.Or(job.MaxAttempts, defaultMaxAttempts)
}
