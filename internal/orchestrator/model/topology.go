package model

import (
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
)

// Topology names the other realms that a realm can read.
type Topology struct {
	// Mirrored is sorted. Relayed are those of them without a direct link, which need not mirror the local realm.
	Mirrored, Relayed []string
	// Closed are the retired ones among Relayed. A retired realm that is connected still answers.
	Closed []string
	// MayHaveFormatV2 are the mirrored realms, except Closed, without a connected link that has format.V3.
	MayHaveFormatV2 []string
	// Statuses is keyed by mirrored realm.
	Statuses map[string]api.MirrorStatus
	// BackloggedLinks has, by realm, the links that have yet to deliver some of the local log.
	BackloggedLinks map[string]api.LinkStatus
	// FormatVersion, Clock and Position are those of the local realm.
	Position      api.Position
	FormatVersion format.Version
	Clock         api.ClockStatus
}

// NewTopology returns the topology that status describes.
func NewTopology(status api.Status) Topology {
	topology := Topology{FormatVersion: format.Version(status.FormatVersion), Clock: status.Clock, Position: status.Position}
	linked := make(map[string]bool, len(status.Links))
	hasFormatV3 := make(map[string]bool, len(status.Links))
	topology.BackloggedLinks = make(map[string]api.LinkStatus)
	for _, link := range status.Links {
		if link.Backlog > 0 {
			topology.BackloggedLinks[link.Realm] = link
		}
		linked[link.Realm] = true
		hasFormatV3[link.Realm] = link.FormatVersion >= int(format.V3)
	}
	topology.Statuses = make(map[string]api.MirrorStatus, len(status.Mirrors))
	for _, mirror := range status.Mirrors {
		topology.Statuses[mirror.Realm] = mirror
		topology.Mirrored = append(topology.Mirrored, mirror.Realm)
	}
	slices.Sort(topology.Mirrored)
	topology.Relayed = slices.DeleteFunc(slices.Clone(topology.Mirrored), func(realm string) bool { return linked[realm] })
	topology.Closed = slices.DeleteFunc(slices.Clone(topology.Relayed), func(realm string) bool { return !topology.Statuses[realm].Retired })
	topology.MayHaveFormatV2 = slices.DeleteFunc(slices.Clone(topology.Mirrored), func(realm string) bool {
		return hasFormatV3[realm] || topology.IsClosed(realm)
	})
	return topology
}

// IsClosed reports whether realm is among Closed.
func (t Topology) IsClosed(realm string) bool {
	_, found := slices.BinarySearch(t.Closed, realm)
	return found
}

// ListActiveRealms returns those of Mirrored that are not retired.
func (t Topology) ListActiveRealms() []string {
	return slices.DeleteFunc(slices.Clone(t.Mirrored), func(realm string) bool { return t.Statuses[realm].Retired })
}

// MaxContactGap is the longest time between two contacts of a link that has stayed up.
const MaxContactGap = 30 * time.Second

// IsCutOff reports whether wants do without the rebuilds and confirmations of realm at the realm time now.
// At format version 2 they wait, because a node of that version would not show that an outcome lacks them.
func (t Topology) IsCutOff(realm string, now time.Time) bool {
	lastContact := t.Statuses[realm].LastContact
	return t.IsClosed(realm) || t.FormatVersion >= format.V3 && (lastContact == nil || now.Sub(*lastContact).Abs() > MaxContactGap)
}

// DescribeClosedRealm returns why nothing waits for realm.
func DescribeClosedRealm(realm string) string {
	return FormatMessage("realm %q is retired and has no link to this one", realm)
}

// CheckDelivery returns CodeUnknownRealm or CodeFailedPrecondition if the realms local and owner do not mirror each other.
// If a relayed owner has no declaration, isConfirmed is false without an error, because the mirror of owner may be stale.
func (t Topology) CheckDelivery(reader Reader, local, owner string) (isConfirmed bool, err error) {
	if _, isMirrored := slices.BinarySearch(t.Mirrored, owner); owner != local && !isMirrored {
		return false, api.Errorf(api.CodeUnknownRealm, "realm %q does not mirror realm %q", local, owner)
	}
	if _, isRelayed := slices.BinarySearch(t.Relayed, owner); !isRelayed {
		return true, nil
	}
	declaration, err := reader.ReadDeclaration(owner)
	if err != nil {
		return false, err
	}
	return declaration.CheckDelivery(local, owner)
}

// Declaration has the realms that a realm mirrors, if it has declared them.
type Declaration struct {
	Realms     []string
	IsDeclared bool
}

// ReadDeclaration returns the last Declaration of owner.
func (r Reader) ReadDeclaration(owner string) (Declaration, error) {
	declared, lastVersion, err := ReadLatest[MirrorsDeclared](r, RelayedStream(owner), TypeMirrorsDeclared)
	return Declaration{Realms: declared.Realms, IsDeclared: lastVersion != api.NoStream}, err
}

// CheckDelivery is Topology.CheckDelivery for the declaration of a relayed owner.
func (d Declaration) CheckDelivery(local, owner string) (isConfirmed bool, err error) {
	isConfirmed = slices.Contains(d.Realms, local)
	if d.IsDeclared && !isConfirmed {
		err = api.Errorf(api.CodeFailedPrecondition, "realm %q does not mirror realm %q, so it would never act on the request", owner, local)
	}
	return isConfirmed, err
}

// MatchRealms returns those of local and the mirrored realms that match pattern and are not retired.
func (t Topology) MatchRealms(local, pattern string) ([]string, error) {
	if t.Statuses == nil {
		return nil, api.Errorf(api.CodeUnavailable, "the mirrors of realm %q are not known yet", local)
	}
	return selectMatchingRealms(local, t.ListActiveRealms(), pattern), nil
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
