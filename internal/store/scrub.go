package store

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/background"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/store/machine"
)

const (
	// The scrubber reads scrubStepBytes per scrubStepInterval: 8 MiB/s.
	scrubStepBytes    = 1 << 20
	scrubStepInterval = 125 * time.Millisecond
	// After a pass the scrubber pauses scrubPauseFactor times as long as the pass took, but at most maxScrubPause.
	scrubPauseFactor = 20
	maxScrubPause    = 24 * time.Hour
	// The repair of the WAL looks for its result maxWALRepairAttempts times, walRepairInterval apart.
	maxWALRepairAttempts = 120
	walRepairInterval    = 250 * time.Millisecond
)

func (s *Store) runScrubber(ctx context.Context) error {
	// Damage is likeliest after a restart, so the first pass starts early.
	for pause := s.config.ScrubInterval / 6; notify.Sleep(ctx, pause) == nil; {
		start := time.Now()
		if _, err := s.repairWAL(ctx); err != nil && ctx.Err() == nil {
			slog.Warn("scrubbing the WAL failed", "error", err)
		}
		logs, _ := s.machine.View().OpenLogs() // runRepairs reports a log that cannot be opened.
		for _, log := range logs {
			if err := s.scrubLog(ctx, log, scrubStepInterval); err != nil && ctx.Err() == nil {
				slog.Warn("scrubbing failed", "log", log.Name, "error", err)
			}
			if err := s.checkDivergence(ctx, log); err != nil {
				return err
			}
		}
		pause = max(s.config.ScrubInterval, min(scrubPauseFactor*time.Since(start), maxScrubPause))
	}
	return nil
}

// repairWAL replaces the damaged files of the WAL by a checkpoint, before a restart needs them. That takes a new entry, and so a majority.
func (s *Store) repairWAL(ctx context.Context) (isRepaired bool, _ error) {
	for attempt := range maxWALRepairAttempts {
		isDamaged, err := s.consensus.ScrubWAL()
		if !isDamaged {
			return attempt > 0 && err == nil, err
		}
		if attempt == 0 {
			slog.Warn("the WAL is damaged on the disk; replacing its files")
		}
		// This entry repeats what the log already says.
		if err := s.commit(ctx, machine.EncodeDiskState(s.config.Node, s.reserve.IsFull())); err != nil {
			return false, fmt.Errorf("it is damaged, and its repair has failed: %w", err)
		}
		if err := notify.Sleep(ctx, walRepairInterval); err != nil {
			return false, err
		}
	}
	return false, errors.New("it is damaged, and no checkpoint has replaced it yet; do not restart this node before another `realmlog verify` passes")
}

// scrubLog checks every block and index file of log, with a pause after each
// step. The log then reports damaged blocks; a damaged index is rebuilt.
func (s *Store) scrubLog(ctx context.Context, log machine.Log, pause time.Duration) error {
	var next api.Position
	err := s.runScrubSteps(ctx, pause, func() (_ bool, err error) {
		next, err = log.Events.Scrub(next, scrubStepBytes)
		return next == 0, err
	})
	if err != nil || log.Indexed == nil {
		return err
	}
	return s.runScrubSteps(ctx, pause, func() (bool, error) { return log.Indexed.ScrubIndexes(scrubStepBytes) })
}

func (s *Store) runScrubSteps(ctx context.Context, pause time.Duration, step func() (isDone bool, err error)) (err error) {
	for isDone := false; !isDone && err == nil; {
		err = s.scheduler.Run(ctx, background.Maintenance, func() (_ int, err error) {
			isDone, err = step()
			return 0, err
		})
		if !isDone && err == nil {
			err = notify.Sleep(ctx, pause)
		}
	}
	return err
}
