package kurrentapi

import (
	"context"

	"github.com/zeebo/xxh3"

	"github.com/kolvana/realmlog/api"
)

// minPositionBase and positionBaseMask put a positionBase between 2^51 and 2^52, at a multiple of 2^32.
const (
	minPositionBase  = 1 << 51
	positionBaseMask = minPositionBase - 1<<32
)

// positionBase translates between merged cursors and the positions of $all.
//
// Cursors tell the restores of a realm apart, but start at 1 after every init. The base
// is derived from the realm's random ID, so the position of another realm becomes a cursor
// that the store refuses. The prepare position cannot hold that ID: some clients save only
// the commit position. Positions stay below 2^53, because applications store them as JSON numbers.
type positionBase uint64

func (s streamsServer) readPositionBase(ctx context.Context) (positionBase, error) {
	if cached := s.cachedBase.Load(); cached != 0 {
		return positionBase(cached), nil
	}
	realmID, err := s.backend.ReadRealmID(ctx)
	if err == nil {
		s.cachedBase.Store(minPositionBase | xxh3.HashString(realmID)&positionBaseMask)
	}
	return positionBase(s.cachedBase.Load()), err
}

func (b positionBase) toPosition(cursor api.Cursor) uint64 { return uint64(b) + uint64(cursor) }

// toCursor also accepts a cursor from another API.
func (b positionBase) toCursor(position uint64) api.Cursor {
	if position < uint64(b) {
		return api.Cursor(position)
	}
	return api.Cursor(position - uint64(b))
}
