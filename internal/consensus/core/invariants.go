package core

import (
	"fmt"
	"slices"
)

// assertInvariants panics if a step has violated an invariant, before its output can reach a peer or the WAL.
func (c *Core) assertInvariants() {
	c.log.assertInvariants()
	c.recovery.assertInvariants()
	c.proposals.assertInvariants()
	if c.raft != nil && c.recovery.phase != phaseRegistered {
		panic(fmt.Sprintf("consensus: Raft runs in recovery phase %d, before the boot is registered", c.recovery.phase))
	}
	if c.applier.appliedIndex > c.log.hardState.Commit {
		panic(fmt.Sprintf("consensus: applied index %d exceeds commit index %d", c.applier.appliedIndex, c.log.hardState.Commit))
	}
}

func (l *memoryLog) assertInvariants() {
	if !slices.IsSorted([]uint64{l.baseIndex, l.checkpoint.Index, l.scannedIndex, l.hardState.Commit, l.lastIndex()}) {
		panic(fmt.Sprintf("consensus: the indexes are not ascending: base %d, checkpoint %d, scanned %d, commit %d, last %d",
			l.baseIndex, l.checkpoint.Index, l.scannedIndex, l.hardState.Commit, l.lastIndex()))
	}
}

func (r *recovery) assertInvariants() {
	if (r.epoch == 0) != (r.phase == phaseReading) || r.confirmed && (r.phase != phaseRegistered || r.state.Damage != 0) {
		panic(fmt.Sprintf("consensus: invalid recovery state: phase %d, epoch %d, confirmed %t, damage %d", r.phase, r.epoch, r.confirmed, r.state.Damage))
	}
}

func (p *proposalQueue) assertInvariants() {
	batchCount := len(p.waiting) + len(p.inFlight)
	if p.admittedCount < batchCount || batchCount == 0 && (p.admittedCount != 0 || p.admittedBytes != 0) || (len(p.waiting) == 0) != (p.waitingBytes == 0) {
		panic(fmt.Sprintf("consensus: %d waiting and %d in-flight batches do not match admittedCount %d, admittedBytes %d and waitingBytes %d",
			len(p.waiting), len(p.inFlight), p.admittedCount, p.admittedBytes, p.waitingBytes))
	}
}
