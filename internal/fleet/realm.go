package fleet

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/fleet/linkproxy"
)

// NodePair is an ordered pair of node names.
type NodePair [2]string

// Realm is the nodes and workers of one realm. Methods are safe for concurrent use.
type Realm struct {
	Name string
	// Nodes are the initial members. SpareNodes are configured, but neither started nor members.
	Nodes, SpareNodes []*Node
	Workers           []*Worker

	certificates       CertificateDirectory
	initialMemberCount int
	acceptsLinks       bool
	uplinks            []*uplink
	// failoverRoutes are the proxy addresses of the other data centre.
	failoverRoutes []string
	// peerLinks has the link on which the first node of a pair dials the second.
	peerLinks map[NodePair]*linkproxy.Link
	// blockMutex serializes SetBlockedPeers.
	blockMutex sync.Mutex
}

// ListNodes returns Nodes and SpareNodes.
func (r *Realm) ListNodes() []*Node { return slices.Concat(r.Nodes, r.SpareNodes) }

// Uplink returns the link to headquarters, or nil if the realm has none.
func (r *Realm) Uplink() *linkproxy.Link {
	if len(r.uplinks) == 0 || r.uplinks[0].realm != HQ {
		return nil
	}
	return r.uplinks[0].link
}

// Endpoints returns the gRPC addresses of Nodes.
func (r *Realm) Endpoints() []string {
	var endpoints []string
	for _, node := range r.Nodes {
		endpoints = append(endpoints, node.GRPCAddress)
	}
	return endpoints
}

// WaitForLeader returns the active node that is ready and leads in the highest term of any active node.
func (r *Realm) WaitForLeader(ctx context.Context) (leader *Node, err error) {
	err = Poll(ctx, func() error {
		var highestTerm, leaderTerm uint64
		leader = nil
		for _, node := range r.ListNodes() {
			if !node.IsActive() {
				continue
			}
			status, _ := node.FetchStatus(ctx)
			highestTerm = max(highestTerm, status.Term)
			if status.State == api.StateLeader && status.Ready && status.Term >= leaderTerm {
				leader, leaderTerm = node, status.Term
			}
		}
		if leader == nil || leaderTerm < highestTerm {
			return fmt.Errorf("realm %s has no ready leader in term %d", r.Name, highestTerm)
		}
		return nil
	})
	return leader, err
}

// FindPeerLink returns the link on which the first node of pair dials the second.
func (r *Realm) FindPeerLink(pair NodePair) (*linkproxy.Link, error) {
	if r.peerLinks == nil {
		return nil, api.Errorf(api.CodeInvalidArgument, "the peers of realm %s are not proxied; start the fleet with --proxy-peers", r.Name)
	}
	link, found := r.peerLinks[pair]
	if !found {
		return nil, api.Errorf(api.CodeInvalidArgument, "pair %.80q must name two different nodes of realm %s", pair, r.Name)
	}
	return link, nil
}

// SetPeerLinks applies settings to the links on which the named node dials its peers or is dialed by them.
func (r *Realm) SetPeerLinks(nodeName string, settings linkproxy.Settings) (err error) {
	for pair, link := range r.peerLinks {
		if slices.Contains(pair[:], nodeName) {
			err = errors.Join(err, link.SetSettings(settings))
		}
	}
	return err
}

// SetBlockedPeers replaces the set of blocked pairs. Nothing that the first node
// of a pair sends reaches the second, whichever of them opened the connection.
func (r *Realm) SetBlockedPeers(blocked []NodePair) error {
	for _, pair := range blocked {
		if _, err := r.FindPeerLink(pair); err != nil {
			return err
		}
	}
	r.blockMutex.Lock()
	defer r.blockMutex.Unlock()
	for pair, link := range r.peerLinks {
		blocksUpload, blocksDownload := slices.Contains(blocked, pair), slices.Contains(blocked, NodePair{pair[1], pair[0]})
		state, direction := linkproxy.StateBlackhole, linkproxy.DirectionBoth
		switch {
		case !blocksUpload && !blocksDownload:
			state = linkproxy.StateUp
		case !blocksDownload:
			direction = linkproxy.DirectionUpload
		case !blocksUpload:
			direction = linkproxy.DirectionDownload
		}
		if err := link.UpdateSettings(func(settings *linkproxy.Settings) { settings.State, settings.Direction = state, direction }); err != nil {
			return err
		}
	}
	return nil
}

// BootstrapRealm runs `realmlog init` once all members answer, unless one of them
// already has events. It retries until members on other machines answer too.
func BootstrapRealm(ctx context.Context, members ...*Node) error {
	first := members[0]
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	return Poll(ctx, func() error {
		isBootstrapped := false
		for _, node := range members {
			err := node.WaitForStatus(ctx, func(status api.Status) error {
				isBootstrapped = isBootstrapped || status.Position > 0
				return nil
			})
			if err != nil {
				cancel(fmt.Errorf("cannot found realm %s", first.Realm))
				return err
			}
		}
		if isBootstrapped {
			return nil
		}
		return first.runAdminCommand(ctx, "init")
	})
}
