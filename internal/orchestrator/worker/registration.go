package worker

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

var errReplaced = errors.New("another process has registered")

// isNameConflict reports whether another process has taken the worker's name, or another user has it.
// The refusal for a missing grant has no Stream.
func isNameConflict(err error) bool {
	return errors.Is(err, errReplaced) || api.CodeOf(err) == api.CodePermissionDenied && api.AsError(err, api.CodeInternal).Stream != ""
}

// registerProcess replaces any earlier process that has the worker's name, unless that is bound to another user.
func (w *worker) registerProcess(ctx context.Context) (api.AppendResult, error) {
	for expected := api.NoStream; ; {
		result, err := w.appendRegistration(ctx, expected)
		if err == nil {
			return result, nil
		}
		current := api.AsError(err, api.CodeInternal).CurrentVersion
		if current == nil {
			return result, err
		}
		expected = *current
	}
}

// appendRegistration is conditional on the expected version, so that a delayed registration cannot replace a later process.
func (w *worker) appendRegistration(ctx context.Context, expected api.Version) (api.AppendResult, error) {
	registration := model.WorkerRegistered{
		WorkerProcess: model.WorkerProcess{Nonce: w.nonce}, Slots: w.Slots, Labels: w.Labels, FormatVersion: format.Newest, Renews: w.Builds != nil,
	}
	result, err := w.appendWorkerEvent(ctx, expected, model.TypeWorkerRegistered, registration)
	if err == nil {
		slog.Info("worker registered", "realm", w.realm, "worker", w.Name, "slots", w.Slots)
	}
	return result, err
}

// handleWorkerEvent returns an error once another process has replaced this one. A lost process registers
// again only at the last event of the worker's stream, because a later one may be its replacement.
func (w *worker) handleWorkerEvent(ctx context.Context, event api.Event) error {
	process, err := model.Decode[model.WorkerProcess](event)
	switch {
	case err != nil:
		model.ReportMalformed(event, err)
		err = nil
	case event.Type == model.TypeWorkerLost && process.Nonce == w.nonce:
		w.isLost = true
	case event.Type == model.TypeWorkerRegistered && process.Nonce != w.nonce:
		err = fmt.Errorf("%w as worker %q in realm %q; give each worker its own --name, or omit the flag", errReplaced, *w.currentName.Load(), w.realm)
	}
	if err != nil || !w.isLost {
		return err
	}
	_, err = w.appendRegistration(ctx, event.Version)
	if api.CodeOf(err) == api.CodeWrongExpectedVersion {
		return nil
	}
	w.isLost = false
	return err
}

// announceStop appends WorkerStopped once. It precedes the return of any run,
// which the scheduler would otherwise assign to this worker again.
func (w *worker) announceStop() {
	w.stopAnnouncement.Do(func() {
		_, _ = w.appendWorkerEvent(w.reporting, api.AnyVersion, model.TypeWorkerStopped, model.WorkerProcess{Nonce: w.nonce})
	})
}

func (w *worker) appendWorkerEvent(ctx context.Context, expected api.Version, eventType string, data any) (api.AppendResult, error) {
	batch := model.NewBatch(w.realm, model.GenerateNonce())
	batch.Add(model.KindWorker.Stream(w.realm, *w.currentName.Load()), expected, eventType, data)
	results, err := w.appendBatch(ctx, batch)
	if err != nil {
		return api.AppendResult{}, err
	}
	return results[0], nil
}
