package model

import (
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
)

// JobAbsenceTimeout is how long a SourceGap, or the rebuild of a partition without a job, waits for that job to be applied again or under another name.
const JobAbsenceTimeout = 7 * 24 * time.Hour

// SourceGap is an interval in which no job with the pattern Partition had a source with the literal Prefix.
// The search for late events examines it once such a job returns.
type SourceGap struct {
	Partition string `json:"partition"`
	Prefix    string `json:"prefix"`
	// After is the entry that State.SourcePositions had. Last is the position of the job's return, or 0.
	After api.Position `json:"after"`
	Last  api.Position `json:"last,omitempty"`
	// UnixTime is the commit time of the start, in seconds.
	UnixTime int64 `json:"unix_time"`
}

// updateSourceGaps is called after a change of the active jobs, which were previous, and before that of SourcePositions.
func (s *State) updateSourceGaps(previous JobSet) {
	now := s.Timeline.LastCommitTime
	s.SourceGaps = slices.DeleteFunc(s.SourceGaps, func(gap SourceGap) bool {
		return gap.Last == 0 && now.Sub(time.Unix(gap.UnixTime, 0)) > JobAbsenceTimeout
	})
	for index, gap := range s.SourceGaps {
		// A gap that awaits the search stays open while its source is absent again.
		if !s.activeJobs.hasSource(gap) {
			s.SourceGaps[index].Last = 0
		} else if gap.Last == 0 {
			s.SourceGaps[index].Last = s.Position
		}
	}
	for _, job := range previous {
		for _, source := range job.Spec.Sources {
			gap := SourceGap{Partition: job.Info.Partition, Prefix: source.LiteralPrefix(), After: s.SourcePositions[source.LiteralPrefix()], UnixTime: now.Unix()}
			isKnown := func(known SourceGap) bool { return known.Partition == gap.Partition && known.Prefix == gap.Prefix }
			if !s.activeJobs.hasSource(gap) && !slices.ContainsFunc(s.SourceGaps, isKnown) {
				s.SourceGaps = append(s.SourceGaps, gap)
			}
		}
	}
}

func (jobs JobSet) hasSource(gap SourceGap) bool {
	for _, job := range jobs {
		for _, source := range job.Spec.Sources {
			if job.Info.Partition == gap.Partition && source.LiteralPrefix() == gap.Prefix {
				return true
			}
		}
	}
	return false
}
