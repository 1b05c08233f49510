package model

import (
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
)

// Topology names the other realms that a realm can read.
type Topology struct {
	// Mirrored is sorted. Relayed are those of them without a direct link, which need not mirror the local realm.
	Mirrored, Relayed []string
	// Closed are the retired ones among Relayed. A retired realm that is connected still answers.
	Closed []string
	// LinkSerials has, by realm with an open link, a number that differs from that of the link which it replaced. It may be nil.
	LinkSerials map[string]uint64
	// Unindexed are those whose index is behind, so that a read of their streams would wait.
	Unindexed []string
	// Statuses is keyed by mirrored realm.
	Statuses map[string]api.MirrorStatus
	// FormatVersion, Clock and Position are those of the local realm.
	Position      api.Position
	FormatVersion format.Version
	Clock         api.ClockStatus
}

// NewTopology returns the topology that status describes.
func NewTopology(status api.Status) Topology {
	topology := Topology{FormatVersion: format.Version(status.FormatVersion), Clock: status.Clock, Position: status.Position}
	linked := make(map[string]bool, len(status.Links))
	for _, link := range status.Links {
		linked[link.Realm] = true
	}
	topology.Statuses = make(map[string]api.MirrorStatus, len(status.Mirrors))
	for _, mirror := range status.Mirrors {
		topology.Statuses[mirror.Realm] = mirror
		topology.Mirrored = append(topology.Mirrored, mirror.Realm)
		if mirror.UnindexedEvents > 0 {
			topology.Unindexed = append(topology.Unindexed, mirror.Realm)
		}
	}
	slices.Sort(topology.Mirrored)
	topology.Relayed = slices.DeleteFunc(slices.Clone(topology.Mirrored), func(realm string) bool { return linked[realm] })
	topology.Closed = slices.DeleteFunc(slices.Clone(topology.Relayed), func(realm string) bool { return !topology.Statuses[realm].Retired })
	return topology
}

// IsClosed reports whether realm is among Closed.
func (t Topology) IsClosed(realm string) bool {
	_, found := slices.BinarySearch(t.Closed, realm)
	return found
}

// DescribeClosedRealm returns why nothing waits for realm.
func DescribeClosedRealm(realm string) string {
	return FormatMessage("realm %q is retired and has no link to this one", realm)
}

// CheckDelivery returns CodeUnknownRealm or CodeFailedPrecondition if the realms local and owner do not mirror each other.
// If a relayed owner has no declaration, isConfirmed is false without an error, because the mirror of owner may be stale.
func (t Topology) CheckDelivery(reader Reader, local, owner string) (isConfirmed bool, err error) {
	if owner != local && !slices.Contains(t.Mirrored, owner) {
		return false, api.Errorf(api.CodeUnknownRealm, "realm %q does not mirror realm %q", local, owner)
	}
	if !slices.Contains(t.Relayed, owner) {
		return true, nil
	}
	declared, lastVersion, err := ReadLatest[MirrorsDeclared](reader, RelayedStream(owner), TypeMirrorsDeclared)
	isConfirmed = slices.Contains(declared.Realms, local)
	if err == nil && lastVersion != api.NoStream && !isConfirmed {
		err = api.Errorf(api.CodeFailedPrecondition, "realm %q does not mirror realm %q, so it would never act on the request", owner, local)
	}
	return isConfirmed, err
}

// MatchRealms returns those of local and the mirrored realms that match pattern and are not retired.
func (t Topology) MatchRealms(local, pattern string) ([]string, error) {
	if t.Statuses == nil {
		return nil, api.Errorf(api.CodeUnavailable, "the mirrors of realm %q are not known yet", local)
	}
	return slices.DeleteFunc(selectMatchingRealms(local, t.Mirrored, pattern), func(realm string) bool { return t.Statuses[realm].Retired }), nil
}

// MatchDeclaredRealms returns what Topology.MatchRealms returns in the realm owner.
func (r Reader) MatchDeclaredRealms(owner, pattern string) ([]string, error) {
	declared, _, err := ReadLatest[MirrorsDeclared](r, RelayedStream(owner), TypeMirrorsDeclared)
	return slices.DeleteFunc(selectMatchingRealms(owner, declared.Realms, pattern), func(realm string) bool { return slices.Contains(declared.Retired, realm) }), err
}

func selectMatchingRealms(local string, mirrored []string, pattern string) []string {
	return slices.DeleteFunc(append([]string{local}, mirrored...), func(realm string) bool {
		return api.ValidateRealm(realm) != nil || !api.MatchRealm([]string{pattern}, realm)
	})
}
