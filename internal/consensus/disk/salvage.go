package disk

import (
	"github.com/google/uuid"

	"github.com/kolvana/realmlog/internal/consensus/wire"
	"github.com/kolvana/realmlog/internal/log/wal"
)

// salvageState returns the first record for the replacement of a corrupt WAL, if that still proves where
// its log ended; otherwise nil. With that end as its vote floor, the node can elect a peer that has the entries.
func (d *Disk) salvageState() *wire.Record {
	var state *wire.State
	encodedSummary, err := wal.Salvage(d.options.FS, d.WALDirectory(), func(data []byte) {
		if record, err := wire.DecodeRecord(data); err == nil && record.State != nil {
			state = record.State
		}
	})
	if err != nil || state == nil || state.RealmID == uuid.Nil || d.checkOwner(state.Realm, state.Node) != nil {
		return nil
	}
	summary, err := wire.DecodeSummary(encodedSummary)
	if err != nil {
		return nil
	}
	state.Damage, state.VoteFloor = wire.DamageCorrupt, &summary.LastEntry
	// The vote needs no repair, because every boot casts it for the node itself.
	return &wire.Record{Version: summary.Version, HardState: wire.HardState{Term: summary.Term}, State: state}
}
