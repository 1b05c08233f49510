package eventlog

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"github.com/kolvana/realmlog/api"
)

// Range is an inclusive range of positions.
type Range struct{ First, Last api.Position }

func (r Range) String() string { return fmt.Sprintf("%d-%d", r.First, r.Last) }

func (r Range) overlaps(other Range) bool { return r.First <= other.Last && other.First <= r.Last }

// rangeSet is a set of positions that is safe for concurrent use.
type rangeSet struct {
	mutex sync.Mutex
	// ranges are sorted, and neither overlap nor touch.
	ranges []Range
}

func (s *rangeSet) add(ranges ...Range) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	all := slices.Concat(s.ranges, ranges)
	slices.SortFunc(all, func(a, b Range) int { return cmp.Compare(a.First, b.First) })
	s.ranges = nil
	for _, next := range all {
		if last := len(s.ranges) - 1; last >= 0 && next.First <= s.ranges[last].Last+1 {
			s.ranges[last].Last = max(s.ranges[last].Last, next.Last)
		} else {
			s.ranges = append(s.ranges, next)
		}
	}
}

func (s *rangeSet) remove(removed Range) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var kept []Range
	for _, existing := range s.ranges {
		if existing.First < removed.First {
			kept = append(kept, Range{existing.First, min(existing.Last, removed.First-1)})
		}
		if existing.Last > removed.Last {
			kept = append(kept, Range{max(existing.First, removed.Last+1), existing.Last})
		}
	}
	s.ranges = kept
}

func (s *rangeSet) listRanges() []Range {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.ranges)
}

func (s *rangeSet) findOverlap(target Range) (Range, bool) {
	ranges := s.listRanges()
	if index := slices.IndexFunc(ranges, target.overlaps); index >= 0 {
		return ranges[index], true
	}
	return Range{}, false
}
