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
)

// runIndexer indexes a backlog after it is stored. Storing, copying and replay by position do
// not wait for it. A read that needs the index builds what it lacks, so no result depends on it.
func (m *Mirror) runIndexer(ctx context.Context) {
	// The last round follows the end of AwaitsIndex. It leaves what the primary has not written to a file.
	for m.AwaitsIndex.Load() && notify.Sleep(ctx, indexCopyInterval) == nil {
		m.copyIndexRuns(ctx)
	}
	log, err := m.set.store.MirrorLog(m.Origin)
	if err != nil {
		return
	}
	_ = m.set.store.Scheduler().Run(ctx, background.Indexing, func() (int, error) {
		if indexBlocks(log) {
			m.requestIndexing()
		}
		return 0, nil
	})
}

func (m *Mirror) requestIndexing() {
	m.indexerTask.request(m.lifetime, m.set.config.Tasks, m.runIndexer)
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
