package link

import (
	"context"
	"io"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/history"
	"github.com/kolvana/realmlog/internal/transport"
	"github.com/kolvana/realmlog/internal/transport/mux"
)

// HistoryClaim is what the accepting end of a link says about its realm's history. It is zero unless that realm has a standby.
type HistoryClaim struct {
	History api.HistoryID `json:"history,omitempty"`
	// Proof is the signed lineage of a realm that has been promoted.
	Proof []byte `json:"promotion,omitempty"`
	// Rank is zero at a node of a release before format version 4.
	Rank history.Rank `json:"rank,omitzero"`
	// IsServing, in the result of ExchangeClaims, means that the realm has a leader and is not fenced. Proof is then set even without a promotion.
	IsServing bool `json:"is_serving,omitempty"`
}

// MaxFailoverResponseBytes exceeds the priority events of one origin.
const MaxFailoverResponseBytes = 64 << 20

// FailoverHandler is the part of a Handler that answers CallFailover.
type FailoverHandler interface {
	ServeFailover(ctx context.Context, link *Link, stream *mux.Stream)
}

// CallFailover calls the other end's ServeFailover, with the errors of mux.Session.Call.
func (l *Link) CallFailover(ctx context.Context, request []byte) ([]byte, error) {
	if err := l.checkOpen(); err != nil {
		return nil, err
	}
	return l.control.Call(ctx, kindFailover, request, MaxFailoverResponseBytes)
}

func (l *Link) newFailoverServer(handler Handler) mux.Handler {
	return func(ctx context.Context, stream *mux.Stream) {
		if server, isServer := handler.(FailoverHandler); isServer {
			server.ServeFailover(ctx, l, stream)
		}
	}
}

// ClaimChannel is the channel on which ExchangeClaims also reaches another data centre that serves the local realm.
const ClaimChannel transport.Channel = "link-claim"

// ExchangeClaims sends proof, which may be empty, to the node of realm at address, and returns its claim once it has handled proof.
func ExchangeClaims(ctx context.Context, network transport.Network, address, realm string, proof []byte) (claim HistoryClaim, _ error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	conn, err := network.Dial(ctx, address, transport.Identity{Realm: realm}, ClaimChannel)
	if err != nil {
		return claim, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	if err := transport.WriteJSONFrame(conn, nil, HistoryClaim{Proof: proof}); err != nil {
		return claim, err
	}
	err = transport.ReadJSONFrame(conn, &claim)
	return claim, err
}

// ServeClaims is the other end of ExchangeClaims.
func ServeClaims(ctx context.Context, conn io.ReadWriteCloser, exchange func(ctx context.Context, proof []byte) HistoryClaim) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	var received HistoryClaim
	if transport.ReadJSONFrame(conn, &received) == nil {
		_ = transport.WriteJSONFrame(conn, nil, exchange(ctx, received.Proof))
	}
}
