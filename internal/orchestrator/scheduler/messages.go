package scheduler

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// importMessage adds the effect of one event of another realm's outbox. Doing so twice has no further effect.
// A want or taint fails with the message refusal, unless that is empty.
func (s *importScheduler) importMessage(batch *model.Batch, event api.Event, refusal string) error {
	origin, _ := api.SplitStream(event.Stream)
	message, err := model.Decode[model.Message](event)
	if err == nil {
		err = s.validateMessage(message)
	}
	newRequest := func(kind model.Kind, partitions string) model.Request {
		return model.Request{Kind: kind, Origin: origin, ID: message.ID, Partitions: partitions, Time: event.Time}
	}
	switch {
	case err != nil:
		model.ReportMalformed(event, err)
		return nil
	case message.Want != nil:
		return s.importWant(batch, newRequest(model.KindWant, message.Want.Partition), s.convertRemoteWant(origin, *message.Want, event.Time), refusal)
	case message.Taint != nil:
		message.Taint.Instances, message.Taint.RequestedAt = nil, event.Time
		message.Taint.ConfirmedPosition = 0
		message.Taint.Ticks = message.Taint.Ticks.SentBy(origin)
		if s.topology.FormatVersion < format.V3 {
			message.Taint.Ticks = nil
		}
		_, err = s.createOnce(batch, newRequest(model.KindTaint, message.Taint.Partition), func(id string) { s.admitTaint(batch, id, *message.Taint, refusal) })
	case message.Backfill != nil:
		message.Backfill.RequestedAt, message.Backfill.BacklogEnd = event.Time, s.topology.Statuses[origin].SourcePosition
		_, err = s.createOnce(batch, newRequest(model.KindBackfill, message.Backfill.Partition), func(id string) { s.admitBackfill(batch, id, *message.Backfill) })
	case message.CancelWant != nil:
		err = s.importWantCancel(batch, origin, message)
	case message.WantDeadline != nil:
		err = s.importWantDeadline(batch, origin, message)
	case message.Command != nil:
		err = s.importCommand(batch, origin, message.ID, *message.Command)
	case message.CancelBackfill:
		err = s.importBackfillCancel(batch, origin, message.ID)
	case message.WantOutcome != nil:
		err = s.importWantOutcome(batch, origin, model.TrimReusePrefix(message.ID), *message.WantOutcome)
	}
	return err
}

func (s *importScheduler) validateMessage(message model.Message) (err error) {
	partitions := s.state.Realm
	switch {
	case message.Want != nil:
		partitions, err = message.Want.Partition, partition.Validate(message.Want.Partition)
	case message.Taint != nil:
		partitions = message.Taint.Partition
		_, err = message.Taint.ParseRoots()
	case message.Backfill != nil:
		partitions = message.Backfill.Partition
		_, err = message.Backfill.ParsePartitions()
		err = errors.Join(err, message.Backfill.ValidateOptions())
	case message.Command != nil:
		err = validateCommand(*message.Command)
	case message.WantOutcome != nil && !message.WantOutcome.State.IsTerminal():
		err = fmt.Errorf("want state %.100q is not terminal", message.WantOutcome.State)
	}
	if partition.Realm(partitions) != s.state.Realm {
		err = fmt.Errorf("%.255q is not in realm %q", partitions, s.state.Realm)
	}
	return errors.Join(err, api.ValidateText("id", message.ID, api.MaxBuildIDBytes))
}

// importWant creates the want of request. If it has ended here already, it is answered
// again, because its origin may have lost the first answer in a restore.
func (s *importScheduler) importWant(batch *model.Batch, request model.Request, created model.WantCreated, refusal string) error {
	location, err := s.createOnce(batch, request, func(id string) { s.admitWant(batch, id, created, refusal) })
	if err != nil || !location.IsDelivered {
		return err
	}
	outcome := &model.WantOutcome{State: api.WantFailed, Message: location.Conflict}
	if location.Conflict == "" {
		outcome, err = s.readWantOutcome(s.state.Realm, location.ID)
	}
	if outcome != nil {
		batch.SendMessage(request.Origin, model.Message{ID: request.ID, WantOutcome: outcome})
	}
	return err
}

