// Package replay reads a long replay as encoded blocks, which it decodes on several cores and merges.
//
// A replay starts and ends with ordinary pages, so its start checks, its consistency and its live
// events do not depend on this package. In between, a Plan gives the order of committed events, and
// each Group has a range of one log. A history and a position name the same event on every node, so
// any node can answer either call. After any failure, the replay continues with pages.
package replay

import (
	"context"
	"slices"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/history"
)

const (
	// minPlanEvents is the backlog below which pages are faster than the round trips of a plan.
	minPlanEvents = 16 << 10
	// MaxPlanEvents bounds the cursors that a Plan covers.
	MaxPlanEvents = 2 << 20
	// MaxPlanRuns bounds the size of a Plan.
	MaxPlanRuns = 160 << 10
	// MaxGroupBytes is the size at which a Group ends, including the further ones. Its last block may exceed it.
	MaxGroupBytes = 1 << 20
	// MaxFurtherRanges bounds FetchRequest.Further.
	MaxFurtherRanges = 255
)

// Source is a node, or the client's choice among nodes. Its methods are safe for concurrent use.
type Source interface {
	// PlanReplay does not wait for events.
	PlanReplay(ctx context.Context, request PlanRequest) (Plan, error)
	// FetchGroup waits until the node has the requested positions. The caller owns the Data of the result.
	FetchGroup(ctx context.Context, request FetchRequest) (Group, error)
}

// HolderSelector is a Source that knows which nodes answer well. Without it, the first of the holders is preferred.
type HolderSelector interface {
	// NewHolderSelection returns a function that selects one of nodes, by what is known now.
	NewHolderSelection() func(nodes []string) string
}

// PlanRequest selects the next part of a replay.
type PlanRequest struct {
	// Replay reads forward, from the Token of a page or of a plan.
	Replay api.ReadEventsRequest
	// MinEvents and MaxEvents count events before the filter. The plan
	// is empty if fewer than MinEvents follow. MaxEvents 0 means MaxPlanEvents.
	MinEvents, MaxEvents uint64
	// MinHead is the Head of the previous plan, so that no plan comes from an older state.
	MinHead uint64
	Grants  Grants
}

// Plan is a part of a replay. Without runs, its other fields have no meaning.
type Plan struct {
	Logs []Log
	// Runs are in the order of the replay. Those of one log have no gaps.
	Runs []Run
	// Cursor, History and Mirror are those of a page that ends where the plan ends.
	Cursor  api.Cursor
	History api.HistoryID
	Mirror  *api.MirrorStatus
	// Token starts the next plan. Unlike the token of a page, it also covers the events that the filter omits.
	Token api.Token
	// Head is the count of committed events in the order of the replay.
	Head uint64
}

// Log is a log of which a Plan has positions.
type Log struct {
	// Name differs from Realm in the archive of a fork.
	Name, Realm string
	Lineage     history.Lineage
	// Nodes names the members that store the planned positions before LaterHolders. It is empty if all do.
	Nodes        []string
	LaterHolders []Holders
}

// Holders replaces the Nodes of a Log from position First.
type Holders struct {
	First api.Position
	Nodes []string
}

// FindHolders returns the members that store position, and the last position up to which they do.
func (l *Log) FindHolders(position api.Position) (nodes []string, last api.Position) {
	nodes = l.Nodes
	for _, later := range l.LaterHolders {
		if later.First > position {
			return nodes, later.First - 1
		}
		nodes = later.Nodes
	}
	return nodes, history.Unbounded
}

// Run is positions of one log that have consecutive cursors.
type Run struct {
	LogIndex    int
	First, Last api.Position
	FirstCursor api.Cursor
}

// FindCursor returns the cursor of the event at position.
func (r *Run) FindCursor(position api.Position) api.Cursor {
	return r.FirstCursor + api.Cursor(position-r.First)
}

// FetchRequest selects the events of one log from position First to Last.
type FetchRequest struct {
	Log         string
	First, Last api.Position
	// History is that of the event at Last.
	History   api.HistoryID
	Filter    api.Filter
	Encodings []Encoding
	// Nodes names the members that store every range of the request, and FirstNodes those that store the first. They are not sent.
	Nodes, FirstNodes []string
	Grants            Grants
	// Further has more ranges, which use the Encodings and Grants of this request and have no Further of their own.
	Further []FetchRequest
}

// Accepts reports whether the reader decodes encoding.
func (r *FetchRequest) Accepts(encoding Encoding) bool { return slices.Contains(r.Encodings, encoding) }

// Group has every selected event from the First of its request to Last, which is not below First.
// It can have further events that the reader is granted.
type Group struct {
	Encoding Encoding
	Last     api.Position
	// History is that of the event at Last, if that is beyond the requested range, or else 0.
	History api.HistoryID
	Data    []byte
	// Further answers the leading items of FetchRequest.Further, possibly none.
	Further []Group
}

// CountBytes returns the length of all Data in g.
func (g Group) CountBytes() int {
	byteCount := len(g.Data)
	for _, further := range g.Further {
		byteCount += len(further.Data)
	}
	return byteCount
}

// Grants has the stream prefixes that a user may read, or nil for all. The node sets it; it is not sent.
type Grants []string

// AllowsAll reports whether every stream that starts with prefix is granted.
func (g Grants) AllowsAll(prefix string) bool {
	return g == nil || slices.ContainsFunc(g, func(granted string) bool { return strings.HasPrefix(prefix, granted) })
}

// CheckpointPagesSuffix follows the realm in the name of the stream whose events contain those of the realm's other streams.
const CheckpointPagesSuffix = "/$checkpoint/pages"

// FindRequiredPrefix returns the prefix that a grant must cover for the events of stream to be read.
func FindRequiredPrefix(stream string) string {
	if realm, isPages := strings.CutSuffix(stream, CheckpointPagesSuffix); isPages && !strings.Contains(realm, "/") {
		return realm + "/"
	}
	return stream
}

// AllowsAny reports whether a stream that starts with prefix is granted.
func (g Grants) AllowsAny(prefix string) bool {
	return g.AllowsAll(prefix) || slices.ContainsFunc(g, func(granted string) bool { return strings.HasPrefix(granted, prefix) })
}
