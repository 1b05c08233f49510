package indexedlog

import (
	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/index"
)

// FindStreamPositions returns the first maxCount positions in bounds of the events of stream. It reads no block.
func (l *Log) FindStreamPositions(stream string, bounds eventlog.Range, maxCount int) ([]api.Position, error) {
	before, err := l.Head(stream, bounds.First-1)
	if err != nil {
		return nil, err
	}
	last, err := l.Head(stream, bounds.Last)
	if err != nil || last.Version <= before.Version {
		return nil, err
	}
	count := int(min(last.Version-before.Version, api.Version(maxCount)))
	return l.index.ReadPositions(stream, before.Version+1, count, l.resolveLimit(bounds.Last))
}

// FindPrefixPositions returns the first maxCount positions in bounds of the events whose stream has prefix and
// satisfies accept. It reads no payload.
func (l *Log) FindPrefixPositions(prefix string, bounds eventlog.Range, maxCount int, accept func(stream string) (bool, error)) (found []api.Position, _ error) {
	query := index.Query{First: bounds.First, Last: l.resolveLimit(bounds.Last), StreamPrefix: prefix, MaxPositions: maxCount}
	for query.First <= query.Last && len(found) < maxCount {
		positions, err := l.findMatches(&query)
		if err != nil {
			return nil, err
		}
		for len(positions) > 0 && len(found) < maxCount {
			block, err := l.ReadBlock(positions[0], eventlog.Headers)
			if err != nil {
				return nil, err
			}
			count := countInBlock(block, positions)
			for _, position := range positions[:count] {
				isAccepted, err := accept(block.Stream(int(position - block.First())))
				if err != nil {
					return nil, err
				}
				if isAccepted {
					found = append(found, position)
				}
			}
			positions = positions[count:]
		}
	}
	return found[:min(len(found), maxCount)], nil
}

// FindLeadingMatches returns the positions from bounds.First to searchedEnd of the events whose stream has prefix. Its work is bounded.
func (l *Log) FindLeadingMatches(prefix string, bounds eventlog.Range) (positions []api.Position, searchedEnd api.Position, err error) {
	query := index.Query{First: bounds.First, Last: l.resolveLimit(bounds.Last), StreamPrefix: prefix, MaxPositions: 1}
	positions, err = l.findMatches(&query)
	return positions, query.First - 1, err
}
