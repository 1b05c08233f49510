package export

import (
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/eventlog"
)

// candidateSearch finds a superset of the selected events up to selection.UntimedEnd, through the index.
type candidateSearch struct {
	selection *selection
	last      api.Position
	cursors   []*prefixCursor
}

// prefixCursor has the unvisited positions up to searchedEnd of the streams with prefix.
type prefixCursor struct {
	prefix      string
	positions   []api.Position
	searchedEnd api.Position
}

func (s *selection) newCandidateSearch() (*candidateSearch, error) {
	selected, err := s.listUncovered(&backfill{}, s.position)
	if err != nil {
		return nil, err
	}
	search := &candidateSearch{selection: s, last: s.UntimedEnd}
	for _, prefix := range slices.Concat(selected.Prefixes, selected.Streams) {
		search.cursors = append(search.cursors, &prefixCursor{prefix: prefix})
	}
	return search, nil
}

// findNext returns a position before which no event from first on is selected. The parameter first must not decrease.
func (s *candidateSearch) findNext(first api.Position) (api.Position, error) {
	next := s.last + 1
	for _, cursor := range s.cursors {
		if cursor.searchedEnd < first {
			positions, searchedEnd, err := s.selection.findLeadingMatches(cursor.prefix, eventlog.Range{First: first, Last: s.last})
			if err != nil {
				return 0, err
			}
			cursor.positions, cursor.searchedEnd = positions, searchedEnd
		}
		visitedCount, _ := slices.BinarySearch(cursor.positions, first)
		cursor.positions, next = cursor.positions[visitedCount:], min(next, cursor.searchedEnd+1)
		if len(cursor.positions) > 0 {
			next = min(next, cursor.positions[0])
		}
	}
	return next, nil
}
