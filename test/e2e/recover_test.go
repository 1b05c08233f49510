package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/node"
	"github.com/kolvana/realmlog/test/harness"
)

// recoverRealm repeats the command at a survivor until it succeeds.
func (f exportFleet) recoverRealm(survivor string, flags ...string) (recovery api.Recovery) {
	f.t.Helper()
	admin := f.Certificates().AdminLogin()
	arguments := append([]string{"recover", "--json", "--endpoint", f.Node(survivor).GRPCAddress, "--ca=" + admin.CA, "--token-file=" + admin.TokenFile}, flags...)
	harness.WaitUntil(f.t, func(context.Context) error {
		result := harness.RunCommand(f.t, arguments...)
		if result.ExitCode != 0 {
			return errors.New(result.Stderr)
		}
		return json.Unmarshal([]byte(result.Stdout), &recovery)
	})
	return recovery
}

// wipeMajority returns once no survivor leads. A leader that has yet to miss the lost nodes would refill their replacements, so no recovery would be needed.
func (f exportFleet) wipeMajority(lost, survivors []string) {
	f.t.Helper()
	f.Wipe(lost...)
	for _, name := range survivors {
		f.WaitForStatus(name, func(status api.Status) bool { return status.State != api.StateLeader })
	}
}

func TestRecoverJoinsTheEventsOfASurvivorAndOfHeadquarters(t *testing.T) {
	const stream = "site-01/readings"
	local := startExportFleet(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 3, HQNodes: 1}, TLS: true})
	local.appendIDs("site-01", stream, "everywhere")
	local.WaitForPosition("site-01", "site-01", local.WaitForMirror("hq", "site-01"))
	local.requireFailure("needs no recovery", "site-01", "recover", "--yes")
	local.Stop("site-01-1")
	local.appendIDs("site-01", stream, "shipped")
	local.waitForIDs("hq", "site-01", stream, "everywhere", "shipped")
	local.Wipe("site-01-2", "site-01-3")
	local.Restart("site-01-1", "site-01-2", "site-01-3")
	local.FetchStatus("site-01-2")
	local.FetchStatus("site-01-3")

	require.False(t, local.recoverRealm("site-01-1", "--dry-run").IsComplete)
	require.True(t, local.recoverRealm("site-01-1", "--yes").IsComplete)
	local.appendIDs("site-01", stream, "recovered")
	local.waitForIDs("hq", "site-01", stream, "everywhere", "shipped", "recovered")

	// The second loss happens during a cut, and the lost nodes stay down.
	local.Cut("site-01")
	local.WaitForPosition("site-01", "site-01", local.appendIDs("site-01", stream, "unshipped"))
	local.Wipe("site-01-1", "site-01-2")
	require.Equal(t, []string{"site-01-3"}, local.recoverRealm("site-01-3", "--yes", "--ignore-copies", "hq").Members)
	local.Heal("site-01")
	local.appendIDs("site-01", stream, "alone")
	local.waitForIDs("hq", "site-01", stream, "everywhere", "shipped", "recovered", "unshipped", "alone")
	require.False(t, reportsFork(local.FetchStatus("hq-1")))
}

func TestRecoverKeepsTheRoleAndThePlacedMirrorsOfAPromotedRealm(t *testing.T) {
	local := startExportFleet(t, harness.Options{
		Shape:         harness.Shape{Sites: 1, Nodes: 1, HQNodes: 4, HasStandby: true},
		ConfigureNode: func(config *node.Config) { config.MinPlacedEvents = 1 },
	})
	local.appendIDs("hq", ordersStream, "before")
	local.appendIDs("site-01", readingsStream, "before")
	local.WaitForMirror(fleet.Standby, "hq")
	local.Kill(local.ListNodeNames("hq")...)
	local.promote(fleet.Standby)
	local.WaitForPosition(fleet.Standby, "hq", local.appendIDs(fleet.Standby, ordersStream, "promoted"))
	local.WaitForMirror(fleet.Standby, "site-01")
	lost := []string{"standby-1", "standby-2", "standby-3"}
	local.wipeMajority(lost, []string{"standby-4"})
	local.Restart(lost...)
	for _, name := range lost {
		local.FetchStatus(name)
	}

	require.Len(t, local.recoverRealm("standby-4", "--yes").Members, 4)
	for _, name := range lost {
		local.WaitForStatus(name, func(status api.Status) bool { return status.Realm == "hq" && status.Ready })
	}
	local.appendIDs(fleet.Standby, ordersStream, "recovered")
	local.appendIDs("site-01", readingsStream, "recovered")
	local.waitForIDs(fleet.Standby, "site-01", readingsStream, "before", "recovered")
	local.waitForIDs("site-01", "hq", ordersStream, "before", "promoted", "recovered")
}

func TestRecoveredHeadquartersFetchesTheSegmentsOfItsLostNodes(t *testing.T) {
	t.Parallel()
	placed, writer := startPlacedFleet(t)
	local := exportFleet{placed}
	holders, survivors := local.findCopyset(writer)
	local.wipeMajority(holders, survivors)
	local.requireFailure("segments of mirrors are placed on it", "hq", "recover", "--yes")
	local.Restart(holders...)
	for _, name := range holders {
		local.FetchStatus(name)
	}
	require.Len(t, local.recoverRealm(survivors[0], "--yes").Members, 5)
	writer.appendEvents(10)
	expected := local.replay(placedSite+"-1", placedSite)
	local.WaitForPosition("hq", placedSite, api.Position(len(expected)))
	for _, name := range survivors {
		harness.WaitUntil(t, func(ctx context.Context) error {
			index := 0
			for stored, err := range api.ReplayEvents(ctx, local.NewNodeClient(name), api.ReadEventsRequest{Realm: placedSite}) {
				if err != nil {
					return err
				}
				if index < len(expected) {
					require.Equal(t, expected[index].ID, stored.ID)
				}
				index++
			}
			require.GreaterOrEqual(t, index, len(expected))
			return nil
		})
	}
}
