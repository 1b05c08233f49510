package shipping

import (
	"context"
	"time"

	"github.com/kolvana/realmlog/internal/transport/mux"
)

// leaderCommitTimeout ends the wait for a leader that has been replaced.
const leaderCommitTimeout = time.Second

// commitAtLeader implements mirroring.Config.CommitAtLeader.
func (s *Shipper) commitAtLeader(ctx context.Context, command []byte) error {
	leader := s.store.Consensus().Status().Leader
	if leader == s.config.Node {
		return s.store.CommitWatermarksInGroup(ctx, command)
	}
	ctx, cancel := context.WithTimeout(ctx, leaderCommitTimeout)
	defer cancel()
	_, err := s.peers.callPeer(ctx, leader, kindWatermarks, command, 0)
	return err
}

// serveWatermarks answers only once the watermarks are committed.
func (s *Shipper) serveWatermarks(ctx context.Context, stream *mux.Stream) {
	if command, err := stream.ReadMessage(maxGossipBytes); err == nil && s.store.CommitWatermarksInGroup(ctx, command) == nil {
		_ = stream.WriteMessage(nil)
	}
}
