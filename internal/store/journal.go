package store

import (
	"context"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/log/tailjournal"
)

const (
	// A step of a checkpoint syncs checkpointStepLogs mirrors at once, which lets the file system commit them together.
	checkpointStepLogs = 8
	// checkpointStepPause leaves the disk to the WAL, unless the checkpoint is late.
	checkpointStepPause     = 50 * time.Millisecond
	checkpointCheckInterval = 500 * time.Millisecond
)

// Journal is Machine.Journal.
func (s *Store) Journal() *tailjournal.Journal { return s.machine.Journal() }

// runJournalCheckpoints moves the events of the tail journal to the mirrors' own files. A failed sync ends the node.
func (s *Store) runJournalCheckpoints(ctx context.Context) error {
	journal := s.Journal()
	failureLog := rate.Sometimes{Interval: time.Minute}
	for ctx.Err() == nil {
		hasWorked, err := journal.AdvanceCheckpoint(time.Now(), checkpointStepLogs, s.syncMirrorFiles)
		switch {
		case err != nil:
			if failure := s.machine.CheckWritable(); failure != nil {
				return failure
			}
			s.ObserveWriteError(err)
			failureLog.Do(func() { slog.Warn("cannot shorten the tail journal; retrying", "error", err) })
			_ = notify.SleepUntilTick(ctx, checkpointCheckInterval)
		case !hasWorked:
			_ = notify.SleepUntilTick(ctx, checkpointCheckInterval)
		case !journal.IsCheckpointDue():
			_ = notify.Sleep(ctx, checkpointStepPause)
		}
	}
	return nil
}

func (s *Store) syncMirrorFiles(logNames []string) error {
	var syncs errgroup.Group
	for _, name := range logNames {
		syncs.Go(func() error { return s.machine.SyncMirrorFiles(name) })
	}
	return syncs.Wait()
}
