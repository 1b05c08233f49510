package model

import (
	"cmp"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
)

// MaxStalePartitions bounds State.Stale. At the limit, the search for further ones waits, and rebuilds start without their delay.
const MaxStalePartitions = MaxOpenWants / 2

// PartitionStale says that the run RunID has built, or is building, an instance that is to be replaced.
type PartitionStale struct {
	RunID  string `json:"run_id"`
	Reason string `json:"reason"`
	// Immediate is true if no further arrivals are expected, so that the rebuild need not wait for them.
	Immediate bool `json:"immediate,omitempty"`
}

// Stale is a PartitionStale whose rebuild has not been requested. It has no RunID if a rebuild was canceled.
type Stale struct {
	PartitionStale
	Since time.Time
}

// NeedsCurrentInstance reports whether a client or another realm acts on the want's outcome. Any
// other want may use a stale instance, because the rebuild of that instance replaces its consumers.
func (w *Want) NeedsCurrentInstance() bool {
	return w.Source == SourceUser || w.Source == SourceRemote || w.NeedsCurrent
}

// IsRebuild reports whether the scheduler has created the want for a partition that is invalid or stale.
func (w *Want) IsRebuild() bool { return w.Source == SourceTaint || w.Source == SourceStale }

// IsRepetition reports whether the scheduler has created the want to repeat an earlier run or want.
func (w *Want) IsRepetition() bool { return w.IsRebuild() || w.Source == SourceResume }

// SourcesScanned has, by literal stream prefix, the position up to which every late event in the merged order has caused its PartitionStale.
type SourcesScanned struct {
	Positions map[string]api.Position `json:"positions"`
	Findings  SourceFindings          `json:"findings,omitzero"`
	// Gaps are those of State.SourceGaps whose late events have caused their PartitionStale.
	Gaps []SourceGap `json:"gaps,omitempty"`
}

// InstancesScanned says that each instance of another code version than that of a definition has its PartitionStale.
type InstancesScanned struct {
	JobKey     string      `json:"job_key"`
	JobVersion api.Version `json:"job_version"`
}

// StaleStream returns the stream of the PartitionStale events of a REALM/PATH partition.
func StaleStream(partition string) string { return KindStale.Stream(api.SplitStream(partition)) }

// ScanStream returns the stream of the SourcesScanned and InstancesScanned events of realm.
func ScanStream(realm string) string { return KindScheduler.Stream(realm, "scans") }

// ReadStaleMark returns the last PartitionStale of the partition name, or the zero value.
func (r Reader) ReadStaleMark(name string) (PartitionStale, error) {
	mark, _, err := r.readStaleMark(name)
	return mark, err
}

func (r Reader) readStaleMark(name string) (mark PartitionStale, isHidden bool, _ error) {
	last, found, err := r.ReadEvent(StaleStream(name), api.StreamEnd)
	if !found && !IsUnreadable(err) {
		return mark, false, err
	}
	mark, _ = Decode[PartitionStale](last) // A missing or malformed event marks no run.
	return mark, IsNotExported(err), nil
}

// recordReplacement is called after the success of run.
func (s *State) recordReplacement(run *Run) {
	if run.Replaces == nil {
		return
	}
	s.Replaced = append(s.Replaced, run.Replaces.Instance)
	if stale := s.Stale[run.Partition]; stale != nil && stale.RunID != run.ID {
		delete(s.Stale, run.Partition)
	}
}

func (s *State) applyStaleEvent(partition string, event api.Event) error {
	if event.Type == TypeStaleHandled {
		delete(s.Stale, partition)
		return nil
	}
	return applyData(event, TypePartitionStale, func(stale PartitionStale) {
		s.LastStalePosition = event.Position
		s.Stale[partition] = &Stale{PartitionStale: stale, Since: event.Time}
	})
}

func (s *State) applyScanEvent(event api.Event) error {
	if event.Type == TypeInstancesScanned {
		return applyData(event, event.Type, func(scanned InstancesScanned) {
			if job := s.Jobs[scanned.JobKey]; job != nil && job.Info.Version == scanned.JobVersion {
				delete(s.UnscannedJobs, scanned.JobKey)
			}
		})
	}
	return applyData(event, TypeSourcesScanned, func(scanned SourcesScanned) {
		s.SourceFindings.InvalidTimes = scanned.Findings.InvalidTimes
		s.SourceFindings.AbandonedRanges = append(s.SourceFindings.AbandonedRanges, scanned.Findings.AbandonedRanges...)
		s.SourceGaps = slices.DeleteFunc(s.SourceGaps, func(gap SourceGap) bool { return slices.ContainsFunc(scanned.Gaps, gap.isExaminedBy) })
		for prefix, position := range s.SourcePositions {
			s.SourcePositions[prefix] = max(position, min(scanned.Positions[prefix], event.Position))
		}
	})
}

// updateScans updates UnscannedJobs and SourcePositions after a change of the job with key. The scan of a new prefix starts at that change.
func (s *State) updateScans(key string) {
	// A request that has not been carried out outlasts its definition.
	if job := s.Jobs[key]; job == nil {
		delete(s.UnscannedJobs, key)
	} else if job.Info.RebuildRequested {
		s.UnscannedJobs[key] = true
	}
	previous := s.SourcePositions
	s.SourcePositions = make(map[string]api.Position)
	for _, job := range s.activeJobs {
		for _, source := range job.Spec.Sources {
			s.SourcePositions[source.LiteralPrefix()] = cmp.Or(previous[source.LiteralPrefix()], s.Position)
		}
	}
}

// requeueRebuild keeps the obligation to rebuild the partition name after a cancel.
func (s *State) requeueRebuild(name string) {
	if s.Stale[name] == nil {
		s.Stale[name] = &Stale{Since: s.Timeline.LastCommitTime}
	}
}
