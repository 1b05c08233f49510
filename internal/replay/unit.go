package replay

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kolvana/realmlog/api"
)

// unit is events that are decoded together, such as a block. Several pages can share it.
type unit struct {
	count int
	// positions is nil if the events are consecutive from first.
	positions []api.Position
	first     api.Position
	// isSealed is true for a stored block. blockFraction is the decoded size in full blocks.
	isSealed      bool
	blockFraction float64
	// decode fills count events, apart from Position, History and Cursor. It appends their text to arena.
	decode func(events []api.Event, arena []byte) ([]byte, error)

	// isAssigned is true once a page has a part of the unit. It belongs to the sequencer.
	isAssigned bool
	// referenceCount counts the parts in undelivered pages, and the sequencer while it can assign more.
	referenceCount atomic.Int32
	decodeOnce     sync.Once
	// events is nil if one page has the whole unit.
	events *[]api.Event
	arena  *[]byte
	err    error
}

// slicePool recycles slices, which keep the items of their previous use.
type slicePool[T any] struct{ slices sync.Pool }

func (p *slicePool[T]) get(length int) *[]T {
	if pooled, isFound := p.slices.Get().(*[]T); isFound {
		*pooled = slices.Grow((*pooled)[:0], length)[:length]
		return pooled
	}
	return new(make([]T, length))
}

func (p *slicePool[T]) put(unused *[]T) {
	if unused != nil {
		p.slices.Put(unused)
	}
}

// allocate is get for memory that the caller of a replay receives, and keeps unless isReused.
func (p *slicePool[T]) allocate(length int, isReused bool) *[]T {
	if isReused {
		return p.get(length)
	}
	return new(make([]T, length))
}

var (
	unitEvents, pageEvents slicePool[api.Event]
	arenas                 slicePool[byte]
)

// countBefore returns the count of events before position.
func (u *unit) countBefore(position api.Position) int {
	if u.positions == nil {
		return int(min(max(position, u.first)-u.first, api.Position(u.count)))
	}
	count, _ := slices.BinarySearch(u.positions, position)
	return count
}

func (u *unit) findPosition(index int) api.Position {
	if u.positions == nil {
		return u.first + api.Position(index)
	}
	return u.positions[index]
}

// decodeInto sizes the arena by the previous unit of log, so that it rarely grows.
func (u *unit) decodeInto(events []api.Event, log *logState) {
	const maxInitialBytes, spareBytes = 4 << 20, 512
	expectedBytes := int(min(cmp.Or(log.eventBytes.Load(), log.lastEventBytes.Load())*int64(u.count), maxInitialBytes))
	u.arena = arenas.allocate(expectedBytes+expectedBytes/32+spareBytes, log.reusesBuffers)
	*u.arena, u.err = u.decode(events, (*u.arena)[:0])
	log.eventBytes.Store(int64(len(*u.arena) / u.count))
	log.lastEventBytes.Store(log.eventBytes.Load())
}

// copyEvents fills events with those of the unit from index start.
func (u *unit) copyEvents(events []api.Event, start int, log *logState) error {
	if len(events) == u.count {
		u.decodeInto(events, log)
		return u.err
	}
	u.decodeShared(log)
	copy(events, (*u.events)[start:])
	return u.err
}

// decodeShared decodes a unit that several parts need, unless that is done.
func (u *unit) decodeShared(log *logState) {
	u.decodeOnce.Do(func() {
		u.events = unitEvents.get(u.count)
		u.decodeInto(*u.events, log)
	})
}

func (u *unit) removeReference(reusesBuffers bool) {
	if u.referenceCount.Add(-1) > 0 {
		return
	}
	if reusesBuffers {
		arenas.put(u.arena)
	} else if u.events != nil {
		clear(*u.events) // The pool must not retain the arena.
	}
	unitEvents.put(u.events)
}
