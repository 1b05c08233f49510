package consumergroup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/knownissue"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

// passLosses resets the group as if its tokens had losses.
func (f *fixture) passLosses(losses map[string]api.Position) {
	g, err := openGroup(f.t.Context(), f.hq, groupName, 0)
	require.NoError(f.t, err)
	require.NoError(f.t, g.updateState(f.t.Context(), func(next *state) error {
		g.recordLosses(next, losses)
		return g.resetShards(f.t.Context(), next, api.ResetToSaved)
	}))
}

func requireLoss(t *testing.T, err error, realm string, first api.Position) {
	t.Helper()
	require.Equal(t, api.CodeFailedPrecondition, api.CodeOf(err), "%v", err)
	require.Equal(t, &api.LostRange{Realm: realm, First: first}, api.AsError(err, api.CodeInternal).Lost)
}

func TestResetPastALossStopsOnlyTheRunningMembersThatKeepTheirHistory(t *testing.T) {
	runForEachShardKey(t, func(t *testing.T, f *fixture) {
		members := f.startMembers(2)
		poller, _, err := JoinPoller(t.Context(), f.hq, groupName, "", f.options.GroupSettings, 0)
		require.NoError(t, err)
		require.Equal(t, poller.History(), members[0].History())
		f.passLosses(map[string]api.Position{"site-1": 5})

		require.NoError(t, poller.Renew(t.Context(), ""))
		_, _, err = poller.Poll(t.Context(), "", 0, 0)
		require.Equal(t, api.CodeNotFound, api.CodeOf(err))
		time.Sleep(settleTime)
		_, err = members[0].readOutcome()
		requireLoss(t, err, "site-1", 5)
		ids := f.appendRound()
		time.Sleep(settleTime)
		require.ElementsMatch(t, ids, listReceived(members[1]))
		_, _, err = JoinPoller(t.Context(), f.hq, groupName, "", f.options.GroupSettings, members[1].History())
		require.NoError(t, err)
	})
}

func TestJoinReportsEachPassedLossOnce(t *testing.T) {
	runForEachShardKey(t, func(t *testing.T, f *fixture) {
		joinPoller := func(history api.HistoryID) (api.HistoryID, error) {
			poller, _, err := JoinPoller(t.Context(), f.hq, groupName, "", f.options.GroupSettings, history)
			if err == nil {
				err = poller.Leave(t.Context(), "")
			}
			return poller.History(), err
		}
		history, err := joinPoller(0)
		require.NoError(t, err)
		for first := range api.Position(maxPassedLosses - 1) {
			f.passLosses(map[string]api.Position{"site-0": first + 1})
		}
		_, err = joinPoller(history)
		requireLoss(t, err, "site-0", 1)
		history, err = joinPoller(api.CurrentHistory)
		require.NoError(t, err)

		// The number of the second loss is 1 again.
		f.passLosses(map[string]api.Position{"site-1": 7, "site-2": 9})
		_, err = joinPoller(history)
		requireLoss(t, err, "site-1", 7)
		require.ErrorContains(t, err, (history + 1).String())
		_, err = joinPoller(history + 1)
		requireLoss(t, err, "site-2", 9)
		latest, err := joinPoller(0)
		require.NoError(t, err)
		_, err = joinPoller(latest)
		require.NoError(t, err)
	})
}

func TestResetRepeatsTheNewEventsOfALostRangeInEveryShard(t *testing.T) {
	hq, site, successor := machinetest.NewRealm(t, "hq", 0), machinetest.NewRealm(t, "site", 4), machinetest.NewRealm(t, "site", 4)
	mirrorEvents := func(origin *machinetest.Node, stream string) shard {
		origin.AppendEvents(stream, 20)
		hq.Mirror(origin, origin.View().Position())
		head, err := hq.View().ReadEvents(api.ReadEventsRequest{})
		require.NoError(t, err)
		return shard{Token: head.Token}
	}
	saved := &state{settings: &api.GroupSettings{ShardBy: api.ShardByStream}, shards: []shard{mirrorEvents(site, "lost")}}
	hq.Commit(machine.EncodeFork("site", 0, "conflict", nil))
	resolution, _, err := hq.View().PlanForkResolution("site", "")
	require.NoError(t, err)
	hq.Commit(resolution)
	saved.shards = append(saved.shards, mirrorEvents(successor, "new"))

	g := &group{store: machineStore{node: hq}, name: groupName, status: api.Status{Realm: "hq"}}
	require.NoError(t, g.resetShards(t.Context(), saved, api.ResetToSaved))
	for _, item := range saved.shards {
		token := decodeToken(item.Token)
		require.EqualValues(t, 5, token.FindPoint("site").Position, "both histories have the founding event and 4 more")
	}
}

func (f *fixture) joinWithHistory(lastRead api.HistoryID) (api.HistoryID, error) {
	poller, _, err := JoinPoller(f.t.Context(), f.hq, groupName, "", f.options.GroupSettings, lastRead)
	return poller.History(), err
}

func TestStoppedMemberLearnsALossThatPrecedesADeletionOfItsGroup(t *testing.T) {
	runForEachShardKey(t, func(t *testing.T, f *fixture) {
		stopped, err := f.joinWithHistory(0)
		require.NoError(t, err)
		f.passLosses(map[string]api.Position{"site-1": 5})
		require.NoError(t, Delete(t.Context(), f.hq, groupName))
		_, err = f.joinWithHistory(stopped)
		requireLoss(t, err, "site-1", 5)

		latest, err := f.joinWithHistory(0)
		require.NoError(t, err)
		require.Equal(t, stopped+1, latest)
		_, err = f.joinWithHistory(stopped)
		requireLoss(t, err, "site-1", 5)
		f.passLosses(map[string]api.Position{"site-2": 7})
		_, err = f.joinWithHistory(latest)
		requireLoss(t, err, "site-2", 7)
	})
}

func TestKnownIssueStoppedMemberWithoutAHistoryLearnsAPassedLoss(t *testing.T) {
	runForEachShardKey(t, func(t *testing.T, f *fixture) {
		_, err := f.joinWithHistory(0)
		require.NoError(t, err)
		f.passLosses(map[string]api.Position{"site-1": 5})
		_, err = f.joinWithHistory(0)
		knownissue.ExpectFailure(t, api.CodeOf(err) == api.CodeFailedPrecondition, "a join without a history is the same request as that of a new application")
	})
}
