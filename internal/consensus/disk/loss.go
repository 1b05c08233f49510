package disk

import (
	"github.com/google/uuid"

	"github.com/kolvana/realmlog/internal/consensus/wire"
)

// markDamage adds damage to the state of a node that has a realm. A node without one forgets
// the bootstrap that it has prepared, so that it joins as damaged.
func markDamage(state *wire.State, damage wire.Damage) {
	state.Prepared, state.VoteFloor = nil, nil
	if state.RealmID != uuid.Nil {
		state.Damage |= damage
	}
}

// recordLoss durably adds to stored what the WAL knows about records that it may have lost.
func (d *Disk) recordLoss(stored *wire.Record) error {
	loss, state := d.log.Loss(), stored.State
	if !loss.IsPossible() {
		return nil
	}
	d.options.Logger.Warn("the WAL may have lost its last records; this node votes only for logs that certainly have them",
		"has_damaged_tail", loss.HasDamagedTail, "is_outdated", loss.IsOutdated, "is_touched", loss.IsTouched)
	if loss.HasDamagedTail {
		markDamage(state, wire.DamageTail)
	}
	if loss.IsOutdated {
		markDamage(state, wire.DamageCopy)
	}
	if loss.IsTouched {
		markDamage(state, wire.DamageTouched)
	}
	if summary, err := wire.DecodeSummary(loss.Summary); err == nil && state.Damage == wire.DamageTail {
		// The vote needs no repair, because every boot casts it for the node itself.
		state.VoteFloor, stored.Version, stored.HardState.Term = &summary.LastEntry, summary.Version, summary.Term
	}
	return d.Write(&wire.Record{Version: stored.Version, HardState: stored.HardState, State: state})
}

// summarizer folds records into a wire.Summary. Adding the last record again changes nothing.
type summarizer struct {
	summary wire.Summary
	// isDamaged means that the log may be behind what the node has acknowledged, so it has no summary.
	isDamaged bool
	buffer    []byte
}

func (s *summarizer) addRecord(record *wire.Record) {
	s.summary.Version, s.summary.Term = record.Version, record.HardState.Term
	if count := len(record.Entries); count > 0 {
		s.summary.LastEntry = wire.EntryID{Term: record.Entries[count-1].GetTerm(), Index: record.Entries[count-1].GetIndex()}
	} else if checkpoint := record.Checkpoint; checkpoint != nil && (record.ResetsLog || checkpoint.Index > s.summary.LastEntry.Index) {
		s.summary.LastEntry = wire.EntryID{Term: checkpoint.Term, Index: checkpoint.Index}
	}
	if record.State != nil {
		s.isDamaged = record.State.Damage != 0
	}
}

// encodeSummary returns a slice that is valid until its next call.
func (s *summarizer) encodeSummary() []byte {
	if s.isDamaged {
		return nil
	}
	s.buffer = wire.AppendSummary(s.buffer[:0], s.summary)
	return s.buffer
}
