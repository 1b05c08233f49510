package consumergroup

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

func TestMembersShareOriginsThatAppearLaterEvenly(t *testing.T) {
	runForEachShardKey(t, func(t *testing.T, f *fixture) {
		f.options.ShardCount = 6
		f.appendRound()
		members := f.startMembers(3)
		f.addSites(6)
		// Each shard's cursor passes the first events of its next origin before that is assigned.
		f.appendRound()
		time.Sleep(settleTime)
		require.ElementsMatch(t, f.eventIDs, listReceived(members...))
		status := f.describeGroup()
		require.Zero(t, status.GroupLag)
		require.False(t, status.Rebalancing)
		for index, member := range status.Members {
			require.Len(t, member.Shards, 2)
			require.Equal(t, f.options.ShardBy == api.ShardByOrigin, len(member.Origins) == 4)
			require.NotEmpty(t, listReceived(members[index]))
		}
		require.NoError(t, members[0].Close())
		f.appendRound()
		time.Sleep(2 * time.Second)
		require.ElementsMatch(t, f.eventIDs, listReceived(members...))
	})
}

func TestIdleGroupsAppendNothingAndDoNotFeedEachOther(t *testing.T) {
	runForEachShardKey(t, func(t *testing.T, f *fixture) {
		f.appendRound()
		members := f.startMembers(3)
		version, callCount := f.loadState().version, members[0].callCount.Load()
		other, err := Join(t.Context(), f.hq, "other", f.options)
		require.NoError(t, err)
		require.NoError(t, other.Close())
		const idleSeconds = 300
		time.Sleep(idleSeconds * time.Second)
		require.Equal(t, version, f.loadState().version)
		require.Less(t, members[0].callCount.Load()-callCount, int64(1.5*idleSeconds))

		f.appendRound()
		synctest.Wait()
		require.ElementsMatch(t, f.eventIDs, listReceived(members...), "an expired lease must not delay events until the next poll")
	})
}

func TestMembersThatDieWhileIdleAreReplacedOnceEventsArePending(t *testing.T) {
	runForEachShardKey(t, func(t *testing.T, f *fixture) {
		members := f.startMembers(3)
		members[0].isCut.Store(true)
		members[1].isCut.Store(true)
		time.Sleep(settleTime)
		f.appendRound()
		time.Sleep(api.DefaultGroupLease)
		require.ElementsMatch(t, f.eventIDs, listReceived(members[2]))

		members[0].isCut.Store(false)
		time.Sleep(settleTime)
		require.Empty(t, listReceived(members[0]), "an evicted member has delivered events")
		f.appendRound()
		time.Sleep(settleTime)
		require.NotEmpty(t, listReceived(members[0]))
		require.ElementsMatch(t, f.eventIDs, listReceived(members...))
	})
}

func TestNoTokenPassesTheEventsOfABlockedMember(t *testing.T) {
	runForEachShardKey(t, func(t *testing.T, f *fixture) {
		members := f.startMembers(3)
		blocked, others := members[0], members[1:]
		blocked.setBlocked(true)
		for range 3 {
			f.appendRound()
			time.Sleep(settleTime)
		}
		require.ElementsMatch(t, f.eventIDs, listReceived(members...))
		status := f.describeGroup()
		require.GreaterOrEqual(t, status.LagSeconds, (3 * settleTime).Seconds())
		require.GreaterOrEqual(t, status.LagEvents, uint64(len(listReceived(blocked))))
		for _, member := range status.Members {
			require.Equal(t, member.ID == blocked.ID(), member.LagEvents > 0)
		}
		blocked.isCut.Store(true)
		time.Sleep(settleTime)
		require.ElementsMatch(t, f.eventIDs, listReceived(others...))
	})
}

func TestLaterEventsWaitWhileMembersJoin(t *testing.T) {
	runForEachShardKey(t, func(t *testing.T, f *fixture) {
		first := f.startMembers(1)[0]
		first.setBlocked(true)
		earlier := f.appendRound()
		synctest.Wait()
		joined := f.startMembers(2)
		later := f.appendRound()
		time.Sleep(settleTime)
		require.Equal(t, earlier, listReceived(first))
		require.Empty(t, listReceived(joined...))

		first.setBlocked(false)
		time.Sleep(time.Second)
		require.NotEmpty(t, listReceived(joined[0]))
		require.Subset(t, later, listReceived(joined...))
		require.ElementsMatch(t, f.eventIDs, listReceived(append(joined, first)...))
	})
}

