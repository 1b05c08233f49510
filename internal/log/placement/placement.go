// Package placement says which nodes of a realm hold each segment of a mirror.
package placement

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sort"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/event"
)

// CopyCount copies of a segment survive the loss of any two nodes.
const CopyCount = 3

// Copyset names the CopyCount nodes that each hold a segment. The first is its
// primary, which receives and indexes it. An empty Copyset stands for all voters,
// of which a majority holds the segment. It is never modified.
type Copyset []string

// Includes reports whether node is meant to hold the segment.
func (c Copyset) Includes(node string) bool { return len(c) == 0 || slices.Contains(c, node) }

// HasSameNodes ignores the order.
func (c Copyset) HasSameNodes(other Copyset) bool {
	return slices.Equal(slices.Sorted(slices.Values(c)), slices.Sorted(slices.Values(other)))
}

// Replace returns c without removed, and with added at its end.
func (c Copyset) Replace(removed, added string) Copyset {
	return append(slices.DeleteFunc(slices.Clone(c), func(node string) bool { return node == removed }), added)
}

// IsValid reports whether c is empty or has CopyCount distinct nodes.
func (c Copyset) IsValid() bool {
	return len(c) == 0 || len(c) == CopyCount && len(slices.Compact(slices.Sorted(slices.Values(c)))) == CopyCount
}

// Start begins a segment after the block boundary After.
type Start struct {
	After event.Mark
	Nodes Copyset
}

// Segment is a Start with its end.
type Segment struct {
	Start
	// End is a block boundary if IsSealed, and otherwise the watermark.
	End      event.Mark
	IsSealed bool
}

// CountEvents returns the length of the segment.
func (s Segment) CountEvents() api.Position { return s.End.Position - s.After.Position }

// Placement is the replicated list of the segments of one mirror. It is never
// modified. The zero value has one open segment on all voters.
//
// Invariant: the nodes of each segment have synced it, the open one up to the watermark.
//
// So a new copyset is first only announced, as Next. It starts at the watermark's block, whose
// earlier events its nodes copy. The first watermark that all of them have synced seals the open
// segment at Next.After. The previous nodes take no part in that, so they may be slow or gone.
type Placement struct {
	// Epoch rises with each new Next. A report or a watermark is valid only in its epoch.
	Epoch uint64
	// Next is nil unless a new copyset is starting.
	Next *Start

	// starts is in order of position, and ends with the open segment.
	starts []Start
}

// IsPlaced reports whether a segment may be on only some nodes.
func (p Placement) IsPlaced() bool { return p.Epoch > 0 }

// IsIdentical reports whether p is a copy of other. It may be false for equal placements.
func (p Placement) IsIdentical(other Placement) bool {
	return p.Epoch == other.Epoch && p.Next == other.Next && len(p.starts) == len(other.starts) && (len(p.starts) == 0 || &p.starts[0] == &other.starts[0])
}

func (p Placement) listStarts() []Start {
	if len(p.starts) == 0 {
		return unplacedStarts
	}
	return p.starts
}

var unplacedStarts = []Start{{}}

// Target returns the segment that receives new events.
func (p Placement) Target() Start {
	if p.Next != nil {
		return *p.Next
	}
	starts := p.listStarts()
	return starts[len(starts)-1]
}

func (p Placement) buildSegment(index int, watermark event.Mark) Segment {
	starts := p.listStarts()
	if index+1 == len(starts) {
		return Segment{Start: starts[index], End: watermark}
	}
	return Segment{Start: starts[index], End: starts[index+1].After, IsSealed: true}
}

// ListSegments returns the sealed segments and then the open one, which may be empty.
func (p Placement) ListSegments(watermark event.Mark) []Segment {
	segments := make([]Segment, len(p.listStarts()))
	for index := range segments {
		segments[index] = p.buildSegment(index, watermark)
	}
	return segments
}

// FindSegment returns the segment that has position, which must not be 0. Every node reads the released prefix alike.
func (p Placement) FindSegment(position api.Position, watermark event.Mark) Segment {
	if position <= p.Released().Position {
		return Segment{End: p.Released(), IsSealed: true}
	}
	starts := p.listStarts()
	return p.buildSegment(sort.Search(len(starts), func(index int) bool { return starts[index].After.Position >= position })-1, watermark)
}

