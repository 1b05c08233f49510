package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

func TestFetchGoesToASlowHolderBeforeANodeThatMustAskOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		known := &fallbackNodes{status: api.Status{Leader: "leader"}}
		nodes := map[string]*node{}
		for _, name := range []string{"leader", "other", "holder", "partial"} {
			nodes[name] = &node{address: name}
			known.nodes = append(known.nodes, nodes[name])
			known.status.Members = append(known.status.Members, api.Member{Name: name, GRPCAddress: name})
		}
		source := replaySource{hedger: &hedger{}, router: &router{}}
		source.router.fallbacks.Store(known)
		acquireNode := func() string {
			best, _ := source.hedger.acquireNode(source.listCandidates([]string{"holder"}, []string{"holder", "partial"}), false)
			return best.address
		}
		suspectNode := func(name string) {
			time.Sleep(time.Millisecond)
			source.hedger.updateLoad(nodes[name], func(load *nodeLoad) { load.answeredAt, load.suspectedAt = time.Now(), time.Now() })
		}
		require.Equal(t, "holder", acquireNode())
		require.Equal(t, "holder", source.NewHolderSelection()([]string{"leader", "holder", "partial"}))
		suspectNode("holder")
		require.Equal(t, "partial", acquireNode())
		require.Equal(t, "partial", source.NewHolderSelection()([]string{"leader", "holder", "partial"}))
		suspectNode("partial")
		require.Equal(t, "holder", acquireNode())
		time.Sleep(recoveryProbeInterval)
		require.Equal(t, "other", acquireNode(), "the holders are silent")
	})
}
