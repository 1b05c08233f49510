package store

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/transfer"
	"github.com/kolvana/realmlog/internal/transport"
)

// stallTimeout ends a transfer without progress, so that another peer is tried.
const stallTimeout = 10 * time.Second

// failoverTimeout is how long a transfer waits for a peer to answer before it tries the next one.
const failoverTimeout = 2 * time.Second

func (s *Store) serveTransfer(ctx context.Context, conn *transport.Conn) {
	err := transfer.Serve(ctx, conn, func(name string) (transfer.Source, error) {
		log, err := s.machine.FindLog(name)
		return transfer.Source{Log: log, Encoding: eventlog.Plain}, err
	}, transfer.ServeOptions{})
	if errors.Is(err, bincodec.ErrCorrupt) {
		s.requestRepair()
	}
	slog.Debug("transfer to a peer ended", "peer", conn.Remote.Node, "error", err)
}

// listPeers returns the other members in random order, but the leader last, to keep bulk work away from it.
func (s *Store) listPeers() []api.Member {
	status := s.consensus.Status()
	members := status.Members
	if !status.Confirmed {
		// The membership that an old or empty disk knows may be obsolete.
		members = slices.Concat(members, s.config.Members)
	}
	var peers []api.Member
	for _, member := range members {
		if member.Name != s.config.Node && !slices.ContainsFunc(peers, func(peer api.Member) bool { return peer.Name == member.Name }) {
			peers = slices.Insert(peers, rand.IntN(len(peers)+1), member)
		}
	}
	if index := slices.IndexFunc(peers, func(peer api.Member) bool { return peer.Name == status.Leader }); index >= 0 {
		peers[index], peers[len(peers)-1] = peers[len(peers)-1], peers[index]
	}
	return peers
}

func (s *Store) dialPeer(ctx context.Context, peer api.Member, channel transport.Channel, timeout time.Duration) (*transport.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return s.config.Network.Dial(ctx, peer.PeerAddress, transport.Identity{Realm: s.config.Realm, Node: peer.Name}, channel)
}

// FetchFromPeer copies the log logName from the node peerName into sink. With options.Until it
// ends after stallTimeout without progress; without, it follows the log's tail, which may be idle.
func (s *Store) FetchFromPeer(ctx context.Context, peerName, logName string, sink transfer.Sink, options transfer.FetchOptions) error {
	peers := s.listPeers()
	index := slices.IndexFunc(peers, func(peer api.Member) bool { return peer.Name == peerName })
	if index < 0 {
		return fmt.Errorf("node %q is not a member", peerName)
	}
	conn, err := s.dialPeer(ctx, peers[index], TransferChannel, failoverTimeout)
	if err != nil {
		return err
	}
	defer conn.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if onProgress := options.OnProgress; options.Until != 0 {
		stall := time.AfterFunc(stallTimeout, cancel)
		defer stall.Stop()
		options.OnProgress = func(sinkEnd, sourceEnd api.Position) {
			stall.Reset(stallTimeout)
			if onProgress != nil {
				onProgress(sinkEnd, sourceEnd)
			}
		}
	}
	return transfer.Fetch(ctx, conn, logName, sink, options)
}

// fetchFromPeers implements machine.Config.Fetch. It tries the peers in turn
// until ctx is done; each attempt continues at the end of sink.
func (s *Store) fetchFromPeers(ctx context.Context, logName string, sink transfer.Sink, target event.Mark) error {
	slog.Info("fetching a log from peers", "log", logName, "end", sink.End(), "target", target.Position)
	for round := 1; ; round++ {
		var failures error
		for _, peer := range s.listPeers() {
			err := s.fetchUpToMark(ctx, peer, logName, sink, target)
			if _, isFork := errors.AsType[*transfer.ForkError](err); err == nil || isFork {
				return err
			}
			failures = errors.Join(failures, fmt.Errorf("%s: %w", peer.Name, err))
		}
		if _, err := sink.MarkAt(sink.End()); err != nil {
			return err
		}
		if round&(round-1) == 0 && ctx.Err() == nil {
			slog.Warn("no peer has supplied the log yet", "log", logName, "rounds", round, "error", failures)
		}
		if err := notify.Sleep(ctx, retryInterval); err != nil {
			return err
		}
	}
}

// fetchUpToMark first makes peer prove that it holds target. A fork then means that sink is at fault.
func (s *Store) fetchUpToMark(ctx context.Context, peer api.Member, logName string, sink transfer.Sink, target event.Mark) error {
	response, err := s.probePeer(ctx, peer, probeRequest{logName: logName, position: target.Position}, failoverTimeout)
	if err != nil {
		return err
	}
	if response.mark != target {
		return fmt.Errorf("the peer has %v instead of %v", response.mark, target)
	}
	return s.FetchFromPeer(ctx, peer.Name, logName, sink, transfer.FetchOptions{Until: target.Position})
}
