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
// It has its own stream, because an event in the partition's would cancel the runs that read the instance.
type PartitionStale struct {
	RunID  string `json:"run_id"`
	Reason string `json:"reason"`
	// Immediate is true if no further arrivals are expected, so that the rebuild need not wait for them.
	Immediate bool `json:"immediate,omitempty"`
}

// Stale is a PartitionStale whose rebuild has not been requested.
type Stale struct {
	PartitionStale
	Since time.Time
}

// NeedsCurrentInstance reports whether a client or another realm acts on the want's outcome. Any
// other want may use a stale instance, because the rebuild of that instance replaces its consumers.
func (w *Want) NeedsCurrentInstance() bool { return w.Source == SourceUser || w.Source == SourceRemote }

// NeedsStaleCheck reports whether a want of target may have to wait for the rebuild of a stale instance.
func (s *State) NeedsStaleCheck(target *Target) bool {
	return len(s.Stale)+len(s.SourcePositions) > 0 && slices.ContainsFunc(target.Wants, (*Want).NeedsCurrentInstance)
}

// SourcesScanned has, by literal stream prefix, the position up to which every late event has caused its PartitionStale.
type SourcesScanned struct {
	Positions map[string]api.Position `json:"positions"`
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

// ReadStaleReason returns why instance is marked as stale, or "".
func (r Reader) ReadStaleReason(instance api.Instance) (string, error) {
	last, _, err := r.ReadEvent(StaleStream(instance.Partition), api.StreamEnd)
	if err != nil && !IsUnreadable(err) {
		return "", err
	}
	if stale, err := Decode[PartitionStale](last); err == nil && stale.RunID == instance.RunID {
		return stale.Reason, nil
	}
	return "", nil
}

func (s *State) applyStaleEvent(partition string, event api.Event) error {
	if event.Type == TypeStaleHandled {
		delete(s.Stale, partition)
		return nil
	}
	return applyData(event, TypePartitionStale, func(stale PartitionStale) {
		s.Stale[partition] = &Stale{PartitionStale: stale, Since: event.Time}
		if watch := s.InputWatches[partition]; watch != nil && watch.RunID == stale.RunID {
			delete(s.InputWatches, partition)
		}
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
