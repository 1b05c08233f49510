package scheduler

import (
	"errors"
	"fmt"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// importCommand adds the effect of a command and its record, unless that exists.
func (s *importScheduler) importCommand(batch *model.Batch, origin, id string, command model.Command) error {
	stream, hasEnded, err := s.findCommandEnd(batch, origin, id)
	if hasEnded || err != nil {
		return err
	}
	var refusal string
	switch {
	case !s.isTrusted(origin):
		refusal = model.FormatMessage("realm %q is not among the trusted_realms of realm %q", origin, s.state.Realm)
	case command.Action == model.ActionCancelRun:
		err = s.importRunCancel(batch, command)
	case command.Action == model.ActionDrainWorker:
		refusal, err = s.importWorkerEvent(batch, command.Name, model.TypeWorkerDrained)
	case command.Action == model.ActionResumeWorker:
		refusal, err = s.importWorkerEvent(batch, command.Name, model.TypeWorkerResumed)
	default:
		refusal = model.FormatMessage("realm %q does not know the action %q", s.state.Realm, command.Action)
	}
	if err != nil {
		return err
	}
	batch.Add(stream, api.NoStream, model.TypeCommandEnded, model.CommandEnded{Command: command, Refusal: refusal})
	for _, replacedID := range command.ReplacedIDs {
		if stream, hasEnded, err = s.findCommandEnd(batch, origin, replacedID); err != nil {
			return err
		} else if !hasEnded {
			batch.Add(stream, api.NoStream, model.TypeCommandEnded,
				model.CommandEnded{Command: model.Command{Name: command.Name}, Refusal: model.FormatMessage("command %q has replaced it", id)})
		}
	}
	return nil
}

// findCommandEnd returns the stream that records the command of origin with id, and whether it exists in the store or in batch.
func (s *importScheduler) findCommandEnd(batch *model.Batch, origin, id string) (stream string, exists bool, err error) {
	stream = model.CommandEndStream(s.state.Realm, origin, id)
	exists, err = s.environment.Reader.Exists(stream)
	return stream, exists || batch.Contains(stream), err
}

func validateCommand(command model.Command) error {
	if len(command.ReplacedIDs) > model.MaxReplacedCommands {
		return fmt.Errorf("replaced_ids has %d IDs; the limit is %d", len(command.ReplacedIDs), model.MaxReplacedCommands)
	}
	err := errors.Join(api.ValidateText("name", command.Name, api.MaxStreamBytes), model.ValidateReason(command.Reason))
	for _, id := range command.ReplacedIDs {
		err = errors.Join(err, api.ValidateText("replaced_ids", id, api.MaxBuildIDBytes))
	}
	return err
}

// importRunCancel has no effect on a run that has ended.
func (s *importScheduler) importRunCancel(batch *model.Batch, command model.Command) error {
	run := s.state.Runs[command.Name]
	if run == nil || !s.isOpen(batch, model.KindRun, run.ID, true) {
		return nil
	}
	batch.RevokeRun(run.ID, &run.RunScheduled, api.StreamExists,
		model.RunOutcome{State: api.RunCanceled, Reason: model.ReasonRequested, Message: command.Reason})
	return batch.OmitSealedStreams(s.environment.Reader, &run.RunScheduled)
}

func (s *importScheduler) importWorkerEvent(batch *model.Batch, name, eventType string) (refusal string, _ error) {
	if s.state.Workers[name] == nil {
		return model.FormatMessage("realm %q has no worker %q", s.state.Realm, name), nil
	}
	stream := model.KindWorker.Stream(s.state.Realm, name)
	if isSealed, err := s.environment.Reader.IsSealed(stream); isSealed || err != nil {
		return model.FormatMessage("stream %q is sealed", stream), err
	}
	batch.AddWorkerEvent(name, eventType, model.Empty{})
	return "", nil
}
