package model

import (
	"regexp"
	"strconv"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// Request identifies a want, taint or backfill in every history of the realm that made it. Its ID does
// not: after a restore or `realmlog init`, Origin can reuse an ID that the owner of the partitions still has.
type Request struct {
	Kind       Kind
	Origin, ID string
	Partitions string
	// Time is the commit time in Origin.
	Time time.Time
}

// Location says where the owner of a Request records it.
type Location struct {
	// ID and Stream are those that the request has there, or would get if it were imported now.
	ID, Stream  string
	IsDelivered bool
	// IsLost is true if IsDelivered is false only because the start of Stream would be in the lost prefix of a mirror.
	IsLost bool
	// Conflict is a message if the owner will not act on the request. An owner of format version 1
	// recorded no Time, so it cannot tell a request from a lost one with the same ID.
	Conflict string
}

// reuseSyntax matches the prefix that FormatReusedID adds.
var reuseSyntax = regexp.MustCompile(`^` + GeneratedIDPrefix + `[0-9]+:`)

// FormatReusedID returns the ImportedID of the request of origin that follows earlierCount others with the same id.
func FormatReusedID(origin, id string, earlierCount int) string {
	if earlierCount > 0 {
		id = GeneratedIDPrefix + strconv.Itoa(earlierCount+1) + ":" + id
	}
	return ImportedID(origin, id)
}

// TrimReusePrefix returns the ID that the requesting realm knows, given the one from SplitImportedID.
func TrimReusePrefix(id string) string { return id[len(reuseSyntax.FindString(id)):] }

// LocateRequest returns the Location of request.
func (r Reader) LocateRequest(request Request) (Location, error) {
	owner := partition.Realm(request.Partitions)
	if owner == "" || owner == request.Origin {
		return Location{ID: request.ID, Stream: request.Kind.Stream(request.Origin, request.ID), IsDelivered: true}, nil
	}
	for earlierCount := 0; ; earlierCount++ {
		location := Location{ID: FormatReusedID(request.Origin, request.ID, earlierCount)}
		location.Stream = request.Kind.Stream(owner, location.ID)
		first, found, err := r.ReadEvent(location.Stream, 0)
		if !found {
			location.IsLost = IsLost(err)
			return location, IgnoreLost(err)
		}
		location.IsDelivered = true
		recorded, err := Decode[struct {
			Partition   string    `json:"partition"`
			RequestedAt time.Time `json:"requested_at"`
		}](first)
		switch hasSamePartitions := recorded.Partition == request.Partitions; {
		case err != nil:
			return location, nil
		case recorded.RequestedAt.IsZero() && !hasSamePartitions:
			location.Conflict = FormatMessage("realm %q has an earlier %s %q for %.255s; use another id", owner, request.Kind, request.ID, recorded.Partition)
			return location, nil
		case recorded.RequestedAt.IsZero() || hasSamePartitions && recorded.RequestedAt.Equal(request.Time):
			return location, nil
		}
	}
}

// FindBacklogEnd returns the realm from which want or its backfill was imported, and the BacklogEnd of that request.
// For a local request, backlogEnd is 0.
func (s *State) FindBacklogEnd(want *Want) (origin string, backlogEnd api.Position) {
	id, backlogEnd := want.ID, want.BacklogEnd
	if backfill := s.Backfills[want.BackfillID]; backfill != nil {
		id, backlogEnd = backfill.ID, backfill.BacklogEnd
	}
	origin, _, _ = SplitImportedID(id)
	return origin, backlogEnd
}