// readWantOutcome returns nil unless the want has ended.
func (s *importScheduler) readWantOutcome(realm, id string) (*model.WantOutcome, error) {
	want, err := s.environment.Reader.ReadWant(realm, id)
	if want == nil {
		return nil, err
	}
	return want.Outcome, nil
}

// importWantOutcome reads the want from the store, because it can have been created and answered since the State was folded.
func (s *importScheduler) importWantOutcome(batch *model.Batch, origin, id string, outcome model.WantOutcome) error {
	want, err := s.environment.Reader.ReadWant(s.state.Realm, id)
	if want == nil || want.Outcome != nil || partition.Realm(want.Partition) != origin || batch.Seals(model.KindWant.Stream(s.state.Realm, id)) {
		return err
	}
	location, err := s.environment.Reader.LocateRequest(model.Request{Kind: model.KindWant, Origin: s.state.Realm, ID: id, Partitions: want.Partition, Time: want.CreatedAt})
	answer := &outcome
	switch {
	case err != nil && !model.IsUnreadable(err):
		return err
	case location.Conflict != "":
		answer = &model.WantOutcome{State: api.WantFailed, Message: location.Conflict}
	case location.ID != model.ImportedID(s.state.Realm, id):
		// The message may answer a lost want with the same ID.
		answer, err = s.readWantOutcome(origin, location.ID)
		if answer == nil {
			return err
		}
	}
	if answer.State == api.WantSatisfied && isInputSource(want.Source) {
		// The record precedes the answer, so a further want would not make it readable.
		if _, err := s.environment.Reader.ReadPartition(want.Partition); model.IsLost(err) {
			s.reportLostInstance(batch, api.Instance{Partition: want.Partition, RunID: answer.RunID})
			answer = &model.WantOutcome{State: api.WantFailed, Message: lostRecordMessage, FailureKind: model.FailureLostRecord}
		} else if err != nil && !model.IsUnreadable(err) {
			return err
		}
	}
	batch.EndWant(id, *answer)
	return nil
}

// admitWant fails the want with refusal, or at the limit of open wants. Leaving it in the outbox would
// also block the later cancels and outcomes, without which the count of open wants cannot fall.
func (s *importScheduler) admitWant(batch *model.Batch, id string, created model.WantCreated, refusal string) {
	refusal = cmp.Or(refusal, s.describeOverload(model.KindWant, id))
	batch.CreateWant(id, created)
	if refusal != "" {
		batch.EndWant(id, model.WantOutcome{State: api.WantFailed, Message: refusal})
		return
	}
	// The partition may have been built before it was exported.
	s.ancestors.queuePartition(created.Partition)
}

// admitTaint fails the taint with refusal, unless that is empty.
func (s *importScheduler) admitTaint(batch *model.Batch, id string, created model.TaintCreated, refusal string) {
	batch.CreateTaint(id, created)
	if refusal != "" {
		batch.AddFinal(model.KindTaint.Stream(s.state.Realm, id), api.StreamExists, model.TypeTaintRefused, model.TaintRefused{Message: refusal})
	}
}

// admitBackfill fails the backfill at the limit of open backfills.
func (s *importScheduler) admitBackfill(batch *model.Batch, id string, created model.BackfillCreated) {
	refusal := s.describeOverload(model.KindBackfill, id)
	batch.CreateBackfill(id, created)
	if refusal != "" {
		batch.EndBackfill(id, api.BackfillFailed, model.BackfillProgress{Message: refusal})
	}
}

// describeOverload returns why the realm does not accept the request of kind with id, or "".
func (s *importScheduler) describeOverload(kind model.Kind, id string) string {
	if err := model.CheckOpenCount(s.state.Realm, kind, s.countOpenFor(kind, id)); err != nil {
		return api.AsError(err, api.CodeOverloaded).Message
	}
	return ""
}

