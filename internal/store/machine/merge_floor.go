package machine

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/store/mergelog"
)

// mergeLocator is the indexedlog.Locator of the merge log, whose prefix up to archiveState.mergeFloor is only in the archive.
type mergeLocator struct{ machine *Machine }

func (l *mergeLocator) End() api.Position { return l.machine.View().state.archive.mergeFloor.Position }

func (l *mergeLocator) Locate(position api.Position) (eventlog.Range, indexedlog.SegmentReader, error) {
	return l.machine.openArchived(MergeLogName).Locate(position)
}

// mergeSummary is what every read needs of old merge records. It is replicated, so that reads work while the archive is unreachable.
type mergeSummary struct {
	// events has each RealmRestored event of the own log, and the first event of each abandoned range.
	events []mergedEvent
	// keptCounts is a prefix of readCache.keptCounts.
	keptCounts []mergelog.Counts
}

type mergedEvent struct {
	source  mergelog.Source
	ordinal uint64
	index   api.Cursor
}

func (s mergeSummary) append(buffer []byte) []byte {
	buffer = bincodec.AppendList(buffer, s.events, func(buffer []byte, merged mergedEvent) []byte {
		return binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(merged.source)), merged.ordinal), uint64(merged.index))
	})
	return bincodec.AppendList(buffer, s.keptCounts, func(buffer []byte, counts mergelog.Counts) []byte {
		return bincodec.AppendList(buffer, counts, binary.AppendUvarint)
	})
}

func readMergeSummary(reader *bincodec.Reader) mergeSummary {
	events := bincodec.ReadList(reader, func(reader *bincodec.Reader) mergedEvent {
		return mergedEvent{source: mergelog.Source(reader.Uvarint()), ordinal: reader.Uvarint(), index: api.Cursor(reader.Uvarint())}
	})
	keptCounts := bincodec.ReadList(reader, func(reader *bincodec.Reader) mergelog.Counts {
		return bincodec.ReadList(reader, (*bincodec.Reader).Uvarint)
	})
	return mergeSummary{events: events, keptCounts: keptCounts}
}

func (v *View) summarizeMergeLog() (mergeSummary, error) {
	cache, err := v.loadReadCache()
	summary, order := mergeSummary{keptCounts: cache.keptCounts}, v.newOrder()
	addEvent := func(name string, position api.Position) {
		source, ordinal, _ := v.findOrdinal(name, position)
		index, indexErr := v.findMergedIndex(order, name, position)
		summary.events, err = append(summary.events, mergedEvent{source: source, ordinal: ordinal, index: index}), cmp.Or(err, indexErr)
	}
	for _, restored := range cache.own[1:] {
		addEvent(v.machine.realm, api.Position(restored.after)+1)
	}
	for _, abandoned := range v.listAbandonedRanges() {
		addEvent(abandoned.Archive, abandoned.First)
	}
	return summary, err
}

// findOrdinalIndex returns the index in the merged order of an event of source.
func (v *View) findOrdinalIndex(order *mergelog.Order, source mergelog.Source, ordinal uint64) (api.Cursor, error) {
	for _, merged := range v.state.archive.merged.events {
		if merged.source == source && merged.ordinal == ordinal {
			return merged.index, nil
		}
	}
	span, err := order.FindSpan(source, ordinal)
	return span.CursorOf(ordinal), err
}

// countKeptEvents returns readCache.keptCounts, given the range of the merged order that each restore has ended.
func (v *View) countKeptEvents(ended cursorRanges) ([]mergelog.Counts, error) {
	keptCounts := slices.Clip(v.state.archive.merged.keptCounts)
	for len(keptCounts) < len(ended) {
		counts, err := v.newOrder().CountsAt(ended[len(keptCounts)].last)
		if err != nil {
			return nil, err
		}
		keptCounts = append(keptCounts, counts)
	}
	return keptCounts, nil
}

// hasMergeGapAfter reports whether the merge log lacks records that a state with floor does not read from the archive.
func (m *Machine) hasMergeGapAfter(floor event.Mark) bool {
	last, isAbsent := m.merge.FindExtentEnd(1)
	return isAbsent && last > floor.Position
}

// startMergeLog lets an empty log skip to floor. Any other one continues, because peers supply every record, if necessary from the archive.
func (m *Machine) startMergeLog(floor event.Mark) error {
	if m.hasMergeGapAfter(floor) {
		m.needsInstall = true
		m.replaceState(newEmptyState())
		if err := m.merge.Truncate(0); err != nil {
			return err
		}
	}
	if m.merge.End() > 0 || floor.Position == 0 {
		return nil
	}
	return m.merge.SkipTo(floor)
}
