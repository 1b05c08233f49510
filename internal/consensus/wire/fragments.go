package wire

import "go.etcd.io/raft/v3/raftpb"

// Fragment is what is known about one Raft entry, apart from any log.
type Fragment struct {
	ID EntryID `json:"id"`
	// PreviousTerm is the term of the preceding entry in every log that has this one; 0 if it is unknown.
	PreviousTerm uint64 `json:"previous_term,omitempty"`
	// HasContent means that Type and Data are set.
	HasContent bool             `json:"has_content,omitempty"`
	Type       raftpb.EntryType `json:"type,omitempty"`
	Data       []byte           `json:"data,omitempty"`
}

// NewFragment returns the Fragment with the content of entry.
func NewFragment(entry *raftpb.Entry, previousTerm uint64) Fragment {
	return Fragment{
		ID: EntryID{Term: entry.GetTerm(), Index: entry.GetIndex()}, PreviousTerm: previousTerm,
		HasContent: true, Type: entry.GetType(), Data: entry.GetData(),
	}
}

// ToEntry reverses NewFragment.
func (f Fragment) ToEntry() *raftpb.Entry {
	return &raftpb.Entry{Term: &f.ID.Term, Index: &f.ID.Index, Type: &f.Type, Data: f.Data}
}

// Fragments are parts of the logs of one realm. As a message, they are the reply to a FragmentRequest.
type Fragments struct {
	Entries []Fragment `json:"entries,omitempty"`
	// Checkpoint is the latest one that the node can read, or nil.
	Checkpoint *Checkpoint `json:"checkpoint,omitempty"`
}

// FragmentRequest asks for the entries up to Index, and for the PreviousTerm of those that follow it directly.
type FragmentRequest struct {
	Index uint64 `json:"index"`
}

// SalvagedLog is what remains readable of a corrupt WAL whose log ended at State.VoteFloor.
type SalvagedLog struct {
	Fragments
	// CommitIndex is that of the last record.
	CommitIndex uint64
}
