package mirroring

import (
	"context"
	"log/slog"
	"time"

	"github.com/kolvana/realmlog/internal/background"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
)

const (
	// indexCopyInterval separates the requests for the index runs of a backlog.
	indexCopyInterval = 200 * time.Millisecond
	// indexStepBlocks take about 4 ms.
	indexStepBlocks = 16
	// maxUnindexedEvents of one mirror take about half a second, which bounds the wait of a read by stream.
	maxUnindexedEvents = 1 << 20
)

// runIndexer indexes a backlog after it is stored. Storing, copying and replay by position do
// not wait for it. A read that needs the index builds what it lacks, so no result depends on it.
func (m *Mirror) runIndexer(ctx context.Context) {
	for notify.WaitForSignal(ctx, m.indexDue) {
		// The last round follows the end of AwaitsIndex. It leaves what the primary has not written to a file.
		for m.AwaitsIndex.Load() && notify.Sleep(ctx, indexCopyInterval) == nil {
			m.copyIndexRuns(ctx)
		}
		log, err := m.set.store.MirrorLog(m.Origin)
		if err != nil {
			continue
		}
		_ = m.set.store.Scheduler().Run(ctx, background.Indexing, func() (int, error) {
			if indexBlocks(log) {
				notify.Signal(m.indexDue)
			}
			return 0, nil
		})
	}
}

func indexBlocks(log *indexedlog.Log) (hasMore bool) {
	for range indexStepBlocks {
		if log.IndexNextBlock() == 0 {
			return false
		}
	}
	return true
}

// copyIndexRuns takes the runs that the primary of a placed mirror has written.
func (m *Mirror) copyIndexRuns(ctx context.Context) {
	for {
		byteCount, err := m.set.store.CopyIndexRun(m.Origin)
		if err != nil {
			slog.Debug("an index run was not copied", "origin", m.Origin, "error", err)
		}
		if err != nil || byteCount == 0 || m.set.store.Scheduler().Pace(ctx, background.Indexing, byteCount) != nil {
			return
		}
	}
}

// mirrorSink leaves the indexing of a backlog to runIndexer, unless that is too far behind.
type mirrorSink struct {
	*indexedlog.Log
	mirror *Mirror
}

func (s mirrorSink) AppendBlock(raw []byte, verifyChain bool) error {
	s.mirror.writeStart.Store(new(time.Now()))
	defer s.mirror.writeStart.Store(nil)
	switch unindexedCount := s.CountUnindexed(); {
	case s.mirror.AwaitsIndex.Load():
	case unindexedCount > maxUnindexedEvents:
		indexBlocks(s.Log)
	case unindexedCount == 0 && !s.mirror.HasBacklog.Load():
		return s.Log.AppendBlock(raw, verifyChain)
	}
	defer notify.Signal(s.mirror.indexDue)
	return s.AppendUnindexed(raw, verifyChain)
}
