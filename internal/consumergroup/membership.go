package consumergroup

import (
	"cmp"
	"context"
	"crypto/rand"
	"maps"
	"strings"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/history"
)

// memberHistorySeparator precedes the end of a member ID, which is the history in which that member joined.
const memberHistorySeparator = "."

// parseMemberHistory returns 0 unless id is one that joinGroup has returned.
func parseMemberHistory(id string) (joinedIn api.HistoryID) {
	if joinedIn.UnmarshalText([]byte(id[strings.LastIndex(id, memberHistorySeparator)+1:])) != nil || !history.IsSpecific(joinedIn) {
		return 0
	}
	return joinedIn
}

// joinGroup creates the group unless it exists, and adds a member whose ID starts with options.MemberName.
func joinGroup(ctx context.Context, store api.Store, name string, options *Options) (_ *group, id string, _ error) {
	const randomCharacters = 10
	memberName, settings := cmp.Or(options.MemberName, "member"), options.GroupSettings
	if err := cmp.Or(api.ValidateText("member name", memberName, api.MaxGroupNameBytes), options.Validate()); err != nil {
		return nil, "", err
	}
	g, err := openGroup(ctx, store, name, 0)
	if err != nil {
		return nil, "", err
	}
	// An invalid or denied filter must not become the permanent one of a new group.
	if _, err := readStartToken(ctx, store, api.ReadEventsRequest{Filter: settings.Filter()}); err != nil {
		return nil, "", err
	}
	if _, g.isRestored, err = ReadOwnHistory(ctx, store, g.streamName()); err != nil {
		return nil, "", err
	}
	if err := CheckProcessed(ctx, store, settings.Filter(), options.Processed); err != nil {
		return nil, "", err
	}
	id = memberName + "-" + strings.ToLower(rand.Text()[:randomCharacters]) + memberHistorySeparator + g.history.String()
	return g, id, g.updateState(ctx, func(next *state) error {
		if err := g.requireProgress(options); err != nil {
			return err
		}
		if next.settings != nil {
			return g.admitMember(next, id, settings)
		}
		originCount := len(g.listSelectedOrigins(settings.Filter()))
		created := completeSettings(settings, newDefaultSettings(originCount))
		if err := cmp.Or(validateSettings(created), checkStateSize(created, originCount)); err != nil {
			return err
		}
		created.ReadPrefixes = nil
		next.replaceGroup(created)
		next.addMember(id, g.readClock().Time)
		return nil
	})
}

// admitMember adds member id, which expects settings, to an existing group.
func (g *group) admitMember(next *state, id string, settings api.GroupSettings) error {
	if err := g.checkUsable(); err != nil || next.hasMember(id) {
		return err
	}
	if err := requireSameSettings(g.name, settings, next.settings); err != nil {
		return err
	}
	now := g.readClock()
	next.evictExpired(now)
	// The members of a history that has lost events cannot report again, so their leases need not expire first.
	maps.DeleteFunc(next.members, func(other string, _ lease) bool {
		ancestor, isPromoted := g.status.Ancestors.Find(parseMemberHistory(other))
		return isPromoted && !ancestor.IsWhole
	})
	if len(next.members) >= api.MaxGroupMembers {
		return api.Errorf(api.CodeFailedPrecondition, "group %q has %d members, which is the limit", g.name, len(next.members))
	}
	next.addMember(id, now.Time)
	return nil
}

// report is what a member tells its group.
type report struct {
	id       string
	progress progress
	// isDrained is true if the member has no unacknowledged event, and delivers none until it has seen the result.
	isDrained bool
	// needsLease is true if the member has events in progress or to deliver.
	needsLease bool
	isLeaving  bool
}

// submitReport applies the report of a member, which also evicts others. It changes nothing if that member has been evicted.
func (g *group) submitReport(ctx context.Context, sent report) error {
	return g.updateState(ctx, func(next *state) error {
		if err := g.checkUsable(); err != nil || !next.hasMember(sent.id) {
			return err
		}
		now, own, made := g.readClock(), next.members[sent.id], sent.progress
		if (sent.isLeaving || now.Sub(own.RenewedAt).Abs() >= scanSaveInterval) && next.isScanWorthSaving(sent.id, made.scanned) {
			made.token = made.scanned
		}
		hasAdvanced := next.saveProgress(sent.id, made)
		if sent.isLeaving || sent.isDrained && own.MustRejoin {
			delete(next.members, sent.id)
			return nil
		}
		if sent.isDrained {
			next.releaseShards(sent.id)
		}
		if hasAdvanced || own.isSuspected() || sent.needsLease && now.Sub(own.RenewedAt).Abs() >= next.renewalInterval() {
			next.renewLease(sent.id, now.Time)
		}
		next.evictExpired(now)
		return nil
	})
}

// detectFailures suspects the inactive members if any of them has a pending event. Its cost does not grow with their count.
func (g *group) detectFailures(ctx context.Context, self string) error {
	inactive := g.state.listInactive(self, g.readClock())
	indexes := g.state.listShards(inactive...)
	if len(indexes) == 0 || time.Since(g.probedAt) < g.state.renewalInterval() {
		return nil
	}
	if g.probe == nil || g.probe.version != g.state.version || len(g.probe.indexes) != len(indexes) {
		g.probe = newStrictReader(&g.state, indexes)
	}
	g.probedAt = time.Now()
	// The caller's own renewals wait meanwhile. A probe that fails counts as a pending event, which costs a live member one renewal.
	probing, cancel := context.WithTimeout(ctx, g.state.pollInterval())
	defer cancel()
	if pending, err := g.probe.findPending(probing, g.store); err == nil && isCaughtUp(&pending) {
		return nil
	}
	g.probe = nil
	return g.updateState(ctx, func(next *state) error {
		if err := g.checkUsable(); err != nil {
			return err
		}
		now := g.readClock()
		next.suspectMembers(next.listInactive(self, now), now.Time)
		return nil
	})
}