func TestShardThatReturnsToItsReleasingMemberKeepsOneOwner(t *testing.T) {
	runForEachShardKey(t, func(t *testing.T, f *fixture) {
		first := f.startMembers(1)[0]
		first.setBlocked(true)
		f.appendRound()
		synctest.Wait()
		shards := f.loadState().listShards(first.ID())
		second := f.startMembers(1)[0]
		require.True(t, f.describeGroup().Rebalancing)
		f.appendRound()
		require.NoError(t, second.Close())
		time.Sleep(settleTime)
		require.Equal(t, shards, f.loadState().listShards(first.ID()))
		require.Len(t, listReceived(first, second), len(f.eventIDs)/2, "a second read has started beside unacknowledged events")

		first.setBlocked(false)
		time.Sleep(time.Second)
		require.Equal(t, f.eventIDs, listReceived(first, second))
	})
}

func TestFailedReadOfTheSavedTokensIsRetried(t *testing.T) {
	runForEachShardKey(t, func(t *testing.T, f *fixture) {
		f.appendRound()
		members := f.startMembers(2)
		members[1].failsStreamReads.Store(true)
		require.NoError(t, members[0].Close())
		_, err := Join(t.Context(), members[1].connection, groupName, f.options)
		require.ErrorIs(t, err, errCut)
		f.appendRound()
		time.Sleep(settleTime)
		require.Len(t, listReceived(members...), len(f.eventIDs)/2)

		members[1].failsStreamReads.Store(false)
		time.Sleep(settleTime)
		require.ElementsMatch(t, f.eventIDs, listReceived(members...))
	})
}

func TestMemberWithoutWaitTakesOverAndEndsAtTheHead(t *testing.T) {
	runForEachShardKey(t, func(t *testing.T, f *fixture) {
		f.options.Wait, f.options.Types = false, []string{"Reading"}
		f.appendRound()
		killed := f.joinGroup()
		for page, err := range killed.ReadPages(t.Context()) {
			require.NoError(t, err)
			killed.Acknowledge(page.Events[9])
			break
		}
		time.Sleep(2 * time.Second)
		killed.isCut.Store(true)
		successor := f.startMembers(1)[0]
		hasEnded, err := successor.readOutcome()
		require.NoError(t, err)
		require.True(t, hasEnded)
		require.Equal(t, f.eventIDs[10:], listReceived(successor))
	})
}

func TestResetMovesRunningMembersAndRefusesTheirEarlierProgress(t *testing.T) {
	runForEachShardKey(t, func(t *testing.T, f *fixture) {
		resetGroup := func(target api.GroupResetTarget, isDryRun bool) api.GroupStatus {
			status, err := Reset(t.Context(), f.hq, groupName, target, isDryRun)
			require.NoError(t, err)
			return status
		}
		f.options.StreamPrefix = "site-*/sensor/"
		f.appendRound()
		member := f.startMembers(1)[0]
		// The lag also counts the $realm events that follow the first pending event.
		require.EqualValues(t, 40+4, resetGroup(api.ResetToStart, true).LagEvents)
		require.Zero(t, f.describeGroup().LagEvents)

		member.setBlocked(true)
		f.appendRound()
		synctest.Wait()
		once := listReceived(member)
		resetGroup(api.ResetToStart, false)
		member.setBlocked(false)
		time.Sleep(settleTime)
		require.Equal(t, slices.Repeat(once, 2), listReceived(member))

		require.NoError(t, member.Close())
		f.addSites(1)
		f.appendRound()
		require.EqualValues(t, 48+1, f.describeGroup().LagEvents)
		require.Zero(t, resetGroup(api.ResetToEnd, false).LagEvents)
		id := f.appendEvent(f.sites[0], 0)
		member = f.startMembers(1)[0]
		require.Equal(t, []string{id}, listReceived(member))

		require.NoError(t, Delete(t.Context(), f.hq, groupName))
		time.Sleep(settleTime)
		_, err := member.readOutcome()
		require.Equal(t, api.CodeNotFound, api.CodeOf(err))
		groups, err := List(t.Context(), f.hq)
		require.NoError(t, err)
		require.Empty(t, groups)
	})
}

