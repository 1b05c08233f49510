package core

import (
	"cmp"
	"fmt"
	"time"

	"github.com/google/uuid"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kolvana/realmlog/internal/consensus/wire"
)

// maxApplyBytes bounds the entries of one TaskApply, whose proposals are answered together at its end.
const maxApplyBytes = pipelinedBytes

// applyInterval separates the tasks of a follower for whose entries no request waits.
const applyInterval = 8 * time.Millisecond

// TaskKind names the method of the state machine that a Task calls.
type TaskKind int

// Task kinds.
const (
	// TaskNone means that there is no work. It needs no FinishTask.
	TaskNone TaskKind = iota
	// TaskApply applies Task.Entries.
	TaskApply
	// TaskCheckpoint captures the state. After FinishTask the caller makes it
	// durable, concurrently with later tasks, and calls FinishCheckpoint or AbortCheckpoint.
	TaskCheckpoint
	// TaskCheckpointRecorded reports that a restart would begin at Task.Manifest.
	TaskCheckpointRecorded
	// TaskInstall durably replaces the state by Task.Manifest. If it does not
	// complete, the caller ends it with AbortInstall in place of FinishTask.
	TaskInstall
)

// Task is work for the state machine.
type Task struct {
	Kind     TaskKind
	Entries  []Entry
	Manifest []byte
	// ConfirmsBoot means that the node starts to serve once this task has finished.
	ConfirmsBoot bool
	// LastEntry is the last Raft entry of a TaskApply, in the realm RealmID.
	LastEntry wire.EntryID
	RealmID   uuid.UUID
}

// applier schedules the state machine's work, one task at a time.
type applier struct {
	running   TaskKind
	startedAt time.Duration
	// takenIndex is what appliedIndex becomes when the running TaskApply ends.
	appliedIndex, takenIndex uint64
	// confirmsNonce is the proposer of the last own batch given to the state machine.
	confirmsNonce uint64

	checkpointPhase checkpointPhase
	// checkpoint is the one in progress.
	checkpoint     wire.Checkpoint
	lastCheckpoint time.Duration
	// checkpointRetry is the time before which no checkpoint starts.
	checkpointRetry time.Duration

	// install is the snapshot that must be installed before any further entry is applied.
	install *wire.Checkpoint
	// runningInstall is that of the running or last TaskInstall.
	runningInstall *wire.Checkpoint
	// hasDiverged means that the leader lacks a committed entry. See reportDivergence.
	hasDiverged bool
}

// startApplier positions the applier at the log's checkpoint.
func (c *Core) startApplier(machineLost bool) {
	if machineLost || c.config.IsInstallIncomplete {
		c.applier.install, c.recovery.machineLost = new(c.log.checkpoint), machineLost
		c.applier.runningInstall = c.applier.install
	} else {
		c.applier.appliedIndex = c.log.checkpoint.Index
	}
}

func (c *Core) selectTask() TaskKind {
	switch a := &c.applier; {
	case a.running != TaskNone || c.stopped:
		return TaskNone
	case a.checkpointPhase == checkpointRecorded:
		return TaskCheckpointRecorded
	case a.install != nil && a.runningInstall == nil && a.appliedIndex < c.log.scannedIndex && c.log.scannedIndex <= a.install.Index:
		// The first install of a boot follows the committed entries, so that it notices if it lacks their effects.
		return TaskApply
	case a.install != nil && a.checkpointPhase == checkpointIdle:
		return TaskInstall
	case a.install != nil:
		return TaskNone
	case c.isCheckpointDue():
		return TaskCheckpoint
	case a.appliedIndex < c.log.scannedIndex && !c.canDeferApply():
		return TaskApply
	}
	return TaskNone
}

// canDeferApply lets a follower apply small entries together, because waking the
// state machine costs more than applying one. It needs no timer: the log has an
// uncommitted entry, whose commit causes another step.
func (c *Core) canDeferApply() bool {
	isAwaited := c.isLeader() || !c.canServe() || !c.proposals.isEmpty() || len(c.reads.groups) > 0
	return !isAwaited && c.log.scannedIndex < c.log.lastIndex() && c.now-c.applier.startedAt < applyInterval &&
		c.log.countBytes(c.applier.appliedIndex, c.log.scannedIndex) < maxApplyBytes/2
}

// TakeTask returns the state machine's next task.
func (c *Core) TakeTask() Task {
	a := &c.applier
	task := Task{Kind: c.selectTask()}
	switch task.Kind {
	case TaskNone:
		return task
	case TaskApply:
		task.Entries = c.takeEntries()
		task.ConfirmsBoot = c.hasTakenConfirmation()
		task.LastEntry, task.RealmID = wire.EntryID{Term: c.log.termAt(a.takenIndex), Index: a.takenIndex}, c.state.RealmID
	case TaskCheckpoint:
		c.startCheckpoint()
	case TaskCheckpointRecorded:
		a.checkpointPhase, task.Manifest = checkpointIdle, a.checkpoint.Manifest
	case TaskInstall:
		a.runningInstall, task.Manifest = a.install, a.install.Manifest
	}
	a.running, a.startedAt = task.Kind, c.now
	return task
}

func (c *Core) hasTakenConfirmation() bool {
	return c.applier.confirmsNonce == c.recovery.nonce && !c.recovery.confirmed
}

// isTaskStalled reports whether the running task has outlasted the requests that wait for it, as during the repair of a block.
func (c *Core) isTaskStalled() bool {
	return c.applier.running != TaskNone && c.now-c.applier.startedAt > requestTimeout
}

// FinishTask tells the Core that the task from TakeTask has succeeded.
func (c *Core) FinishTask() {
	a := &c.applier
	finished := a.running
	a.running = TaskNone
	switch finished {
	case TaskApply:
		a.appliedIndex = a.takenIndex
		if c.hasTakenConfirmation() {
			c.keepUnreadableTail()
			c.confirmBoot()
		}
	case TaskInstall:
		c.finishInstall(*a.runningInstall)
	}
	c.reportDivergence()
	c.reads.complete(c.applier.appliedIndex)
}

func (c *Core) takeEntries() (entries []Entry) {
	a := &c.applier
	for a.takenIndex = a.appliedIndex; a.takenIndex < c.log.scannedIndex && c.log.countBytes(a.appliedIndex, a.takenIndex) < maxApplyBytes; a.takenIndex++ {
		stored := c.log.entryAt(a.takenIndex + 1)
		c.proposals.requeueLost(func(sent *batch) bool { return sent.term < stored.GetTerm() })
		if stored.GetType() == raftpb.EntryConfChange {
			entries = c.appendFormatEntry(entries, stored)
		}
		if stored.GetType() != raftpb.EntryNormal || len(stored.GetData()) == 0 {
			continue
		}
		payload, err := wire.DecodePayload(stored.GetData())
		if err := cmp.Or(wire.VerifyEntries(stored), err); err != nil {
			c.failNode(fmt.Errorf("decode Raft entry %d: %w", stored.GetIndex(), err))
			break
		}
		claimed := c.claimProposals(payload)
		if len(payload.Commands) > 0 || stored.GetIndex() == bootstrapEntryIndex {
			entries = append(entries, Entry{
				Index: RaftIndex(stored.GetIndex()), Time: payload.Time, RealmID: c.formatRealmID(), Format: payload.Format,
				Commands: payload.Commands, Proposals: claimed,
			})
		}
	}
	return entries
}
