package store

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

const testFinalPosition api.Position = 7

// scriptedPrimary records the calls of a handover.
type scriptedPrimary struct {
	Primary
	isUnlinked   atomic.Bool
	calls        []string
	fetchOutputs func(ctx context.Context, callIndex int) (int, error)
	fetchCount   int
	// handover is nil for a primary before format version 4.
	handover    *machine.Handover
	decisionErr error
}

func (p *scriptedPrimary) IsPrimaryLinked() bool { return !p.isUnlinked.Load() }

func (p *scriptedPrimary) AwaitCatchUp(context.Context) error {
	p.calls = append(p.calls, "events")
	return nil
}

func (p *scriptedPrimary) FetchOutputs(ctx context.Context) (int, error) {
	p.calls = append(p.calls, "outputs")
	p.fetchCount++
	return p.fetchOutputs(ctx, p.fetchCount-1)
}

func (p *scriptedPrimary) RequestHandover(context.Context) (api.Position, error) {
	p.calls = append(p.calls, "fence")
	return testFinalPosition, nil
}

func (p *scriptedPrimary) FetchHandover(context.Context) (*machine.Handover, error) {
	return p.handover, nil
}

func (p *scriptedPrimary) DecideHandover(context.Context, api.Position) error { return p.decisionErr }

func runHandover(t *testing.T, primary *scriptedPrimary) (finalPosition api.Position, err error) {
	change := machine.RoleChange{Realm: "hq"}
	synctest.Test(t, func(t *testing.T) { err = new(Store).awaitHandover(t.Context(), primary, &change) })
	return change.FinalPosition, err
}

func TestHandoverFetchesOutputsBeforeAndAfterTheFence(t *testing.T) {
	primary := &scriptedPrimary{fetchOutputs: func(ctx context.Context, callIndex int) (int, error) {
		if callIndex == 0 {
			return 1, notify.Sleep(ctx, 10*handoverTimeout)
		}
		return 0, nil
	}}
	finalPosition, err := runHandover(t, primary)
	require.NoError(t, err)
	require.Equal(t, testFinalPosition, finalPosition)
	require.Equal(t, "events outputs events outputs fence outputs", strings.Join(primary.calls, " "))
}

func TestHandoverEndsAlthoughThePrimaryKeepsBuilding(t *testing.T) {
	primary := &scriptedPrimary{fetchOutputs: func(context.Context, int) (int, error) { return 1, nil }}
	_, err := runHandover(t, primary)
	require.NoError(t, err)
	require.Equal(t, strings.Repeat("events outputs ", maxCatchUpRounds)+"fence outputs", strings.Join(primary.calls, " "))
}

func TestHandoverFailsWhileAnOutputIsMissing(t *testing.T) {
	errFetch := errors.New("the disk is full")
	for firstFailure, expectedMessage := range []string{"has not fenced", "may refuse appends"} {
		primary := &scriptedPrimary{fetchOutputs: func(_ context.Context, callIndex int) (int, error) {
			if callIndex < firstFailure {
				return 0, nil
			}
			return 0, errFetch
		}}
		_, err := runHandover(t, primary)
		require.ErrorIs(t, err, errFetch)
		require.ErrorContains(t, err, expectedMessage)
		require.Equal(t, firstFailure, strings.Count(strings.Join(primary.calls, " "), "fence"))
	}
}

func TestLossOfTheLinkEndsTheFetchOfOutputs(t *testing.T) {
	primary := &scriptedPrimary{}
	primary.fetchOutputs = func(ctx context.Context, _ int) (int, error) {
		primary.isUnlinked.Store(true)
		return 0, notify.Sleep(ctx, time.Hour)
	}
	_, err := runHandover(t, primary)
	require.Error(t, err)
	require.NotContains(t, primary.calls, "fence")
}

func startStandbyNode(t *testing.T) *testNode {
	origin := machinetest.NewRealm(t, "primary", 3)
	node := startNodes(t, 1, func(config *Config) { config.Roles = Roles{Primary: origin.Realm, Standby: testRealmName} }).nodes[0]
	mirrorOrigin(origin, node)
	return node
}

