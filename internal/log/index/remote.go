package index

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
)

// Remote answers for the positions that a log does not store. End and FindExtentEnd do not block.
type Remote interface {
	Directory
	// End returns the last position that LocateIndex finds.
	End() api.Position
	// FindExtentEnd returns whether position is absent from the log, and the last position for which the same holds.
	FindExtentEnd(position api.Position) (last api.Position, isAbsent bool)
	// LocateIndex returns the range of the segment that has position, and the function that queries its index.
	LocateIndex(position api.Position) (first, last api.Position, _ QueryFunc, _ error)
}

// QueryFunc answers a Request whose range lies within one segment.
type QueryFunc func(Request) (Response, error)

type requestKind byte

const (
	headsRequest requestKind = iota + 1
	positionsRequest
	namesRequest
	candidatesRequest
	// lastEventsRequest is namesRequest with the position of the last event of each stream. It needs format.V3.
	lastEventsRequest
)

// maxResponsePositions bounds what one Request can ask for.
const maxResponsePositions = 1 << 20

// Request is a query of the index of one segment.
type Request struct {
	kind requestKind
	// Query has the range of every kind. MaxPositions also counts versions or names, and StreamPrefix also selects names.
	Query
	// streams has the streams of headsRequest and positionsRequest, or the name that precedes those of namesRequest.
	streams      []string
	firstVersion api.Version
}

// Response answers a Request.
type Response struct {
	// Positions has 0 for each version of a positionsRequest that is not in the range.
	Candidates
	heads []Head
	names []string
}

// Append appends the encoding of r to buffer.
func (r *Request) Append(buffer []byte) []byte {
	buffer = bincodec.AppendBool(append(buffer, byte(r.kind)), r.Backward)
	for _, number := range []uint64{uint64(r.First), uint64(r.Last), uint64(r.MaxPositions), uint64(r.MaxStreams), uint64(r.firstVersion)} {
		buffer = binary.AppendUvarint(buffer, number)
	}
	buffer = bincodec.AppendList(bincodec.AppendBytes(buffer, r.StreamPrefix), r.Types, bincodec.AppendBytes[string])
	return bincodec.AppendList(buffer, r.streams, bincodec.AppendBytes[string])
}

// ReadRequest reads and validates what Request.Append wrote.
func ReadRequest(reader *bincodec.Reader) (r Request) {
	r.kind, r.Backward = requestKind(reader.Byte()), reader.Bool()
	r.First, r.Last = api.Position(reader.Uvarint()), api.Position(reader.Uvarint())
	r.MaxPositions, r.MaxStreams = readInt(reader), readInt(reader)
	r.firstVersion, r.StreamPrefix = api.Version(reader.Uvarint()), reader.Text()
	r.Types, r.streams = bincodec.ReadList(reader, (*bincodec.Reader).Text), bincodec.ReadList(reader, (*bincodec.Reader).Text)
	if r.kind < headsRequest || r.kind > lastEventsRequest || r.First == 0 || r.First > r.Last ||
		r.MaxPositions == 0 || r.MaxPositions > maxResponsePositions || r.kind != candidatesRequest && len(r.streams) == 0 {
		reader.Fail()
	}
	return r
}

func readInt(reader *bincodec.Reader) int { return int(min(reader.Uvarint(), math.MaxInt)) }

// Append appends the encoding of r to buffer.
func (r *Response) Append(buffer []byte) []byte {
	buffer = bincodec.AppendList(buffer, r.Positions, func(buffer []byte, position api.Position) []byte {
		return binary.AppendUvarint(buffer, uint64(position))
	})
	buffer = bincodec.AppendBool(bincodec.AppendBool(binary.AppendUvarint(buffer, uint64(r.CoveredCount)), r.Exact), r.IgnoresPrefix)
	buffer = bincodec.AppendList(buffer, r.heads, func(buffer []byte, head Head) []byte {
		return bincodec.AppendBool(binary.AppendVarint(buffer, int64(head.Version)), head.Sealed)
	})
	return bincodec.AppendList(buffer, r.names, bincodec.AppendBytes[string])
}

// ReadResponse reads what Response.Append wrote.
func ReadResponse(reader *bincodec.Reader) (r Response) {
	r.Positions = bincodec.ReadList(reader, func(reader *bincodec.Reader) api.Position { return api.Position(reader.Uvarint()) })
	r.CoveredCount, r.Exact, r.IgnoresPrefix = readInt(reader), reader.Bool(), reader.Bool()
	r.heads = bincodec.ReadList(reader, func(reader *bincodec.Reader) Head {
		return Head{Version: api.Version(reader.Varint()), Sealed: reader.Bool()}
	})
	r.names = bincodec.ReadList(reader, (*bincodec.Reader).Text)
	return r
}

// answerRequest answers request from spans, which cover its range.
func answerRequest(request *Request, spans []span) (response Response, err error) {
	switch request.kind {
	case headsRequest:
		response.heads, err = findHeadsIn(spans, request.streams, request.Last)
	case positionsRequest:
		response.Positions = make([]api.Position, request.MaxPositions)
		for spanIndex := len(spans) - 1; spanIndex >= 0 && err == nil && response.Positions[0] == 0; spanIndex-- {
			err = spans[spanIndex].readPositions(request.streams[0], request.firstVersion, response.Positions)
		}
		for offset, position := range response.Positions {
			if position > request.Last {
				response.Positions[offset] = 0
			}
		}
	case namesRequest:
		response.names, err = listStreamsIn(spans, listQuery{prefix: request.StreamPrefix, after: request.streams[0], count: request.MaxPositions, limit: request.Last})
	case lastEventsRequest:
		response, err = answerLastEvents(request, spans)
	case candidatesRequest:
		response.Candidates, err = spans[0].findCandidates(request.Query)
	}
	return response, err
}

// QueryIndex answers request, whose range must be within the index, without the Remote.
func (x *Index) QueryIndex(request Request) (response Response, err error) {
	err = x.runQuery(func() (err error) {
		clipped := request
		spans := x.selectLocalSpans(&clipped)
		if spans == nil {
			return fmt.Errorf("index %s lacks some of the positions %d to %d", x.directory, request.First, request.Last)
		}
		response, err = answerRequest(&clipped, spans)
		return err
	})
	return response, err
}

// selectLocalSpans returns the spans for request, or nil unless all are local. It clips a candidatesRequest to one span.
func (x *Index) selectLocalSpans(request *Request) []span {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if request.Last > x.End() {
		return nil
	}
	if request.kind == candidatesRequest {
		request.clipTo(x.spans[x.findSpan(request.Start())].bounds())
	}
	spans := x.spans[x.findSpan(request.First) : x.findSpan(request.Last)+1]
	if slices.ContainsFunc(spans, isRemoteSpan) {
		return nil
	}
	return spans
}

func (q *Query) clipTo(bounds extent) {
	q.First, q.Last = max(q.First, bounds.first), min(q.Last, bounds.last)
}
