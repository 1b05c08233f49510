package worker

import (
	"context"

	"github.com/kolvana/realmlog/api"
)

// checkHistory stops the worker if id is not the first history of its realm that it has seen. After a restore,
// the scheduler may not know the worker's running jobs, even if the worker's own streams have lost nothing.
func (w *worker) checkHistory(id api.HistoryID) error {
	w.history.CompareAndSwap(0, uint64(id))
	first := api.HistoryID(w.history.Load())
	if id == 0 || id == first {
		return nil
	}
	err := api.Errorf(api.CodeFailedPrecondition, "realm %q has another history (%s, expected %s): it was restored or initialized again, so restart the worker", w.realm, id, first)
	w.stop(err)
	return err
}

// sendAppends is api.Store.Append with checkHistory. An append that a restored realm has stored
// is no error, because the caller would store its log chunk again.
func (w *worker) sendAppends(ctx context.Context, appends []api.StreamAppend) ([]api.AppendResult, error) {
	results, err := w.Store.Append(ctx, appends...)
	if err == nil {
		_ = w.checkHistory(results[0].History) // It has stopped the worker.
		return results, nil
	}
	refusal := api.AsError(err, api.CodeInternal)
	if refusal.Lost != nil {
		w.stop(err)
	}
	_ = w.checkHistory(refusal.History) // The caller handles the refusal itself.
	return nil, err
}
