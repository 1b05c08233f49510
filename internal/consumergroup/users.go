package consumergroup

import (
	"slices"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/replay"
)

// userSet has the users whose grants define what a group receives: that of the first member, and each that has joined with no wider grants.
// A group without one accepts every event of each member. A userSet is never modified.
type userSet struct {
	// Names has the most recent user last.
	Names []string `json:"names"`
	// ReadPrefixes has all that those users have had, so a new grant of one of them extends the group.
	ReadPrefixes []string `json:"read_prefixes"`
	// AddedGrants has the most recent one last.
	AddedGrants []addedGrant `json:"added_grants,omitempty"`
}

// newUserSet returns nil if the first member may read every stream, or its node does not name the user.
func newUserSet(status *api.Status) *userSet {
	if status.User == "" || len(status.ReadPrefixes) == 0 {
		return nil
	}
	return &userSet{[]string{status.User}, status.ReadPrefixes, nil}
}

// findStreamLimit returns the prefixes of the streams that the connected user may receive in s, or nil for all.
func (g *group) findStreamLimit(s *state) []string {
	if s.users == nil || g.status.User == "" || slices.Contains(s.users.Names, g.status.User) {
		return nil
	}
	if _, isWider := FindMissingGrant(s.replacePrefixes(g.status.ReadPrefixes...), s.users.ReadPrefixes); !isWider {
		return nil
	}
	return s.users.ReadPrefixes
}

// recordUser adds the connected user and its grants to next.users, unless it has a stream limit.
func (g *group) recordUser(next *state) {
	if next.users == nil || g.status.User == "" || g.findStreamLimit(next) != nil {
		return
	}
	granted := g.status.ReadPrefixes
	if len(granted) == 0 {
		granted = []string{""}
	}
	added := slices.DeleteFunc(slices.Clone(granted), replay.Grants(next.users.ReadPrefixes).AllowsAll)
	names := next.users.Names
	if !slices.Contains(names, g.status.User) {
		names = slices.Concat(names[max(len(names)+1-api.MaxGroupMembers, 0):], []string{g.status.User})
	} else if len(added) == 0 {
		return
	}
	next.users = &userSet{names, slices.Concat(next.users.ReadPrefixes, added), next.users.AddedGrants}
}

// requireGrants prepares r to deliver events in s. The parameter streamLimit is the result of findStreamLimit.
func (r *reader) requireGrants(s *state, streamLimit []string) {
	if s.users != nil {
		r.recordedGrants, r.streamLimit = s.listRecordedGrants(), streamLimit
	}
}

// checkStreamLimit refuses an event that the other members cannot read. The group would get only the part of its stream that this member happens to read.
func (r *reader) checkStreamLimit(event *api.Event) error {
	if r.recordedGrants.AllowsAll(event.Stream) {
		return nil
	}
	if replay.Grants(r.streamLimit).AllowsAll(event.Stream) {
		return &unrecordedGrantError{strings.Clone(event.Stream)}
	}
	return api.Errorf(api.CodePermissionDenied, "the filter selects stream %q, which this user may read but the users of the group may not; "+
		"join as a user with the grants of the group, or use another group name", event.Stream)
}
