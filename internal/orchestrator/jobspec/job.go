// Package jobspec validates job definitions and evaluates their patterns,
// inputs and schedules.
package jobspec

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"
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
	Ticks   *Ticks
	Sources []*Source
	// needsBoundSamples is true if a template is valid only for the values of samples.go.
	needsBoundSamples bool
	// remoteInputs is compiled at its first use.
	remoteInputs     []remoteInput
	remoteInputsOnce sync.Once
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

// TimeZone returns the time zone of the job's schedule, or "" if it has no schedule.
func (s *Spec) TimeZone() string {
	if s.Ticks == nil {
		return ""
	}
	return s.Ticks.location.String()
}

// HasZonedRange reports whether the job uses the range syntax for time zones, which needs format version 2.
func (s *Spec) HasZonedRange() bool {
	return s.Schedule != nil && partition.HasZone(s.Schedule.Partition) || slices.ContainsFunc(s.ListInputTemplates(), func(template string) bool {
		return partition.HasZone(strings.TrimPrefix(template, "@")) || strings.Contains(template, partition.OffsetVerb)
	})
}

// ComputeRetryDelay returns the delay after the failure of attempt, or false if it is the last one.
func ComputeRetryDelay(job *api.Job, attempt int) (delay time.Duration, retries bool) {
	delay = cmp.Or(time.Duration(job.RetryBackoff), defaultRetryBackoff)
	for count := 1; count < attempt && 0 < delay && delay < maxDoubledBackoff; count++ {
		delay = min(2*delay, maxDoubledBackoff)
	}
	return delay, attempt < cmp.Or(job.MaxAttempts, defaultMaxAttempts)
}
