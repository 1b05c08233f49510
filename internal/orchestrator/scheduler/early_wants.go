package scheduler

import (
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// sentRequest is a want for an input of another realm, or a taint with a model.EarlyWant.
type sentRequest struct {
	id       string
	position api.Position
	// retracted is nil for a want.
	retracted *model.EarlyWant
}

func (r *retraction) collectSentRequest(event api.Event) error {
	message, err := model.Decode[model.Message](event)
	switch want, taint := message.Want, message.Taint; {
	case err != nil:
		model.ReportMalformed(event, err)
		return nil
	case want != nil && isInputSource(want.Source):
		r.sent[want.Partition] = append(r.sent[want.Partition], sentRequest{message.ID, event.Position, nil})
	case taint != nil && taint.EarlyWant != nil:
		r.sent[taint.Partition] = append(r.sent[taint.Partition], sentRequest{message.ID, event.Position, taint.EarlyWant})
	}
	return nil
}

// retractRemoteInput passes the retraction on to the owner of an input that was requested early, unless an
// earlier epoch has done so. The cancels precede the taint, so that the owner does not build the input again.
func (s *Scheduler) retractRemoteInput(batch *model.Batch, early earlyPartition) {
	var first *model.EarlyWant
	isRetractedByID := make(map[string]bool)
	for _, request := range s.retraction.sent[early.name] {
		switch {
		case request.retracted != nil && request.position > early.endPosition:
			isRetractedByID[request.retracted.ID] = true
		case request.retracted == nil && early.isEarlyAt(request.position):
			first = &model.EarlyWant{ID: request.id, Position: request.position}
			if want := s.state.Wants[request.id]; want != nil && !want.CancelRequested && !early.isDue {
				cancelEarlyWant(batch, want)
			}
		}
	}
	if first != nil && !isRetractedByID[first.ID] {
		batch.CreateTaint(earlyTaintIDPrefix+s.generateID(), model.TaintCreated{Partition: early.name, Reason: earlyTickReason, NoRebuild: !early.isDue, EarlyWant: first})
	}
}

// collectEarlyWants starts the retraction from the imported taints that have a model.EarlyWant.
// Their origin has decided which are due, because the clock of this realm may be ahead too.
func (s *Scheduler) collectEarlyWants() error {
	r := s.retraction
	r.StartPosition = s.state.Position
	for _, taint := range model.SortByCreation(s.state.Taints) {
		if taint.EarlyWant == nil {
			continue
		}
		origin, _, _ := model.SplitImportedID(taint.ID)
		position, err := s.environment.Reader.ReadImportPosition(s.state.Realm, origin, *taint.EarlyWant)
		if err != nil {
			return err
		}
		r.taintIDs = append(r.taintIDs, taint.ID)
		if position == 0 {
			continue
		}
		r.StartPosition = min(r.StartPosition, position)
		if early := (earlyPartition{taint.Partition, !taint.NoRebuild, position, taint.Position}); early.isDue {
			r.due = append(r.due, early)
		} else {
			// After a further step back, a partition is no longer due.
			r.due = slices.DeleteFunc(r.due, func(due earlyPartition) bool { return due.name == early.name && due.startPosition >= position })
			r.future = append(r.future, early)
		}
	}
	return nil
}

func (r *retraction) collectStepBack(event api.Event) error {
	if step, err := model.Decode[model.ClockStepped](event); err == nil && step.Size() < 0 {
		step.LastPosition = event.Position - 1 // The ticks of the last round before the step follow the recorded LastPosition.
		r.stepsBack = append(r.stepsBack, step)
	}
	return nil
}

// isRevertedTick reports whether the realm clock has stepped back before tick since that fired at position.
func (r *retraction) isRevertedTick(tick time.Time, position api.Position) bool {
	return slices.ContainsFunc(r.stepsBack, func(step model.ClockStepped) bool { return step.LastPosition >= position && step.To.Before(tick) })
}

// finishImportedRetraction requests the tainted partitions of timely ticks again, and then ends the imported taints.
func (s *Scheduler) finishImportedRetraction() error {
	r, batch := s.retraction, s.addDecision(retractionKey)
	for ; len(r.timely) > 0 && r.readCount < 2*maxRetractionReads && !batch.IsFull(); r.timely = r.timely[1:] {
		r.readCount++
		head, err := s.environment.Reader.ReadPartition(r.timely[0])
		if err != nil {
			return err
		}
		if isRetracted(head) {
			batch.CreateWant(model.GeneratedIDPrefix+"rebuild:"+s.generateID(), model.WantCreated{Partition: r.timely[0], Source: model.SourceSchedule})
		}
	}
	for ; len(r.timely) == 0 && len(r.taintIDs) > 0 && !batch.IsFull(); r.taintIDs = r.taintIDs[1:] {
		batch.AddFinal(model.KindTaint.Stream(s.state.Realm, r.taintIDs[0]), api.StreamExists, model.TypeTaintApplied, model.Empty{})
	}
	if len(r.taintIDs) == 0 {
		s.retraction = nil
	}
	return nil
}
