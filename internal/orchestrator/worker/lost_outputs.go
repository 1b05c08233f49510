package worker

import (
	"errors"
	"io"
	"io/fs"

	"github.com/kolvana/realmlog/api"
)

// listAbsentInputs returns the inputs whose retained output is not in this worker's output directory, or has another hash there.
func (w workspace) listAbsentInputs() (partitions []string) {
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
