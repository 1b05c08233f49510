package replay

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/log/eventlog"
)

// Encoding names the format of the data of a Group.
type Encoding string

// Every reader accepts these encodings.
const (
	// EncodingBlocks is consecutive blocks as they are stored. The first and the last may be fragments.
	EncodingBlocks Encoding = "blocks"
	// EncodingSelection is blocks that were encoded for one reader, each followed by the positions of its events.
	EncodingSelection Encoding = "selection"
)

// splitFunc divides the data of a group into units by ascending position, without decoding their events.
type splitFunc func(data []byte) ([]*unit, error)

var splitFuncs = map[Encoding]splitFunc{EncodingBlocks: splitBlocks, EncodingSelection: splitSelection}

var acceptedEncodings = slices.Sorted(maps.Keys(splitFuncs))

func splitGroup(group Group) ([]*unit, error) {
	split, isKnown := splitFuncs[group.Encoding]
	if !isKnown {
		return nil, fmt.Errorf("%w: encoding %q is not among %q", bincodec.ErrNewerFormat, group.Encoding, acceptedEncodings)
	}
	return split(group.Data)
}

// DecodeEvents returns every event that g has, with its Position, on the caller's goroutine.
func (g Group) DecodeEvents() (events []api.Event, _ error) {
	units, err := splitGroup(g)
	for _, next := range units {
		decoded := make([]api.Event, next.count)
		if _, err := next.decode(decoded, nil); err != nil {
			return nil, err
		}
		for index := range decoded {
			decoded[index].Position = next.findPosition(index)
		}
		events = append(events, decoded...)
	}
	return events, err
}

// parseBlock returns the unit of the block at the start of data, and the length of that block.
func parseBlock(data []byte) (*unit, int, error) {
	header, err := eventlog.ParseHeader(data)
	positions := header.Range()
	return &unit{
		first: positions.First, count: int(positions.Last + 1 - positions.First),
		isSealed: header.IsSealed, blockFraction: header.EstimateBlockFraction(), decode: header.DecodeEvents,
	}, header.Length, err
}

func splitBlocks(data []byte) (units []*unit, _ error) {
	for len(data) > 0 {
		block, length, err := parseBlock(data)
		if err != nil {
			return nil, err
		}
		units, data = append(units, block), data[length:]
	}
	return units, nil
}

// AppendSelection appends events, whose positions ascend, in EncodingSelection.
func AppendSelection(buffer []byte, events []api.Event) ([]byte, error) {
	for len(events) > 0 {
		var batch eventlog.Batch
		for batch.Len() < len(events) && batch.HasRoom(1) {
			if err := batch.Add(&events[batch.Len()]); err != nil {
				return buffer, err
			}
		}
		buffer = batch.Encode(buffer)
		var previous api.Position
		for index := range batch.Len() {
			buffer = binary.AppendUvarint(buffer, uint64(events[index].Position-previous))
			previous = events[index].Position
		}
		events = events[batch.Len():]
	}
	return buffer, nil
}

func splitSelection(data []byte) (units []*unit, _ error) {
	for len(data) > 0 {
		block, length, err := parseBlock(data)
		if err != nil {
			return nil, err
		}
		reader := bincodec.NewReader(data[length:])
		block.positions = make([]api.Position, block.count)
		var position api.Position
		for index := range block.positions {
			position += api.Position(reader.Uvarint())
			block.positions[index] = position
		}
		if err := reader.Err(); err != nil {
			return nil, err
		}
		units, data = append(units, block), reader.Raw(reader.Len())
	}
	return units, nil
}
