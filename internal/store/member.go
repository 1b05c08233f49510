package store

import (
	"context"
	"errors"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
)

// CheckMemberFormat refuses a node that is running and does not support the realm's format version.
// Such a node can be added before it starts, but the handshake then keeps it out and it stays a learner.
func (s *Store) CheckMemberFormat(ctx context.Context, member api.Member) error {
	_, err := s.probePeer(ctx, member, probeRequest{logName: s.config.Realm}, failoverTimeout)
	if errors.Is(err, format.ErrIncompatible) {
		return api.Errorf(api.CodeFailedPrecondition, "node %q was not added: %v", member.Name, err)
	}
	return nil
}
