package index

import (
	"errors"
	"fmt"

	"github.com/kolvana/realmlog/api"
)

// extent is an inclusive range of positions.
type extent struct{ first, last api.Position }

func (e extent) countEvents() int { return int(e.last + 1 - e.first) }

// span indexes the events of one extent. It is a *memtable, a *run, a *gap or a *remoteSpan.
// Its queries are safe for concurrent use. Those of a local span return only *spanError.
type span interface {
	// bounds requires Index.mutex, because the last memtable grows.
	bounds() extent
	// findHead returns absentHead if the span has no event of stream at or before limit.
	findHead(stream string, limit api.Position) (Head, error)
	// readPositions sets positions[i] to the position of version firstVersion+i
	// of stream, for the versions in the span.
	readPositions(stream string, firstVersion api.Version, positions []api.Position) error
	// listStreams returns the first query.count matching names in byte order.
	listStreams(query listQuery) ([]string, error)
	// findCandidates requires that the range of query is within the span.
	findCandidates(query Query) (Candidates, error)
}

// spanError reports that span cannot answer and must be replaced.
type spanError struct {
	span  span
	cause error
}

func (e *spanError) Error() string { return e.cause.Error() }
func (e *spanError) Unwrap() error { return e.cause }

var errNotIndexed = errors.New("not indexed yet")

// gap is an extent that must be rebuilt from the log before it can be queried.
type gap struct {
	extent
	// runName is a run file for the extent whose chain hash could not be compared
	// yet, because that block of the log is damaged. It is usually empty.
	runName string
}

func (g *gap) bounds() extent { return g.extent }

func (g *gap) makeError() error {
	return &spanError{span: g, cause: fmt.Errorf("positions %d to %d: %w", g.first, g.last, errNotIndexed)}
}

func (g *gap) findHead(string, api.Position) (Head, error)             { return absentHead, g.makeError() }
func (g *gap) readPositions(string, api.Version, []api.Position) error { return g.makeError() }
func (g *gap) listStreams(listQuery) ([]string, error)                 { return nil, g.makeError() }
func (g *gap) findCandidates(Query) (Candidates, error)                { return Candidates{}, g.makeError() }
