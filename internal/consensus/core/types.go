package core

import (
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/histogram"
	"github.com/kolvana/realmlog/internal/consensus/wire"
	"github.com/kolvana/realmlog/internal/format"
)

// RaftIndex is the number of an entry in the Raft log, from 1.
type RaftIndex uint64

// Proposal is a command that waits to be committed. Exactly one of two things
// happens to it: Fail is called, or it appears in an Entry.
type Proposal interface {
	// Command returns the same immutable bytes on every call.
	Command() []byte
	// Fail receives an *api.Error: a refusal only if the command can never
	// commit, and otherwise api.CodeOutcomeUnknown. It must not block.
	Fail(err error)
}

// Entry is a group of committed commands.
type Entry struct {
	// Index increases from one Entry to the next, with gaps.
	Index RaftIndex
	// Time is the realm clock as the leader read it. It may decrease.
	Time    time.Time
	RealmID string
	// Format is a committed format version. The realm's version at an entry is the highest Format up to it.
	Format format.Version
	// Commands are never modified, so they may be kept. The bootstrap entry has none, nor has one that only raises Format.
	Commands [][]byte
	// Proposals is nil or parallel to Commands, and non-nil where this node proposed.
	Proposals []Proposal
}

// Status is a node's view of its realm. Its slices and Epochs are shared and must not be modified.
type Status struct {
	State  api.NodeState
	Leader string
	Term   uint64
	// RealmID is empty until the node knows that its realm is bootstrapped.
	RealmID string
	// Bootstrapped is true if RealmID is set.
	Bootstrapped bool
	// IsBootstrapping is true while a bootstrap that this node has requested or coordinates may still commit.
	IsBootstrapping bool
	// AwaitsFirstLeader is true from the bootstrap until this node knows that the realm has had a leader.
	AwaitsFirstLeader bool
	// LastEntryTerm is the term of the last entry in this node's log.
	LastEntryTerm uint64
	// AwaitsAdoption is true while the realm waits for Core.Adopt.
	AwaitsAdoption bool
	// IsAbandoned is true if no member has an entry of the realm. Emptying this node's directory then loses nothing, and allows a new bootstrap.
	IsAbandoned bool
	// IsStalled is true while the realm commits without this node, whose WAL write does not end.
	IsStalled bool
	// FormatVersion is the newest committed format version of the realm; 0 unless Bootstrapped.
	FormatVersion format.Version
	// Confirmed is true once the node has applied an entry that it proposed in this boot.
	Confirmed bool
	// Damaged is true while the node is known to have lost data. It must not answer even stale reads.
	Damaged bool
	// HasOnlyVoteFloor means that a Damaged node knows the end of its lost log, and votes for logs that reach it.
	HasOnlyVoteFloor bool
	// IsDiskFull is true while a WAL write waits for space.
	IsDiskFull bool
	// IsApplyStalled is true while a task of the state machine has outlasted the requests that wait for it.
	IsApplyStalled bool
	// Detail says why the node cannot serve clients; empty if it can.
	Detail string
	// Members is the newest committed membership.
	Members []api.Member
	// DurableMembers is for operators: it includes a change only once a majority of its voters has recorded the commit.
	DurableMembers []api.Member
	// BootEpoch increases with every boot of this node; 0 until it is registered.
	BootEpoch uint64
	// Epochs has the highest known boot epoch of each member, by name.
	Epochs       map[string]uint64
	CommitIndex  RaftIndex
	AppliedIndex RaftIndex
	// SyncLatency is the recent duration of a WAL write.
	SyncLatency time.Duration
	// CommitLatency is the recent time from sending a group of this node's proposals to applying it.
	CommitLatency time.Duration
	// LeaderCommitLatencies counts the times from creating an entry to its commit, of all entries that this node has committed as leader.
	LeaderCommitLatencies histogram.Latencies
	// ElectionCount is the count of terms in which this process has seen a leader.
	ElectionCount uint64
	// LogBytes is the memory that the Raft log takes.
	LogBytes int64
	// MeanSyncLatency is that of about the last eight writes, however long ago.
	MeanSyncLatency time.Duration
}

// HasMajority reports whether isIncluded holds for a majority of the voters.
func (s Status) HasMajority(isIncluded func(name string) bool) bool {
	var membership wire.Membership
	for _, member := range s.Members {
		membership.Members = append(membership.Members, wire.Member{Member: member})
	}
	return membership.HasMajority(isIncluded)
}

// Future is the outcome of a read barrier or an administrative request. Unlike
// the Core, it is safe for concurrent use.
type Future struct {
	done chan struct{}
	err  error
}

func newFuture() *Future { return &Future{done: make(chan struct{})} }

// Done is closed when the outcome is known.
func (f *Future) Done() <-chan struct{} { return f.done }

// Err returns nil or an *api.Error. Call it only after Done is closed.
func (f *Future) Err() error { return f.err }

func (f *Future) resolve(err *api.Error) *Future {
	if err != nil {
		f.err = err
	}
	close(f.done)
	return f
}
