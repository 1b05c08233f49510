package api

import (
	"encoding/json"
	"fmt"
	"time"
)

// Duration is a time.Duration that is written as text, such as "30m".
type Duration time.Duration

func (d Duration) String() string { return time.Duration(d).String() }

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	parsed, err := time.ParseDuration(string(text))
	if err != nil {
		return fmt.Errorf("duration %.80q must be a number with a unit, such as 90s, 30m or 24h", text)
	}
	*d = Duration(parsed)
	return nil
}

// Job defines how to build the partitions that match a pattern.
type Job struct {
	Name string `json:"name" yaml:"name"`
	// Partition is a path within a realm, with variables such as {day}.
	Partition string `json:"partition" yaml:"partition"`
	// Command is the argument vector. Nothing is substituted into it.
	Command []string `json:"command" yaml:"command"`
	// Inputs are ranges of paths, which may use the variables of Partition.
	// Another realm's is written @REALM/PATH.
	Inputs []string `json:"inputs,omitempty" yaml:"inputs,omitempty"`
	// Realms are path.Match patterns of the realms that run the job. The
	// default is the realm where it is applied.
	Realms []string `json:"realms,omitempty" yaml:"realms,omitempty"`
	// Timeout bounds one attempt; 0 is no bound.
	Timeout Duration `json:"timeout,omitempty" yaml:"timeout,omitempty"`
	// MaxAttempts is 3 if 0.
	MaxAttempts int `json:"max_attempts,omitempty" yaml:"max_attempts,omitempty"`
	// RetryBackoff is the delay before the second attempt, 1s if 0. It doubles with each further attempt.
	RetryBackoff Duration `json:"retry_backoff,omitempty" yaml:"retry_backoff,omitempty"`
	// Priority is added to the priority of a want. Higher runs first.
	Priority int `json:"priority,omitempty" yaml:"priority,omitempty"`
	// MaxConcurrency bounds the job's live runs in one realm; 0 is no bound.
	MaxConcurrency int `json:"max_concurrency,omitempty" yaml:"max_concurrency,omitempty"`
	// Labels must all be labels of the worker.
	Labels []string `json:"labels,omitempty" yaml:"labels,omitempty"`
	// Env is added to the environment of the process. It is stored in readable events.
	Env      map[string]string `json:"env,omitempty" yaml:"env,omitempty"`
	Schedule *Schedule         `json:"schedule,omitempty" yaml:"schedule,omitempty"`
	// Version names the job's logic. Instances of another version are stale. The default is a hash of
	// Partition, Command, Env, Inputs, OptionalInputs and CodeHash.
	Version JobVersion `json:"version,omitempty" yaml:"version,omitempty"`
	// CodeHash identifies the directory in which Command runs. ApplyJobsRequest.Code sets it.
	// A job that has code loses it only with NoCode.
	CodeHash string `json:"code_hash,omitempty" yaml:"code_hash,omitempty"`
	// Sources are the streams that the job reads. An event there after the start of a run makes its partition stale.
	Sources []JobSource `json:"sources,omitempty" yaml:"sources,omitempty"`
	// RebuildDelay is the time without an arrival after which a stale partition is rebuilt, 30s if 0. It waits ten times that at most.
	RebuildDelay Duration `json:"rebuild_delay,omitempty" yaml:"rebuild_delay,omitempty"`
	// OptionalInputs are like Inputs, but a partition is built without them once its want has
	// waited for OptionalAfter. It is rebuilt when they arrive.
	OptionalInputs []string `json:"optional_inputs,omitempty" yaml:"optional_inputs,omitempty"`
	OptionalAfter  Duration `json:"optional_after,omitempty" yaml:"optional_after,omitempty"`
	// Time declares the period of time that a partition covers.
	Time *JobTime `json:"time,omitempty" yaml:"time,omitempty"`
	// Secrets are the variables of the worker's --pass-env that the process gets.
	Secrets []string `json:"secrets,omitempty" yaml:"secrets,omitempty"`
}

// NoCode is the Job.CodeHash that removes a job's code.
const NoCode = "none"

// JobTime maps a time to the variables of the partition that covers it, and back.
type JobTime struct {
	// Variable is one of the job's Partition. Several are separated by "/", as in "day/hour".
	Variable string `json:"variable" yaml:"variable"`
	// Format gives their values for the start of a period, with %Y, %m, %d, %H, %M, %S and %z, as in "%Y-%m-%d/%H".
	Format string `json:"format" yaml:"format"`
	// Period is a count with the unit s, m, h, d, w, mo or y. The default is the smallest unit of Format.
	Period string `json:"period,omitempty" yaml:"period,omitempty"`
	// Start is a local time at which some period starts, such as 2027-01-03 or 2027-01-03T06:00.
	// The default is 2001-01-01, a Monday.
	Start string `json:"start,omitempty" yaml:"start,omitempty"`
	// Zone is an IANA name. The default is that of the job's Schedule, or UTC.
	Zone string `json:"zone,omitempty" yaml:"zone,omitempty"`
}

