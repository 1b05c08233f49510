package mergelog

import (
	"errors"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/eventlog"
)

// findGapEnd returns the last position of the lost records that have caused err.
func findGapEnd(err error) (last api.Position, isGap bool) {
	refusal, isRefusal := errors.AsType[*api.Error](err)
	if !isRefusal || refusal.Gap == nil {
		return 0, false
	}
	return refusal.Gap.Last, true
}

// findFrameAfter returns the first position of the first frame that starts after position last.
func findFrameAfter(last api.Position) api.Position {
	return 1 + (last+recordsPerFrame-1)/recordsPerFrame*recordsPerFrame
}

// readStartCounts returns the counts before the frame at position first.
func (r *Reader) readStartCounts(first api.Position) (Counts, error) {
	block, err := r.log.ReadBlock(first, eventlog.AllColumns)
	if err != nil {
		return nil, err
	}
	_, counts, err := openRecord(block.Event(int(first-block.First())).Data, true)
	return counts, err
}

// FindEndOfLostRecords returns the cursor after which the order needs no record up to position last.
func (o *Order) FindEndOfLostRecords(last api.Position) (api.Cursor, error) {
	first := findFrameAfter(last)
	if first > o.tip.End {
		return api.Cursor(o.tip.counts.sum()), nil
	}
	counts, err := o.reader.readStartCounts(first)
	if last, isGap := findGapEnd(err); isGap {
		return o.FindEndOfLostRecords(last)
	}
	return api.Cursor(counts.sum()), err
}
