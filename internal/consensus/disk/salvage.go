package disk

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/google/uuid"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kolvana/realmlog/internal/base/vfs"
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

// stateRepeatCount copies of a State exceed a damaged page of 4 KiB.
const stateRepeatCount = 16

// stateRepeater adds the unchanged State to the records after a checkpoint, which releases
// all earlier ones. If the last record is intact, salvageState then finds a State too.
type stateRepeater struct {
	state          wire.State
	remainingCount int
}

// selectState returns the State to encode with record, or nil.
func (r *stateRepeater) selectState(record *wire.Record) *wire.State {
	if record.State == nil && r.remainingCount > 0 {
		return &r.state
	}
	return record.State
}

// addRecord is called once record is durable.
func (r *stateRepeater) addRecord(record *wire.Record) {
	r.remainingCount = max(r.remainingCount-1, 0)
	if record.State == nil {
		return
	}
	r.state = *record.State
	if record.Checkpoint != nil {
		r.remainingCount = stateRepeatCount
	}
}

// SalvageEntries returns the payloads of the intact entries of the damaged WAL that directory keeps, if any.
// They are in the order of their indexes, with gaps, and need not be committed.
func SalvageEntries(disk vfs.FS, directory string) (payloads []wire.Payload, _ error) {
	var entries []*raftpb.Entry
	_, err := wal.Salvage(disk, filepath.Join(directory, damagedWALName), func(data []byte) {
		record, err := wire.DecodeRecord(slices.Clone(data))
		if err != nil || len(record.Entries) == 0 {
			return
		}
		for len(entries) > 0 && entries[len(entries)-1].GetIndex() >= record.Entries[0].GetIndex() {
			entries = entries[:len(entries)-1]
		}
		entries = append(entries, record.Entries...)
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		if payload, err := wire.DecodePayload(entry.GetData()); err == nil && entry.GetType() == raftpb.EntryNormal {
			payloads = append(payloads, payload)
		}
	}
	return payloads, err
}
