package store

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/codec"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/notify"
	"github.com/kolvana/realmlog/internal/transfer"
	"github.com/kolvana/realmlog/internal/transport"
)

const (
	// probeChannel carries one probeRequest and its probeResponse.
	probeChannel  transport.Channel = "store.probe"
	probeVersion                    = 1
	maxProbeBytes                   = 1024
	probeTimeout                    = 2 * time.Second
	// stallTimeout ends a transfer without progress, so that another peer is tried.
	stallTimeout = 10 * time.Second
)

// probeRequest asks for the mark of a log at position, or at its end if that is lower.
type probeRequest struct {
	logName  string
	position api.Position
}

type probeResponse struct {
	mark event.Mark
	// isConfirmed is true if the node's own log and merge log are known to be committed.
	isConfirmed bool
	// isStaged is true if the node's logs are the remains of an unfinished restore.
	isStaged bool
}

func (r probeRequest) encode() []byte {
	return binary.AppendUvarint(codec.AppendBytes(nil, r.logName), uint64(r.position))
}

func decodeProbeRequest(reader *codec.Reader) probeRequest {
	return probeRequest{logName: reader.Text(), position: api.Position(reader.Uvarint())}
}

func (r probeResponse) encode() []byte {
	return codec.AppendBool(codec.AppendBool(event.AppendMark(nil, r.mark), r.isConfirmed), r.isStaged)
}

func decodeProbeResponse(reader *codec.Reader) probeResponse {
	return probeResponse{mark: event.ReadMark(reader), isConfirmed: reader.Bool(), isStaged: reader.Bool()}
}

func frameProbeMessage(payload []byte) []byte {
	return codec.AppendBytes(nil, codec.EncodeEnvelope(probeVersion, payload))
}

func readProbeMessage[T any](input *bufio.Reader, decode func(*codec.Reader) T) (message T, err error) {
	frame, err := codec.ReadFrame(input, nil, maxProbeBytes)
	if err != nil {
		return message, err
	}
	payload, err := codec.DecodeEnvelope(frame, probeVersion)
	if err != nil {
		return message, err
	}
	reader := codec.NewReader(payload)
	return decode(reader), reader.Finish()
}

// serveProbe closes the connection without an answer if the log or the mark cannot be read.
func (s *Store) serveProbe(_ context.Context, conn *transport.Conn) {
	_ = conn.SetDeadline(time.Now().Add(probeTimeout))
	request, err := readProbeMessage(bufio.NewReader(conn), decodeProbeRequest)
	if err != nil {
		return
	}
	if response, err := s.answerProbe(request); err == nil {
		_, _ = conn.Write(frameProbeMessage(response.encode()))
	}
}

func (s *Store) answerProbe(request probeRequest) (probeResponse, error) {
	status := s.consensus.Status()
	response := probeResponse{isConfirmed: status.Confirmed && !status.Damaged, isStaged: s.isStaged()}
	log, err := s.machine.FindLog(request.logName)
	if err == nil {
		response.mark, err = log.MarkAt(min(request.position, log.End()))
	}
	return response, err
}

func (s *Store) serveTransfer(ctx context.Context, conn *transport.Conn) {
	err := transfer.Serve(ctx, conn, func(name string) (transfer.Source, error) {
		log, err := s.machine.FindLog(name)
		return transfer.Source{Log: log}, err
	}, transfer.ServeOptions{})
	if errors.Is(err, codec.ErrCorrupt) {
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

func (s *Store) dialPeer(ctx context.Context, peer api.Member, channel transport.Channel) (*transport.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	return s.config.Network.Dial(ctx, peer.PeerAddress, transport.Identity{Realm: s.config.Realm, Node: peer.Name}, channel)
}

func (s *Store) probePeer(ctx context.Context, peer api.Member, request probeRequest) (probeResponse, error) {
	conn, err := s.dialPeer(ctx, peer, probeChannel)
	if err != nil {
		return probeResponse{}, err
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(probeTimeout))
	if _, err := conn.Write(frameProbeMessage(request.encode())); err != nil {
		return probeResponse{}, err
	}
	return readProbeMessage(bufio.NewReader(conn), decodeProbeResponse)
}

// transferFunc runs one transfer over conn and calls reportProgress as it advances.
type transferFunc func(ctx context.Context, conn *transport.Conn, reportProgress func()) error

// runTransfer runs a transfer from peer until it ends or stalls.
func (s *Store) runTransfer(ctx context.Context, peer api.Member, run transferFunc) error {
	conn, err := s.dialPeer(ctx, peer, TransferChannel)
	if err != nil {
		return err
	}
	defer conn.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stall := time.AfterFunc(stallTimeout, cancel)
	defer stall.Stop()
	return run(ctx, conn, func() { stall.Reset(stallTimeout) })
}

// fetchFromPeers implements machine.Config.Fetch. It tries the peers in turn
// until ctx is done; each attempt continues at the end of sink.
func (s *Store) fetchFromPeers(ctx context.Context, logName string, sink transfer.Sink, target event.Mark) error {
	slog.Info("fetching a log from peers", "log", logName, "end", sink.End(), "target", target.Position)
	for round := 1; ; round++ {
		var failures error
		for _, peer := range s.listPeers() {
			err := s.fetchFromPeer(ctx, peer, logName, sink, target)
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

// fetchFromPeer first makes peer prove that it holds target. A fork then means that sink is at fault.
func (s *Store) fetchFromPeer(ctx context.Context, peer api.Member, logName string, sink transfer.Sink, target event.Mark) error {
	response, err := s.probePeer(ctx, peer, probeRequest{logName: logName, position: target.Position})
	if err != nil {
		return err
	}
	if response.mark != target {
		return fmt.Errorf("the peer has %v instead of %v", response.mark, target)
	}
	return s.runTransfer(ctx, peer, func(ctx context.Context, conn *transport.Conn, reportProgress func()) error {
		return transfer.Fetch(ctx, conn, logName, sink, transfer.FetchOptions{
			Until: target.Position, OnProgress: func(_, _ api.Position) { reportProgress() },
		})
	})
}
