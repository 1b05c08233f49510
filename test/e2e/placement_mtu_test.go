package e2e

import (
	"crypto/rand"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/fleet/linkproxy"
	"github.com/kolvana/realmlog/test/harness"
)

func TestPlacedMirrorLeavesALinkNodeThatLosesJumboFrames(t *testing.T) {
	t.Parallel()
	options := harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 5}, ConfigureNode: placeEveryMirror, ProxyPeers: true}
	local := restoreFleet{t: t, Fleet: harness.Start(t, options)}
	_, others := local.findCopyset(newRecordingWriter(t, local.Fleet, placedSite))
	carrier := waitForLinkState(local.Fleet, others[0], placedSite, true).Node
	require.NoError(t, local.Realm(fleet.HQ).SetPeerLinks(carrier, linkproxy.Settings{MTUBytes: 4000}))

	large := newNumberedAppend(placedSite+"/large", 1)
	large.Events[0].Data, large.Events[0].Binary = make([]byte, 64<<10), true
	_, _ = rand.Read(large.Events[0].Data)
	results, err := local.NewClient(placedSite).Append(t.Context(), large)
	require.NoError(t, err)
	healthy := slices.DeleteFunc(others, func(name string) bool { return name == carrier })[0]
	local.WaitForStatus(healthy, func(status api.Status) bool {
		return fleet.FindReadablePosition(status, placedSite) >= results[0].Position
	})
}
