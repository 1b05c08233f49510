package machine

import (
	"encoding/binary"
	"sync"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/log/eventlog"
)

// A watermark counts the events at its end that event.IsWatchedStream rejects, so a node that does not store a mirror
// still knows when builds need not read it. The count is a lower bound: 0 is always correct, and causes one more read.

const (
	// maxClassifiedEvents keeps the watermarks of a catch-up from decoding its events.
	maxClassifiedEvents = 2048
	// maxLocalUnindexedEvents is what a read can index in a few milliseconds.
	maxLocalUnindexedEvents = 16_384
)

// countUnwatchedEvents returns Watermark.unwatchedCount.
func (v *View) countUnwatchedEvents(history *History, watermark *Watermark) (count api.Position) {
	added := eventlog.Range{First: watermark.Previous.Position + 1, Last: watermark.Mark.Position}
	if v.state.format < format.V3 || added.Last < added.First || added.Last-added.First >= maxClassifiedEvents {
		return 0
	}
	log, err := v.machine.OpenHistory(history)
	if err != nil || !log.IsLocal(added) {
		return 0
	}
	for position := added.First; position <= added.Last; {
		block, err := log.ReadBlock(position, eventlog.Headers)
		if err != nil {
			return 0
		}
		for ; position <= min(added.Last, block.Last()); position++ {
			count++
			if event.IsWatchedStream(block.Stream(int(position - block.First()))) {
				count = 0
			}
		}
	}
	// The copy may have been truncated and continued with other events since the mark was chosen.
	if count == 0 || !log.Contains(watermark.Mark) {
		return 0
	}
	return count
}

func encodeClassifiedWatermarks(watermarks []Watermark) []byte {
	return bincodec.AppendList([]byte{commandClassifiedWatermarks}, watermarks, func(buffer []byte, watermark Watermark) []byte {
		return appendPlacedWatermark(binary.AppendUvarint(buffer, uint64(watermark.unwatchedCount)), watermark)
	})
}

func readClassifiedWatermark(reader *bincodec.Reader) Watermark {
	count := api.Position(reader.Uvarint())
	watermark := readPlacedWatermark(reader)
	watermark.unwatchedCount = count
	return watermark
}

// extendUnwatchedCount returns the History.unwatchedCount after watermark, which must advance h.
func (h *History) extendUnwatchedCount(watermark *Watermark) api.Position {
	if addedCount := watermark.Mark.Position - h.Watermark.Position; watermark.unwatchedCount >= addedCount {
		return h.unwatchedCount + addedCount
	}
	return watermark.unwatchedCount
}

// DescribeMirrors returns the progress of each mirror and archive that this node can open, by name. It reads no event.
func (v *View) DescribeMirrors() map[string]event.MirrorProgress {
	mirrors := make(map[string]event.MirrorProgress, len(v.state.histories))
	cache := &v.machine.remoteHistories
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	for index, history := range v.state.histories {
		if index == len(cache.histories) {
			cache.histories = append(cache.histories, nil)
		}
		if known := cache.histories[index]; known == history || history.HasOnlyAdvanced(known) {
			cache.histories[index] = history
			watermark := history.Watermark.Position
			version := event.MirrorVersion{HistoryNumber: history.Number, WatchedEnd: watermark - history.unwatchedCount}
			mirrors[history.Name] = event.MirrorProgress{MirrorVersion: version, Position: watermark}
			continue
		}
		found, err := v.openHistory(history)
		isCaughtUp := err == nil && found.readable == found.committed
		isLocal := isCaughtUp && found.log.IsLocal(eventlog.Range{First: 1, Last: found.readable}) &&
			found.readable < found.log.FindUnindexedStart(found.readable)+maxLocalUnindexedEvents
		mirrors[found.name] = event.MirrorProgress{
			MirrorVersion: event.MirrorVersion{HistoryNumber: found.number, WatchedEnd: found.findWatchedEnd()},
			Position:      found.readable, IsLocal: isLocal,
		}
		cache.histories[index] = nil
		if isCaughtUp && !v.machine.isTarget(history) && found.log.End() < found.readable {
			cache.histories[index] = history
		}
	}
	return mirrors
}

// remoteHistories has, by index, the histories that this node has read up to their watermark through its peers. That holds for later watermarks too.
type remoteHistories struct {
	mutex     sync.Mutex
	histories []*History
}

func (s *source) findWatchedEnd() api.Position { return min(s.readable, s.committed-s.unwatchedCount) }

// FindOwnFloor returns the last position of the own log that retention has deleted.
func (v *View) FindOwnFloor() api.Position { return v.machine.own.Checkpoint().Floor.Position }

// LocateOwnRead is indexedlog.Log.LocateRead for the own log.
func (v *View) LocateOwnRead(request api.ReadStreamRequest) (isLocal bool, lastVersion api.Version) {
	return v.machine.own.LocateRead(request, v.state.ownEnd)
}
