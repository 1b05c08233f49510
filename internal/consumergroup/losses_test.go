package consumergroup

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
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
	lost := api.AsError(err, api.CodeInternal).Lost
	require.Equal(t, realm, lost.Realm)
	require.Equal(t, first, lost.First)
}

func TestResetPastALossStopsTheRunningMembersThatHaveStatedNoProgress(t *testing.T) {
	runForEachShardKey(t, func(t *testing.T, f *fixture) {
		silent := f.startMember()
		poller, _, err := JoinPoller(t.Context(), f.hq, groupName, f.options)
		require.NoError(t, err)
		f.options.Processed = silent.Processed()
		stating := f.startMember()
		f.passLosses(map[string]api.Position{"site-1": 5})

		require.NoError(t, poller.Renew(t.Context(), ""))
		_, err = poller.Poll(t.Context(), PollRequest{})
		require.Equal(t, api.CodeNotFound, api.CodeOf(err))
		time.Sleep(settleTime)
		_, err = silent.readOutcome()
		requireLoss(t, err, "site-1", 1)
		ids := f.appendRound()
		time.Sleep(settleTime)
		require.ElementsMatch(t, ids, listReceived(stating))
	})
}

func TestJoinAfterAPassedLossMustStateItsProgress(t *testing.T) {
	runForEachShardKey(t, func(t *testing.T, f *fixture) {
		joinPoller := func(options Options) (Membership, error) {
			options.GroupSettings = f.options.GroupSettings
			_, membership, err := JoinPoller(t.Context(), f.hq, groupName, options)
			return membership, err
		}
		last, err := joinPoller(Options{})
		require.NoError(t, err)
		for _, isDeleted := range []bool{false, true} {
			f.passLosses(map[string]api.Position{"site-1": 5})
			if isDeleted {
				require.NoError(t, Delete(t.Context(), f.hq, groupName))
			}
			for _, options := range []Options{{}, {History: last.History}} {
				_, err = joinPoller(options)
				requireLoss(t, err, "site-1", 1)
			}
			for _, options := range []Options{{Progress: api.Progress{Processed: last.Processed}}, {Progress: api.Progress{HasNoResults: true}}, {History: last.History + 1}} {
				last, err = joinPoller(options)
				require.NoError(t, err)
			}
		}
	})
}

// The record is one that format version 2 has written for a limited user, after a reset.
func TestGroupOfFormatVersion2KeepsItsProgressAndItsLosses(t *testing.T) {
	runWithShardKey(t, api.ShardByStream, func(t *testing.T, f *fixture) {
		f.appendRound()
		head, err := f.hq.ReadEvents(t.Context(), api.ReadEventsRequest{})
		require.NoError(t, err)
		data := fmt.Appendf(nil, `{"snapshot":true,"settings":{"read_prefixes":["site-"],"shard_by":"stream","shard_count":1,"lease_timeout":"10s"},
			"shards":[{"indexes":[0],"epoch":0,"token":%[1]q}],"reset_points":%[1]q,"passed_losses":[{"number":1,"realm":"site-1","first_position":5}],
			"earlier_losses":{"history":"24056111170fae00","losses":[]},"users":{"names":["indexer"],"read_prefixes":["site-"]}}`, head.Token)
		_, err = f.hq.Append(t.Context(), api.StreamAppend{
			Stream: "hq/" + api.GroupStreamPrefix + groupName, ExpectedVersion: api.NoStream, Events: []api.NewEvent{{ID: "1", Type: recordEventType, Data: data}},
		})
		require.NoError(t, err)
		_, err = Join(t.Context(), f.hq, groupName, f.options)
		requireLoss(t, err, "site-1", 1)
		f.options.History = head.History | 1
		ids := f.appendRound()
		require.ElementsMatch(t, ids, listReceived(f.startMembers(1)...))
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
