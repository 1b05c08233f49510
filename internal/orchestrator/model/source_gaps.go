package model

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/jobspec"
)

// JobAbsenceTimeout is how long a SourceGap, or the rebuild of a partition without a job, waits for that job to be applied again or under another name.
// A source that returns later counts as new.
const JobAbsenceTimeout = 7 * 24 * time.Hour

// SourceGap is an interval in which no job with the pattern Partition had a certain source with the literal Prefix.
// The search for late events examines it once such a job returns.
type SourceGap struct {
	Partition string `json:"partition"`
	Prefix    string `json:"prefix"`
	// SourceDigest is the result of hashSource. It is empty in a gap that an earlier release has stored, which concerns any source with Prefix.
	SourceDigest string `json:"source_digest,omitempty"`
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
			if gap := s.newSourceGap(job, source); !s.activeJobs.hasSource(gap) && !s.hasSourceGap(job, source) {
				s.SourceGaps = append(s.SourceGaps, gap)
			}
		}
	}
	if s.ExaminesNewSources {
		s.addGapsOfNewSources(previous)
		s.recordPatternPositions(s.Position)
	}
}

// addGapsOfNewSources covers the events that the existing instances of a pattern can lack of a source that it has not had.
func (s *State) addGapsOfNewSources(previous JobSet) {
	for _, job := range s.activeJobs {
		for _, source := range job.Spec.Sources {
			gap := s.newSourceGap(job, source)
			gap.After, gap.Last = s.PatternPositions[job.Info.Partition], s.Position
			if gap.After > 0 && !previous.hasSource(gap) && !s.hasSourceGap(job, source) {
				s.SourceGaps = append(s.SourceGaps, gap)
			}
		}
	}
}

// recordPatternPositions gives position to the active patterns that have no entry in PatternPositions.
func (s *State) recordPatternPositions(position api.Position) {
	for _, job := range s.activeJobs {
		if s.PatternPositions == nil {
			s.PatternPositions = make(map[string]api.Position)
		}
		s.PatternPositions[job.Info.Partition] = cmp.Or(s.PatternPositions[job.Info.Partition], position)
	}
}

// newSourceGap returns the gap that starts when source is removed now.
func (s *State) newSourceGap(job *Job, source *jobspec.Source) SourceGap {
	return SourceGap{
		Partition: job.Info.Partition, Prefix: source.LiteralPrefix(), SourceDigest: hashSource(job, source),
		After: s.SourcePositions[source.LiteralPrefix()], UnixTime: s.Timeline.LastCommitTime.Unix(),
	}
}

func (s *State) hasSourceGap(job *Job, source *jobspec.Source) bool {
	return slices.ContainsFunc(s.SourceGaps, func(gap SourceGap) bool { return gap.isOfSource(job, source) })
}

func (jobs JobSet) hasSource(gap SourceGap) bool {
	for _, job := range jobs {
		for _, source := range job.Spec.Sources {
			if gap.isOfSource(job, source) {
				return true
			}
		}
	}
	return false
}

// hashSource covers the keys that decide which partitions an event of source affects.
func hashSource(job *Job, source *jobspec.Source) string {
	keys := []any{source.JobSource}
	if source.TimeField != "" {
		keys = append(keys, job.Info.Time)
		if schedule := job.Info.Schedule; schedule != nil {
			keys = append(keys, schedule.Partition, schedule.TimeZone)
		}
	}
	digest := sha256.Sum256(Encode(keys))
	return abbreviateHash(hex.EncodeToString(digest[:]))
}

func (g SourceGap) isOfSource(job *Job, source *jobspec.Source) bool {
	return job.Info.Partition == g.Partition && source.LiteralPrefix() == g.Prefix && (g.SourceDigest == "" || g.SourceDigest == hashSource(job, source))
}

// isExaminedBy reports whether the search of examined has covered g. The scheduler of an earlier release records no SourceDigest.
func (g SourceGap) isExaminedBy(examined SourceGap) bool {
	// A node whose checkpoint is from an earlier release can have a lower entry in State.PatternPositions than the scheduler.
	isSameGap := g.SourceDigest != "" && g.SourceDigest == examined.SourceDigest && g.Last == examined.Last
	isWithinRange := g.Last > 0 && g.After >= examined.After && g.Last <= examined.Last
	return g.Partition == examined.Partition && g.Prefix == examined.Prefix && (isSameGap || isWithinRange)
}
