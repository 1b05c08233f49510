package index

import (
	"slices"

	"github.com/kolvana/realmlog/api"
)

// Query selects the events of a non-empty range by stream prefix and event type.
type Query struct {
	First, Last  api.Position
	Backward     bool
	StreamPrefix string
	// Types has no duplicates. If it is empty, every type matches.
	Types []string
	// MaxPositions is positive and bounds the length of the result.
	MaxPositions int
	// MaxStreams bounds the count of posting lists that are visited for
	// StreamPrefix. A long list counts as several.
	MaxStreams int
}

// Candidates is a superset of the matches in the part of a Query's range that comes first in its direction.
type Candidates struct {
	// Positions is in the direction of the query.
	Positions []api.Position
	// CoveredCount is the length of that part of the range. It is positive.
	CoveredCount int
	// Exact is true if all Positions match. Otherwise the caller must test them.
	Exact bool
	// IgnoresPrefix is true if StreamPrefix matches too much for its posting lists to be used.
	IgnoresPrefix bool
}

// CountPositions returns the length of the range.
func (q *Query) CountPositions() int { return extent{q.First, q.Last}.countEvents() }

// Start returns the position of the range that comes first in the direction of q.
func (q *Query) Start() api.Position {
	if q.Backward {
		return q.Last
	}
	return q.First
}

// Advance removes the first count positions, in the direction of q, from its range.
func (q *Query) Advance(count int) {
	if q.Backward {
		q.Last -= api.Position(count)
	} else {
		q.First += api.Position(count)
	}
}

// SelectAll returns the first MaxPositions positions of the range.
func (q *Query) SelectAll() Candidates { return q.scan(func(api.Position) bool { return true }) }

// scan tests the positions of the range in order until it has MaxPositions matches.
func (q *Query) scan(isMatch func(api.Position) bool) Candidates {
	result := Candidates{Exact: true}
	for total := q.CountPositions(); result.CoveredCount < total && len(result.Positions) < q.MaxPositions; result.CoveredCount++ {
		position := q.First + api.Position(result.CoveredCount)
		if q.Backward {
			position = q.Last - api.Position(result.CoveredCount)
		}
		if isMatch(position) {
			result.Positions = appendDoubling(result.Positions, position)
		}
	}
	return result
}

// collector gathers the first query.MaxPositions positions of a union of
// posting lists. Whenever it has too many, it narrows the range of query, so
// that ever less of each further list is decoded.
type collector struct {
	query     Query
	positions []api.Position
	buffer    chunkPositions
}

// trim sorts the positions and drops the excess.
func (c *collector) trim() {
	slices.Sort(c.positions)
	excess := len(c.positions) - c.query.MaxPositions
	switch {
	case excess < 0:
	case c.query.Backward:
		c.positions = slices.Delete(c.positions, 0, excess)
		c.query.First = c.positions[0]
	default:
		c.positions = c.positions[:c.query.MaxPositions]
		c.query.Last = c.positions[len(c.positions)-1]
	}
}

func (c *collector) addChunk(cursor *treeCursor) {
	if cursor.chunk.last < c.query.First || cursor.chunk.first > c.query.Last {
		return
	}
	positions, err := cursor.chunk.decodePositions(&c.buffer)
	if err != nil {
		cursor.fail(err)
	}
	for _, position := range positions {
		if c.query.First <= position && position <= c.query.Last {
			c.positions = append(c.positions, position)
		}
	}
	if len(c.positions) >= 2*c.query.MaxPositions {
		c.trim()
	}
}

// addList adds the chunks of key that start at or after from.
func (c *collector) addList(cursor *treeCursor, key []byte, from api.Position) {
	if !c.query.Backward {
		cursor.seekForward(key, max(from, c.query.First), api.StreamEnd)
		for ; cursor.isAtKey(key) && cursor.chunk.first <= c.query.Last; cursor.next() {
			c.addChunk(cursor)
		}
		return
	}
	for last := c.query.Last; last >= max(from, c.query.First); last = cursor.chunk.first - 1 {
		cursor.seek(key, last, api.StreamEnd)
		if !cursor.isAtKey(key) || cursor.chunk.first > last || cursor.chunk.first < from {
			return
		}
		c.addChunk(cursor)
	}
}

const (
	// MaxScanRatio is the count of events per match up to which testing headers is cheaper than merging posting lists.
	MaxScanRatio = 8
	// listsPerBlock short posting lists cost as much to visit as the headers of one block.
	listsPerBlock = 512
	// listsPerLongList short posting lists cost as much as one that needs seeks.
	listsPerLongList = 16
)

// addPrefix adds the lists of the streams with query.StreamPrefix. It gives up
// and returns false at query.MaxStreams, or when testing headers is cheaper,
// because the range is short or the matches are dense.
func (c *collector) addPrefix(cursor *treeCursor) bool {
	remaining := min(c.query.MaxStreams, c.query.CountPositions()+listsPerBlock)
	prefix := makeKey(streamKind, c.query.StreamPrefix)
	var key []byte
	for cursor.seekForward(prefix, 0, 0); cursor.isAtPrefix(prefix); remaining-- {
		if remaining <= 0 || len(c.positions)*MaxScanRatio > c.query.CountPositions()+listsPerBlock {
			return false
		}
		key = append(key[:0], cursor.entry.key...)
		c.addChunk(cursor)
		cursor.next()
		if cursor.isAtKey(key) {
			c.addList(cursor, key, cursor.chunk.first)
			cursor.skipKey(key)
			remaining -= listsPerLongList
		}
	}
	return true
}

// isSparserThan compares the share of matches in the ranges of two trimmed collectors.
func (c *collector) isSparserThan(other *collector) bool {
	return len(c.positions)*other.query.CountPositions() < len(other.positions)*c.query.CountPositions()
}

// makeCandidates requires a preceding trim.
func (c *collector) makeCandidates() Candidates {
	if c.query.Backward {
		slices.Reverse(c.positions)
	}
	return Candidates{Positions: c.positions, CoveredCount: c.query.CountPositions()}
}
