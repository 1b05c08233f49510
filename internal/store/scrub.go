package store

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/kolvana/realmlog/internal/notify"
	"github.com/kolvana/realmlog/internal/store/machine"
)

const (
	// The scrubber reads scrubStepBytes per scrubStepInterval: 8 MiB/s.
	scrubStepBytes    = 1 << 20
	scrubStepInterval = 125 * time.Millisecond
	// After a pass the scrubber pauses scrubPauseFactor times as long as the pass took, but at most maxScrubPause.
	scrubPauseFactor = 20
	maxScrubPause    = 24 * time.Hour
)

func (s *Store) runScrubber(ctx context.Context) error {
	// Damage is likeliest after a restart, so the first pass starts early.
	for pause := s.config.ScrubInterval / 6; notify.Sleep(ctx, pause) == nil; {
		start := time.Now()
		logs, _ := s.machine.View().OpenLogs() // runRepairs reports a log that cannot be opened.
		for _, log := range logs {
			if err := scrubLog(ctx, log, scrubStepInterval); err != nil && ctx.Err() == nil {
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

// scrubLog checks every block and index file of log, with a pause after each
// step. The log then reports damaged blocks; a damaged index is rebuilt.
func scrubLog(ctx context.Context, log machine.Log, pause time.Duration) error {
	next, err := log.Events.Scrub(0, scrubStepBytes)
	for next != 0 && err == nil && notify.Sleep(ctx, pause) == nil {
		next, err = log.Events.Scrub(next, scrubStepBytes)
	}
	for isDone := log.Indexed == nil; !isDone && err == nil && ctx.Err() == nil; {
		if isDone, err = log.Indexed.ScrubIndexes(scrubStepBytes); !isDone {
			_ = notify.Sleep(ctx, pause)
		}
	}
	return errors.Join(err, ctx.Err())
}
