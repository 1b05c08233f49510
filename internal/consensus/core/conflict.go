package core

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kolvana/realmlog/internal/consensus/wire"
)

// ErrDiverged means that the node has applied what its realm's history lacks. That needs
// more faults than the fault bound allows, faulty memory or a bug.
var ErrDiverged = errors.New("this node has diverged from its realm")

// contradictsCommitted reports whether a log with entry cannot have all entries that l knows to be committed.
func (l *memoryLog) contradictsCommitted(entry wire.EntryID) bool {
	switch commit := l.hardState.Commit; {
	case entry.Index < l.baseIndex:
		return entry.Term > l.baseTerm
	case entry.Index > commit:
		return entry.Term < l.termAt(commit)
	}
	return entry.Term != l.termAt(entry.Index)
}

// detectDivergence examines a message of the current leader. Raft would acknowledge a conflict below its commit index.
func (c *Core) detectDivergence(message *raftpb.Message) {
	if message.GetType() != raftpb.MsgApp {
		return
	}
	isContradiction := func(entry *raftpb.Entry) bool {
		return c.log.contradictsCommitted(wire.EntryID{Term: entry.GetTerm(), Index: entry.GetIndex()})
	}
	previous := wire.EntryID{Term: message.GetLogTerm(), Index: message.GetIndex()}
	if c.log.contradictsCommitted(previous) || slices.ContainsFunc(message.GetEntries(), isContradiction) {
		c.applier.hasDiverged = true
		c.reportDivergence()
	}
}

// reportDivergence ends a diverged node once its state machine has all committed entries, and so can preserve their effects.
func (c *Core) reportDivergence() {
	if a := &c.applier; a.hasDiverged && (a.appliedIndex >= c.log.scannedIndex || a.install != nil) {
		c.failNode(fmt.Errorf("%w: the leader lacks Raft entries up to the committed index %d", ErrDiverged, c.log.hardState.Commit))
	}
}

// keepOverwritten adds the entries with commands from firstIndex on to the record that removes them from the WAL.
// They are not known to be committed, but after a rollback that left no trace, they may have been.
func (c *Core) keepOverwritten(firstIndex uint64) {
	for index := firstIndex; index <= c.log.lastIndex(); index++ {
		entry := c.log.entryAt(index)
		if payload, err := wire.DecodePayload(entry.GetData()); err == nil && entry.GetType() == raftpb.EntryNormal {
			c.writer.pending.Dropped.Commands = append(c.writer.pending.Dropped.Commands, payload.Commands...)
		}
	}
}

// keepUnreadableTail leaves a trace if the node has lowered its vote floor below what a damaged record held, or may have held.
func (c *Core) keepUnreadableTail() {
	floor, lost := c.recovery.voteFloor, c.state.VoteFloor
	if c.state.Damage&wire.DamageTail != 0 && floor != nil && (lost == nil || lost.After(*floor)) {
		c.writer.pending.Dropped.HasUnreadable = true
	}
}
