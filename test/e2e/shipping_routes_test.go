package e2e

import (
	"context"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/fleet/linkproxy"
	"github.com/kolvana/realmlog/test/harness"
)

func TestEveryNodeForwardsToEveryRealmAndRefusesWithoutARoute(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{Sites: 2, Nodes: 3, HQNodes: 3}})
	for index, node := range local.Nodes() {
		for _, owner := range local.Realms() {
			results, err := forwardUntilAnswered(t.Context(), local.NewNodeClient(node.Name), newNumberedAppend(owner.Name+"/inbox", index))
			require.NoError(t, err, "from %s to %s", node.Name, owner.Name)
			require.EqualValues(t, index, results[0].LastVersion)
		}
	}
	conflicting := newNumberedAppend("site-02/inbox", -1)
	conflicting.ExpectedVersion = api.NoStream
	_, err := forwardUntilAnswered(t.Context(), local.NewClient("site-01"), conflicting)
	require.Equal(t, api.CodeWrongExpectedVersion, api.CodeOf(err))
	require.EqualValues(t, 8, *api.AsError(err, "").CurrentVersion)

	requireRefusal := func(realm, stream string, expected api.Code) {
		for _, node := range local.ListNodeNames(realm) {
			send := forwardUntilAnswered
			if expected == api.CodeOwnerUnreachable {
				send = appendUntilAnswered
			}
			_, err := send(t.Context(), newSingleAttemptClient(t, local, node), newNumberedAppend(stream, -1))
			require.Equal(t, expected, api.CodeOf(err), "from %s to %s: %v", node, stream, err)
		}
	}
	requireRefusal("hq", "site-99/inbox", api.CodeUnknownRealm)
	requireRefusal("site-01", "site-99/inbox", api.CodeUnknownRealm)
	requireRefusal("site-01", "hq/$realm", api.CodeInvalidArgument)

	local.Cut("site-02")
	for index := 1; index <= 3; index++ {
		waitForLinkState(local, fleet.FormatNodeName("hq", index), "site-02", false)
		waitForLinkState(local, fleet.FormatNodeName("site-02", index), "hq", false)
	}
	for _, pair := range [][2]string{{"hq", "site-02"}, {"site-01", "site-02"}, {"site-02", "hq"}, {"site-02", "site-01"}} {
		requireRefusal(pair[0], pair[1]+"/inbox", api.CodeOwnerUnreachable)
	}
	local.Heal("site-02")
	hq := local.NewClient("hq")
	for _, owner := range local.Realms() {
		results, err := forwardUntilAnswered(t.Context(), hq, newNumberedAppend(owner.Name+"/inbox", 9))
		require.NoError(t, err)
		require.EqualValues(t, 9, results[0].LastVersion, "a refused append was delivered later")
	}
}

// appendDuringLinkFault appends while the uplink of site-01 loses one direction, and then cuts and heals it.
func appendDuringLinkFault(t *testing.T, local *harness.Fleet, site api.Store, request api.StreamAppend, lostDirection linkproxy.Direction) error {
	local.SetLink("site-01", linkproxy.Settings{State: linkproxy.StateBlackhole, Direction: lostDirection})
	outcome := make(chan error, 1)
	go func() {
		_, err := site.Append(t.Context(), request)
		outcome <- err
	}()
	if lostDirection == linkproxy.DirectionDownload {
		for _, node := range local.ListNodeNames("hq") {
			local.WaitForStatus(node, func(status api.Status) bool { return status.Position >= 2 || len(outcome) > 0 })
		}
		local.Cut("site-01")
	}
	err := <-outcome
	local.Cut("site-01")
	local.Heal("site-01")
	return err
}

func TestForwardedAppendInFlightAtACutIsUnknownAndItsRetryStoresItOnce(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 3, HQNodes: 3}})
	for index, lostDirection := range []linkproxy.Direction{linkproxy.DirectionDownload, linkproxy.DirectionUpload} {
		sender, arrives := "site-01-1", lostDirection == linkproxy.DirectionDownload
		if waitForLinkState(local, sender, "hq", true).Node == sender {
			sender = "site-01-2"
			waitForLinkState(local, sender, "hq", true)
		}
		site, request := newSingleAttemptClient(t, local, sender), newNumberedAppend("hq/inbox", index)
		err := appendDuringLinkFault(t, local, site, request, lostDirection)
		// While the site retires a duplicate link, an append can be refused before it is in flight.
		for attempt := 1; attempt < 5 && api.CodeOf(err) == api.CodeOwnerUnreachable; attempt++ {
			require.EqualValues(t, index+1, local.FetchStatus(local.WaitForLeader("hq").Name).Position, "a refused append was stored")
			harness.WaitUntil(t, func(ctx context.Context) error {
				_, err := site.Append(ctx, api.StreamAppend{Stream: request.Stream, ExpectedVersion: api.AnyVersion})
				return err
			})
			err = appendDuringLinkFault(t, local, site, request, lostDirection)
		}
		require.Equal(t, api.CodeOutcomeUnknown, api.CodeOf(err), "%v", err)

		var results []api.AppendResult
		harness.WaitUntil(t, func(ctx context.Context) (err error) {
			results, err = site.Append(ctx, request)
			return err
		})
		require.Equal(t, arrives, results[0].Duplicate)
		require.EqualValues(t, index, results[0].LastVersion)
	}
}

func TestMirrorsStayExactOverRelaysAndCyclesInANetworkThatIsNeverWhole(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{
		Shape:       harness.Shape{Sites: 2, Nodes: 3, HQNodes: 3},
		Mirrors:     map[string][]string{"site-01": {"site-02"}, "site-02": {"site-01"}},
		DirectLinks: []fleet.DirectLink{{From: "site-01", To: "site-02"}, {From: "site-02", To: "site-01"}},
	})
	links := []string{"site-01", "site-02", "site-01:site-02", "site-02:site-01"}
	first, second := newRecordingWriter(t, local, "site-01"), newRecordingWriter(t, local, "site-02")

	// Headquarters passes events between sites that are never connected at the same time.
	local.Cut(links[1:]...)
	first.appendEvents(1000)
	local.WaitForMirror("hq", "site-01")
	local.Cut("site-01")
	local.Heal("site-02")
	first.requireMirrored("site-02")

	stopFirst, stopSecond := first.startLoad(), second.startLoad()
	routes := [][]string{links[:2], links[2:3], links[3:], links[:3], links[1:]}
	for _, index := range rand.Perm(2 * len(routes)) {
		t.Logf("working links: %v", routes[index/2])
		local.Cut(links...)
		local.Heal(routes[index/2]...)
		local.WaitForMirror("site-01", "site-02")
		local.WaitForMirror("site-02", "site-01")
	}
	stopFirst()
	stopSecond()
	first.requireMirrored("site-02")
	second.requireMirrored("site-01")
}
