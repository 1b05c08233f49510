package core

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kolvana/realmlog/internal/consensus/wire"
)

// ListUnappliedEntries returns the commands that follow the state of the state machine, committed or not.
// It returns none while entries are being applied, or if the log does not continue that state. A snapshot changes neither until it is installed.
func (c *Core) ListUnappliedEntries() (entries []Entry) {
	if c.applier.running == TaskApply || c.applier.appliedIndex < c.log.baseIndex {
		return nil
	}
	for index := c.applier.appliedIndex + 1; index <= c.log.lastIndex(); index++ {
		stored := c.log.entryAt(index)
		if payload, err := wire.DecodePayload(stored.GetData()); err == nil && stored.GetType() == raftpb.EntryNormal {
			entries = append(entries, Entry{Index: RaftIndex(index), Time: payload.Time, Format: payload.Format, Commands: payload.Commands})
		}
	}
	return entries
}