func TestJoinRefusesInvalidAndDifferentSettings(t *testing.T) {
	runForEachShardKey(t, func(t *testing.T, f *fixture) {
		requireRefusal := func(expected api.Code, name string, settings api.GroupSettings) {
			_, err := Join(t.Context(), f.hq, name, Options{GroupSettings: settings})
			require.Equal(t, expected, api.CodeOf(err), "%s %+v: %v", name, settings, err)
		}
		requireRefusal(api.CodeInvalidArgument, "", api.GroupSettings{})
		for _, invalid := range []api.GroupSettings{{ShardBy: "type"}, {ShardCount: -1}, {ShardCount: api.MaxGroupShards + 1}, {LeaseTimeout: 1}, {Origins: []string{"["}}} {
			requireRefusal(api.CodeInvalidArgument, groupName, invalid)
		}
		f.joinGroup()
		for _, other := range []api.GroupSettings{{ShardCount: 3}, {Types: []string{"A"}}, {StreamPrefix: "hq/"}, {LeaseTimeout: api.Duration(time.Minute)}} {
			requireRefusal(api.CodeFailedPrecondition, groupName, other)
		}
		const snapshot = `{"snapshot":true,"settings":{"shard_by":"origin","shard_count":1,"lease_timeout":"1s"},`
		for index, data := range []string{`[]`, `{}`, snapshot + `"shards":[{"indexes":[1]}]}`, snapshot + `"shards":[{"indexes":[0],"token":"x"}]}`, snapshot + `"origins":{"hq":1}}`} {
			_, err := f.hq.Append(t.Context(), api.StreamAppend{
				Stream: fmt.Sprint("hq/", api.GroupStreamPrefix, index), ExpectedVersion: api.NoStream, Events: []api.NewEvent{{ID: "a", Type: recordEventType, Data: []byte(data)}},
			})
			require.NoError(t, err)
			requireRefusal(api.CodeFailedPrecondition, fmt.Sprint(index), api.GroupSettings{})
		}
	})
}

func TestStepOfTheRealmClockNeitherShortensNorPreventsATakeover(t *testing.T) {
	const year = 365 * 24 * time.Hour
	for _, step := range []time.Duration{year, -year} {
		runForEachShardKey(t, func(t *testing.T, f *fixture) {
			first := f.startMembers(1)[0]
			first.setBlocked(true)
			f.appendRound()
			synctest.Wait()
			first.isCut.Store(true)
			second := f.startMember()
			f.hq.stepClock(step)
			time.Sleep(api.DefaultGroupLease - time.Second)
			require.Empty(t, listReceived(second))
			time.Sleep(2 * time.Second)
			require.Equal(t, f.eventIDs, listReceived(second))
		})
	}
}

func TestPollPassesALongBacklogOfSkippedEvents(t *testing.T) {
	runForEachShardKey(t, func(t *testing.T, f *fixture) {
		f.options.Types = []string{"Reading", CursorEventType}
		for batch := range 3 {
			saves := api.StreamAppend{Stream: "hq/consumer/other", ExpectedVersion: api.AnyVersion}
			for index := range maxSearchSkips {
				saves.Events = append(saves.Events, api.NewEvent{ID: fmt.Sprint(batch, "-", index), Type: CursorEventType})
			}
			_, err := f.hq.Append(t.Context(), saves)
			require.NoError(t, err)
		}
		ids := f.appendRound()
		poller, _, err := JoinPoller(t.Context(), f.hq, groupName, f.options)
		require.NoError(t, err)
		require.Positive(t, f.describeGroup().LagEvents)
		var receipt Receipt
		for _, id := range ids {
			result, err := poller.Poll(t.Context(), PollRequest{Receipt: receipt, Limit: 1})
			require.NoError(t, err)
			require.Len(t, result.Events, 1)
			require.Equal(t, id, result.Events[0].ID)
			receipt = result.Receipt
		}
		require.NoError(t, poller.Leave(t.Context(), receipt))
		require.Zero(t, f.describeGroup().GroupLag)
	})
}

func TestJoinRefusesASinceThatSelectsEarlierEventsThanItsGroup(t *testing.T) {
	runForEachShardKey(t, func(t *testing.T, f *fixture) {
		f.options.Since = time.Now().Add(-time.Hour)
		f.joinGroup()
		for offset, expected := range map[time.Duration]api.Code{-time.Hour: api.CodeFailedPrecondition, -time.Second: "", 0: "", time.Hour: ""} {
			_, _, err := JoinPoller(t.Context(), f.hq, groupName, Options{GroupSettings: api.GroupSettings{Since: f.options.Since.Add(offset)}})
			require.Equal(t, expected, api.CodeOf(err), "%v: %v", offset, err)
		}
	})
}
