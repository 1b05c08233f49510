package eventlog

import (
	"fmt"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
)

// AlignToBlocks extends positions to the boundaries of sealed blocks that end at or
// before limit, so that Export need not encode a fragment. It reads no block.
func (l *Log) AlignToBlocks(positions Range, limit api.Position) Range {
	l.layoutMutex.RLock()
	defer l.layoutMutex.RUnlock()
	for _, position := range []api.Position{positions.First, positions.Last} {
		_, location, err := l.findBlock(l.state.Load(), position)
		if err == nil && location.First > 0 && location.Last <= limit {
			positions = Range{First: min(positions.First, location.First), Last: max(positions.Last, location.Last)}
		}
	}
	return positions
}

// DecodeEvents fills events, one for each position of h, apart from Position, History and Cursor. It appends
// their strings and payloads to arena. Unlike a Block it builds no rows, and equal values can share memory.
func (h Header) DecodeEvents(events []api.Event, arena []byte) ([]byte, error) {
	arena, _, err := h.decodeEvents(events, arena)
	return arena, err
}

// decodeEvents is DecodeEvents, and also returns how the data was encoded.
func (h Header) decodeEvents(events []api.Event, arena []byte) ([]byte, textHint, error) {
	d := sectionDecoders.get()
	defer sectionDecoders.put(d)
	defer d.releaseReferences(len(events))
	pooledArena := d.text.arena
	d.text.arena, d.selected, d.copiesPayloads = arena, nil, true
	err := d.decodeColumns(h.sections, AllColumns, len(events))
	arena, d.text.arena = d.text.arena, pooledArena
	if err != nil {
		return arena, hintNone, fmt.Errorf("%w: block %v: %w", bincodec.ErrCorrupt, h.Range(), err)
	}
	var commitTime time.Time
	for index := range events {
		if index == 0 || d.micros[index] != d.micros[index-1] {
			commitTime = time.UnixMicro(d.micros[index]).UTC()
		}
		decoded, flags := &events[index], d.flags[index]
		decoded.ID, decoded.Type, decoded.Stream = viewString(d.ids[index]), viewString(d.types[index]), viewString(d.streams[index])
		decoded.Data = sliceOrNil(d.data[index], 0, len(d.data[index]))
		decoded.Metadata = sliceOrNil(d.metadata[index], 0, len(d.metadata[index]))
		decoded.Binary, decoded.Seal, decoded.EndsAppend = flags&flagBinary != 0, flags&flagSeal != 0, flags&flagEndsAppend != 0
		decoded.Version, decoded.Time = api.Version(d.versions[index]), commitTime
	}
	return arena, d.text.lastHint, nil
}
