package wire

import (
	"github.com/google/uuid"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kolvana/realmlog/internal/codec"
)

// Damage is the set of reasons for which a node is known to have lost data.
type Damage uint8

// Reasons for damage.
const (
	// DamageEmpty means that the node joined a founded realm with an empty directory.
	DamageEmpty Damage = 1 << iota
	// DamageCorrupt means that the WAL was unreadable or missing.
	DamageCorrupt
	// DamageCopy means that the file identity stamp changed.
	DamageCopy
	// DamageRollback means that a peer has witnessed a later state of the disk.
	DamageRollback
)

// State is the durable state of a node outside Raft.
type State struct {
	Realm string `json:"realm"`
	Node  string `json:"node"`
	// Stamp is the inode and birth time of the identity file.
	Stamp string `json:"stamp,omitempty"`
	// RealmID is zero until the node has founded or joined a realm.
	RealmID uuid.UUID `json:"realm_id,omitzero"`
	// FoundingRequest is the ID of the Request that founded the realm.
	FoundingRequest uint64 `json:"founding_request,omitempty"`
	// Prepared is the founding that this empty node has agreed to.
	Prepared *Founding `json:"prepared,omitempty"`
	Damage   Damage    `json:"damage,omitempty"`
	Epochs   Epochs    `json:"epochs"`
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
}

// AppendRecord appends the encoding of record.
func AppendRecord(buffer []byte, record *Record) []byte {
	buffer = appendUvarints(append(buffer, formatVersion), record.Version.Epoch, record.Version.WriteCount,
		record.HardState.Term, record.HardState.Vote, record.HardState.Commit)
	buffer = appendOptional(appendOptional(buffer, record.State), record.Checkpoint)
	return appendEntries(codec.AppendBool(buffer, record.ResetsLog), record.Entries)
}

// DecodeRecord reverses AppendRecord.
func DecodeRecord(data []byte) (*Record, error) {
	reader := codec.NewReader(data)
	if err := readVersion(reader); err != nil {
		return nil, err
	}
	record := &Record{
		Version:    DiskVersion{Epoch: reader.Uvarint(), WriteCount: reader.Uvarint()},
		HardState:  HardState{Term: reader.Uvarint(), Vote: reader.Uvarint(), Commit: reader.Uvarint()},
		State:      readOptional[State](reader),
		Checkpoint: readOptional[Checkpoint](reader),
		ResetsLog:  reader.Bool(),
		Entries:    readEntries(reader),
	}
	return record, reader.Finish()
}

// SpliceEntries returns log with entries in place of everything from their first
// index on. It may overwrite the array of log, and never shares that of entries.
func SpliceEntries(log, entries []*raftpb.Entry) []*raftpb.Entry {
	for len(entries) > 0 && len(log) > 0 && log[len(log)-1].GetIndex() >= entries[0].GetIndex() {
		log = log[:len(log)-1]
	}
	return append(log, entries...)
}
