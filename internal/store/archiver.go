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
	maxCleanupDuration   = time.Minute
	// maxUnbundledLogs have pieces whose keys name the log, and whose loss concerns only that.
	maxUnbundledLogs = 8
	// archiveLogConcurrency hides the round trips to the nodes that store the mirrors. Each log reads up to 1 MiB at a time.
	archiveLogConcurrency = 16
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
//
// Invariant: it exceeds the committed age by at most the time since a leader has read that. Each leader continues from
// the committed age, so the time before it that only this process has counted would make later segments look older.
type archiveClock struct {
	mutex sync.Mutex
	// origin is the time at which the age was 0, according to committed.
	origin time.Time
	// proposed is the age of this process's last upload, which needs no new origin.
	committed, proposed time.Duration
}

func (c *archiveClock) recordProposal(age time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.proposed = age
}

func (c *archiveClock) readAge(committed time.Duration) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.origin.IsZero() || committed > c.committed && committed != c.proposed {
		c.origin = time.Now().Add(-committed)
	}
	c.committed = max(c.committed, committed)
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

// findLeadingTerm returns the term in which this node leads a realm that is not fenced, or 0.
func (s *Store) findLeadingTerm() uint64 {
	if status := s.consensus.Status(); status.State == api.StateLeader && status.Confirmed && !s.IsSuperseded() {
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

// archiver writes to the archive during one term. The tail of the own log has a goroutine
// of its own, so that neither a backlog of the mirrors nor a repair delays it.
type archiver struct {
	store  *Store
	writer *archive.Writer
	// nextGapSearch and gapSearches belong to the goroutine of writer.
	nextGapSearch time.Time
	gapSearches   passCosts
	point, tail   uploadProgress
}

// uploadProgress is the outcome of a series of uploads.
type uploadProgress struct {
	mutex sync.Mutex
	// coveredAt is when the last successful upload has started. Before the first of a term, it is derived from the log.
	coveredAt time.Time
	err       error
}

// recordOutcome returns the delay until the next upload.
func (p *uploadProgress) recordOutcome(ctx context.Context, start time.Time, interval time.Duration, err error) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err != nil && p.err == nil && ctx.Err() == nil {
		slog.Warn("cannot write to the archive; retrying", "error", err)
	}
	if p.err = err; err != nil {
		return min(interval, maxArchiveRetryDelay)
	}
	p.coveredAt = start
	return interval
}

func (p *uploadProgress) readOutcome() (age time.Duration, _ error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return time.Since(p.coveredAt), p.err
}

func (s *Store) addArchiveStatus(view *machine.View, status *api.StorageStatus) {
	status.Gaps = view.ListGaps()
	running := s.archiver.Load()
	if running == nil {
		return
	}
	pointAge, pointErr := running.point.readOutcome()
	tailAge, tailErr := running.tail.readOutcome()
	status.ArchiveError = formatError(cmp.Or(pointErr, tailErr))
	status.ArchiveIntervalSeconds = s.config.Archive.Interval.Seconds()
	status.RestorePointAgeSeconds = min(pointAge, tailAge).Seconds()
	status.MirrorsArchiveAgeSeconds = pointAge.Seconds()
}

func (s *Store) archiveDuringTerm(ctx context.Context, term uint64) {
	history, err := s.machine.View().ReadOwnHistory()
	if err != nil || history == 0 {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	running := &archiver{store: s, writer: s.newArchiveWriter(history)}
	running.initializeProgress()
	s.archiver.Store(running)
	defer s.archiver.Store(nil)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { running.runPoints(ctx) })
	tasks.Go(func() {
		running.runTail(ctx, &archive.TailWriter{Reader: s.archive, Realm: s.config.Realm, History: history})
	})
	for s.findLeadingTerm() == term && ctx.Err() == nil {
		_ = notify.SleepUntilTick(ctx, time.Second)
	}
	cancel()
}

// initializeProgress lets the ages continue from those of the previous leader, whose tails this one does not know.
func (a *archiver) initializeProgress() {
	now, clock := time.Now(), a.store.consensus.Now()
	own, mirrors := a.store.machine.View().FindUnarchivedTimes(clock)
	a.tail.coveredAt, a.point.coveredAt = now.Add(own.Sub(clock)), now.Add(mirrors.Sub(clock))
}

func (a *archiver) runTail(ctx context.Context, writer *archive.TailWriter) {
	for ctx.Err() == nil {
		start := time.Now()
		err := a.useCurrentView(ctx, func(view *machine.View, _ time.Duration) error { return view.UploadTail(ctx, writer) })
		delay := a.tail.recordOutcome(ctx, start, a.store.config.Archive.Interval, err)
		if err == nil {
			delay -= time.Since(start)
		}
		_ = notify.Sleep(ctx, delay)
	}
}

func (a *archiver) runPoints(ctx context.Context) {
	var err error
	for round := 0; ctx.Err() == nil; round++ {
		start, isCleanupDue := time.Now(), round%roundsPerCleanup == 0
		if err != nil || isCleanupDue {
			err = a.repairIfDeclaredLost(ctx)
		}
		if err == nil {
			err = a.uploadPoint(ctx)
		}
		if isCleanupDue {
			err = cmp.Or(err, a.cleanArchive(ctx))
		}
		if err == nil {
			err = a.refillGaps(ctx)
		}
		select {
		case call := <-a.store.archiveRepairCalls:
			call.result, call.err = a.repairArchiveAndMirrors(ctx, call.options)
			close(call.done)
		case <-time.After(a.point.recordOutcome(ctx, start, a.store.config.Archive.Interval, err)):
		case <-ctx.Done():
		}
	}
}

// cleanArchive has a time limit, because a replica of a bucket can have millions of replaced objects.
func (a *archiver) cleanArchive(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, maxCleanupDuration)
	defer cancel()
	if err := a.writer.Clean(ctx); ctx.Err() == nil {
		return err
	}
	return nil
}

