package export

import (
	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/transfer"
)

// repairSink presents the position before a damaged range as the end of a copy.
type repairSink struct{ *sink }

// NewRepair returns the arguments of the transfer that repairs a damaged range of a filtered copy.
// The origin does not have those blocks, so it sends the range again, as it did to the subscriber id.
func (l *Log) NewRepair(damaged eventlog.Range, id string) (_ transfer.Sink, options transfer.FetchOptions, err error) {
	rebuilder, err := l.events.NewRebuilder(damaged)
	if err != nil {
		return nil, options, err
	}
	expander, err := l.newSink(damaged.First-1, rebuilder.Append)
	if err != nil {
		return nil, options, err
	}
	options.Until, options.FilteredSink = damaged.Last, expander
	options.Subscriber, err = l.DescribeSubscriber(id, damaged.First-1)
	return repairSink{expander}, options, err
}

func (r repairSink) End() api.Position { return r.last.Position }

func (r repairSink) MarkAt(position api.Position) (event.Mark, error) {
	return r.events.MarkAt(position)
}

// AppendBlock receives the part of the range that was not filtered. Such a block is also a batch without gaps.
func (r repairSink) AppendBlock(raw []byte, _ bool) error {
	for len(raw) > 0 {
		length := min(eventlog.PeekLength(raw), len(raw))
		if err := r.AppendFiltered(raw[:length]); err != nil {
			return err
		}
		raw = raw[length:]
	}
	return nil
}
