package scheduler

import (
	"errors"
	"fmt"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// importMessage adds the effect of one event of another realm's outbox. Doing so twice has no further effect.
func (s *Scheduler) importMessage(batch *model.Batch, event api.Event) error {
	origin, _ := api.SplitStream(event.Stream)
	message, err := model.Decode[model.Message](event)
	localID := model.ImportedID(origin, message.ID)
	if err == nil {
		err = s.validateMessage(message)
	}
	switch {
	case err != nil:
		return model.SkipMalformed(event, err)
	case message.Want != nil:
		return s.importWant(batch, origin, message.ID, convertRemoteWant(*message.Want, event.Time))
	case message.Taint != nil:
		message.Taint.Instances = nil
		return s.createOnce(batch, model.KindTaint, localID, func() { batch.CreateTaint(localID, *message.Taint) })
	case message.Backfill != nil:
		return s.createOnce(batch, model.KindBackfill, localID, func() { s.admitBackfill(batch, localID, *message.Backfill) })
	case message.CancelWant != nil:
		if s.isOpen(batch, model.KindWant, localID, s.state.Wants[localID] != nil) {
			batch.EndWant(localID, model.WantOutcome{State: api.WantCanceled, Message: message.CancelWant.Message, Superseded: message.CancelWant.Superseded})
		}
	case message.CancelBackfill:
		s.importBackfillCancel(batch, localID)
	case message.WantOutcome != nil:
		return s.importWantOutcome(batch, origin, message.ID, *message.WantOutcome)
	}
	return nil
}

func (s *Scheduler) validateMessage(message model.Message) (err error) {
	partitions := s.state.Realm
	switch {
	case message.Want != nil:
		partitions, err = message.Want.Partition, partition.Validate(message.Want.Partition)
	case message.Taint != nil:
		partitions = message.Taint.Partition
		_, err = message.Taint.ParseRoots()
		err = errors.Join(err, model.ValidateReason(message.Taint.Reason))
	case message.Backfill != nil:
		partitions = message.Backfill.Partition
		_, err = message.Backfill.ParsePartitions()
		err = errors.Join(err, message.Backfill.ValidateOptions())
	case message.WantOutcome != nil && !message.WantOutcome.State.IsTerminal():
		err = fmt.Errorf("want state %.100q is not terminal", message.WantOutcome.State)
	}
	if partition.Realm(partitions) != s.state.Realm {
		err = fmt.Errorf("%.255q is not in realm %q", partitions, s.state.Realm)
	}
	return errors.Join(err, api.ValidateText("id", message.ID, api.MaxBuildIDBytes))
}

// importWant creates the want that has id in origin. If it has ended here already, it is answered
// again, because origin may have lost the first answer in a restore and then repeated the request.
func (s *Scheduler) importWant(batch *model.Batch, origin, id string, created model.WantCreated) error {
	localID := model.ImportedID(origin, id)
	existing, err := s.environment.Reader.ReadWant(s.state.Realm, localID)
	switch {
	case err != nil:
		return err
	case existing == nil:
		return s.createOnce(batch, model.KindWant, localID, func() { s.admitWant(batch, localID, created) })
	case existing.Partition != created.Partition:
		message := model.DescribeIDConflict(model.KindWant, id, existing.Partition)
		batch.SendMessage(origin, model.Message{ID: id, WantOutcome: &model.WantOutcome{State: api.WantFailed, Message: message}})
	case existing.Outcome != nil:
		batch.SendMessage(origin, model.Message{ID: id, WantOutcome: existing.Outcome})
	}
	return nil
}

// importWantOutcome reads the want from the store, because it can have been created and answered since the State was folded.
func (s *Scheduler) importWantOutcome(batch *model.Batch, origin, id string, outcome model.WantOutcome) error {
	want, err := s.environment.Reader.ReadWant(s.state.Realm, id)
	if want == nil || want.Outcome != nil || partition.Realm(want.Partition) != origin || batch.Seals(model.KindWant.Stream(s.state.Realm, id)) {
		return err
	}
	conflict, err := s.environment.Reader.FindIDConflict(model.KindWant, s.state.Realm, id, want.Partition)
	if conflict != "" {
		outcome = model.WantOutcome{State: api.WantFailed, Message: conflict}
	}
	batch.EndWant(id, outcome)
	return err
}

// admitWant fails the want at the limit of open wants. Leaving it in the outbox would
// also hold back the later cancels and outcomes, which are what ends open wants.
func (s *Scheduler) admitWant(batch *model.Batch, id string, created model.WantCreated) {
	refusal := s.describeOverload(model.KindWant)
	if batch.CreateWant(id, created); refusal != "" {
		batch.EndWant(id, model.WantOutcome{State: api.WantFailed, Message: refusal})
	}
}

// admitBackfill is admitWant for a backfill.
func (s *Scheduler) admitBackfill(batch *model.Batch, id string, created model.BackfillCreated) {
	refusal := s.describeOverload(model.KindBackfill)
	if batch.CreateBackfill(id, created); refusal != "" {
		batch.EndBackfill(id, api.BackfillFailed, model.BackfillProgress{Message: refusal})
	}
}

// describeOverload returns why the realm accepts no further request of kind, or "".
func (s *Scheduler) describeOverload(kind model.Kind) string {
	if err := model.CheckOpenCount(s.state.Realm, kind, s.countOpen(kind)); err != nil {
		return api.AsError(err, api.CodeOverloaded).Message
	}
	return ""
}

func convertRemoteWant(requested model.WantCreated, requestedAt time.Time) model.WantCreated {
	created := model.WantCreated{Partition: requested.Partition, Source: model.SourceRemote, Priority: requested.Priority, InheritedRank: requested.InheritedRank}
	if requested.TTL > 0 {
		created.ExpiresAt = requestedAt.Add(time.Duration(requested.TTL))
	}
	return created
}

// createOnce calls create unless the stream for id exists, in the store or in batch.
func (s *Scheduler) createOnce(batch *model.Batch, kind model.Kind, id string, create func()) error {
	stream := kind.Stream(s.state.Realm, id)
	exists, err := s.environment.Reader.Exists(stream)
	if err == nil && !exists && !batch.Contains(stream) {
		create()
	}
	return err
}

// isOpen reports whether the stream for id exists and is not sealed once batch is applied.
func (s *Scheduler) isOpen(batch *model.Batch, kind model.Kind, id string, isInState bool) bool {
	stream := kind.Stream(s.state.Realm, id)
	return (isInState || batch.Contains(stream)) && !batch.Seals(stream)
}

func (s *Scheduler) importBackfillCancel(batch *model.Batch, id string) {
	var progress model.BackfillProgress
	backfill := s.state.Backfills[id]
	if backfill != nil {
		progress = backfill.Progress
	}
	if s.isOpen(batch, model.KindBackfill, id, backfill != nil) {
		batch.EndBackfill(id, api.BackfillCanceled, progress)
	}
}
