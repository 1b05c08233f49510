package consumergroup

import (
	"context"
	"maps"
	"slices"
	"sync"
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

// tokenApplication stores the IDs of its events together with Page.Tokens.
type tokenApplication struct {
	mutex    sync.Mutex
	tokens   map[int]api.Token
	eventIDs []string
}

func (f *fixture) newTokenApplication() *tokenApplication {
	application := &tokenApplication{tokens: map[int]api.Token{}}
	f.options.Types = []string{"Reading"}
	f.options.LoadTokens = func(context.Context, []int) (map[int]api.Token, error) {
		application.mutex.Lock()
		defer application.mutex.Unlock()
		return maps.Clone(application.tokens), nil
	}
	return application
}

// startMember returns once member has its shards.
func (a *tokenApplication) startMember(ctx context.Context, member *testMember) {
	go func() {
		for page, err := range member.ReadPages(ctx) {
			if err != nil {
				return
			}
			a.mutex.Lock()
			maps.Copy(a.tokens, page.Tokens())
			for _, event := range page.Events {
				a.eventIDs = append(a.eventIDs, event.ID)
			}
			a.mutex.Unlock()
			member.Acknowledge(page.Events[len(page.Events)-1])
		}
	}()
	time.Sleep(settleTime)
}

func (a *tokenApplication) listEventIDs() []string {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return slices.Clone(a.eventIDs)
}

func (f *fixture) appendToStreams(siteIndex int) (ids []string) {
	for streamIndex := range 20 {
		ids = append(ids, f.appendEvent(f.sites[siteIndex], streamIndex))
	}
	return ids
}

func TestStoredTokensPassNoEventOfARecordedGrant(t *testing.T) {
	// Each delay ends before the next report of the second member.
	for _, delay := range []time.Duration{time.Millisecond, 200 * time.Millisecond} {
		runWithShardKey(t, api.ShardByStream, func(t *testing.T, f *fixture) {
			application, first, second := f.newTokenApplication(), f.newUser("first"), f.newUser("second")
			application.startMember(t.Context(), f.joinGroupThrough(first))
			application.startMember(t.Context(), f.joinGroupThrough(second))
			expected := f.appendToStreams(0)
			time.Sleep(2 * time.Second)
			first.setGrants("site-0/", "site-1/")
			f.appendToStreams(1)
			time.Sleep(delay)
			require.Len(t, f.loadState().listAddedGrants(), 1)
			expected = slices.Concat(expected, f.appendToStreams(1), f.appendToStreams(0))
			time.Sleep(time.Second)
			second.setGrants("site-0/", "site-1/")
			time.Sleep(settleTime)
			received := application.listEventIDs()
			require.Subset(t, received, expected, delay)
			require.Len(t, slices.Compact(slices.Sorted(slices.Values(received))), len(received), "an event was delivered twice")
		})
	}
}

func TestMemberWithStoredTokensContinuesAfterAFailedCheckOfTheGrants(t *testing.T) {
	runForEachShardKey(t, func(t *testing.T, f *fixture) {
		application := f.newTokenApplication()
		member := f.joinGroupThrough(f.newUser("first"))
		application.startMember(t.Context(), member)
		expected := f.appendToStreams(0)
		time.Sleep(time.Second)
		member.failsStreamReads.Store(true)
		expected = append(expected, f.appendToStreams(0)...)
		time.Sleep(time.Second)
		member.failsStreamReads.Store(false)
		time.Sleep(settleTime)
		require.Equal(t, expected, application.listEventIDs())
	})
}