func TestPlannedSwitchRefusesAStandbyWithAnotherTime(t *testing.T) {
	node := startStandbyNode(t)
	primary := &scriptedPrimary{handover: &machine.Handover{RealmTime: time.Now().Add(-48 * time.Hour)}}
	_, err := node.Promote(t.Context(), api.PromoteRequest{DryRun: true}, primary)
	require.ErrorContains(t, err, "the clock of this standby differs by 48h")
	require.ErrorContains(t, (&handoverCheck{store: node.Store, primary: primary}).verifyLogs(t.Context()), "the clock of this standby")
}

func TestPromotionThatBeginsAsAPlannedSwitchFailsIfTheLinkDoes(t *testing.T) {
	node := startStandbyNode(t)
	primary := &scriptedPrimary{}
	primary.fetchOutputs = func(ctx context.Context, _ int) (int, error) {
		primary.isUnlinked.Store(true)
		return 0, notify.Sleep(ctx, time.Hour)
	}
	var err error
	waitUntil(t, "the handover has begun", func() bool {
		_, err = node.Promote(t.Context(), api.PromoteRequest{}, primary)
		return primary.fetchCount > 0
	})
	require.ErrorContains(t, err, "nothing is promoted")
}

func TestCancelEndsOnlyAnIncompleteSwitch(t *testing.T) {
	node := startNodes(t, 1, func(config *Config) { config.Roles = Roles{Primary: testRealmName, Standby: "standby"} }).nodes[0]
	require.NoError(t, retryCommand(t, func(ctx context.Context) error { return node.commit(ctx, machine.EncodeCancelableFence(testRealmName)) }))
	require.NoError(t, retryCommand(t, func(ctx context.Context) error {
		_, err := node.Promote(ctx, api.PromoteRequest{Cancel: true, DryRun: true}, nil)
		return err
	}))
	require.True(t, node.IsSuperseded())
	waitUntil(t, "the switch is canceled", func() bool {
		_, _ = node.Promote(t.Context(), api.PromoteRequest{Cancel: true}, nil)
		return !node.IsSuperseded()
	})
	node.appendEvent("hq/orders", "resumed")

	promoted := machinetest.NewRealm(t, testRealmName, 1)
	promoted.Commit(machine.EncodeSupersession(testRealmName, Lineage{{ID: machine.NewPromotionID("first")}}))
	require.ErrorContains(t, promoted.Commit(machine.EncodeHandoverCancel())[0].Err, "stays fenced")
}

func TestStandbyRefusesACancel(t *testing.T) {
	node := startStandbyNode(t)
	require.ErrorContains(t, retryCommand(t, func(ctx context.Context) error {
		_, err := node.Promote(ctx, api.PromoteRequest{Cancel: true, Force: true}, &scriptedPrimary{})
		return err
	}), "no incomplete planned switch")
}

func TestStandbyRefusesARetirement(t *testing.T) {
	_, err := startStandbyNode(t).RetireRealm(t.Context(), api.RetireRequest{Realm: "primary"})
	require.ErrorContains(t, err, "send the request to realm")
}

func TestStaleReadOfACurrentNodeWithAStandbyReportsALostCursor(t *testing.T) {
	t.Parallel()
	node := startNodes(t, 1, func(config *Config) { config.Roles = Roles{Primary: testRealmName, Standby: "standby"} }).nodes[0]
	request := api.ReadEventsRequest{Realm: testRealmName, After: 1 << 45, Stale: true}
	_, err := node.View().ReadEvents(api.ReadEventsRequest{Realm: request.Realm, After: request.After, Stale: true, Limit: 1})
	require.True(t, machine.IsUndecided(err), err)
	waitUntil(t, "the majority has confirmed the loss", func() bool {
		_, err := node.ReadEvents(t.Context(), request)
		return api.CodeOf(err) == api.CodeFailedPrecondition
	})
}
