package store

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

func TestNodeWithoutAMajorityOffersNoCancel(t *testing.T) {
	realm := startNodes(t, 3, func(config *Config) { config.Roles = Roles{Primary: testRealmName, Standby: "standby"} })
	node := realm.nodes[0]
	require.NoError(t, retryCommand(t, func(ctx context.Context) error { return node.commit(ctx, machine.EncodeCancelableFence(testRealmName)) }))
	planCancel := func(ctx context.Context) error {
		_, err := node.Promote(ctx, api.PromoteRequest{Cancel: true, DryRun: true}, nil)
		return err
	}
	require.NoError(t, retryCommand(t, planCancel))

	for _, other := range realm.nodes[1:] {
		require.NoError(t, other.shutDown())
	}
	waitUntil(t, "the node refuses a dry run from its own state", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		return planCancel(ctx) != nil
	})
}

func TestCancelAndDecisionOfAPlannedSwitchExcludeEachOther(t *testing.T) {
	primary := machinetest.NewRealm(t, testRealmName, 1)
	fence, cancel, decision := machine.EncodeCancelableFence(testRealmName), machine.EncodeHandoverCancel(), machine.EncodeHandoverDecision(primary.View().Position())
	require.ErrorContains(t, primary.Commit(fence, cancel, decision)[2].Err, "has been canceled")
	require.NoError(t, primary.Commit(fence, decision, fence)[1].Err)
	require.ErrorContains(t, primary.Commit(cancel)[0].Err, "the standby may already serve")
}

func TestStandbyIsNotPromotedWithoutTheDecisionOfItsPrimary(t *testing.T) {
	primary := &scriptedPrimary{decisionErr: errors.New("the switch has been canceled")}
	synctest.Test(t, func(t *testing.T) {
		require.ErrorIs(t, decideHandover(t.Context(), primary, machine.RoleChange{Handover: &machine.Handover{}}), primary.decisionErr)
		require.NoError(t, decideHandover(t.Context(), primary, machine.RoleChange{}), "format version 3 has no cancel")
	})
}

func TestFenceOfAStandbyThatAsksForNoDecisionCannotBeCanceled(t *testing.T) {
	t.Parallel()
	node := startNodes(t, 1, nil).nodes[0]
	waitUntil(t, "the realm has the newest format", func() bool { return node.FormatVersion() == format.Newest })
	require.NoError(t, retryCommand(t, func(ctx context.Context) error { return node.CommitHandoverFence(ctx, format.V4) }))
	require.NoError(t, node.View().CheckHandoverCancel())
	require.NoError(t, retryCommand(t, func(ctx context.Context) error { return node.CommitHandoverFence(ctx, format.V3) }))
	require.ErrorContains(t, node.View().CheckHandoverCancel(), "the standby may already serve")
}
