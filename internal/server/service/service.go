// Package service joins a node's store, consensus and shipping into the one
// backend that every API serves.
package service

import (
	"context"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/replay"
)

// Backend is what the APIs serve. Service implements it, and a decorator can
// wrap it: every method receives the context of the client's request. The caller
// of a read owns the Events slice of its page.
type Backend interface {
	api.Store
	api.Admin
	api.LatestReader
	api.StatusReader
	replay.Source
	// AppendAsync starts appends without blocking and calls done exactly once for each,
	// possibly before it returns. It may overwrite the items of requests. Neither it nor
	// an outcome that it reports later refers to their memory.
	AppendAsync(ctx context.Context, requests []event.AppendRequest, done event.OutcomeHandler)
	// AssignCursors sets the Cursor of events of stream, by their Position, to that in the merged order.
	AssignCursors(ctx context.Context, stream string, events []api.Event) error
	// ReadRealmID returns the random ID that `realmlog init` gave the realm. A restore keeps it.
	ReadRealmID(ctx context.Context) (string, error)
	// ListOrigins returns where the replay of each origin ends.
	ListOrigins(ctx context.Context, request replay.OriginsRequest) (*replay.OriginList, error)
	// BriefStatus is Status without Mirrors and Links.
	BriefStatus(ctx context.Context) (api.Status, error)
}

// Store is the local realm's store. It validates requests itself.
type Store interface {
	api.LatestReader
	replay.Source
	AppendAll(requests []event.AppendRequest, done event.OutcomeHandler)
	ReadStream(ctx context.Context, request api.ReadStreamRequest) (api.StreamPage, error)
	ReadEvents(ctx context.Context, request api.ReadEventsRequest) (api.EventPage, error)
	ListStreams(ctx context.Context, request api.ListStreamsRequest) (api.StreamList, error)
	AssignCursors(ctx context.Context, stream string, events []api.Event) error
	ReadRealmID(ctx context.Context) (string, error)
	// Status has only the own log in Storage.Logs.
	ListOrigins(ctx context.Context, request replay.OriginsRequest) (*replay.OriginList, error)
	Status() api.Status
	ListStoredMirrors(isSelected func(realm string) bool) []api.StoredLog
	Init(ctx context.Context) error
	CheckMemberFormat(ctx context.Context, member api.Member) error
}

// Consensus resumes and extends the local realm.
type Consensus interface {
	Adopt(ctx context.Context) error
	AddLearner(ctx context.Context, member api.Member) error
}

// Shipper reaches other realms.
type Shipper interface {
	Forward(ctx context.Context, appends []api.StreamAppend) ([]api.AppendResult, error)
	Mirror(realm string) (api.MirrorStatus, bool)
	// ListMirrors also reports whether request.Limit has omitted any.
	ListMirrors(request api.StatusRequest) (_ []api.MirrorStatus, hasMore bool)
	Links() []api.LinkStatus
	Placement() *api.PlacementStatus
	DescribeFailover() *api.FailoverStatus
	// CheckNotServedElsewhere fails if the other data centre serves the local realm.
	CheckNotServedElsewhere(ctx context.Context) error
	// SetReachability fills in Reachable and Serving.
	SetReachability(members []api.Member)
	RemoveMember(ctx context.Context, name string) error
}

// Config has the components of one node.
type Config struct {
	Store     Store
	Consensus Consensus
	Shipper   Shipper
	Release   string
	// ListProblems, if set, returns api.Status.Problems.
	ListProblems func() []api.HealthProblem
}

// Service is the in-process Backend of a node.
type Service struct {
	config Config
	realm  string
}

var _ Backend = (*Service)(nil)

// New returns a Service over the components in config.
func New(config Config) *Service {
	return &Service{config: config, realm: config.Store.Status().Realm}
}

// ReadStream implements api.Store.
func (s *Service) ReadStream(ctx context.Context, request api.ReadStreamRequest) (api.StreamPage, error) {
	page, err := classifyRead(ctx, s.config.Store.ReadStream, request)
	if err == nil {
		realm, _ := api.SplitStream(request.Stream)
		readEnd := findMaxPosition(page.Events)
		if request.ReadsEarlyResults {
			readEnd = 0 // The events can be beyond the mirror.
		}
		page.Mirror = s.describeMirror(realm, readEnd)
	}
	return page, err
}

// ReadEvents implements api.Store.
func (s *Service) ReadEvents(ctx context.Context, request api.ReadEventsRequest) (api.EventPage, error) {
	page, err := classifyRead(ctx, s.config.Store.ReadEvents, request)
	if err == nil {
		page.Mirror = s.describeMirror(request.Realm, findMaxPosition(page.Events))
	}
	return page, err
}

// ListStreams implements api.Store.
func (s *Service) ListStreams(ctx context.Context, request api.ListStreamsRequest) (api.StreamList, error) {
	list, err := classifyRead(ctx, s.config.Store.ListStreams, request)
	list.Streams = ensureNonNil(list.Streams)
	return list, err
}

// AssignCursors implements Backend.
func (s *Service) AssignCursors(ctx context.Context, stream string, events []api.Event) error {
	return s.config.Store.AssignCursors(ctx, stream, events)
}

// ReadRealmID implements Backend.
func (s *Service) ReadRealmID(ctx context.Context) (string, error) {
	return s.config.Store.ReadRealmID(ctx)
}

// classifyRead calls read, and gives its error a code.
func classifyRead[Request, Page any](ctx context.Context, read func(context.Context, Request) (Page, error), request Request) (page Page, err error) {
	if page, err = read(ctx, request); err == nil {
		return page, nil
	}
	if ctx.Err() != nil {
		return page, api.AsError(err, api.CodeUnavailable)
	}
	return page, api.AsError(err, api.CodeInternal)
}

// describeMirror returns nil for the local realm, the merged order and the archive of a fork.
// The parameter readEnd is the highest position in the answer. It exceeds the local copy if a full node has read through its peers.
func (s *Service) describeMirror(realm string, readEnd api.Position) *api.MirrorStatus {
	if realm == "" || realm == s.realm {
		return nil
	}
	if mirror, isMirrored := s.config.Shipper.Mirror(realm); isMirrored {
		if readEnd > mirror.PriorityPosition {
			mirror.Position = max(mirror.Position, readEnd)
		}
		mirror.SourcePosition = max(mirror.SourcePosition, mirror.PriorityPosition, readEnd)
		return &mirror
	}
	return nil
}

func findMaxPosition(events []api.Event) (position api.Position) {
	for index := range events {
		position = max(position, events[index].Position)
	}
	return position
}
