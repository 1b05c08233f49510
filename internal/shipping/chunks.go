package shipping

import (
	"context"
	"fmt"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/shipping/link"
)

// FindLinkNode returns the node that carries a working link to realm.
func (s *Shipper) FindLinkNode(realm string) (node string, found bool) {
	connected, found := s.view.Load().FindConnectedLink(realm)
	return connected.Node, found
}

// IsRelayed reports whether realm is mirrored through a third one, and has no uplink of its own.
func (s *Shipper) IsRelayed(realm string) bool {
	return s.policy.IsRelayed(realm) && s.policy.FindUplink(realm) == nil
}

// FindRelay returns the realm of an uplink that is connected, and through which origin is mirrored.
func (s *Shipper) FindRelay(origin string) (relay string, found bool) {
	for _, uplink := range s.policy.Uplinks {
		if _, isConnected := s.FindLinkNode(uplink.Realm); isConnected && s.policy.MayShip(uplink.Realm, origin) {
			return uplink.Realm, true
		}
	}
	return "", false
}

// FetchChunk returns the result of Config.ServeChunk in realm, over a link of this node.
func (s *Shipper) FetchChunk(ctx context.Context, realm string, request []byte) ([]byte, error) {
	if connected, found := s.view.Load().FindConnectedLink(realm); found && connected.Node == s.config.Node {
		if carried := s.links.findLink(connected.LinkID); carried != nil {
			return carried.FetchChunk(ctx, request)
		}
	}
	return nil, fmt.Errorf("node %q has no link to realm %q", s.config.Node, realm)
}

// MayReadPartition reports whether realm receives the records of a partition from this realm.
func (s *Shipper) MayReadPartition(realm, partition string) (isExported bool, err error) {
	if origin, _ := api.SplitStream(partition); origin == s.config.Realm {
		isExported, err = s.ArePartitionsExported(realm, []string{partition})
	} else if mirror := s.mirrors.FindMirror(origin); mirror != nil {
		isExported, err = s.exporter.IsPartitionRelayed(mirror.Mirror, realm, partition)
	}
	if api.CodeOf(err) == api.CodePermissionDenied {
		return false, nil
	}
	return isExported, err
}

// AnswerChunk implements link.ChunkHandler.
func (h *linkHandler) AnswerChunk(ctx context.Context, carried *link.Link, request []byte) []byte {
	if h.config.ServeChunk == nil {
		return nil
	}
	return h.config.ServeChunk(ctx, carried.ID.Realm, request)
}
