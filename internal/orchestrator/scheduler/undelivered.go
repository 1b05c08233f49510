package scheduler

import (
	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// failUndeliveredRanges fails the taints and backfills up to position that owner has not imported, and reports whether there was one.
// The owner must never have had a job, so that a failed taint leaves no instance in use.
// They are read from the outbox, because the State has no backfill of another realm's partitions.
func (s *importScheduler) failUndeliveredRanges(key model.Key, owner string, position api.Position) (found bool, _ error) {
	reader, decision := s.environment.Reader, s.newDecision(key)
	page, err := reader.ReadPage(api.ReadStreamRequest{Stream: model.KindOutbox.Stream(s.state.Realm, owner), Backward: true, Limit: api.MaxPageEvents})
	if err != nil {
		return false, model.IgnoreDeleted(err)
	}
	reason := s.describeMissingMirror(owner, "and has no job")
	for _, event := range page.Events {
		message, err := model.Decode[model.Message](event)
		request := model.Request{Origin: s.state.Realm, ID: message.ID, Time: event.Time}
		switch {
		case err != nil || event.Position > position || decision.IsFull():
			continue
		case message.Taint != nil:
			request.Kind, request.Partitions = model.KindTaint, message.Taint.Partition
		case message.Backfill != nil:
			request.Kind, request.Partitions = model.KindBackfill, message.Backfill.Partition
		default:
			continue
		}
		if err := s.failUndeliveredRange(decision.Batch, owner, request, reason); err != nil {
			return false, err
		}
	}
	return s.addUnlessEmpty(decision), nil
}

// failUndeliveredRange also cancels a backfill, in case owner reads the outbox later. A taint then still applies.
func (s *importScheduler) failUndeliveredRange(batch *model.Batch, owner string, request model.Request, reason string) error {
	stream := request.Kind.Stream(s.state.Realm, request.ID)
	last, found, err := s.environment.Reader.ReadEvent(stream, api.StreamEnd)
	if !found || last.Seal || batch.Contains(stream) {
		return model.IgnoreDeleted(err)
	}
	switch location, err := s.environment.Reader.LocateRequest(request); {
	case err != nil || location.IsDelivered:
		return model.IgnoreDeleted(err)
	case request.Kind == model.KindTaint:
		batch.AddFinal(stream, last.Version, model.TypeTaintRefused, model.TaintRefused{Message: reason})
	default:
		batch.SendMessage(owner, model.Message{ID: request.ID, CancelBackfill: true})
		batch.EndBackfill(request.ID, api.BackfillFailed, model.BackfillProgress{Message: reason})
	}
	return nil
}
