package core

import (
	"errors"

	"github.com/kolvana/realmlog/internal/consensus/wire"
)

// A task can wait for data that all peers have deleted since: the events of an old snapshot, or those that
// repair a block. So the leader offers its checkpoint to a node whose task is stalled, and the state machine decides.

// Deleter is a state machine that deletes data which its earlier checkpoints need. These methods run concurrently with its tasks, and must not block.
type Deleter interface {
	// AcceptSnapshot reports whether the state machine gives up its stalled task for manifest.
	AcceptSnapshot(manifest []byte) bool
	// NeedsCheckpoint reports whether a deletion waits for the next checkpoint.
	NeedsCheckpoint() bool
}

// ErrSuperseded ends a TaskApply after Deleter.AcceptSnapshot has returned true. The caller then calls AbortApply.
var ErrSuperseded = errors.New("a snapshot replaces the entries")

// ErrInstallIncomplete says that the state machine has given up its checkpoint for a later snapshot. The node has lost no data, and may vote.
var ErrInstallIncomplete = errors.New("the installation of a snapshot was interrupted")

// offerSnapshotIfStalled sends no probe, whose answer would cause the next offer.
func (c *Core) offerSnapshotIfStalled(follower *peer) {
	if c.isLeader() && follower.answer.IsTaskStalled && c.log.checkpoint.Manifest != nil {
		c.sendControl(follower, wire.Control{Snapshot: &wire.Snapshot{Term: c.term(), Checkpoint: c.log.checkpoint, IsOptional: true}})
	}
}

func (c *Core) replaceStalledTask(snapshot *wire.Snapshot) {
	a, offered := &c.applier, &snapshot.Checkpoint
	isAhead := offered.Index > max(a.appliedIndex, c.log.checkpoint.Index) && offered.Index >= a.takenIndex && (a.install == nil || offered.Index > a.install.Index)
	if isAhead && !a.hasDiverged && snapshot.Term == c.term() && c.isTaskStalled() && c.config.Deleter != nil && c.config.Deleter.AcceptSnapshot(offered.Manifest) {
		c.config.Logger.Info("installing a later snapshot, because peers may have deleted what this node waits for", "index", offered.Index)
		a.install, c.output.CancelInstall = offered, a.running == TaskInstall
	}
}

// AbortApply tells the Core that the running TaskApply has ended with ErrSuperseded.
func (c *Core) AbortApply() {
	a := &c.applier
	a.running, a.runningInstall, a.takenIndex, a.confirmsNonce = TaskNone, a.install, a.appliedIndex, 0
}