// Announce returns p in a new epoch with next, which must not start before Target.
func (p Placement) Announce(next Start) Placement {
	if target := p.Target(); next.After.Position < target.After.Position {
		panic(fmt.Sprintf("placement: the next segment starts after position %d, before the target at %d", next.After.Position, target.After.Position))
	}
	return Placement{Epoch: p.Epoch + 1, Next: &next, starts: p.starts}
}

// OpenNext returns p with Next as its open segment. If the nodes stay the same, so does the segment.
func (p Placement) OpenNext() Placement {
	starts, next := slices.Clone(p.listStarts()), *p.Next
	if open := &starts[len(starts)-1]; open.After == next.After || open.Nodes.HasSameNodes(next.Nodes) {
		open.Nodes = next.Nodes
	} else {
		starts = append(starts, next)
	}
	return Placement{Epoch: p.Epoch, starts: starts}
}

// Relocate returns p with other nodes for the segment previous up to end, and whether it has such a segment.
// The parameter end is a block boundary, or watermark if isFinal says that the watermark will never move again.
func (p Placement) Relocate(previous Start, end event.Mark, nodes Copyset, watermark event.Mark, isFinal bool) (_ Placement, found bool) {
	index := sort.Search(len(p.starts), func(index int) bool { return p.starts[index].After.Position > previous.After.Position }) - 1
	if index < 0 || !p.starts[index].Nodes.HasSameNodes(previous.Nodes) {
		return p, false
	}
	segment := p.buildSegment(index, watermark)
	if end.Position <= previous.After.Position && end != segment.End || end.Position > segment.End.Position || p.Next != nil && end.Position > p.Next.After.Position {
		return p, false
	}
	var parts []Start
	if segment.After != previous.After {
		parts = append(parts, segment.Start)
	}
	parts = append(parts, Start{After: previous.After, Nodes: nodes})
	if end != segment.End || !segment.IsSealed && !isFinal {
		if end == previous.After {
			return p, false
		}
		parts = append(parts, Start{After: end, Nodes: segment.Nodes})
	}
	p.starts = mergeStarts(slices.Concat(p.starts[:index], parts, p.starts[index+1:]))
	return p, true
}

// mergeStarts joins adjacent segments with the same nodes. The later one decides the primary.
func mergeStarts(starts []Start) (merged []Start) {
	for _, start := range starts {
		if last := len(merged) - 1; last >= 0 && merged[last].Nodes.HasSameNodes(start.Nodes) {
			merged[last].Nodes = start.Nodes
		} else {
			merged = append(merged, start)
		}
	}
	return merged
}

// Encode returns the durable form of p, which is empty for the zero value.
func (p Placement) Encode() []byte {
	if !p.IsPlaced() {
		return nil
	}
	buffer := bincodec.AppendList(binary.AppendUvarint(nil, p.Epoch), p.starts, AppendStart)
	if p.Next == nil {
		return bincodec.AppendBool(buffer, false)
	}
	return AppendStart(bincodec.AppendBool(buffer, true), *p.Next)
}

// Read reads what Encode returned.
func Read(reader *bincodec.Reader) Placement {
	p := Placement{Epoch: reader.Uvarint(), starts: bincodec.ReadList(reader, ReadStart)}
	if reader.Bool() {
		p.Next = new(ReadStart(reader))
	}
	for index, start := range p.starts {
		if index > 0 && start.After.Position <= p.starts[index-1].After.Position {
			reader.Fail()
		}
	}
	return p
}

// AppendStart appends the encoding of start to buffer.
func AppendStart(buffer []byte, start Start) []byte {
	return start.Nodes.Append(event.AppendMark(buffer, start.After))
}

// ReadStart reads what AppendStart wrote.
func ReadStart(reader *bincodec.Reader) Start {
	return Start{After: event.ReadMark(reader), Nodes: ReadCopyset(reader)}
}

// Append appends the encoding of c to buffer.
func (c Copyset) Append(buffer []byte) []byte {
	return bincodec.AppendList(buffer, c, bincodec.AppendBytes[string])
}

// ReadCopyset reads what Copyset.Append wrote.
func ReadCopyset(reader *bincodec.Reader) Copyset {
	return bincodec.ReadList(reader, (*bincodec.Reader).Text)
}
