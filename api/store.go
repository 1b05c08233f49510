package api

import "context"

// Store is the event store as an application sees it. The Go client implements
// it over gRPC, and a node implements it in process. Methods are safe for
// concurrent use and return *Error.
type Store interface {
	// Append atomically appends to streams of one realm and returns one result
	// per stream. Only after CodeOutcomeUnknown may the append still commit.
	Append(ctx context.Context, appends ...StreamAppend) ([]AppendResult, error)
	// ReadStream returns CodeNotFound for a stream without events.
	ReadStream(ctx context.Context, request ReadStreamRequest) (StreamPage, error)
	ReadEvents(ctx context.Context, request ReadEventsRequest) (EventPage, error)
	ListStreams(ctx context.Context, request ListStreamsRequest) (StreamList, error)
	Status(ctx context.Context) (Status, error)
}

// Admin bootstraps a realm and changes its membership.
type Admin interface {
	// Init bootstraps the realm. Every configured member must be reachable and empty.
	Init(ctx context.Context) error
	// Adopt resumes a realm that waits because a majority of its data directories are copies. They must be its latest.
	Adopt(ctx context.Context) error
	// AddMember adds member as a learner, which becomes a voter once it has caught up.
	AddMember(ctx context.Context, member Member) error
	RemoveMember(ctx context.Context, name string) error
}
