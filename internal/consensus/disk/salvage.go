package disk

import (
	"github.com/google/uuid"

	"github.com/kolvana/realmlog/internal/consensus/wire"
	"github.com/kolvana/realmlog/internal/log/wal"
)

// salvageState returns the first record for the replacement of the corrupt WAL in directory, if that still proves where
// its log ended; otherwise nil. With that end as its vote floor, the node can elect a peer that has the entries.
func (d *Disk) salvageState(directory string) *wire.Record {
	var state *wire.State
	var isLastReadable bool
	collector := fragmentCollector{terms: map[uint64]uint64{}}
	encodedSummary, err := wal.Salvage(d.options.FS, directory, func(sequence wal.Sequence, data []byte) {
		record, err := wire.DecodeRecord(data)
		if isLastReadable = err == nil; !isLastReadable {
			return
		}
		collector.addRecord(sequence, record)
		if record.State != nil {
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
	record := &wire.Record{Version: summary.Version, HardState: wire.HardState{Term: summary.Term}, State: state}
	if isLastReadable {
		record.Salvaged = &collector.salvaged
	}
	return record
}

// reloadSalvagedLog sets stored.Salvaged if an earlier boot has replaced the WAL, and the node has not caught up since.
func (d *Disk) reloadSalvagedLog(stored *wire.Record) {
	state := stored.State
	if stored.Salvaged != nil || state.Damage != wire.DamageCorrupt || state.VoteFloor == nil {
		return
	}
	if record := d.salvageState(d.joinPath(damagedWALName)); record != nil && record.State.RealmID == state.RealmID && *record.State.VoteFloor == *state.VoteFloor {
		stored.Salvaged = record.Salvaged
	}
}

// fragmentCollector turns records with gaps into a wire.SalvagedLog.
type fragmentCollector struct {
	salvaged     wire.SalvagedLog
	lastSequence wal.Sequence
	// terms has, by index, the terms that the records since the last gap have put into the log.
	terms map[uint64]uint64
}

func (f *fragmentCollector) addRecord(sequence wal.Sequence, record *wire.Record) {
	if sequence != f.lastSequence+1 || record.ResetsLog {
		clear(f.terms)
	}
	f.lastSequence, f.salvaged.CommitIndex = sequence, record.HardState.Commit
	if checkpoint := record.Checkpoint; checkpoint != nil {
		f.salvaged.Checkpoint, f.terms[checkpoint.Index] = checkpoint, checkpoint.Term
	}
	for _, entry := range record.Entries {
		f.salvaged.Entries = append(f.salvaged.Entries, wire.NewFragment(entry, f.terms[entry.GetIndex()-1]))
		f.terms[entry.GetIndex()] = entry.GetTerm()
	}
}
