package model

import "github.com/kolvana/realmlog/api"

// SourceFindings is what the search for late events has found so far, besides stale instances. It needs format version 3.
type SourceFindings struct {
	// InvalidTimes is keyed by the NAME of a job's stream.
	InvalidTimes map[string]InvalidTimes `json:"invalid_times,omitempty"`
	// AbandonedRanges are the events that resolved forks have removed, and whose partitions have their PartitionStale.
	// An event has only the new ones.
	AbandonedRanges []api.LostRange `json:"abandoned_ranges,omitempty"`
}

// InvalidTimes counts the source events whose time_field is unreadable under one definition, and describes the last.
type InvalidTimes struct {
	JobVersion api.Version `json:"job_version"`
	Count      int         `json:"count"`
	Last       string      `json:"last"`
}

// AddInvalidTimes includes later in the count of job, unless it is of another definition.
func (f *SourceFindings) AddInvalidTimes(job *Job, later InvalidTimes) {
	if later.Count == 0 || later.JobVersion != job.Info.Version {
		return
	}
	if f.InvalidTimes == nil {
		f.InvalidTimes = make(map[string]InvalidTimes)
	}
	if earlier := f.InvalidTimes[job.Key]; earlier.JobVersion == later.JobVersion {
		later.Count += earlier.Count
	}
	truncateMessage(&later.Last)
	f.InvalidTimes[job.Key] = later
}

// IsZero reports whether f has no finding.
func (f SourceFindings) IsZero() bool { return len(f.InvalidTimes)+len(f.AbandonedRanges) == 0 }

// DescribeJob returns the definition of job with its findings.
func (f SourceFindings) DescribeJob(job *Job) api.JobInfo {
	info := job.Info
	if times := f.InvalidTimes[job.Key]; times.JobVersion == info.Version {
		info.InvalidTimeCount = times.Count
		info.LastInvalidTime = times.Last
	}
	return info
}
