package worker

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"os"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/chunktree"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

var errNoChunkStore = errors.New("the realm stores no chunks before format version 3")

// lostInputError reports that the realm lacks a chunk of partition.
type lostInputError struct {
	partition string
	error
}

// listLostInputs returns the RunOutcome.LostInputs for an error of the preparation, which ends at the first lost input.
// It then reads the realm's other chunked inputs, because a restore loses all, and only a few runs of a want cause a rebuild.
func (e *execution) listLostInputs(ctx context.Context, err error) (partitions []string) {
	first, isLost := errors.AsType[*lostInputError](err)
	if !isLost {
		return nil
	}
	for _, input := range e.scheduled.Inputs {
		isLocal := partition.Realm(input.Partition) == partition.Realm(e.scheduled.Partition)
		if input.Partition == first.partition || isLocal && input.Output.IsChunked() && e.isInputLost(ctx, input) {
			partitions = append(partitions, input.Partition)
		}
	}
	return partitions
}

func (e *execution) isInputLost(ctx context.Context, input model.Input) bool {
	content := chunktree.NewReader(ctx, e.Chunks.ReadChunk, input.Instance, *input.Output)
	defer content.Close()
	_, err := io.Copy(io.Discard, content)
	return api.CodeOf(err) == api.CodeNotFound
}

// chunkTransfer moves the chunks of one step of a run. Its waits for the store are no stalls.
type chunkTransfer struct {
	ctx      context.Context
	store    api.Store
	chunks   api.OutputChunks
	runID    string
	watchdog *fileWatchdog
}

func (e *execution) newChunkTransfer(ctx context.Context, watchdog *fileWatchdog) chunkTransfer {
	return chunkTransfer{ctx: ctx, store: e.Store, chunks: e.Chunks, runID: e.runID, watchdog: watchdog}
}

// storeCall adapts the Read or Write of a transfer of chunks.
type storeCall struct {
	watchdog *fileWatchdog
	transfer func([]byte) (int, error)
}

func (c storeCall) Read(buffer []byte) (count int, err error) {
	err = c.watchdog.callStore(func() error {
		count, err = c.transfer(buffer)
		return err
	})
	return count, err
}

func (c storeCall) Write(data []byte) (int, error) { return c.Read(data) }

// retryTransient differs from retryCall in that a full disk ends the transfer, whose chunks may be what has filled it.
func retryTransient[T any](ctx context.Context, call func() (T, error)) (T, error) {
	for attempt := 1; ; attempt++ {
		result, err := call()
		if !model.IsRetryable(err) || api.CodeOf(err) == api.CodeDiskFull || notify.Sleep(ctx, storeRetryDelay) != nil {
			return result, err
		}
		if attempt == 1 {
			slog.Warn("waiting for the store to transfer a chunk", "error", err)
		}
	}
}

// downloadInput creates the file or directory destination.
func (t chunkTransfer) downloadInput(destination string, input model.Input) (err error) {
	if t.chunks == nil {
		return errNoChunkStore
	}
	content := chunktree.NewReader(t.ctx, func(ctx context.Context, request api.ChunkRequest) (api.Chunk, error) {
		chunk, err := retryTransient(ctx, func() (api.Chunk, error) { return t.chunks.ReadChunk(ctx, request) })
		if api.CodeOf(err) == api.CodeNotFound {
			err = &lostInputError{input.Partition, err}
		}
		return chunk, err
	}, input.Instance, *input.Output)
	defer content.Close()
	source := storeCall{t.watchdog, content.Read}
	if tree, _ := input.Output.FindChunkTree(); tree.IsDirectory {
		return chunktree.ExtractDirectory(destination, source)
	}
	file, err := os.Create(destination)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, source)
	return errors.Join(err, file.Close())
}

// uploadOutput stores what writeContent writes. It returns errNoChunkStore before it calls that.
func (t chunkTransfer) uploadOutput(isDirectory bool, writeContent func(destination io.Writer, endChunk func()) error) (output *api.Output, err error) {
	if t.chunks == nil {
		return nil, errNoChunkStore
	}
	ctx, cancel := context.WithCancel(t.ctx)
	defer cancel()
	if err := t.watchdog.callStore(func() error {
		status, err := retryCall(ctx, func() (api.Status, error) { return api.ReadStatus(ctx, t.store, api.StatusRequest{Brief: true}) })
		if err == nil && status.FormatVersion < int(format.V3) {
			return errNoChunkStore
		}
		return err
	}); err != nil {
		return nil, err
	}
	writer := chunktree.NewWriter(ctx, func(ctx context.Context, data []byte) error {
		_, err := retryTransient(ctx, func() (api.WrittenChunk, error) {
			return t.chunks.WriteChunk(ctx, api.WriteChunkRequest{RunID: t.runID, Data: data})
		})
		return err
	})
	endChunk := func() {
		_ = t.watchdog.callStore(func() error { writer.EndChunk(); return nil }) // The next write returns the error.
	}
	if err := writeContent(storeCall{t.watchdog, writer.Write}, endChunk); err != nil {
		return nil, err
	}
	err = t.watchdog.callStore(func() error {
		output, err = writer.Finish(isDirectory)
		return err
	})
	return output, err
}

func (t chunkTransfer) uploadFile(file io.Reader) (*api.Output, error) {
	return t.uploadOutput(false, func(destination io.Writer, _ func()) error {
		_, err := io.Copy(destination, file)
		return err
	})
}

func (t chunkTransfer) uploadDirectory(directory string) (*api.Output, error) {
	return t.uploadOutput(true, func(destination io.Writer, endChunk func()) error {
		return chunktree.ArchiveDirectory(destination, directory, endChunk)
	})
}
