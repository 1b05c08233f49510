package shipping

import (
	"context"
	"log/slog"

	"github.com/kolvana/realmlog/internal/directory"
	"github.com/kolvana/realmlog/internal/shipping/link"
	"github.com/kolvana/realmlog/internal/store"
	"github.com/kolvana/realmlog/internal/transport"
	"github.com/kolvana/realmlog/internal/transport/mux"
)

// attachDirectory precedes the Run of carried.
func (s *Shipper) attachDirectory(carried *link.Link) {
	if s.config.Records == nil {
		return
	}
	carried.ExchangeDirectory = func(ctx context.Context, remote transport.Identity, stream *mux.Stream, onSynchronized func()) error {
		return s.config.Records.Exchange(ctx, remote, stream, func() {
			s.applyLinkSetting(carried)
			onSynchronized()
		})
	}
	s.applyLinkSetting(carried)
}

func (s *Shipper) applyLinkSetting(carried *link.Link) {
	s.linkSettingMutex.Lock()
	defer s.linkSettingMutex.Unlock()
	carried.SetSendLimit(s.config.Records.FindSendLimit(carried.ID.Realm))
}

// followLinkSettings applies each change to the open links.
func (s *Shipper) followLinkSettings(ctx context.Context) {
	for s.config.Records != nil {
		changed := s.config.Records.Changed()
		for _, carried := range s.links.list() {
			s.applyLinkSetting(carried)
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

// loadDirectory returns nil once the node knows which realms are revoked.
func (s *Shipper) loadDirectory() error {
	if s.config.Records == nil {
		return nil
	}
	return s.config.Records.LoadLog(store.AllowFencedReads(context.Background()))
}

// exchangeWithPeer runs one end of the directory exchange on a peer connection, whose gossip detects its failure.
func (s *Shipper) exchangeWithPeer(ctx context.Context, peer transport.Identity, stream directory.Stream) {
	if s.config.Records != nil {
		err := s.config.Records.Exchange(ctx, peer, stream, func() {})
		slog.Debug("directory exchange with a peer ended", "peer", peer.Node, "error", err)
	}
}
