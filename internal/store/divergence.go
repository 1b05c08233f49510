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
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/store/machine"
)

// ErrDiverged ends Run if the node has applied what its realm's log lacks. The next Open quarantines its logs, and it is rebuilt from its peers.
var ErrDiverged = core.ErrDiverged

// comparisonTimeout bounds the wait for one peer in a periodic comparison, and in the first round at boot.
const comparisonTimeout = time.Second

// comparison is the result of comparing the chain hash of a log with the confirmed peers.
type comparison struct {
	agreeing []string
	// conflicting has the mark of each peer with another history.
	conflicting map[string]event.Mark
}

// comparisonOutcome is the result of compareWithPeer.
type comparisonOutcome int

const (
	comparisonCompleted comparisonOutcome = iota
	// comparisonDeclined means that the peer is not running, not comparable, or cannot read the mark.
	comparisonDeclined
	comparisonTimedOut
)

func isProbeTimeout(err error) bool {
	return errors.Is(err, context.DeadlineExceeded) || errors.Is(err, os.ErrDeadlineExceeded)
}

// isComparable reports whether the logs of a peer are committed, and belong to the same role as those of this node.
func (s *Store) isComparable(response probeResponse) bool {
	return response.isConfirmed && (response.format < format.V4 || response.roleEpoch == s.machine.RoleEpoch())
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
		timedOutPeers[peer.Name] = isProbeTimeout(err)
		if err != nil || !s.isComparable(response) {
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
func (s *Store) compareWithPeer(ctx context.Context, peer api.Member, agreedPositions map[string]api.Position, timeout time.Duration) (comparisonOutcome, error) {
	for _, log := range s.machine.View().LocalLogs() {
		if agreedPositions[log.Name] == log.Committed {
			continue
		}
		response, err := s.probePeer(ctx, peer, probeRequest{logName: log.PeerName, position: log.Committed}, timeout)
		if isProbeTimeout(err) {
			return comparisonTimedOut, nil
		}
		if err != nil || !s.isComparable(response) {
			return comparisonDeclined, nil
		}
		if log.Events.Contains(response.mark) {
			agreedPositions[log.Name] = response.mark.Position
		} else if err := s.checkDivergence(ctx, log); err != nil {
			return comparisonCompleted, err
		}
	}
	return comparisonCompleted, nil
}

// compareWithLeader keeps a node that boots with another history from serving. A timeout is no result:
// the other peers are asked instead, and the round is repeated while another node leads.
func (s *Store) compareWithLeader(ctx context.Context) error {
	for timeout := comparisonTimeout; ctx.Err() == nil; timeout = min(2*timeout, probeTimeout) {
		peers, leader := s.listPeers(), s.consensus.Status().Leader
		index := slices.IndexFunc(peers, func(peer api.Member) bool { return peer.Name == leader })
		if index < 0 {
			return nil
		}
		peers[0], peers[index] = peers[index], peers[0]
		for _, peer := range peers {
			outcome, err := s.compareWithPeer(ctx, peer, map[string]api.Position{}, timeout)
			if outcome == comparisonCompleted || outcome == comparisonDeclined && peer.Name == leader {
				return err
			}
		}
	}
	return nil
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
		if _, err := s.compareWithPeer(ctx, peers[rand.IntN(len(peers))], agreedPositions, comparisonTimeout); err != nil {
			return err
		}
	}
	return nil
}
