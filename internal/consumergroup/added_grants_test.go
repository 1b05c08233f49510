package consumergroup

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/replay"
)

// userStore reads as a user whose grants can change, and can differ between the nodes that answer a status and a replay.
type userStore struct {
	api.Store
	name                     string
	statusGrants, readGrants atomic.Pointer[replay.Grants]
}

func (f *fixture) newUser(name string) *userStore {
	user := &userStore{Store: f.hq, name: name}
	user.setGrants("site-0/")
	return user
}

func (s *userStore) setGrants(prefixes ...string) {
	s.statusGrants.Store(new(replay.Grants(prefixes)))
	s.readGrants.Store(s.statusGrants.Load())
}

func (s *userStore) Status(ctx context.Context) (api.Status, error) {
	status, err := s.Store.Status(ctx)
	status.User, status.ReadPrefixes = s.name, *s.statusGrants.Load()
	return status, err
}

func (s *userStore) ReadEvents(ctx context.Context, request api.ReadEventsRequest) (api.EventPage, error) {
	page, err := s.Store.ReadEvents(ctx, request)
	grants := *s.readGrants.Load()
	if slices.ContainsFunc(request.Filter.RequiredPrefixes, func(prefix string) bool { return !grants.AllowsAll(prefix) }) {
		return api.EventPage{}, api.Errorf(api.CodePermissionDenied, "a required prefix is not granted")
	}
	page.Events = slices.DeleteFunc(page.Events, func(event api.Event) bool { return !grants.AllowsAll(event.Stream) })
	return page, err
}

// startMemberAs returns once the member has its shards.
func (f *fixture) startMemberAs(user *userStore) *testMember {
	m := f.startReading(f.joinGroupThrough(user))
	time.Sleep(settleTime)
	return m
}

// extendGroup creates the group and adds site-1 to it. The returned user has been a member, and lacks that grant.
func (f *fixture) extendGroup() (second *userStore) {
	f.options.Types = []string{"Reading"}
	first, second := f.newUser("first"), f.newUser("second")
	member := f.startMemberAs(first)
	require.NoError(f.t, f.startMemberAs(second).Close())
	time.Sleep(settleTime)
	first.setGrants("site-0/", "site-1/")
	ids := []string{f.appendEvent(f.sites[0], 0), f.appendEvent(f.sites[1], 0)}
	time.Sleep(settleTime)
	require.Equal(f.t, ids, listReceived(member))
	require.NoError(f.t, member.Close())
	return second
}

func TestUserWithoutAnAddedGrantIsRefusedUntilAReset(t *testing.T) {
	runForEachShardKey(t, func(t *testing.T, f *fixture) {
		second := f.extendGroup()
		joinAsSecond := func() api.Code {
			_, _, err := JoinPoller(t.Context(), second, groupName, "", f.options.GroupSettings, 0)
			return api.CodeOf(err)
		}
		require.Equal(t, api.CodeUnavailable, joinAsSecond())
		time.Sleep(5 * time.Minute)
		require.Equal(t, api.CodePermissionDenied, joinAsSecond())
		_, err := Reset(t.Context(), f.hq, groupName, api.ResetToSaved, false)
		require.NoError(t, err)
		require.Empty(t, joinAsSecond())
	})
}

func TestFollowerWaitsForANodeThatLacksAnAddedGrant(t *testing.T) {
	runForEachShardKey(t, func(t *testing.T, f *fixture) {
		second := f.extendGroup()
		second.statusGrants.Store(&replay.Grants{"site-0/", "site-1/"})
		ids := []string{f.appendEvent(f.sites[1], 0), f.appendEvent(f.sites[0], 0)}
		member := f.startMemberAs(second)
		second.setGrants("site-0/")
		time.Sleep(settleTime)
		second.setGrants("site-0/", "site-1/")
		time.Sleep(settleTime)
		require.Equal(t, ids, listReceived(member))
	})
}

func TestGrantIsRequiredOnlyOnceAPollHasDeliveredItsEvent(t *testing.T) {
	runForEachShardKey(t, func(t *testing.T, f *fixture) {
		user := f.newUser("first")
		f.options.Types = []string{"Reading"}
		poller, _, err := JoinPoller(t.Context(), user, groupName, "", f.options.GroupSettings, 0)
		require.NoError(t, err)
		user.setGrants("site-0/", "site-1/", "site-2/")
		id := f.appendEvent(f.sites[1], 0)
		events, receipt, err := poller.Poll(t.Context(), "", 0, 0)
		require.NoError(t, err)
		require.Len(t, events, 1)
		require.Equal(t, id, events[0].ID)

		user.setGrants("site-0/", "site-2/")
		require.ErrorContains(t, poller.Renew(t.Context(), receipt), "site-1/")
		user.setGrants("site-0/", "site-1/")
		require.NoError(t, poller.Renew(t.Context(), receipt))
	})
}

func TestRunningMemberSavesNoProgressPastTheEventsOfAGrantThatItGetsLate(t *testing.T) {
	// The first delay ends before the member has seen the record of the grant.
	for _, delay := range []time.Duration{200 * time.Millisecond, 2 * time.Second} {
		runWithShardKey(t, api.ShardByStream, func(t *testing.T, f *fixture) {
			f.options.Types = []string{"Reading"}
			first, second := f.newUser("first"), f.newUser("second")
			members := []*testMember{f.startMemberAs(first), f.startMemberAs(second)}
			appendEvents := func(siteIndex int) (ids []string) {
				for streamIndex := range 20 {
					ids = append(ids, f.appendEvent(f.sites[siteIndex], streamIndex))
				}
				return ids
			}
			// These events renew the lease of the second member.
			appendEvents(0)
			time.Sleep(2 * time.Second)
			first.setGrants("site-0/", "site-1/")
			appendEvents(1)
			time.Sleep(delay)
			expected := slices.Concat(appendEvents(1), appendEvents(0))
			time.Sleep(time.Second)
			second.setGrants("site-0/", "site-1/")
			time.Sleep(settleTime)
			require.Subset(t, listReceived(members...), expected, delay)
		})
	}
}
