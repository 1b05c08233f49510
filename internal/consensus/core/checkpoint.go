package core

import (
	"time"

	"go.etcd.io/raft/v3/tracker"

	"github.com/kolvana/realmlog/internal/consensus/wire"
)

const (
	// checkpointInterval is the age at which a checkpoint is due below the thresholds. It frees an idle node's memory.
	checkpointInterval = time.Minute
	// compactionDelay is how long every node keeps some entries below a new
	// checkpoint, so that as a new leader it need not send snapshots.
	compactionDelay = 5 * time.Second
	// recentRetention bounds those entries, and followerRetention the ones that
	// a leader keeps for a follower, in multiples of the checkpoint thresholds.
	recentRetention   = 0.25
	followerRetention = 2.5
)

type checkpointPhase int

const (
	checkpointIdle checkpointPhase = iota
	// checkpointSyncing waits for the state machine's files.
	checkpointSyncing
	// checkpointWriting waits for the WAL record.
	checkpointWriting
	// checkpointRecorded waits for TaskCheckpointRecorded.
	checkpointRecorded
)

func (c *Core) isCheckpointDue() bool {
	a, last := &c.applier, c.log.checkpoint.Index
	if a.checkpointPhase != checkpointIdle || a.appliedIndex <= last || c.now < a.checkpointRetry {
		return false
	}
	return a.appliedIndex-last >= uint64(c.config.CheckpointEntries) || c.config.Deleter != nil && c.config.Deleter.NeedsCheckpoint() ||
		c.log.countBytes(last, a.appliedIndex) >= c.config.CheckpointBytes || c.now-a.lastCheckpoint >= checkpointInterval
}

// RequestCheckpoint makes a checkpoint due as soon as an entry after the last one is applied.
func (c *Core) RequestCheckpoint() { c.applier.lastCheckpoint = c.now - checkpointInterval }

func (c *Core) startCheckpoint() {
	a := &c.applier
	a.checkpointPhase = checkpointSyncing
	a.checkpoint = wire.Checkpoint{
		Index: a.appliedIndex, Term: c.log.termAt(a.appliedIndex),
		Membership: c.log.findMembershipAt(a.appliedIndex), TimeMicros: c.log.findLastTime(), TimeGap: c.log.findLastGap(),
	}
}

// FinishCheckpoint tells the Core that the state captured by TaskCheckpoint is durable and described by manifest.
func (c *Core) FinishCheckpoint(manifest []byte) {
	a := &c.applier
	// A nil manifest would stand for the initial state.
	a.checkpointPhase, a.checkpoint.Manifest = checkpointWriting, append([]byte{}, manifest...)
	c.persistCheckpoint(a.checkpoint)
	c.compactLog()
}

// AbortCheckpoint tells the Core that the state captured by TaskCheckpoint did not become durable. It retries later.
func (c *Core) AbortCheckpoint() {
	c.applier.checkpointPhase, c.applier.checkpointRetry = checkpointIdle, c.now+probeInterval
}

func (c *Core) finishCheckpointWrite(written *wire.Checkpoint) {
	if a := &c.applier; a.checkpointPhase == checkpointWriting && written.Index == a.checkpoint.Index {
		a.checkpointPhase = checkpointRecorded
	}
}

// compactLog frees the entries below the checkpoint, except for a bounded tail that a reachable follower needs.
func (c *Core) compactLog() {
	last := c.log.checkpoint.Index
	if c.log.baseIndex == last {
		return
	}
	isWithinBytes := func(index uint64, checkpointCount float64) bool {
		return float64(c.log.countBytes(index, last)) <= checkpointCount*float64(c.config.CheckpointBytes) &&
			c.log.countBytes(index, c.log.hardState.Commit) <= c.computeMaxCommittedBytes()
	}
	isWithin := func(index uint64, checkpointCount float64) bool {
		return isWithinBytes(index, checkpointCount) && float64(last-index) <= checkpointCount*float64(c.config.CheckpointEntries)
	}
	target := last
	if c.now-c.applier.lastCheckpoint < compactionDelay {
		for target > c.log.baseIndex && isWithin(target-1, recentRetention) {
			target--
		}
	}
	if c.isLeader() {
		c.visitFollowers(func(follower *peer, progress tracker.Progress) {
			if !c.peers.isReachable(follower.name) {
				return
			}
			isRetained := isWithin
			if follower.offeredIndex > 0 {
				// On a slow disk, even an install with little to fetch can outlast the bound on the count of entries.
				isRetained = isWithinBytes
			}
			for _, needed := range []uint64{progress.Next - 1, progress.Match, follower.answer.InstallIndex, follower.answer.LastIndex, follower.offeredIndex} {
				if needed >= max(c.log.baseIndex, progress.Match) && needed < target && isRetained(needed, followerRetention) {
					target = needed
				}
			}
		})
	}
	c.log.compact(target)
}
