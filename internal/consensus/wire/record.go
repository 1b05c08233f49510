package wire

import (
	"cmp"

	"github.com/google/uuid"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/consensus/realmclock"
)

// Damage is the set of reasons for which a node has or may have lost data.
type Damage uint8

// Reasons for damage.
const (
	// DamageEmpty means that the node joined a bootstrapped realm with an empty directory.
	DamageEmpty Damage = 1 << iota
	// DamageCorrupt means that the WAL was unreadable or missing.
	DamageCorrupt
	// DamageCopy means that the directory or some of its files are a copy.
	DamageCopy
	// DamageRollback means that a peer has witnessed a later state of the disk.
	DamageRollback
	// DamageTail means that the end of the WAL was damaged.
	DamageTail
	// DamageTouched means that the WAL's change time allows a copy with restored timestamps.
	DamageTouched

	// SuffixDamage has the reasons that leave a valid log, which may lack its last entries.
	SuffixDamage = DamageCopy | DamageTail | DamageTouched
)

// State is the durable state of a node outside Raft.
type State struct {
	Realm string `json:"realm"`
	Node  string `json:"node"`
	// Stamp is the inode and birth time of the identity file.
	Stamp string `json:"stamp,omitempty"`
	// RealmID is zero until the node has bootstrapped or joined a realm.
	RealmID uuid.UUID `json:"realm_id,omitzero"`
	// BootstrapRequest is the ID of the Request that bootstrapped the realm.
	BootstrapRequest uint64 `json:"founding_request,omitempty"`
	// Prepared is the bootstrap that this empty node has agreed to.
	Prepared *Bootstrap `json:"prepared,omitempty"`
	Damage   Damage     `json:"damage,omitempty"`
	// VoteFloor is the last entry of the log before DamageTail or DamageCorrupt, if it is known.
	VoteFloor *EntryID `json:"vote_floor,omitempty"`
	// LastEntry is the end of the log after the record with this State, and reveals a deleted WAL file. Package disk sets it.
	LastEntry EntryID `json:"last_entry,omitzero"`
	Epochs    Epochs  `json:"epochs"`
	// UnlistedIDs are the nodes whose first boot epoch arrived while Membership did not list them. Unlike a
	// removed node, they may be in a later membership. An ID stays until it is listed or a boot is confirmed.
	UnlistedIDs []uint64 `json:"unlisted_ids,omitempty"`
	// Witnessed has the latest DiskVersion received from each peer.
	Witnessed map[string]DiskVersion `json:"witnessed"`
	// Membership is the newest that the node has heard of. It can be ahead of the node's log.
	Membership Membership `json:"membership"`
}

// Checkpoint replaces the Raft log up to Index. It is also the content of a Raft snapshot.
type Checkpoint struct {
	Index      uint64     `json:"index"`
	Term       uint64     `json:"term"`
	Membership Membership `json:"membership"`
	// TimeMicros is the realm clock when the checkpoint was taken.
	TimeMicros int64 `json:"time_us"`
	// TimeGap is the last apparent outage up to TimeMicros.
	TimeGap realmclock.Gap `json:"time_gap,omitzero"`
	// Manifest describes the state machine; nil is its initial state.
	Manifest []byte `json:"manifest"`
}

// HardState is the term, vote and commit index of Raft.
type HardState struct{ Term, Vote, Commit uint64 }

// Record is one atomic WAL write. The fold of all records is also a Record.
type Record struct {
	Version   DiskVersion
	HardState HardState
	// State is nil if unchanged. It is present whenever Checkpoint is.
	State      *State
	Checkpoint *Checkpoint
	// ResetsLog discards the entries of all earlier records.
	ResetsLog bool
	// Entries replace the log from their first index on.
	Entries []*raftpb.Entry
	// Dropped is not encoded. The writer preserves it elsewhere before it writes the record.
	Dropped Dropped
}

// Dropped is what a Record removes from the log without a commit.
type Dropped struct {
	Commands [][]byte
	// HasUnreadable means that the realm continues without a damaged record, which may have been committed.
	HasUnreadable bool
}

// IsEmpty reports whether there is nothing to preserve.
func (d Dropped) IsEmpty() bool { return len(d.Commands) == 0 && !d.HasUnreadable }

// AppendRecord appends the encoding of record.
func AppendRecord(buffer []byte, record *Record) []byte {
	buffer = appendUvarints(append(buffer, formatVersion), record.Version.Epoch, record.Version.Counter,
		record.HardState.Term, record.HardState.Vote, record.HardState.Commit)
	buffer = appendOptional(appendOptional(buffer, record.State), record.Checkpoint)
	return appendEntries(bincodec.AppendBool(buffer, record.ResetsLog), record.Entries)
}

// DecodeRecord reverses AppendRecord.
func DecodeRecord(data []byte) (*Record, error) {
	reader := bincodec.NewReader(data)
	if err := readVersion(reader); err != nil {
		return nil, err
	}
	record := &Record{
		Version:    DiskVersion{Epoch: reader.Uvarint(), Counter: reader.Uvarint()},
		HardState:  HardState{Term: reader.Uvarint(), Vote: reader.Uvarint(), Commit: reader.Uvarint()},
		State:      readOptional[State](reader),
		Checkpoint: readOptional[Checkpoint](reader),
		ResetsLog:  reader.Bool(),
		Entries:    readEntries(reader),
	}
	return record, cmp.Or(reader.Finish(), VerifyEntries(record.Entries...))
}

// SpliceEntries returns log with entries in place of everything from their first
// index on. It may overwrite the array of log, and never shares that of entries.
func SpliceEntries(log, entries []*raftpb.Entry) []*raftpb.Entry {
	for len(entries) > 0 && len(log) > 0 && log[len(log)-1].GetIndex() >= entries[0].GetIndex() {
		log = log[:len(log)-1]
	}
	return append(log, entries...)
}
