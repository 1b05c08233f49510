package indexedlog

import (
	"fmt"
	"io"
	"sync"
	"weak"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/log/eventlog"
)

// groupBytes of stored blocks are about 8,000 events. A read unpacks a whole group, and the model of each starts empty.
const groupBytes = 384 << 10

// writeGroups is writeBlocks for a packed file, whose table has one item per result of eventlog.PackBlocks.
func (info *SegmentInfo) writeGroups(writer io.Writer, log *eventlog.Log, last api.Position, options SegmentOptions) (groupTable []byte, err error) {
	var blocks, group []byte
	for end := info.After.Position; end < last; {
		first := end + 1
		// With one block per call, the groups do not depend on where the files of log end.
		for blocks = blocks[:0]; err == nil && end < last && len(blocks) < groupBytes; {
			blocks, end, err = log.Export(blocks, eventlog.Range{First: end + 1, Last: last}, 0)
		}
		if err == nil {
			group, err = options.runStep(func() ([]byte, error) { return eventlog.PackBlocks(group[:0], blocks) })
		}
		if err == nil {
			_, err = writer.Write(group)
		}
		if err != nil {
			return nil, err
		}
		groupTable = appendTableItem(groupTable, eventlog.Range{First: first, Last: end}, len(group))
		info.Bytes += int64(len(group))
	}
	info.End, err = log.MarkAt(last)
	return groupTable, err
}

type unpackedGroup struct {
	tableIndex int
	blocks     []byte
}

// groupCache has the group that was read last, until the next garbage collection.
type groupCache struct {
	mutex sync.Mutex
	group weak.Pointer[unpackedGroup]
}

func (s *SegmentFile) loadGroup(tableIndex int) (blocks []byte, _ error) {
	s.cache.mutex.Lock()
	cached := s.cache.group.Value()
	s.cache.mutex.Unlock()
	if cached != nil && cached.tableIndex == tableIndex {
		return cached.blocks, nil
	}
	offset := s.blocks[tableIndex-1].offset
	packed := make([]byte, s.blocks[tableIndex].offset-offset)
	if _, err := s.file.ReadAt(packed, offset); err != nil {
		return nil, err
	}
	blocks, err := eventlog.UnpackBlocks(nil, packed)
	if err != nil {
		return nil, err
	}
	s.cache.mutex.Lock()
	defer s.cache.mutex.Unlock()
	s.cache.group = weak.Make(&unpackedGroup{tableIndex, blocks})
	return blocks, nil
}

// readPackedBlocks is ReadBlocks within the group that has positions.First.
func (s *SegmentFile) readPackedBlocks(buffer []byte, positions eventlog.Range, maxBytes int) ([]byte, error) {
	blocks, err := s.loadGroup(s.searchBlocks(positions.First))
	if err != nil {
		return buffer, err
	}
	start := len(buffer)
	for len(blocks) > 0 {
		header, err := eventlog.ParseHeader(blocks)
		switch {
		case err != nil:
			return buffer[:start], err
		case header.End.Position < positions.First:
		case len(buffer) > start && (header.End.Position > positions.Last || len(buffer)-start+header.Length > maxBytes):
			return buffer, nil
		case header.End.Position > positions.Last:
			return eventlog.AppendPrefix(buffer, blocks[:header.Length], positions.Last)
		default:
			buffer = append(buffer, blocks[:header.Length]...)
		}
		blocks = blocks[header.Length:]
	}
	if len(buffer) == start {
		return buffer, fmt.Errorf("%w: a group of segment %v lacks position %d", bincodec.ErrCorrupt, s.info.Range(), positions.First)
	}
	return buffer, nil
}
