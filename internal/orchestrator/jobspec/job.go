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

// MaxFormatV2Inputs is api.MaxRunInputs at format version 2.
const MaxFormatV2Inputs = 2_000

// Spec is a valid job definition. It is immutable.
type Spec struct {
	api.Job
	Pattern *partition.Pattern
	// Ticks is nil if the job has no schedule.
	Ticks   *Ticks
	Sources []*Source
	// canaryRealms, unless it is empty, limits the realms that run the job.
	canaryRealms []string
	// clock has the zone of the job's partitions. scale is nil unless the job declares its time.
	clock localClock
	scale *timeScale
	// getTimes caches the result of convertTimes. It must not be called before Ticks is set.
	getTimes func() jobTimes
	// inputCount is that of a sample partition, with one realm for each pattern.
	inputCount int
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
	return api.MatchRealm(s.resolveRealms(publisher), realm) && (len(s.canaryRealms) == 0 || api.MatchRealm(s.canaryRealms, realm))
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

// CompileNext compiles a new definition, and checks it against the earlier jobs of the same file or request.
func CompileNext(job api.Job, earlier []*Spec, publisher string) (*Spec, error) {
	spec, err := Compile(job)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(spec.checkTimeIsKnown(), spec.checkSourcesAreTracked()); err != nil {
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

// TimeZone returns the time zone of the job's partitions, or "" if it is nil or has neither a time nor a schedule.
func (s *Spec) TimeZone() string {
	if s == nil || s.Time == nil && s.Schedule == nil {
		return ""
	}
	return s.clock.location.String()
}

// NeedsFormatV3 reports whether a realm of format version 2 would misread the definition.
// Such a realm ignores Secrets, and its workers give every variable of --pass-env to every job.
func (s *Spec) NeedsFormatV3() bool {
	return s.Time != nil || s.inputCount > MaxFormatV2Inputs || slices.ContainsFunc(s.Job.Sources, func(source api.JobSource) bool {
		return strings.HasPrefix(source.StreamPrefix, "@")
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

// maxCanaryRealms bounds the patterns of a canary.
const maxCanaryRealms = 100

// ValidateCanaryRealms checks the realm patterns of a canary.
func ValidateCanaryRealms(patterns []string) error {
	if len(patterns) > maxCanaryRealms {
		return api.Errorf(api.CodeInvalidArgument, "canary_realms has %d patterns; the limit is %d", len(patterns), maxCanaryRealms)
	}
	for _, pattern := range patterns {
		if err := validateRealmGlob(pattern); err != nil {
			return api.Errorf(api.CodeInvalidArgument, "canary_realms: %s", api.AsError(err, api.CodeInvalidArgument).Message)
		}
	}
	return nil
}

// CompileCanary is Compile for a definition that applies only to those of its realms that match canaryRealms, unless that is empty.
func CompileCanary(job api.Job, canaryRealms []string) (*Spec, error) {
	spec, err := Compile(job)
	if err := cmp.Or(err, ValidateCanaryRealms(canaryRealms)); err != nil {
		return nil, err
	}
	spec.canaryRealms = canaryRealms
	return spec, nil
}
