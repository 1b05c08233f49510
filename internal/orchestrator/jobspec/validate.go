package jobspec

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

const (
	// MaxJobCount bounds the jobs that one realm publishes.
	MaxJobCount = 250
	// maxJobBytes bounds the JSON of a definition, so that MaxJobCount of them fit in one append.
	maxJobBytes = 30 << 10
	maxPriority = 1_000_000
)

var (
	nameSyntax        = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)
	realmGlobSyntax   = regexp.MustCompile(`^[a-z0-9_*?\[\]^-]{1,100}$`)
	hashSyntax        = regexp.MustCompile(`^[0-9a-f]{64}$`)
	environmentSyntax = regexp.MustCompile(`^[A-Za-z_][A-Za-z0-9_]*$`)
)

// ValidateName checks the name of a job or worker. The error names field.
func ValidateName(field, name string) error {
	if len(name) > api.MaxBuildIDBytes || !nameSyntax.MatchString(name) {
		return api.Errorf(api.CodeInvalidArgument, "%s %.100q must match [A-Za-z0-9][A-Za-z0-9._-]* and have at most %d bytes", field, name, api.MaxBuildIDBytes)
	}
	return nil
}

// ValidatePriority checks the priority of a job, want or backfill.
func ValidatePriority(priority int) error {
	if priority < -maxPriority || priority > maxPriority {
		return api.Errorf(api.CodeInvalidArgument, "priority %d must be between %d and %d", priority, -maxPriority, maxPriority)
	}
	return nil
}

// validator keeps the first error of a definition.
type validator struct {
	job string
	err error
}

func (v *validator) recordError(key string, err error) {
	if err != nil && v.err == nil {
		v.err = &FieldError{v.job, key, api.AsError(err, api.CodeInvalidArgument).Message}
	}
}

func (v *validator) checkEach(key string, values []string, validate func(string) error) {
	for index, value := range values {
		v.recordError(fmt.Sprintf("%s.%d", key, index), validate(value))
	}
}

// Compile validates job. Its error is a *FieldError.
func Compile(job api.Job) (*Spec, error) {
	v := validator{job: job.Name}
	v.recordError("name", ValidateName("name", job.Name))
	v.recordError("name", validateSize(job))
	pattern, err := partition.ParsePattern(job.Partition)
	if job.Partition == "" {
		err = errors.New(`a pattern such as "forecast/{day}" is required`)
	}
	v.recordError("partition", err)
	if v.err != nil {
		return nil, v.err
	}
	spec := &Spec{Job: job, Pattern: pattern, clock: localClock{time.UTC}}
	spec.getTimes = sync.OnceValue(spec.convertTimes)
	if job.Time != nil {
		if spec.scale = v.compileTime(spec); v.err != nil {
			return nil, v.err
		}
		spec.clock = spec.scale.localClock
	}
	v.checkProcess(job)
	v.checkCode(job)
	v.recordError("rebuild_delay", validateNonNegative(job.RebuildDelay))
	v.checkEach("realms", job.Realms, validateRealmGlob)
	v.recordError("timeout", validateNonNegative(job.Timeout))
	v.recordError("max_attempts", validateNonNegative(job.MaxAttempts))
	v.recordError("retry_backoff", validateNonNegative(job.RetryBackoff))
	v.recordError("max_concurrency", validateNonNegative(job.MaxConcurrency))
	v.recordError("priority", ValidatePriority(job.Priority))
	if job.Schedule != nil {
		if v.compileSchedule(spec); v.err != nil {
			return nil, v.err
		}
	}
	v.checkInputs(spec)
	v.compileSources(spec)
	if v.err != nil {
		return nil, v.err
	}
	return spec, nil
}

func (v *validator) checkProcess(job api.Job) {
	if len(job.Command) == 0 || job.Command[0] == "" {
		v.recordError("command", errors.New(`a program and its arguments are required, such as ["python3", "job.py"]`))
	}
	v.checkEach("command", job.Command, validateArgument)
	v.checkEach("labels", job.Labels, func(label string) error { return api.ValidateText("label", label, api.MaxBuildIDBytes) })
	for _, name := range slices.Sorted(maps.Keys(job.Env)) {
		v.recordError("env."+name, ValidateVariableName(name))
		v.recordError("env."+name, validateArgument(job.Env[name]))
	}
	v.checkEach("secrets", job.Secrets, func(name string) error {
		if _, isRepeated := job.Env[name]; isRepeated {
			return fmt.Errorf("name %q is also a key of env", name)
		}
		return ValidateVariableName(name)
	})
}

