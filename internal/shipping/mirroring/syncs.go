package mirroring

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/shipping/replica"
)

const (
	// minJournaledMirrors is the count of mirrors from which the tail journal saves syncs.
	minJournaledMirrors = 2
	// A round of the journal lasts at least minSyncRound, and longer where origins send less often.
	minSyncRound           = 15 * time.Millisecond
	syncRoundsPerTailDelay = 8
	// syncConcurrency lets the file system commit the file syncs of a round together.
	syncConcurrency = 32
	// A round of file syncs also lasts syncRoundPerMirror for each mirror in it, which leaves the disk to the WAL.
	syncRoundPerMirror = time.Millisecond
)

// syncQueue has the mirrors that may need a sync, in the order of their requests.
type syncQueue struct {
	due     chan struct{}
	mirrors notify.Queue[*Mirror]
}

func newSyncQueue() *syncQueue { return &syncQueue{due: make(chan struct{}, 1)} }

func (q *syncQueue) add(mirror *Mirror) {
	q.mirrors.Add(mirror)
	notify.Signal(q.due)
}

func (m *Mirror) requestSync() {
	if m.HasBacklog.Load() || m.set.countMirrors() < minJournaledMirrors {
		m.set.fileSyncs.add(m)
	} else {
		m.set.journalSyncs.add(m)
	}
}

// runSyncs makes the mirrors durable as they grow: live events through the tail journal, and backlogs
// in their own files. Neither kind waits for the other. A failed sync is never retried.
func (s *Set) runSyncs(ctx context.Context) error {
	loops, loopsCtx := errgroup.WithContext(ctx)
	loops.Go(func() error { return runSyncRounds(loopsCtx, s.journalSyncs, s.syncJournal) })
	loops.Go(func() error { return runSyncRounds(loopsCtx, s.fileSyncs, (&fileSyncer{Set: s}).syncFiles) })
	return loops.Wait()
}

func runSyncRounds(ctx context.Context, queue *syncQueue, runRound func(time.Time, []*Mirror) (minDuration time.Duration, _ error)) error {
	for notify.WaitForSignal(ctx, queue.due) {
		start := time.Now()
		minDuration, err := runRound(start, queue.mirrors.TakeAll())
		if err != nil && ctx.Err() == nil {
			return err
		}
		_ = notify.Sleep(ctx, max(minSyncRound, minDuration)-time.Since(start))
	}
	return nil
}

// syncJournal makes the new events of all mirrors durable with one sync. It passes on those that the journal refuses.
func (s *Set) syncJournal(now time.Time, mirrors []*Mirror) (minDuration time.Duration, _ error) {
	defer s.disk.finishWrite(s.disk.startWrite())
	staged := make(map[*Mirror]replica.StagedSync, len(mirrors))
	for _, mirror := range mirrors {
		if !mirror.NeedsSync(now) {
			continue
		}
		if mark, isAccepted := mirror.StageSync(now); isAccepted {
			staged[mirror] = mark
		} else {
			s.fileSyncs.add(mirror)
		}
	}
	err := s.store.Journal().Commit()
	if err != nil && !errors.Is(err, syscall.ENOSPC) {
		return 0, fmt.Errorf("sync the mirrors: %w", err)
	}
	for mirror, mark := range staged {
		if err != nil {
			mirror.retrySyncLater()
			continue
		}
		mark.Finish()
		mirror.reportSynced()
		if mirror.NeedsSync(now) {
			mirror.requestSync()
		}
	}
	return s.computeTailDelay() / syncRoundsPerTailDelay, nil
}

// fileSyncer runs the rounds of file syncs.
type fileSyncer struct {
	*Set
	// previousDuration is that of the last round.
	previousDuration time.Duration
}

// countBacklogSyncs returns how many backlogs a round syncs: one per minSyncRound, also on a disk whose syncs take longer.
func countBacklogSyncs(previousDuration time.Duration) int {
	return min(max(int(previousDuration/minSyncRound), 1), syncConcurrency)
}

// syncFiles syncs all mirrors that are current, and of those with a backlog
// only the ones that have waited longest, which spreads their cost evenly.
func (s *fileSyncer) syncFiles(now time.Time, mirrors []*Mirror) (minDuration time.Duration, _ error) {
	var round errgroup.Group
	round.SetLimit(syncConcurrency)
	backlogCount, maxBacklogCount := 0, countBacklogSyncs(s.previousDuration)
	for _, mirror := range mirrors {
		switch hasBacklog := mirror.HasBacklog.Load(); {
		case hasBacklog && backlogCount == maxBacklogCount:
			s.fileSyncs.add(mirror)
		case !mirror.NeedsSync(now):
		default:
			if hasBacklog {
				backlogCount++
			}
			minDuration += syncRoundPerMirror
			round.Go(mirror.syncFiles)
		}
	}
	err := round.Wait()
	s.previousDuration = time.Since(now)
	return minDuration, err
}

func (m *Mirror) syncFiles() error {
	defer m.set.disk.finishWrite(m.set.disk.startWrite())
	isBlocked, err := m.Sync(time.Now)
	if isBlocked {
		m.retrySyncLater()
	}
	m.reportSynced()
	return err
}

func (m *Mirror) retrySyncLater() {
	m.set.store.RequestSpaceProbe()
	time.AfterFunc(replica.MaxRetryDelay, m.requestSync)
}

// reportSynced follows each sync of the mirror.
func (m *Mirror) reportSynced() { m.markChanged() }
