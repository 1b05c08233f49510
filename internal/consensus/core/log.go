package core

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kolvana/realmlog/internal/consensus/realmclock"
	"github.com/kolvana/realmlog/internal/consensus/wire"
)

// entryOverheadBytes is the memory that an entry takes besides its data.
const entryOverheadBytes = 160

// memoryLog is the Raft log after the last compaction. It implements raft.Storage.
//
// It holds an entry from the moment Raft emits it, before the entry is durable.
// Only votes and acknowledgements wait for the disk, so a node applies what a
// majority has synced even while its own write is in progress.
//
// Invariant: baseIndex <= checkpoint.Index <= scannedIndex <= hardState.Commit <= lastIndex.
type memoryLog struct {
	hardState  wire.HardState
	checkpoint wire.Checkpoint
	// membership is the result of the entries up to scannedIndex. Raft uses it.
	membership   wire.Membership
	scannedIndex uint64

	baseIndex, baseTerm uint64
	entries             []*raftpb.Entry
	// endOffsets[i] - baseOffset is the size of entries[:i+1].
	baseOffset int64
	endOffsets []int64
}

func measureEntry(entry *raftpb.Entry) int64 { return int64(len(entry.GetData())) + entryOverheadBytes }

func (l *memoryLog) lastIndex() uint64 { return l.baseIndex + uint64(len(l.entries)) }

func (l *memoryLog) lastEntry() wire.EntryID {
	return wire.EntryID{Term: l.termAt(l.lastIndex()), Index: l.lastIndex()}
}

// termAt returns 0 for an index outside the log.
func (l *memoryLog) termAt(index uint64) uint64 {
	term, _ := l.Term(index)
	return term
}

func (l *memoryLog) entryAt(index uint64) *raftpb.Entry { return l.entries[index-l.baseIndex-1] }

func (l *memoryLog) offsetAt(index uint64) int64 {
	if index <= l.baseIndex {
		return l.baseOffset
	}
	return l.endOffsets[index-l.baseIndex-1]
}

// countBytes returns the size of the entries in (after, last].
func (l *memoryLog) countBytes(after, last uint64) int64 { return l.offsetAt(last) - l.offsetAt(after) }

// hasCommitInTerm reports whether an entry of the current term is committed.
func (l *memoryLog) hasCommitInTerm() bool { return l.termAt(l.hardState.Commit) == l.hardState.Term }

func (l *memoryLog) append(entries []*raftpb.Entry) {
	l.entries = wire.SpliceEntries(l.entries, entries)
	l.endOffsets = l.endOffsets[:len(l.entries)-len(entries)]
	for _, entry := range entries {
		l.endOffsets = append(l.endOffsets, l.offsetAt(entry.GetIndex()-1)+measureEntry(entry))
	}
}

// reset replaces the whole log by checkpoint.
func (l *memoryLog) reset(checkpoint wire.Checkpoint) {
	l.hardState.Commit = checkpoint.Index
	*l = memoryLog{
		hardState: l.hardState, checkpoint: checkpoint, membership: checkpoint.Membership,
		scannedIndex: checkpoint.Index, baseIndex: checkpoint.Index, baseTerm: checkpoint.Term,
	}
}

// compact drops the entries up to index.
func (l *memoryLog) compact(index uint64) {
	if index <= l.baseIndex {
		return
	}
	count := index - l.baseIndex
	l.baseTerm, l.baseOffset = l.termAt(index), l.offsetAt(index)
	l.baseIndex, l.entries, l.endOffsets = index, slices.Clone(l.entries[count:]), slices.Clone(l.endOffsets[count:])
}

// findLastTime returns the latest realm clock reading in the log, in Unix microseconds, or 0.
func (l *memoryLog) findLastTime() int64 {
	for _, entry := range slices.Backward(l.entries) {
		if payload, err := wire.DecodePayload(entry.GetData()); err == nil && entry.GetType() == raftpb.EntryNormal {
			return payload.Time.UnixMicro()
		}
	}
	return l.checkpoint.TimeMicros
}

// findLastGap returns the last apparent outage among the realm clock readings in the log.
func (l *memoryLog) findLastGap() realmclock.Gap {
	gap, lastMicros := l.checkpoint.TimeGap, l.checkpoint.TimeMicros
	for _, entry := range l.entries {
		if entry.GetIndex() <= l.checkpoint.Index || entry.GetType() != raftpb.EntryNormal {
			continue
		}
		if micros, hasTime := wire.ReadPayloadMicros(entry.GetData()); hasTime {
			gap, lastMicros = gap.Advance(lastMicros, micros), micros
		}
	}
	return gap
}

// findMembershipAt returns the membership after the entry index, which is at least that of the checkpoint.
func (l *memoryLog) findMembershipAt(index uint64) wire.Membership {
	if l.membership.Index <= index {
		return l.membership
	}
	for ; index > l.checkpoint.Index; index-- {
		if entry := l.entryAt(index); entry.GetType() == raftpb.EntryConfChange {
			_, membership, _ := decodeMembershipChange(entry) // scanCommitted has decoded it before.
			return membership
		}
	}
	return l.checkpoint.Membership
}

func (l *memoryLog) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	configuration := &raftpb.ConfState{AutoLeave: new(false)}
	for _, member := range l.membership.Members {
		if member.Learner {
			configuration.Learners = append(configuration.Learners, wire.NodeID(member.Name))
		} else {
			configuration.Voters = append(configuration.Voters, wire.NodeID(member.Name))
		}
	}
	state := l.hardState
	return &raftpb.HardState{Term: &state.Term, Vote: &state.Vote, Commit: &state.Commit}, configuration, nil
}

func (l *memoryLog) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	if low <= l.baseIndex {
		return nil, raft.ErrCompacted
	}
	if high > l.lastIndex()+1 {
		return nil, raft.ErrUnavailable
	}
	end := low + 1
	for end < high && uint64(l.countBytes(low-1, end)) <= maxBytes {
		end++
	}
	// The result outlives the step in messages, while append may overwrite l.entries.
	return slices.Clone(l.entries[low-l.baseIndex-1 : end-l.baseIndex-1]), nil
}

func (l *memoryLog) Term(index uint64) (uint64, error) {
	switch {
	case index < l.baseIndex:
		return 0, raft.ErrCompacted
	case index == l.baseIndex:
		return l.baseTerm, nil
	case index > l.lastIndex():
		return 0, raft.ErrUnavailable
	}
	return l.entryAt(index).GetTerm(), nil
}

func (l *memoryLog) LastIndex() (uint64, error) { return l.lastIndex(), nil }

func (l *memoryLog) FirstIndex() (uint64, error) { return l.baseIndex + 1, nil }

// Snapshot returns metadata only: the Core sends a wire.Snapshot in place of Raft's message.
func (l *memoryLog) Snapshot() (*raftpb.Snapshot, error) {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(l.checkpoint.Index), Term: new(l.checkpoint.Term)}}, nil
}
