package worker

import (
	"context"
	"errors"
	"io"
	"io/fs"

	"github.com/kolvana/realmlog/api"
)

// findAbsentInputs is listAbsentInputs under the watchdog. A stalled directory proves no absence.
func (w *workspace) findAbsentInputs(ctx context.Context) []string {
	var partitions []string
	if w.watchdog.isAbandoned.Load() || w.watchdog.runStep(ctx, func() { partitions = w.listAbsentInputs() }) != nil {
		return nil
	}
	return partitions
}

// listAbsentInputs returns the inputs whose retained output is not in this worker's output directory, or has another hash there.
func (w *workspace) listAbsentInputs() (partitions []string) {
	for _, input := range w.scheduled.Inputs {
		if !isRetainedOutput(input.Output) {
			continue
		}
		// Of the errors of copyRetainedOutput, only that for another hash is an api.Error.
		var mismatch *api.Error
		if err := w.copyRetainedOutput(io.Discard, input); errors.Is(err, fs.ErrNotExist) || errors.As(err, &mismatch) {
			partitions = append(partitions, input.Partition)
		}
	}
	return partitions
}
