package index

import (
	"slices"

	"github.com/kolvana/realmlog/api"
)

// ListLocalStreams is ListStreams without the Remote.
func (x *Index) ListLocalStreams(prefix, after string, count int, limit api.Position) (names []string, err error) {
	err = x.runQuery(func() (err error) {
		spans := slices.DeleteFunc(x.listSpansUpTo(limit), isRemoteSpan)
		names, err = listStreamsIn(spans, listQuery{prefix: prefix, after: after, count: count, limit: limit})
		return err
	})
	return names, err
}

// FindRemoteHead is Head that asks only the Remote, and only for the positions from first to limit. The range may be empty.
func (x *Index) FindRemoteHead(stream string, first, limit api.Position) (Head, error) {
	if first > limit {
		return absentHead, nil
	}
	return x.newRemoteSpan(first, limit).findHead(stream, limit)
}

// ListRemoteStreams is ListStreams with the restrictions of FindRemoteHead.
func (x *Index) ListRemoteStreams(prefix, after string, count int, first, limit api.Position) ([]string, error) {
	if first > limit {
		return nil, nil
	}
	return x.newRemoteSpan(first, limit).listStreams(listQuery{prefix: prefix, after: after, count: count, limit: limit})
}

// HasEventWithin reports whether stream has an event from position first to last, which must all be local.
func (x *Index) HasEventWithin(stream string, first, last api.Position) (bool, error) {
	head, err := x.FindLocalHead(stream, last)
	if err != nil || head == absentHead || first > last {
		return false, err
	}
	response, err := x.QueryIndex(Request{kind: positionsRequest, Query: Query{First: first, Last: last, MaxPositions: 1}, streams: []string{stream}, firstVersion: head.Version})
	return err == nil && response.Positions[0] >= first, err
}

// QueryWithRemote is QueryIndex that also uses the Remote.
func (x *Index) QueryWithRemote(request Request) (response Response, err error) {
	if request.kind == candidatesRequest {
		response.Candidates, err = x.FindCandidates(request.Query)
		return response, err
	}
	err = x.runQuery(func() (err error) {
		response, err = answerRequest(&request, x.listSpansUpTo(request.Last))
		return err
	})
	return response, err
}