func (s *Store) newArchiveWriter(history api.HistoryID) *archive.Writer {
	return archive.NewWriter(archive.WriterConfig{
		Reader: s.archive, Realm: s.config.Realm, History: history, SegmentBytes: s.config.Resources.SegmentBytes, SegmentLimit: s.resources.SegmentLimit(),
		Concurrency: int(s.config.Resources.Memory[memory.ArchiveUploads] / memory.ArchiveUploadBytes),
		RunStep: func(ctx context.Context, step func() error) error {
			return s.scheduler.Run(ctx, background.Upload, func() (int, error) { return 0, step() })
		},
		LogConcurrency: archiveLogConcurrency, MaxUnbundledLogs: maxUnbundledLogs,
		ProbeConcurrency: gapProbeConcurrency, Pace: s.paceUpload, PacksSegments: s.config.Archive.PacksSegments,
	})
}

func (s *Store) paceUpload(ctx context.Context, byteCount int) error {
	return s.scheduler.Pace(ctx, background.Upload, byteCount)
}

// useCurrentView calls use with a view that has every committed entry, and with the next machine.View.ArchiveAge.
func (a *archiver) useCurrentView(ctx context.Context, use func(view *machine.View, age time.Duration) error) error {
	s := a.store
	if s.machine.View().FormatVersion() < format.V2 {
		return errors.New("archiving needs format version 2; upgrade every node of the realm")
	}
	if err := s.consensus.ReadBarrier(ctx); err != nil {
		return err
	}
	view := s.machine.View()
	age := s.archiveClock.readAge(view.ArchiveAge())
	return s.retryWhileBlocked(ctx, s.config.ReadTimeout, func() error {
		return s.reserve.ReadWithFallback(view, func(view *machine.View) error { return use(view, age) })
	})
}

func (a *archiver) uploadPoint(ctx context.Context) error {
	var command []byte
	err := a.useCurrentView(ctx, func(view *machine.View, age time.Duration) (err error) {
		a.store.archiveClock.recordProposal(age)
		command, err = view.UploadToArchive(ctx, a.writer, age)
		return err
	})
	if command == nil {
		return err
	}
	return a.store.commit(ctx, command)
}
