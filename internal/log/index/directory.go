package index

import (
	"math"
	"slices"

	"github.com/kolvana/realmlog/api"
)

// Directory knows which remote segments have a stream, so that a query need not ask them all.
type Directory interface {
	// FindStream returns a range up to limit after which, up to limit, stream has no version up to maxVersion.
	// If it covers several segments, each has an event of stream. Both results are limit if nothing is known.
	FindStream(stream string, maxVersion api.Version, limit api.Position) (first, last api.Position, _ error)
	// ListStreams returns, in any order, at least the result of Index.ListStreams, if it knows all positions up to limit.
	ListStreams(prefix, after string, count int, limit api.Position) (names []string, isCovered bool, _ error)
	// FindPrefixStart returns a position from first to last+1 before which, from first on, no stream with prefix has an event.
	FindPrefixStart(prefix string, first, last api.Position) (api.Position, error)
}

func newHeadsRequest(streams ...string) Request {
	return Request{kind: headsRequest, Query: Query{MaxPositions: 1}, streams: streams}
}

// newHeadsSkipper returns the skipFunc for the streams whose item of heads is still absent.
func (s *remoteSpan) newHeadsSkipper(streams []string, heads []Head) skipFunc {
	ends := slices.Repeat([]api.Position{maxPosition}, len(streams))
	return func(limit api.Position) (last api.Position, err error) {
		for streamIndex, stream := range streams {
			if heads[streamIndex] != absentHead {
				continue
			}
			if ends[streamIndex] > limit {
				_, ends[streamIndex], err = s.remote.FindStream(stream, math.MaxInt64, limit)
				if err != nil {
					return 0, err
				}
			}
			last = max(last, ends[streamIndex])
		}
		return last, nil
	}
}

// findVersionEnd returns a position up to limit after which stream has no version up to maxVersion.
func (s *remoteSpan) findVersionEnd(stream string, maxVersion api.Version, limit api.Position) (api.Position, error) {
	first, last, err := s.remote.FindStream(stream, maxVersion, limit)
	request := newHeadsRequest(stream)
	request.First, request.Last = first, last
	// The segments after high have later versions, and those before first only earlier ones.
	for high := last; err == nil && first < high; {
		var response Response
		var covered extent
		response, covered, err = s.querySegment(request, first+(high-first)/2)
		if err == nil && response.heads[0] != absentHead && response.heads[0].Version < maxVersion {
			first = covered.last + 1
		} else {
			last, high = covered.last, covered.first-1
		}
	}
	return last, err
}
