package eventlog

import "github.com/kolvana/realmlog/api"

// Batch gives events that belong to no log the encoding of a fragment at the
// start of a log. The zero value is empty.
type Batch struct{ block Block }

// Len returns the count of events.
func (b *Batch) Len() int { return b.block.Len() }

// HasRoom reports whether eventCount more events fit, if all but the last have no names and no payloads.
func (b *Batch) HasRoom(eventCount int) bool {
	return b.Len()+eventCount <= blockEvents && len(b.block.rows)+(eventCount-1)*rowHeaderBytes < blockRowBytes
}

// Add copies stored. It requires HasRoom.
func (b *Batch) Add(stored *api.Event) error {
	var view row
	if err := view.setEvent(stored); err != nil {
		return err
	}
	b.block.appendRow(&view)
	return nil
}

// Encode appends the encoding of a non-empty batch to buffer.
func (b *Batch) Encode(buffer []byte) []byte {
	return encodeBlock(buffer, &b.block, Header{End: b.block.computeMark()})
}

// DecodeBatch returns the events that Batch.Encode has encoded, with positions from 1.
func DecodeBatch(raw []byte) (*Block, error) {
	header, err := parseSingleHeader(raw)
	if err != nil {
		return nil, err
	}
	block := new(Block)
	return block, header.decodeInto(block, AllColumns)
}
