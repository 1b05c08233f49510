package worker

import (
	"context"
	"io"
	"log/slog"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// storedInputs reads the outputs of a run's inputs from the store.
type storedInputs struct {
	reader       model.Reader
	realm, runID string
	// deletedEnd is the result of findDeletedEnd.
	deletedEnd api.Position
	commit     func(*model.Batch) error
	chunks     chunkTransfer
}

func (e *execution) newStoredInputs(ctx context.Context, reader model.Reader, watchdog *fileWatchdog, deletedEnd api.Position) *storedInputs {
	return &storedInputs{reader: reader, realm: e.realm, runID: e.runID, deletedEnd: deletedEnd, chunks: e.newChunkTransfer(ctx, watchdog), commit: func(batch *model.Batch) error {
		return watchdog.callStore(func() error {
			_, err := e.sendAppends(ctx, batch.Appends())
			return err
		})
	}}
}

// findDeletedEnd returns the last deleted position of the realm's log, or 0 if its format version has no copies of outputs.
func findDeletedEnd(status api.Status) api.Position {
	for _, log := range status.Storage.Logs {
		if log.Name == status.Realm && status.FormatVersion >= int(format.V3) {
			return max(log.FirstLocalPosition, 1) - 1
		}
	}
	return 0
}

// writeOutput writes the output of input to destination, and stores it again if it came from the deleted prefix.
func (s *storedInputs) writeOutput(destination io.Writer, input model.Input) error {
	if s.deletedEnd == 0 || model.NameCopyStream(s.realm, input) == "" {
		return s.reader.CopyOutput(destination, input.Instance, *input.Output)
	}
	stored, err := s.reader.ReadStoredOutput(input)
	if err != nil {
		return err
	}
	if stored.Position <= s.deletedEnd {
		// The run does not need the copy, and the next one that reads input tries again.
		if err := stored.AppendCopy(s.runID, s.commit); err != nil {
			slog.Warn("could not store a deleted output again", "partition", input.Partition, "error", err)
		}
	}
	_, err = destination.Write(stored.Data)
	return err
}
