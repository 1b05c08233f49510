package core

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kolvana/realmlog/internal/consensus/wire"
)

// writer collects everything that must become durable into one WAL record at a time.
type writer struct {
	*environment
	// pending is the next record, without the fields that TakeWrite fills in.
	pending      wire.Record
	pendingBytes int64
	// dirty means that a write is due, and stateDirty that it must include the State.
	dirty, stateDirty bool
	// inFlight is the record between TakeWrite and FinishWrite.
	inFlight          *wire.Record
	inFlightLastIndex uint64
	startedAt         time.Duration
	// afterInFlight and afterPending are the responses that wait for each of the two records.
	afterInFlight, afterPending []wire.Message

	version, durableVersion wire.DiskVersion
	durableState            *wire.State
	durableIndex            uint64
	writtenCommit           uint64
	lastAppend              time.Duration
	lastStateWrite          time.Duration
	diskFull                bool
	latency                 movingAverage
}

func (w *writer) hasWork() bool { return w.dirty && w.inFlight == nil }

func (w *writer) isStateDurable() bool {
	return !w.stateDirty && (w.inFlight == nil || w.inFlight.State == nil)
}

// persistState schedules a write of the wire.State, ahead of every later vote and acknowledgement.
func (w *writer) persistState() { w.dirty, w.stateDirty = true, true }

// measureWriteAge returns how long the current write has taken so far.
func (w *writer) measureWriteAge() time.Duration {
	if w.inFlight == nil {
		return 0
	}
	return w.now - w.startedAt
}

// estimateSyncLatency returns a pessimistic duration of the next write.
func (w *writer) estimateSyncLatency() time.Duration {
	return max(w.latency.value, w.latency.lastSample, w.measureWriteAge())
}

func (c *Core) persistCheckpoint(checkpoint wire.Checkpoint) {
	c.log.checkpoint, c.writer.pending.Checkpoint = checkpoint, &checkpoint
	c.applier.lastCheckpoint = c.now
	c.writer.persistState()
}

func (c *Core) appendEntries(entries []*raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	c.keepOverwritten(entries[0].GetIndex())
	c.log.append(entries)
	c.writer.lastAppend = c.now
	c.writer.pending.Entries, c.writer.dirty = wire.SpliceEntries(c.writer.pending.Entries, entries), true
	c.writer.pendingBytes += c.log.countBytes(entries[0].GetIndex()-1, c.log.lastIndex())
}

// setHardState leaves a change of the commit index alone to the next write.
func (c *Core) setHardState(state wire.HardState) {
	previous := c.log.hardState
	c.log.hardState = state
	c.writer.dirty = c.writer.dirty || state.Term != previous.Term || state.Vote != previous.Vote
	if state.Commit != previous.Commit {
		c.leadership.lastCommit = c.now
	}
}

// persistCommitIfIdle writes the commit index once no entry has come to carry it,
// so that a lone survivor has the last entries for stale reads and backups.
func (c *Core) persistCommitIfIdle() {
	if w := &c.writer; w.writtenCommit != c.log.hardState.Commit && c.now-w.lastAppend > idleDelay {
		w.dirty = true
	}
}

func (c *Core) holdUntilDurable(response wire.Message) {
	switch w := &c.writer; {
	case w.dirty:
		w.afterPending = appendResponse(w.afterPending, response)
	case w.inFlight != nil:
		w.afterInFlight = appendResponse(w.afterInFlight, response)
	default:
		c.releaseResponse(response)
	}
}

// appendResponse keeps one response of each kind per receiver, which bounds the
// queue on a stalled disk. An acknowledgement subsumes those with a lower index.
func appendResponse(queue []wire.Message, response wire.Message) []wire.Message {
	next := response.Raft
	index := slices.IndexFunc(queue, func(held wire.Message) bool {
		return held.Raft.GetTo() == next.GetTo() && held.Raft.GetType() == next.GetType() && held.Raft.GetReject() == next.GetReject()
	})
	if index < 0 {
		return append(queue, response)
	}
	if held := queue[index].Raft; next.GetReject() || next.GetTerm() != held.GetTerm() || next.GetIndex() >= held.GetIndex() {
		queue[index] = response
	}
	return queue
}

// TakeWrite returns the next record to make durable, or nil. The caller must not modify it.
func (c *Core) TakeWrite() *wire.Record {
	w := &c.writer
	if c.stopped || !w.hasWork() {
		return nil
	}
	record := w.pending
	if c.recovery.confirmed {
		w.version = w.version.NextForWrite(c.recovery.epoch)
	}
	record.Version, record.HardState, w.writtenCommit = w.version, c.log.hardState, c.log.hardState.Commit
	// Witnessed versions never cause a write, but accompany one at intervals.
	if w.stateDirty || c.now-w.lastStateWrite >= probeInterval {
		c.state.Witnessed = c.peers.collectWitnessed()
		record.State, w.lastStateWrite = new(c.state), c.now
	}
	c.leadership.stallWrittenBytes += w.pendingBytes
	w.pending, w.pendingBytes, w.dirty, w.stateDirty = wire.Record{}, 0, false, false
	w.inFlight, w.inFlightLastIndex, w.startedAt = &record, c.log.lastIndex(), c.now
	w.afterInFlight, w.afterPending = w.afterPending, w.afterInFlight
	return &record
}

// ReportDiskFull tells the Core that the record from TakeWrite found no space, and that the caller will retry it.
func (c *Core) ReportDiskFull() {
	if !c.writer.diskFull {
		c.config.Logger.Error("the WAL disk is full; writes resume when space is freed")
	}
	c.writer.diskFull = true
}

// FinishWrite tells the Core that the record from TakeWrite is durable.
func (c *Core) FinishWrite() {
	w := &c.writer
	record := w.inFlight
	w.inFlight, w.diskFull = nil, false
	w.durableVersion, w.durableIndex = record.Version, w.inFlightLastIndex
	w.latency.add(c.now-w.startedAt, c.now)
	for _, response := range w.afterInFlight {
		c.releaseResponse(response)
	}
	w.afterInFlight = w.afterInFlight[:0]
	c.drainRaft()
	if record.Checkpoint != nil {
		c.finishCheckpointWrite(record.Checkpoint)
	}
	if record.State != nil {
		w.durableState = record.State
		c.answerDeferredProbes()
		c.finishMembershipChanges()
		c.advanceRecovery()
		c.advanceBootstrap(false)
	}
}

// movingAverage is an exponentially weighted mean of durations.
type movingAverage struct {
	value, lastSample, updatedAt time.Duration
	// undecayedValue does not fall between samples.
	undecayedValue time.Duration
}

func (a *movingAverage) add(sample, now time.Duration) {
	a.value, a.lastSample, a.updatedAt = a.value+(sample-a.value)/8, sample, now
	a.undecayedValue += (sample - a.undecayedValue) / 8
}

// decayLatencies lets an average without samples fall, so that an old spike does not throttle an idle node.
func (c *Core) decayLatencies() {
	for _, average := range []*movingAverage{&c.writer.latency, &c.proposals.latency} {
		if c.now-average.updatedAt > probeInterval {
			average.value -= average.value / 4
		}
	}
}
