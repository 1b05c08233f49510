package priority

import (
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/history"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
)

// Verify reports whether the chain continues the priority events of mirror up to position end, which must be in or before its first batch.
//
// It does unless all disks of the origin were rolled back to a position beyond the watermark. That starts no
// history and causes no fork, so the mirror can advance with other events before the mark is replaced.
func (c Chain) Verify(mirror *indexedlog.Log, end api.Position) (bool, error) {
	first := c.batches[0]
	scanned := api.Position(first.verifiedEnd.Load())
	if scanned == 0 {
		if mark, err := mirror.MarkAt(first.Base.Position); err != nil || mark != first.Base {
			return false, err
		}
		scanned = first.Base.Position
	}
	if scanned < end {
		expected := slices.DeleteFunc(first.readEvents(c.history), func(stored api.Event) bool { return stored.Position <= scanned || stored.Position > end })
		var actual []api.Event
		for scanned < end && len(actual) <= len(expected) {
			events, pageEnd, err := c.prefixes.readPage(mirror, scanned, end)
			if err != nil {
				return false, err
			}
			actual = append(actual, events...)
			scanned = pageEnd
		}
		if !slices.EqualFunc(expected, actual, isSameEvent) {
			return false, nil
		}
	}
	first.verifiedEnd.Store(uint64(scanned))
	return true, nil
}

func isSameEvent(a, b api.Event) bool {
	return a.Position == b.Position && a.Stream == b.Stream && history.ComputeChecksum(&a) == history.ComputeChecksum(&b)
}
