package mirroring

import (
	"bytes"
	"context"
	"net"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/shipping/replica"
	"github.com/kolvana/realmlog/internal/transport"
)

// newPeerMirrors returns the mirror of one origin at each of the nodes. The node "silent" never answers.
func newPeerMirrors(t *testing.T, nodes ...string) map[string]*Mirror {
	mirrors := map[string]*Mirror{}
	loadView := func() *plan.View {
		view := &plan.View{}
		for _, node := range nodes {
			report := &plan.MirrorReport{Origin: "site"}
			mirrors[node].partialBlock.Load().addToReport(report)
			gossip := plan.Gossip{Report: plan.Report{Mirrors: []*plan.MirrorReport{report}}}
			decoded, err := plan.DecodeGossip(gossip.Encode(format.Newest))
			require.NoError(t, err)
			view.Reports = append(view.Reports, &plan.Report{Node: node, Mirrors: decoded.Mirrors})
		}
		return view
	}
	dialPeer := func(ctx context.Context, node string, _ transport.Channel) (*transport.Conn, error) {
		client, server := net.Pipe()
		if node != "silent" {
			go func() {
				defer server.Close()
				mirrors[node].set.servePartialBlock(ctx, &transport.Conn{Conn: server})
			}()
		}
		return &transport.Conn{Conn: client}, nil
	}
	for _, node := range nodes {
		set := &Set{config: Config{Node: node, LoadView: loadView, DialPeer: dialPeer, RequestStep: func() {}}}
		mirrors[node] = &Mirror{Mirror: replica.NewMirror(nil, "site"), set: set}
		set.byOrigin = map[string]*Mirror{"site": mirrors[node]}
	}
	return mirrors
}

func TestNextReceiverContinuesTheLongestPartialBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const end = 7
		newData := func(size int) []byte { return bytes.Repeat([]byte{byte(size)}, size*minReportedPartialBytes) }
		mirrors := newPeerMirrors(t, "a", "b", "c", "d", "silent")
		mirrors["a"].savePartialBlock(newData(1), end)
		mirrors["b"].savePartialBlock(newData(3), end)
		mirrors["c"].savePartialBlock(newData(2), end)
		mirrors["d"].savePartialBlock(newData(4), end-1)
		require.Equal(t, newData(3), mirrors["a"].takePartialBlock(t.Context(), end))
		require.Equal(t, newData(2), mirrors["d"].takePartialBlock(t.Context(), end), "a block that may be outdated is offered only once")

		mirrors["a"].savePartialBlock(newData(1), end)
		mirrors["silent"].savePartialBlock(newData(2), end)
		require.Equal(t, newData(1), mirrors["a"].takePartialBlock(t.Context(), end))
	})
}
