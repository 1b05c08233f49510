package store

import (
	"context"
	"errors"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/log/placement"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/peercall"
	"github.com/kolvana/realmlog/internal/transport"
)

// segmentChannel carries the requests of machine.Config.CallPeers.
const segmentChannel transport.Channel = "store.segment"

func (s *Store) newSegmentClient() *peercall.Client {
	return peercall.NewClient(s.lifetime, machine.MaxSegmentMessageBytes, func(ctx context.Context, peer api.Member) (*transport.Conn, error) {
		return s.dialPeer(ctx, peer, segmentChannel, failoverTimeout)
	})
}

// callPeers implements machine.Config.CallPeers.
func (s *Store) callPeers(nodes placement.Copyset, request []byte) ([]byte, error) {
	peers := slices.DeleteFunc(s.listPeers(), func(peer api.Member) bool { return !nodes.Includes(peer.Name) || len(nodes) == 0 && peer.Storage })
	slices.SortStableFunc(peers, func(a, b api.Member) int { return slices.Index(nodes, a.Name) - slices.Index(nodes, b.Name) })
	if uplink := s.uplink.Load(); uplink != nil && machine.IsUplinkRequest(request) {
		return s.segmentClient.CallRelays(peers, request, uplink.IsCarrier)
	}
	return s.segmentClient.CallAny(peers, request)
}

func (s *Store) serveSegments(ctx context.Context, conn *transport.Conn) {
	peercall.Serve(ctx, conn, machine.MaxSegmentMessageBytes, func(request []byte) ([]byte, error) {
		response, err := s.machine.ServeSegmentRequest(request)
		if errors.Is(err, bincodec.ErrCorrupt) {
			s.requestRepair()
		}
		return response, err
	})
}

func (s *Store) isStorageNode() bool {
	return slices.ContainsFunc(s.consensus.Status().Members, func(member api.Member) bool { return member.Name == s.config.Node && member.Storage })
}

// CommitCopysetChanges commits changes and returns once this node has applied them.
func (s *Store) CommitCopysetChanges(ctx context.Context, changes []machine.CopysetChange) error {
	command, err := s.machine.View().PlanCopysetChanges(changes)
	if err != nil {
		return s.convertError(ctx, err)
	}
	return s.commit(ctx, command)
}

// CopyIndexRun is Machine.CopyIndexRun.
func (s *Store) CopyIndexRun(origin string) (int, error) { return s.machine.CopyIndexRun(origin) }
