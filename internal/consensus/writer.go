package consensus

import (
	"cmp"
	"context"
	"errors"
	"log/slog"

	"github.com/kolvana/realmlog/internal/consensus/wire"
	"github.com/kolvana/realmlog/internal/notify"
	"github.com/kolvana/realmlog/internal/vfs"
)

// maxInlineRecordBytes is the largest WAL record that the goroutine of a step encodes itself.
// Larger records occur under a load at which the runtime's threads are awake anyway.
const maxInlineRecordBytes = 64 << 10

// enableAsyncWrites lets later writes bypass runWriter if the system allows it.
// Call closeWriter after the Core has stopped.
func (n *Node) enableAsyncWrites() (closeWriter func() error) {
	if _, isOS := n.config.FS.(*vfs.OS); !isOS {
		return func() error { return nil }
	}
	writer, err := vfs.OpenAsyncWriter(n.disk.WALDirectory())
	if err != nil {
		cmp.Or(n.config.Logger, slog.Default()).Info("io_uring is unavailable; the WAL uses blocking writes, which take more CPU time", "error", err)
		return func() error { return nil }
	}
	n.asyncWriter.Store(writer)
	return func() error {
		n.startedWrites.Wait()
		return writer.Close()
	}
}

// takeWrite returns the record that the caller must pass to startWrite. The caller holds the mutex.
func (n *Node) takeWrite() *wire.Record {
	record := n.core.TakeWrite()
	if record != nil {
		n.startedWrites.Add(1)
	}
	return record
}

// startWrite never blocks. It leaves to runWriter a record that cannot be written asynchronously.
func (n *Node) startWrite(record *wire.Record) {
	done := func(err error) {
		defer n.startedWrites.Done()
		switch {
		case err == nil:
			n.finishWrite()
		case errors.Is(err, vfs.ErrIncompleteWrite):
			n.blockingWrites <- record
		default:
			n.reportFailure(err)
		}
	}
	if writer := n.asyncWriter.Load(); writer != nil && wire.EstimateEntryBytes(record.Entries) <= maxInlineRecordBytes {
		n.disk.StartWrite(writer, record, done)
	} else {
		done(vfs.ErrIncompleteWrite)
	}
}

func (n *Node) finishWrite() {
	n.step(n.core.FinishWrite)
	if n.disk.NeedsMaintenance() {
		notify.Signal(n.maintenanceSignal)
	}
}

func (n *Node) runWriter(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case record := <-n.blockingWrites:
			if err := n.writeRecord(ctx, record); err != nil {
				return err
			}
			n.finishWrite()
		}
	}
}

func (n *Node) writeRecord(ctx context.Context, record *wire.Record) error {
	for {
		if err := n.disk.Write(record); !isDiskFull(err) {
			return err
		}
		n.step(n.core.ReportDiskFull)
		if err := notify.Sleep(ctx, diskFullRetryInterval); err != nil {
			return err
		}
	}
}
