package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

func TestPeerThatHasNotAppliedAForkResolutionDoesNotServeTheOldHistory(t *testing.T) {
	site, local, peer := machinetest.NewRealm(t, "site", 9), machinetest.NewRealm(t, "hq", 1), machinetest.NewRealm(t, "hq", 1)
	findPeerLogEnd := func() (api.Position, error) {
		_, origin, err := local.ReconcileMirror("site")
		require.NoError(t, err)
		log, err := peer.FindLog(Attempt{Source: plan.Source{Peer: "peer"}, Origin: origin}.LogName())
		if err != nil {
			return 0, err
		}
		return log.End(), nil
	}
	_, err := peer.MirrorLog("site")
	require.NoError(t, err)
	_, err = findPeerLogEnd()
	require.NoError(t, err, "a mirror is served before its first watermark")

	for _, node := range []*machinetest.Node{local, peer} {
		node.Mirror(site, 10)
		node.Commit(machine.EncodeFork("site", 0, "conflict", nil))
	}
	resolution, _, err := local.View().PlanForkResolution("site", "")
	require.NoError(t, err)
	local.Commit(resolution)
	_, err = findPeerLogEnd()
	require.Equal(t, api.CodeUnknownRealm, api.CodeOf(err))

	peer.Commit(resolution)
	end, err := findPeerLogEnd()
	require.NoError(t, err)
	require.Zero(t, end)
}
