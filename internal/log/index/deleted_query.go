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
