package store

import (
	"context"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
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

// CommitHandoverFence fences the realm for the planned switch of a standby whose link has linkFormat.
func (s *Store) CommitHandoverFence(ctx context.Context, linkFormat format.Version) error {
	if min(linkFormat, s.FormatVersion()) < format.V4 {
		return s.CommitSupersession(ctx, nil)
	}
	return s.commit(ctx, machine.EncodeCancelableFence(s.config.Realm))
}

// CommitHandoverDecision permits the standby to commit the planned switch that has fenced this realm at finalPosition, unless it was canceled.
func (s *Store) CommitHandoverDecision(ctx context.Context, finalPosition api.Position) error {
	return s.commit(ctx, machine.EncodeHandoverDecision(finalPosition))
}

// IsSuperseded reports whether this node has applied a machine.Supersession.
func (s *Store) IsSuperseded() bool {
	_, isSuperseded := s.machine.View().Supersession()
	return isSuperseded
}

type fencedReadsKey struct{}

// AllowFencedReads returns a context whose reads may return the final state of a fenced realm, although its successor may have later events.
func AllowFencedReads(ctx context.Context) context.Context {
	return context.WithValue(ctx, fencedReadsKey{}, true)
}

// awaitLinearizableView returns nil once the current view has every append that was acknowledged before the call.
func (s *Store) awaitLinearizableView(ctx context.Context) error {
	if err := s.consensus.ReadBarrier(ctx); err != nil {
		return err
	}
	if err := s.machine.View().CheckNotSuperseded(); err != nil && ctx.Value(fencedReadsKey{}) == nil {
		return err
	}
	return nil
}