// JobVersion is a text such as "2" or "1.10". JSON may have it as a number.
type JobVersion string

// UnmarshalJSON implements json.Unmarshaler.
func (v *JobVersion) UnmarshalJSON(data []byte) error {
	if json.Unmarshal(data, (*json.Number)(v)) == nil {
		return nil
	}
	return json.Unmarshal(data, (*string)(v))
}

// JobSource names streams that a job reads.
type JobSource struct {
	// StreamPrefix is PREFIX for the streams of the partition's realm, or @REALM/PREFIX for those of other realms.
	// REALM may be a pattern such as site-*. Both parts may use the variables of the job's Partition.
	// An event concerns every value of a variable that neither its stream nor its TimeField determines.
	StreamPrefix string `json:"stream_prefix" yaml:"stream_prefix"`
	// TimeField is the dotted path, in an event's JSON data, of the time that selects its partition.
	TimeField string `json:"time_field,omitempty" yaml:"time_field,omitempty"`
	// Partition is the path or range for that time, written as in Schedule. The default follows from the job's Time.
	Partition string `json:"partition,omitempty" yaml:"partition,omitempty"`
}

// Schedule creates wants at the ticks of a cron expression.
type Schedule struct {
	// Cron has five fields, or six with leading seconds, or is a descriptor such as @hourly.
	Cron string `json:"cron" yaml:"cron"`
	// TimeZone is an IANA name; the default is UTC.
	TimeZone string `json:"time_zone,omitempty" yaml:"time_zone,omitempty"`
	// Partition is the path or range of paths to build. %Y, %m, %d, %H, %M, %S
	// and %z are replaced from the tick's time plus Offset, in TimeZone.
	Partition string   `json:"partition" yaml:"partition"`
	Offset    Duration `json:"offset,omitempty" yaml:"offset,omitempty"`
	// CatchUp is how many of the latest missed ticks fire after an outage, 100 if 0.
	CatchUp int `json:"catch_up,omitempty" yaml:"catch_up,omitempty"`
	// TTL is that of the wants.
	TTL Duration `json:"ttl,omitempty" yaml:"ttl,omitempty"`
}

// JobInfo is a stored definition.
type JobInfo struct {
	Job
	// Realm published the definition, as event Version of REALM/build/job/NAME.
	Realm     string    `json:"realm"`
	Version   Version   `json:"version"`
	UpdatedAt time.Time `json:"updated_at"`
	// CodeVersion is the version that the job was applied with, or else its default. Job.Version is empty here.
	CodeVersion string `json:"code_version,omitempty"`
	// RebuildRequested is true once RebuildJob has been called for CodeVersion.
	RebuildRequested bool `json:"rebuild_requested,omitempty"`
	// InvalidTimeCount counts the source events without a valid TimeField in the realm that was asked for.
	// LastInvalidTime describes the latest.
	InvalidTimeCount int    `json:"invalid_time_count,omitempty"`
	LastInvalidTime  string `json:"last_invalid_time,omitempty"`
	// CanaryRealms is set in a canary: a definition that replaces the main one in the realms that match.
	CanaryRealms []string `json:"canary_realms,omitempty"`
	// Canary is set in the main definition of a job that has one, in the realm that publishes it.
	Canary *JobCanary `json:"canary,omitempty"`
}

// JobCanary describes the canary of a job. Its fields are those of the JobInfo in the realms that run it.
type JobCanary struct {
	Realms      []string  `json:"realms"`
	CodeVersion string    `json:"code_version"`
	UpdatedAt   time.Time `json:"updated_at"`
}

// JobList is one page of jobs. Next is empty on the last page, as in every list.
type JobList struct {
	Jobs []JobInfo `json:"jobs"`
	Next string    `json:"next,omitempty"`
}

// ApplyJobsRequest has the definitions to store. An unchanged definition keeps its version.
type ApplyJobsRequest struct {
	Jobs []Job `json:"jobs"`
	// Code is an optional ZIP archive of up to MaxJobCodeBytes. It becomes the directory of each job without a CodeHash.
	Code []byte `json:"code_base64,omitempty"`
	// CanaryRealms are path.Match patterns. Unless it is empty, only the realms that match get the definitions, and a job
	// that none of them runs is left unchanged. A request without it ends the canaries of its jobs.
	CanaryRealms []string `json:"canary_realms,omitempty"`
	// DryRun validates without storing.
	DryRun bool `json:"dry_run,omitempty"`
}

// JobRequest names a job: NAME, or REALM/NAME to read another realm's.
type JobRequest struct {
	Name string `json:"name"`
}

// RollBackJobRequest names a job that the local realm publishes.
type RollBackJobRequest struct {
	Name string `json:"name"`
	// ID makes the request idempotent. Each new one goes back by one definition.
	ID string `json:"id,omitempty"`
	// DryRun returns the definition that would be restored.
	DryRun bool `json:"dry_run,omitempty"`
}
