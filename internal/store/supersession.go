package store

import (
	"context"

	"github.com/kolvana/realmlog/internal/store/machine"
)

// CommitPromotion records promotion of origin, and returns once this node has applied that.
func (s *Store) CommitPromotion(ctx context.Context, origin string, promotion machine.Promotion) error {
	mirrored, _ := s.Origin(origin)
	return s.commit(ctx, machine.EncodePromotion(mirrored, promotion))
}

// CommitSupersession fences the realm, and returns once this node has applied that. The parameter successor is as in machine.Supersession.
func (s *Store) CommitSupersession(ctx context.Context, successor Lineage) error {
	return s.commit(ctx, machine.EncodeSupersession(s.config.Realm, successor))
}

// IsSuperseded reports whether this node has applied a machine.Supersession.
func (s *Store) IsSuperseded() bool {
	_, isSuperseded := s.machine.View().Supersession()
	return isSuperseded
}
