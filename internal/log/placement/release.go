package placement

import (
	"fmt"
	"slices"

	"github.com/kolvana/realmlog/internal/event"
)

// Released returns the end of the prefix that only the archive must have. ListSegments omits it.
func (p Placement) Released() event.Mark { return p.listStarts()[0].After }

// Release returns p without the positions up to boundary, which must be a block boundary from Released on, below the watermark.
func (p Placement) Release(boundary event.Mark) Placement {
	if boundary.Position < p.Released().Position {
		panic(fmt.Sprintf("placement: boundary %d is below the released position %d", boundary.Position, p.Released().Position))
	}
	starts := p.listStarts()
	for len(starts) > 1 && starts[1].After.Position <= boundary.Position {
		starts = starts[1:]
	}
	p.starts, p.Epoch = slices.Clone(starts), max(p.Epoch, 1)
	p.starts[0].After = boundary
	if p.Next != nil && p.Next.After.Position < boundary.Position {
		p.Next = &Start{After: boundary, Nodes: p.Next.Nodes}
	}
	return p
}
