package event

import (
	"strings"

	"github.com/kolvana/realmlog/api"
)

// IsWatchedStream reports whether an event of stream can concern the scheduler or the export planner of a realm that
// mirrors it. That is true for the system streams, and for the build streams that do not grow with a run's duration.
func IsWatchedStream(stream string) bool {
	realm, path := api.SplitStream(stream)
	name, isBuildStream := strings.CutPrefix(stream[len(realm):], buildInfix)
	if !isBuildStream {
		return strings.HasPrefix(path, "$")
	}
	switch kind, _, _ := strings.Cut(name, "/"); kind {
	case "run", "log", "output", "presence":
		return false
	}
	return name != "scheduler/clock"
}

// MirrorVersion is equal at two times only if the watched streams of a mirror have the same events at both.
type MirrorVersion struct {
	// HistoryNumber counts the earlier histories of the origin.
	HistoryNumber uint64
	// WatchedEnd is a position after which the readable part of the mirror has no event of a watched stream.
	WatchedEnd api.Position
}

// MirrorProgress describes one node's mirror.
type MirrorProgress struct {
	MirrorVersion
	// Position ends the readable part.
	Position api.Position
	// IsLocal is true if no read of that part waits for a peer, the archive or the indexing of a backlog.
	IsLocal bool
}
