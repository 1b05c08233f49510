package store

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/background"
	"github.com/kolvana/realmlog/internal/base/memory"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/log/archive"
	"github.com/kolvana/realmlog/internal/objectstore"
	"github.com/kolvana/realmlog/internal/store/machine"
)

const (
	// DefaultArchiveInterval leaves time for four failed attempts within five minutes.
	DefaultArchiveInterval = time.Minute
	// roundsPerCleanup is also the least count of intervals for which a replaced object stays, for a running restore.
	roundsPerCleanup     = 10
	maxArchiveRetryDelay = 5 * time.Second
)

// ArchiveConfig configures the archive. The zero value has none.
type ArchiveConfig struct {
	URL   string
	Store objectstore.Store
	// Interval separates the restore points.
	Interval      time.Duration
	PacksSegments bool
}

// archiveClock extends machine.View.ArchiveAge with this process's monotonic clock.
type archiveClock struct {
	mutex sync.Mutex
	// origin is the earliest time at which the age is known to have been 0.
	origin time.Time
}

func (c *archiveClock) readAge(committed time.Duration) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if origin := time.Now().Add(-committed); c.origin.IsZero() || origin.Before(c.origin) {
		c.origin = origin
	}
	return time.Since(c.origin)
}

func (s *Store) newArchiveReader() *archive.Reader {
	if s.config.Archive.Store == nil {
		return nil
	}
	return archive.NewReader(s.lifetime, archive.ReaderConfig{
		Store: s.config.Archive.Store, Resources: s.resources, CacheBytes: s.config.Resources.Memory[memory.ArchiveCache], ReadsAhead: true,
	})
}

// findLeadingTerm returns the term in which this node leads, or 0.
func (s *Store) findLeadingTerm() uint64 {
	if status := s.consensus.Status(); status.State == api.StateLeader && status.Confirmed {
		return status.Term
	}
	return 0
}

// runArchiver uploads while this node leads.
func (s *Store) runArchiver(ctx context.Context) error {
	for s.archive != nil && notify.SleepUntilTick(ctx, time.Second) == nil {
		if term := s.findLeadingTerm(); term > 0 {
			s.archiveDuringTerm(ctx, term)
		}
	}
	return nil
}

func (s *Store) archiveDuringTerm(ctx context.Context, term uint64) {
	history, err := s.machine.View().ReadOwnHistory()
	if err != nil || history == 0 {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		for s.findLeadingTerm() == term && ctx.Err() == nil {
			_ = notify.SleepUntilTick(ctx, time.Second)
		}
	}()
	defer s.storageState.setArchiveError(nil)
	writer := s.newArchiveWriter(history)
	for round := 0; ctx.Err() == nil; round++ {
		delay := s.config.Archive.Interval
		err := s.uploadView(ctx, writer)
		if round%roundsPerCleanup == 0 {
			err = cmp.Or(err, writer.Clean(ctx))
		}
		if ctx.Err() == nil && s.storageState.setArchiveError(err) {
			slog.Warn("cannot write to the archive; retrying", "error", err)
		}
		if err != nil {
			delay = min(delay, maxArchiveRetryDelay)
		}
		_ = notify.Sleep(ctx, delay)
	}
}

func (s *Store) newArchiveWriter(history api.HistoryID) *archive.Writer {
	return archive.NewWriter(archive.WriterConfig{
		Reader: s.archive, Realm: s.config.Realm, History: history, SegmentBytes: s.config.Resources.SegmentBytes,
		Concurrency: int(s.config.Resources.Memory[memory.ArchiveUploads] / memory.ArchiveUploadBytes),
		RunStep: func(ctx context.Context, step func() error) error {
			return s.scheduler.Run(ctx, background.Upload, func() (int, error) { return 0, step() })
		},
		Pace: s.paceUpload, PacksSegments: s.config.Archive.PacksSegments,
	})
}

func (s *Store) paceUpload(ctx context.Context, byteCount int) error {
	return s.scheduler.Pace(ctx, background.Upload, byteCount)
}

func (s *Store) uploadView(ctx context.Context, writer *archive.Writer) error {
	if s.FormatVersion() < format.V2 {
		return errors.New("archiving needs format version 2; upgrade every node of the realm")
	}
	if err := s.consensus.ReadBarrier(ctx); err != nil {
		return err
	}
	var command []byte
	view := s.machine.View()
	age := s.archiveClock.readAge(view.ArchiveAge())
	err := s.retryWhileBlocked(ctx, s.config.ReadTimeout, func() error {
		return s.reserve.ReadWithFallback(view, func(view *machine.View) (err error) {
			command, err = view.UploadToArchive(ctx, writer, age)
			return err
		})
	})
	if command == nil {
		return err
	}
	return s.commit(ctx, command)
}