// ValidateVariableName checks the name of an environment variable of a job. The error omits what may be a value.
func ValidateVariableName(name string) error {
	if name, _, hasValue := strings.Cut(name, "="); hasValue {
		return fmt.Errorf("name %.100q must not be followed by a value", name)
	}
	if !environmentSyntax.MatchString(name) || strings.HasPrefix(name, "REALMLOG_") {
		return fmt.Errorf("name %.100q must match [A-Za-z_][A-Za-z0-9_]* and not start with REALMLOG_", name)
	}
	return nil
}

func (v *validator) checkCode(job api.Job) {
	if job.Version != "" {
		v.recordError("version", api.ValidateText("version", string(job.Version), api.MaxBuildIDBytes))
	}
	if job.CodeHash != "" && job.CodeHash != api.NoCode && !hashSyntax.MatchString(job.CodeHash) {
		v.recordError("code_hash", fmt.Errorf("%.100q must be 64 lower-case hexadecimal digits, or %s", job.CodeHash, api.NoCode))
	}
}

func (v *validator) checkInputs(spec *Spec) {
	spec.inputCount = v.countInputs("inputs", spec.Inputs, spec) + v.countInputs("optional_inputs", spec.OptionalInputs, spec)
	if spec.inputCount > api.MaxRunInputs {
		v.recordError("inputs", fmt.Errorf("they name %d partitions; the limit is %d", spec.inputCount, api.MaxRunInputs))
	}
	if spec.OptionalAfter < 0 || (spec.OptionalAfter > 0) != (len(spec.OptionalInputs) > 0) {
		v.recordError("optional_after", errors.New("optional_inputs and a positive optional_after, such as 6h, require each other"))
	}
}

// countInputs expands templates with sample values. A variable may be a bound
// of an interval, so a template is valid if it expands for one kind of value.
func (v *validator) countInputs(key string, templates []string, spec *Spec) (inputCount int) {
	scope := InputScope{
		isSample: true, Job: spec, Realm: "realm", Values: make(map[string]string),
		MatchRealms: func(string) ([]string, error) { return []string{"realm"}, nil },
	}
	v.checkEach(key, templates, func(template string) (err error) {
		fixedSamples := []string{"2027-01-01T00", "2027-01-01", "2027-01", "99", "0"}
		for index, sample := range slices.Concat(fixedSamples, listBoundSamples(template)) {
			for _, name := range spec.Pattern.Variables() {
				scope.Values[name] = sample
			}
			if spec.scale != nil && index < len(fixedSamples) {
				maps.Copy(scope.Values, spec.scale.formatValues(formatSamples[0]))
			}
			names, sampleErr := scope.ExpandInputs([]string{template})
			if sampleErr == nil {
				inputCount += len(names)
				return nil
			}
			if index < len(fixedSamples) {
				err = sampleErr
			}
		}
		return err
	})
	return inputCount
}

func validateSize(job api.Job) error {
	encoded, err := json.Marshal(job)
	if len(encoded) > maxJobBytes {
		return fmt.Errorf("the definition has %d bytes; the limit is %d", len(encoded), maxJobBytes)
	}
	return err
}

func validateArgument(argument string) error {
	if strings.ContainsRune(argument, 0) {
		return fmt.Errorf("%.100q contains a NUL character", argument)
	}
	return nil
}

func validateRealmGlob(glob string) error {
	if _, err := path.Match(glob, ""); err != nil || !realmGlobSyntax.MatchString(glob) {
		return fmt.Errorf(`%.100q must be a realm name or a pattern such as "site-*"`, glob)
	}
	return nil
}

func validateNonNegative[T int | api.Duration](value T) error {
	if value < 0 {
		return fmt.Errorf("%v is negative", value)
	}
	return nil
}
