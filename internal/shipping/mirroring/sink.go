package mirroring

import (
	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
)

const (
	// maxUnindexedEvents of one mirror take about half a second, which bounds the wait of a read by stream.
	maxUnindexedEvents = 1 << 20
	maxSizedEvents     = 1 << 18
)

// mirrorSink stores the blocks of one transfer. It leaves the indexing of a backlog to runIndexer, unless that is too far behind.
type mirrorSink struct {
	*indexedlog.Log
	mirror     *Mirror
	isFromLink bool
}

func (s mirrorSink) AppendBlock(raw []byte, verifyChain bool) error {
	disk := &s.mirror.set.disk
	defer disk.finishWrite(disk.startWrite())
	if s.mirror.HasBacklog.Load() {
		defer s.recordSize(s.End(), len(raw))
	}
	s.mirror.set.load.addBytes(len(raw), s.isFromLink)
	switch unindexedCount := s.CountUnindexed(); {
	case s.mirror.AwaitsIndex.Load():
	case unindexedCount > maxUnindexedEvents:
		indexBlocks(s.Log)
	case unindexedCount == 0 && !s.mirror.HasBacklog.Load():
		return s.Log.AppendBlock(raw, verifyChain)
	}
	defer s.mirror.requestIndexing()
	return s.AppendUnindexed(raw, verifyChain)
}

// recordSize follows an append of byteCount bytes after previousEnd.
func (s mirrorSink) recordSize(previousEnd api.Position, byteCount int) {
	if end := s.End(); end > previousEnd {
		s.mirror.BytesPerEvent.Store(s.mirror.eventSizes.addSample(uint64(end-previousEnd), uint64(byteCount)))
	}
}

// sizeAverage is the mean stored size of about the last maxSizedEvents events. It belongs to the writer.
type sizeAverage struct{ eventCount, byteCount uint64 }

// addSample returns the new mean in bytes per event.
func (a *sizeAverage) addSample(eventCount, byteCount uint64) uint64 {
	if a.eventCount > maxSizedEvents {
		a.eventCount, a.byteCount = a.eventCount/2, a.byteCount/2
	}
	a.eventCount += eventCount
	a.byteCount += byteCount
	return a.byteCount / a.eventCount
}
