package node

import (
	"context"
	"path/filepath"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/chunkstore"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/server/service"
	"github.com/kolvana/realmlog/internal/shipping"
	"github.com/kolvana/realmlog/internal/store"
)

// openChunkStore requires the service.
func (n *node) openChunkStore(peers routedNetwork) {
	var upstreams []string
	for _, uplink := range n.config.Uplinks {
		upstreams = append(upstreams, uplink.Realm)
	}
	n.chunkStore = chunkstore.New(chunkstore.Config{
		Realm: n.config.Realm, Node: n.config.Node, Directory: filepath.Join(n.config.DataDirectory, "outputs"),
		Log: fencedReadStore{service.AssumeCurrentHistory(n.service)}, Peers: peers, Links: n.shipper, Upstreams: upstreams, CountSpareBytes: n.store.CountSpareBytes,
		IsStandby:   n.config.Realm == n.config.describeFailover().Standby,
		ListMembers: func() []api.Member { return n.store.Consensus().Status().Members },
		IsLeader: func() bool {
			isLeader, _ := n.readLeadership()
			return isLeader
		},
		ReadActiveJobs: func(ctx context.Context) (model.JobSet, error) { return n.orchestrator.ReadActiveJobs(ctx) },
	})
}

// fencedReadStore lets a fenced realm hand over its large outputs.
type fencedReadStore struct{ api.Store }

func (s fencedReadStore) ReadStream(ctx context.Context, request api.ReadStreamRequest) (api.StreamPage, error) {
	return s.Store.ReadStream(store.AllowFencedReads(ctx), request)
}

// primary is the realm that a standby mirrors, with its events and its large outputs.
type primary struct {
	*shipping.Shipper
	*chunkstore.OutputFetcher
}

// newPrimary returns the store.Primary for one promotion.
func (n *node) newPrimary() store.Primary {
	return primary{n.shipper, n.chunkStore.NewOutputFetcher(n.roles.Primary)}
}
