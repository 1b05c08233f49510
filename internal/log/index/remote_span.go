package index

import (
	"fmt"
	"math"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
)

// remoteSpan is an extent whose segments are indexed at their locations. Its errors are those of the Remote.
type remoteSpan struct {
	extent
	remote Remote
}

func isRemoteSpan(candidate span) bool {
	_, isRemote := candidate.(*remoteSpan)
	return isRemote
}

func (s *remoteSpan) bounds() extent { return s.extent }

// querySegment sends request, clipped, to the segment that has position, and returns the clipped range.
func (s *remoteSpan) querySegment(request Request, position api.Position) (Response, extent, error) {
	first, last, query, err := s.remote.LocateIndex(position)
	if err != nil {
		return Response{}, extent{}, err
	}
	request.clipTo(extent{first: first, last: last})
	response, err := query(request)
	if err == nil && !request.isAnsweredBy(&response) {
		err = fmt.Errorf("%w: index response for positions %d to %d", bincodec.ErrMalformed, request.First, request.Last)
	}
	return response, extent{first: request.First, last: request.Last}, err
}

func (r *Request) isAnsweredBy(response *Response) bool {
	switch r.kind {
	case headsRequest:
		return len(response.heads) == len(r.streams)
	case positionsRequest:
		return len(response.Positions) == r.MaxPositions
	case lastEventsRequest:
		return len(response.Positions) == len(response.names)
	case candidatesRequest:
		return response.CoveredCount > 0 && api.Position(response.CoveredCount) <= r.Last+1-r.First
	default:
		return true
	}
}

// skipFunc returns the last position up to limit that can add to an answer.
type skipFunc func(limit api.Position) (api.Position, error)

// visitSegments sends request to the segments up to limit, newest first, until visit returns true.
func (s *remoteSpan) visitSegments(request Request, limit api.Position, skip skipFunc, visit func(*Response) (isDone bool)) (err error) {
	request.First, request.Last = s.first, min(s.last, limit)
	for request.First <= request.Last {
		request.Last, err = skip(request.Last)
		if err != nil || request.Last < request.First {
			return err
		}
		response, covered, err := s.querySegment(request, request.Last)
		if err != nil || visit(&response) {
			return err
		}
		request.Last = covered.first - 1
	}
	return nil
}

// fillHeads sets the absent items of heads, which is parallel to streams.
func (s *remoteSpan) fillHeads(streams []string, limit api.Position, heads []Head) error {
	return s.visitSegments(newHeadsRequest(streams...), limit, s.newHeadsSkipper(streams, heads), func(response *Response) bool {
		for streamIndex, head := range heads {
			if head == absentHead {
				heads[streamIndex] = response.heads[streamIndex]
			}
		}
		return !slices.Contains(heads, absentHead)
	})
}

func (s *remoteSpan) findHead(stream string, limit api.Position) (Head, error) {
	heads := []Head{absentHead}
	err := s.fillHeads([]string{stream}, limit, heads)
	return heads[0], err
}

func (s *remoteSpan) readPositions(stream string, firstVersion api.Version, positions []api.Position) error {
	request := Request{kind: positionsRequest, Query: Query{MaxPositions: len(positions)}, streams: []string{stream}, firstVersion: firstVersion}
	maxVersion, hasMissed := firstVersion+api.Version(len(positions)-1), false
	// Most reads are of the stream's last segment, so a search follows only a miss.
	skip := func(limit api.Position) (api.Position, error) {
		if hasMissed {
			return s.findVersionEnd(stream, maxVersion, limit)
		}
		_, last, err := s.remote.FindStream(stream, maxVersion, limit)
		return last, err
	}
	return s.visitSegments(request, s.last, skip, func(response *Response) bool {
		hasMissed = slices.Max(response.Positions) == 0
		for offset, position := range response.Positions {
			positions[offset] = max(positions[offset], position)
		}
		return positions[0] != 0
	})
}

func (s *remoteSpan) listStreams(query listQuery) (names []string, err error) {
	request := Request{kind: namesRequest, Query: Query{StreamPrefix: query.prefix, MaxPositions: query.count}, streams: []string{query.after}}
	skip := func(limit api.Position) (api.Position, error) {
		listed, isCovered, err := s.remote.ListStreams(query.prefix, query.after, query.count, limit)
		if !isCovered {
			return limit, err
		}
		names = keepFirstNames(append(names, listed...), query.count)
		return 0, err
	}
	err = s.visitSegments(request, query.limit, skip, func(response *Response) bool {
		names = keepFirstNames(append(names, response.names...), query.count)
		return false
	})
	return names, err
}

func (s *remoteSpan) findCandidates(query Query) (Candidates, error) {
	response, _, err := s.querySegment(Request{kind: candidatesRequest, Query: query}, query.Start())
	next := query.First + api.Position(response.CoveredCount)
	// Most prefixes are in consecutive segments, so a search follows only a miss.
	if err == nil && len(response.Positions) == 0 && query.StreamPrefix != "" && !query.Backward && next <= query.Last {
		next, err = s.remote.FindPrefixStart(query.StreamPrefix, next, query.Last)
		response.CoveredCount = int(min(next-query.First, math.MaxInt32))
	}
	return response.Candidates, err
}

// appendSpansUpTo appends to buffer the spans that cover the positions up to limit, which may be beyond End. It requires mutex.
func (x *Index) appendSpansUpTo(buffer []span, limit api.Position) []span {
	for _, candidate := range x.spans {
		bounds := candidate.bounds()
		if bounds.first > limit {
			return buffer
		}
		if bounds.last > limit && isRemoteSpan(candidate) {
			candidate = x.newRemoteSpan(bounds.first, limit)
		}
		buffer = append(buffer, candidate)
	}
	if end := x.End(); x.remote != nil && limit > end && x.remote.End() > end {
		buffer = append(buffer, x.newRemoteSpan(end+1, min(limit, x.remote.End())))
	}
	return buffer
}

func (x *Index) newRemoteSpan(first, last api.Position) span {
	return &remoteSpan{extent: extent{first: first, last: last}, remote: x.remote}
}

// findExtentEnd is Remote.FindExtentEnd for any index.
func (x *Index) findExtentEnd(position api.Position) (last api.Position, isAbsent bool) {
	if x.remote == nil {
		return maxPosition, false
	}
	return x.remote.FindExtentEnd(position)
}

// ReconcileAbsent turns into gaps the spans that no longer fit the absent ranges of the log.
// A run needs its last block, whose chain hash validates it.
func (x *Index) ReconcileAbsent() {
	x.rebuildMutex.Lock()
	defer x.unlockAndWake(&x.rebuildMutex)
	for _, outdated := range listSpans(x, func(candidate span) bool {
		bounds := candidate.bounds()
		if isRemoteSpan(candidate) {
			last, isAbsent := x.findExtentEnd(bounds.first)
			return !isAbsent || last < bounds.last
		}
		_, isAbsent := x.findExtentEnd(bounds.last)
		return isAbsent
	}) {
		x.replaceSpans([]span{outdated}, &gap{extent: outdated.bounds()})
	}
}
