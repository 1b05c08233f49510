package replay

import "github.com/kolvana/realmlog/api"

// OriginsRequest selects the state of which an OriginList is returned.
type OriginsRequest struct {
	// Stale is as in api.ReadEventsRequest.
	Stale bool
	// Previous, unless it is nil, blocks the call until the list differs from it.
	Previous *OriginList
}

// OriginList has the local realm at index 0, and then each mirrored realm in the order of its first command.
// An origin has the same index on every node, also after a resolved fork. The list is immutable.
type OriginList struct {
	Origins []OriginEnd
}

// OriginEnd says where the replay of one realm ends.
type OriginEnd struct {
	Realm string
	// End is the cursor of the last committed event in the replay of Realm.
	End api.Cursor
	// IsEndUnknown is true, and End is 0, if this node cannot read the events that End depends on.
	IsEndUnknown bool
	// IndexEpoch is 0 unless the origin got its index after a restore of the local realm, before which another
	// origin may have had it. It is then the offset of the cursors of that restore.
	IndexEpoch api.Cursor
}
