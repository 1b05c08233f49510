package store

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/consensus/core"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/store/machine"
)

// ErrDiverged ends Run if the node has applied what its realm's log lacks. The next Open quarantines its logs, and it is rebuilt from its peers.
var ErrDiverged = core.ErrDiverged

// comparisonTimeout bounds the wait for one peer in compareWithPeer.
const comparisonTimeout = time.Second

// comparison is the result of comparing the chain hash of a log with the confirmed peers.
type comparison struct {
	agreeing []string
	// conflicting has the mark of each peer with another history.
	conflicting map[string]event.Mark
}

// compareWithPeers compares log at position, or at the end of a peer's log if that is lower.
// It skips the peers in timedOutPeers and adds those that time out, so that each delays a series of calls only once.
func (s *Store) compareWithPeers(ctx context.Context, log machine.Log, position api.Position, timedOutPeers map[string]bool) comparison {
	result := comparison{conflicting: map[string]event.Mark{}}
	for _, peer := range s.listPeers() {
		if timedOutPeers[peer.Name] {
			continue
		}
		response, err := s.probePeer(ctx, peer, probeRequest{logName: log.PeerName, position: position}, probeTimeout)
		timedOutPeers[peer.Name] = errors.Is(err, context.DeadlineExceeded) || errors.Is(err, os.ErrDeadlineExceeded)
		if err != nil || !response.isConfirmed {
			continue
		}
		if local, err := log.Events.MarkAt(response.mark.Position); err == nil && local == response.mark {
			result.agreeing = append(result.agreeing, peer.Name)
		} else if err == nil {
			result.conflicting[peer.Name] = response.mark
		}
	}
	slices.Sort(result.agreeing)
	return result
}

// checkDivergence returns ErrDiverged if a majority agrees on another content
// of log. A mirror needs no such check, because each watermark has its hash.
func (s *Store) checkDivergence(ctx context.Context, log machine.Log) error {
	if log.History != nil || log.Committed == 0 || s.consensus.Status().BootEpoch == 0 {
		return nil
	}
	position, timedOutPeers := log.Committed, map[string]bool{}
	result := s.compareWithPeers(ctx, log, position, timedOutPeers)
	if len(result.conflicting) == 0 {
		return nil
	}
	slog.Error("replicas have different chain hashes", "log", log.Name, "agreeing", result.agreeing, "conflicting", result.conflicting)
	for _, mark := range result.conflicting {
		position = min(position, mark.Position)
	}
	conflicting := s.compareWithPeers(ctx, log, position, timedOutPeers).conflicting
	for _, mark := range conflicting {
		if s.consensus.Status().HasMajority(func(name string) bool { return conflicting[name] == mark }) {
			return fmt.Errorf("%w: the majority has %v in log %s", ErrDiverged, mark, log.Name)
		}
	}
	return nil
}

// compareWithPeer compares the own log and the merge log with peer, unless agreedPositions has their ends, and
// updates that map. It calls checkDivergence on a conflict.
func (s *Store) compareWithPeer(ctx context.Context, peer api.Member, agreedPositions map[string]api.Position) error {
	for _, log := range s.machine.View().LocalLogs() {
		if agreedPositions[log.Name] == log.Committed {
			continue
		}
		response, err := s.probePeer(ctx, peer, probeRequest{logName: log.PeerName, position: log.Committed}, comparisonTimeout)
		if err != nil || !response.isConfirmed {
			break
		}
		if log.Events.Contains(response.mark) {
			agreedPositions[log.Name] = response.mark.Position
		} else if err := s.checkDivergence(ctx, log); err != nil {
			return err
		}
	}
	return nil
}

// compareWithLeader keeps a node that boots with another history from serving.
func (s *Store) compareWithLeader(ctx context.Context) error {
	peers := s.listPeers()
	index := slices.IndexFunc(peers, func(peer api.Member) bool { return peer.Name == s.consensus.Status().Leader })
	if index < 0 {
		return nil
	}
	// Unreachable peers must not delay the boot; runComparisons waits for them.
	ctx, cancel := context.WithTimeout(ctx, 3*comparisonTimeout)
	defer cancel()
	return s.compareWithPeer(ctx, peers[index], map[string]api.Position{})
}

// runComparisons compares the logs with a random peer whenever they have grown.
func (s *Store) runComparisons(ctx context.Context) error {
	agreedPositions := map[string]api.Position{}
	for notify.Sleep(ctx, s.config.ComparisonInterval) == nil {
		peers := s.listPeers()
		// A node with another realm ID is never confirmed, and must keep its logs.
		if len(peers) == 0 || !s.consensus.Status().Confirmed {
			continue
		}
		if err := s.compareWithPeer(ctx, peers[rand.IntN(len(peers))], agreedPositions); err != nil {
			return err
		}
	}
	return nil
}
