package worker

import (
	"context"
	"log/slog"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// jobResult is what the worker has to report.
type jobResult struct {
	model.RunOutcome
	// outputData is the part of the output that follows the storedChunkCount chunks in the store.
	outputData       []byte
	storedChunkCount int
}

// addOutputChunk requires all earlier chunks, which a restore during the upload may have lost.
func (e *execution) addOutputChunk(batch *model.Batch, data []byte, storedChunkCount int) {
	if len(data) > 0 {
		event := api.NewEvent{Type: model.TypeOutputChunk, Data: data, Binary: true}
		batch.AddEvent(model.KindOutput.Stream(e.realm, e.runID), api.NoStream+api.Version(storedChunkCount), event)
	}
}

func (e *execution) addLogChunk(batch *model.Batch, data []byte) {
	if len(data) > 0 {
		batch.AddEvent(model.KindLog.Stream(e.realm, e.runID), api.AnyVersion, api.NewEvent{Type: model.TypeLogChunk, Data: data, Binary: true})
	}
}

func (e *execution) appendLog(data []byte) {
	if len(data) == 0 {
		return
	}
	batch := model.NewBatch(e.realm, model.GenerateNonce())
	e.addLogChunk(batch, data)
	if _, err := e.appendBatch(e.reporting, batch); err != nil {
		slog.Warn("a part of the run's log was not recorded", "run", e.runID, "error", err)
	}
}

// storeLeadingChunks leaves at most one chunk in result.outputData.
func (e *execution) storeLeadingChunks(ctx context.Context, result *jobResult) error {
	ctx, cancel := mergeCancellation(ctx, e.storingResults)
	defer cancel()
	for ; len(result.outputData) > model.OutputChunkBytes; result.outputData = result.outputData[model.OutputChunkBytes:] {
		batch := model.NewBatch(e.realm, model.GenerateNonce())
		e.addOutputChunk(batch, result.outputData[:model.OutputChunkBytes], result.storedChunkCount)
		if _, err := e.appendBatch(ctx, batch); err != nil {
			return err
		}
		result.storedChunkCount++
	}
	return nil
}

// announceStoppedRun returns the outcome that gives the run back to the scheduler.
func (e *execution) announceStoppedRun() model.RunOutcome {
	e.announceStop()
	return model.RunOutcome{State: api.RunCanceled, Reason: model.ReasonWorkerStopped, Message: "worker " + e.scheduled.Worker + " was stopped"}
}

// reportResult ends the run. The last chunks of the output and of the log share its append.
func (e *execution) reportResult(ctx context.Context, result jobResult) error {
	if err := e.storeLeadingChunks(ctx, &result); err != nil && e.storingResults.Err() != nil {
		result = jobResult{RunOutcome: e.announceStoppedRun()}
	} else if err != nil {
		return err
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	batch := model.NewBatch(e.realm, model.GenerateNonce())
	batch.EndRun(e.runID, &e.scheduled, api.StreamExists, result.RunOutcome)
	e.addOutputChunk(batch, result.outputData, result.storedChunkCount)
	e.addLogChunk(batch, e.log.readRemainder())
	// The append uses e.reporting, because ctx is canceled as soon as this append's seal refuses a heartbeat.
	_, err := e.appendBatch(e.reporting, batch)
	if outcome, found := ReplaceRefusedSuccess(result.RunOutcome, err); found {
		return e.reportResult(ctx, jobResult{RunOutcome: outcome})
	}
	if err == nil && !result.ImpliesExit() {
		e.confirmExit()
	}
	return err
}

// confirmExit lets the successor of a revoked run start before the lease has elapsed. No process of the job may be left.
func (e *execution) confirmExit() {
	if _, err := e.appendBatch(e.reporting, model.NewExitConfirmation(e.runID, e.nonce)); err != nil {
		slog.Warn("the job's exit was not recorded, so its partition waits for the lease timeout", "run", e.runID, "error", err)
	}
}

// ReplaceRefusedSuccess returns the outcome to report instead, if err says that
// a success cannot be published although its run is live.
func ReplaceRefusedSuccess(refused model.RunOutcome, err error) (replacement model.RunOutcome, found bool) {
	if refused.State != api.RunSucceeded || api.CodeOf(err) != api.CodeWrongExpectedVersion {
		return replacement, false
	}
	stream := api.AsError(err, api.CodeInternal).Stream
	realm, _ := api.SplitStream(stream)
	kind, path := model.SplitStream(stream)
	return model.NewTaintedOutcome(realm + "/" + path), kind == model.KindPartition
}
