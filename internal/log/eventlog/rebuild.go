package eventlog

import (
	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
)

// Rebuilder repairs a damaged range from its events, where no replica has its blocks.
type Rebuilder struct {
	log *Log
	// target is the mark at the end of the range.
	target event.Mark
	block  Block
	// encoded has the full blocks. None is stored before the chain hash has proved all of them.
	encoded [][]byte
}

// NewRebuilder returns the Rebuilder of a range from Damaged.
func (l *Log) NewRebuilder(damaged Range) (*Rebuilder, error) {
	previous, err := l.MarkAt(damaged.First - 1)
	if err != nil {
		return nil, err
	}
	target, err := l.MarkAt(damaged.Last)
	return &Rebuilder{log: l, target: target, block: Block{previous: previous}}, err
}

// Append adds the next events of the range. The last one repairs it, or fails with ErrChainMismatch.
func (r *Rebuilder) Append(events []api.Event) error {
	var view row
	for index := range events {
		if err := view.setEvent(&events[index]); err != nil {
			return err
		}
		r.block.appendRow(&view)
		if r.block.isFullAt(r.block.Len()) {
			header := Header{Previous: r.block.previous, End: r.block.computeMark(), IsSealed: true}
			r.encoded = append(r.encoded, encodeBlock(nil, &r.block, header))
			r.block = Block{previous: header.End}
		}
	}
	if r.block.Last() < r.target.Position {
		return nil
	}
	err := checkChain(r.block.previous, r.target)
	for ; err == nil && len(r.encoded) > 0; r.encoded = r.encoded[1:] {
		err = r.log.RepairBlock(r.encoded[0])
	}
	return err
}
