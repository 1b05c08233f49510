package consumergroup

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/replay"
)

// grantPropagationTimeout is for how long the lack of an added grant is transient, because each node loads its own users file.
const grantPropagationTimeout = 5 * time.Minute

// addedGrant is a prefix beyond the grants of the first member, from which the group has received an event. Every member needs it until a reset.
type addedGrant struct {
	Prefix  string    `json:"prefix"`
	AddedAt time.Time `json:"added_at"`
}

// unrecordedGrantError ends a read before an event of stream, until the group has recorded a grant for that.
type unrecordedGrantError struct{ stream string }

func (e *unrecordedGrantError) Error() string {
	return fmt.Sprintf("the group has recorded no grant for stream %q", e.stream)
}

func (s *state) listAddedGrants() []addedGrant {
	if s.users == nil {
		return nil
	}
	return s.users.AddedGrants
}

// listRecordedGrants returns the prefixes of the first member and the added ones.
func (s *state) listRecordedGrants() []string {
	prefixes := slices.Clone(s.settings.ReadPrefixes)
	for _, added := range s.listAddedGrants() {
		prefixes = append(prefixes, added.Prefix)
	}
	return prefixes
}

// replacePrefixes returns a copy of the settings with prefixes as ReadPrefixes.
func (s *state) replacePrefixes(prefixes ...string) *api.GroupSettings {
	settings := *s.settings
	settings.ReadPrefixes = prefixes
	return &settings
}

// setAddedGrants requires s.users, unless grants is empty.
func (s *state) setAddedGrants(grants []addedGrant) {
	if !slices.Equal(s.listAddedGrants(), grants) {
		s.users = &userSet{s.users.Names, s.users.ReadPrefixes, grants}
	}
}

// recordGrant adds the narrowest known prefix of stream, unless stream is empty or the connected user cannot read it.
func (g *group) recordGrant(next *state, stream string) {
	isUnreadable := len(g.status.ReadPrefixes) > 0 && !replay.Grants(g.status.ReadPrefixes).AllowsAll(stream)
	if stream == "" || next.users == nil || isUnreadable || replay.Grants(next.listRecordedGrants()).AllowsAll(stream) {
		return
	}
	realm, _ := api.SplitStream(stream)
	filter := next.settings.Filter()
	narrowest := cmp.Or(filter.ResolveFor(realm).StreamPrefix, realm+"/")
	for _, prefix := range slices.Concat(g.status.ReadPrefixes, next.users.ReadPrefixes) {
		if strings.HasPrefix(stream, prefix) {
			narrowest = max(narrowest, prefix)
		}
	}
	next.setAddedGrants(append(slices.Clone(next.listAddedGrants()), addedGrant{narrowest, g.readClock().Time}))
	// The current reads of other members may omit that prefix, so their progress must not be saved.
	for index := range next.shards {
		next.shards[index].Epoch = next.version + 1
	}
}

// newGrantObserver returns a copy of g for another goroutine, or nil if the recorded grants cover all that the filter selects.
func (g *group) newGrantObserver() *group {
	if g.state.users == nil {
		return nil
	}
	if _, canAddGrant := FindMissingGrant(g.state.replacePrefixes(), g.state.listRecordedGrants()); !canAddGrant {
		return nil
	}
	observer := *g
	observer.state, observer.probe = g.state.clone(), nil
	return &observer
}

// detectAddedGrant loads the state, and reports whether it has an added grant that recorded does not cover.
func (g *group) detectAddedGrant(ctx context.Context, recorded replay.Grants) (isAdded bool, _ error) {
	if err := g.loadState(ctx); err != nil {
		return false, err
	}
	return slices.ContainsFunc(g.state.listAddedGrants(), func(added addedGrant) bool { return !recorded.AllowsAll(added.Prefix) }), nil
}

// findPropagationEnd returns the local time until which a node may lack added.
func (g *group) findPropagationEnd(added addedGrant) time.Time {
	return time.Now().Add(grantPropagationTimeout - g.readClock().Sub(added.AddedAt).Abs())
}

// checkAddedGrants refuses a user who would pass the events of an added grant of s.
func (g *group) checkAddedGrants(s *state) error {
	for _, added := range s.listAddedGrants() {
		if missing, isMissing := FindMissingGrant(s.replacePrefixes(added.Prefix), g.status.ReadPrefixes); isMissing {
			return deferDenial(api.Errorf(api.CodePermissionDenied, "group %q receives streams with the prefix %q, for which this user lacks a read grant; "+
				"add the grant, or remove it from all users of the group and run `realmlog group reset %s --to saved`", g.name, missing, g.name), g.findPropagationEnd(added))
		}
	}
	return nil
}

// deferDenial changes api.CodePermissionDenied into api.CodeUnavailable before propagationEnd.
func deferDenial(err error, propagationEnd time.Time) error {
	if api.CodeOf(err) != api.CodePermissionDenied || !time.Now().Before(propagationEnd) {
		return err
	}
	return api.Errorf(api.CodeUnavailable, "the node may not have loaded a new grant yet: %s", api.AsError(err, api.CodeInternal).Message)
}
