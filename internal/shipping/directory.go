package shipping

import (
	"context"
	"log/slog"
	"slices"

	"github.com/kolvana/realmlog/api"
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

// enforceStagedRevocations is loadDirectory for a search, and lasts until release. A dry run has no log to read,
// and a search that ignores every copy needs none.
func (s *Shipper) enforceStagedRevocations(ctx context.Context, search store.CopySearch) (knowsRevocations bool, release func(), err error) {
	records, release := s.config.Records, func() {}
	switch {
	case records == nil || !records.HasRevocationsInLog():
		return true, release, nil
	case search.ReadOwnStream == nil || slices.Contains(search.Ignored, "*"):
		return false, release, nil
	}
	if release, err = records.EnforceStagedRevocations(ctx, search.ReadOwnStream); err != nil {
		return false, nil, api.Errorf(api.CodeFailedPrecondition, "cannot read the revocations in the log of realm %q, so no linked realm is trusted with later events; "+
			"repeat the request, or pass --ignore-copies '*': %v", s.config.Realm, err)
	}
	return true, release, nil
}

// exchangeWithPeer runs one end of the directory exchange on a peer connection, whose gossip detects its failure.
func (s *Shipper) exchangeWithPeer(ctx context.Context, peer transport.Identity, stream directory.Stream) {
	if s.config.Records != nil {
		err := s.config.Records.Exchange(ctx, peer, stream, func() {})
		slog.Debug("directory exchange with a peer ended", "peer", peer.Node, "error", err)
	}
}