// convertRemoteWant counts the whole TTL from the import, because the clocks of two realms cannot be compared.
// That is only the fallback for a requester that is down: otherwise its model.WantDeadlinePassed ends the want.
func (s *importScheduler) convertRemoteWant(origin string, requested model.WantCreated, requestedAt time.Time) model.WantCreated {
	return model.WantCreated{
		Partition: requested.Partition, Source: model.SourceRemote, TTL: max(0, requested.TTL),
		Priority: requested.Priority, InheritedRank: requested.InheritedRank, Tick: requested.Tick.SentBy(origin),
		RequestedAt: requestedAt, BacklogEnd: s.topology.Statuses[origin].SourcePosition,
		SkipsConfirmation: !(&model.Want{WantCreated: requested}).NeedsConfirmation(),
	}
}

// createOnce calls create with the local ID of request, unless its stream exists in the store or in batch.
func (s *importScheduler) createOnce(batch *model.Batch, request model.Request, create func(id string)) (model.Location, error) {
	location, err := s.environment.Reader.LocateRequest(request)
	if err == nil && !location.IsDelivered && !batch.Contains(location.Stream) {
		create(location.ID)
	}
	return location, err
}

// findLastImportedID returns the local ID of the last request that has originID in origin.
func (s *importScheduler) findLastImportedID(batch *model.Batch, kind model.Kind, origin, originID string) (string, error) {
	for earlierCount := 0; ; earlierCount++ {
		next := kind.Stream(s.state.Realm, model.FormatReusedID(origin, originID, earlierCount+1))
		if exists, err := s.environment.Reader.Exists(next); !exists && !batch.Contains(next) {
			return model.FormatReusedID(origin, originID, earlierCount), err
		}
	}
}

// isOpen reports whether the stream for id exists and is not sealed once batch is applied.
func (s *importScheduler) isOpen(batch *model.Batch, kind model.Kind, id string, isInState bool) bool {
	stream := kind.Stream(s.state.Realm, id)
	return (isInState || batch.Contains(stream)) && !batch.Seals(stream)
}

func (s *importScheduler) importWantCancel(batch *model.Batch, origin string, message model.Message) error {
	id, err := s.findLastImportedID(batch, model.KindWant, origin, message.ID)
	if err == nil && s.isOpen(batch, model.KindWant, id, s.state.Wants[id] != nil) {
		batch.EndWant(id, model.WantOutcome{State: api.WantCanceled, Message: message.CancelWant.Message, Superseded: message.CancelWant.Superseded})
	}
	return err
}

func (s *importScheduler) importWantDeadline(batch *model.Batch, origin string, message model.Message) error {
	id, err := s.findLastImportedID(batch, model.KindWant, origin, message.ID)
	if err == nil && s.isOpen(batch, model.KindWant, id, s.state.Wants[id] != nil) {
		// The deadline in the message is on the clock of origin, so an instance of this realm cannot be compared with it.
		passed := model.WantDeadlinePassed{Deadline: s.environment.RealmTime}
		batch.Add(model.KindWant.Stream(s.state.Realm, id), api.StreamExists, model.TypeWantDeadlinePassed, passed)
	}
	return err
}

func (s *importScheduler) importBackfillCancel(batch *model.Batch, origin, originID string) error {
	id, err := s.findLastImportedID(batch, model.KindBackfill, origin, originID)
	var progress model.BackfillProgress
	backfill := s.state.Backfills[id]
	if backfill != nil {
		progress = backfill.Progress
	}
	if err == nil && s.isOpen(batch, model.KindBackfill, id, backfill != nil) {
		batch.EndBackfill(id, api.BackfillCanceled, progress)
	} else if err == nil {
		batch.CancelRepetitions(id, s.state.Realm)
	}
	return err
}

func isInputSource(source string) bool {
	return source == model.SourceInput || source == model.SourceOptional
}
