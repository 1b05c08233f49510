package scheduler

import (
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// A realm is unresponsive while it is cut off, or while a request for it would be queued behind a backlog.
// No want waits for such a realm if the local one holds a valid instance of the input.

// backlogSample says that the local log had position at the monotonic time sampledAt, and that a linked realm has yet to confirm it.
type backlogSample struct {
	position  api.Position
	sampledAt time.Duration
}

// sampleLinkBacklogs is called with each new topology. The duration of a cut does not count toward the age of a sample.
func (s *schedulerCore) sampleLinkBacklogs() {
	previous := s.backlogSamples
	s.backlogSamples = make(map[string]backlogSample)
	for realm, link := range s.topology.BackloggedLinks {
		if s.topology.FormatVersion < format.V3 || s.topology.IsCutOff(realm, s.environment.RealmTime) {
			continue
		}
		sample := previous[realm]
		if link.ConfirmedPosition >= sample.position {
			sample = backlogSample{position: s.topology.Position, sampledAt: s.environment.Monotonic}
		}
		s.backlogSamples[realm] = sample
	}
}

func (s *schedulerCore) isUnresponsive(realm string) bool {
	sample, hasBacklog := s.backlogSamples[realm]
	return hasBacklog && s.environment.Monotonic-sample.sampledAt > model.MaxContactGap || s.topology.IsCutOff(realm, s.environment.RealmTime)
}

// isAnswerDelayed reports whether the owner of input has not received want within confirmationTimeout, or is unresponsive
// and has sent nothing since the last call. Otherwise its answer arrives with the instance, so that a poll would only cost reads.
func (s *wantScheduler) isAnswerDelayed(input *vertex, want *model.Want) bool {
	owner := partition.Realm(input.name)
	link, hasBacklog := s.topology.BackloggedLinks[owner]
	isSilent := input.polledMirrorPosition == s.topology.Statuses[owner].Position
	input.polledMirrorPosition = s.topology.Statuses[owner].Position
	if hasBacklog && link.ConfirmedPosition < want.Position {
		return s.isUnresponsive(owner) || s.hasConfirmationTimedOut(want.CreatedAt)
	}
	return isSilent && s.isUnresponsive(owner)
}

// deliveryTracker implements model.Facts.IsUndelivered and model.Facts.HasLaggingMirror, and detects when one of their results is outdated.
type deliveryTracker struct {
	core             *schedulerCore
	responsiveOwners map[string]bool
	undelivered      map[api.Instance]model.Input
	// transits has the results for the lacked outputs of responsive owners. outdatedConsumers have had another result since.
	transits          map[transit]transitResult
	outdatedConsumers map[string]bool
	// isLagging is keyed by realm pattern.
	isLagging map[string]bool
}

func newDeliveryTracker(core *schedulerCore) *deliveryTracker {
	return &deliveryTracker{
		core: core, responsiveOwners: map[string]bool{}, undelivered: map[api.Instance]model.Input{}, isLagging: map[string]bool{},
		transits: map[transit]transitResult{}, outdatedConsumers: map[string]bool{},
	}
}

func (d *deliveryTracker) hasLaggingMirror(pattern string) bool {
	if _, isKnown := d.isLagging[pattern]; !isKnown {
		d.isLagging[pattern] = d.core.hasLaggingMirror(pattern)
	}
	return d.isLagging[pattern]
}

func (d *deliveryTracker) isUndelivered(consumer string, input model.Input) bool {
	if owner := partition.Realm(input.Partition); !d.core.isUnresponsive(owner) {
		d.responsiveOwners[owner] = true
		return d.isOverdueTransit(consumer, input)
	}
	isLacking := d.core.demandOutput(input)
	if isLacking {
		d.undelivered[input.Instance] = input
	}
	return isLacking
}

func (d *deliveryTracker) hasChanged() bool {
	for pattern, wasLagging := range d.isLagging {
		if d.core.hasLaggingMirror(pattern) != wasLagging {
			return true
		}
	}
	for owner := range d.responsiveOwners {
		if d.core.isUnresponsive(owner) {
			return true
		}
	}
	for _, input := range d.undelivered {
		if !d.core.isUnresponsive(partition.Realm(input.Partition)) || !d.core.demandOutput(input) {
			return true
		}
	}
	for key, result := range d.transits {
		d.isOverdueTransit(key.consumer, result.input)
	}
	return len(d.outdatedConsumers) > 0
}

// readInputInstance returns the instance of the partition name for a run of consumer. An undelivered instance does
// not replace the one that this realm holds. If the owner is unresponsive, nor does a failed rebuild withdraw it.
func (s *wantScheduler) readInputInstance(consumer, name string) (model.PartitionHead, error) {
	owner := partition.Realm(name)
	if owner == s.state.Realm || s.topology.IsClosed(owner) {
		return s.lineage.ReadUsableInstance(name)
	}
	if !s.isUnresponsive(owner) {
		latest, err := s.lineage.ReadUsableInstance(name)
		input := model.Input{Instance: api.Instance{Partition: name, RunID: latest.RunID}, Output: latest.Output}
		if err != nil || !s.lineage.deliveries.isUndelivered(consumer, input) {
			return latest, err
		}
	}
	if held, err := s.lineage.FindHeldInstance(consumer, name); held.RunID != "" || err != nil {
		return held, err
	}
	return s.lineage.ReadUsableInstance(name)
}

// hasSubstituteInput reports whether one of inputs is a held instance in place of an undelivered one.
func (s *wantScheduler) hasSubstituteInput(inputs []model.Input) (bool, error) {
	for _, input := range inputs {
		if partition.Realm(input.Partition) == s.state.Realm {
			continue
		}
		if latest, err := s.lineage.ReadLatestInstance(input.Partition); err != nil || latest.RunID != input.RunID {
			return err == nil, err
		}
	}
	return false, nil
}

// awaitsUndeliveredInput reports whether want stays open as the obligation to rebuild the instance in status once its input has arrived.
// A want that precedes the start of that instance's run ends, because a later one is then open.
func (s *wantScheduler) awaitsUndeliveredInput(want *model.Want, status *model.Status) (bool, error) {
	if !want.IsRepetition() || !status.HasUndeliveredInput {
		return false, nil
	}
	start, err := s.lineage.ReadStart(want.Partition, status.Instance)
	if err != nil || want.Position < start.Position {
		return false, err
	}
	s.lineage.blocked.push(newPartitionKey(want.Partition))
	return true, nil
}
