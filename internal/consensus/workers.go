package consensus

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/consensus/core"
)

// diskFullRetryInterval separates attempts to write to a full disk.
const diskFullRetryInterval = 250 * time.Millisecond

func isDiskFull(err error) bool { return errors.Is(err, syscall.ENOSPC) }

func (n *Node) runMaintenance(ctx context.Context) error {
	for notify.WaitForSignal(ctx, n.maintenanceSignal) {
		err := n.disk.Maintain()
		if isDiskFull(err) {
			err = notify.Sleep(ctx, diskFullRetryInterval)
		}
		if err != nil {
			return fmt.Errorf("maintain the Raft WAL: %w", err)
		}
	}
	return nil
}

// runMachine runs the state machine's tasks. It passes the sync of each checkpoint to startWorker.
func (n *Node) runMachine(ctx context.Context, startWorker func(func(context.Context) error)) error {
	for notify.WaitForSignal(ctx, n.taskSignal) {
		for finishPrevious := func() {}; ; {
			task, taskContext := n.takeTask(ctx, finishPrevious)
			if task.Kind == core.TaskNone {
				break
			}
			err := n.runTask(taskContext, task, startWorker)
			if err == nil && task.ConfirmsBoot && n.config.CheckState != nil {
				err = n.config.CheckState(ctx)
			}
			switch {
			case err == nil:
				finishPrevious = n.core.FinishTask
			case errors.Is(err, core.ErrSuperseded):
				finishPrevious = n.core.AbortApply
			case task.Kind == core.TaskInstall && ctx.Err() == nil && (taskContext.Err() != nil || isDiskFull(err)):
				_ = notify.Sleep(taskContext, diskFullRetryInterval) // A canceled install is replaced at once.
				finishPrevious = n.core.AbortInstall
			default:
				return fmt.Errorf("state machine: %w", err)
			}
		}
	}
	return nil
}

func (n *Node) takeTask(ctx context.Context, finishPrevious func()) (core.Task, context.Context) {
	n.lockCore()
	defer n.flushAndUnlock()
	finishPrevious()
	n.cancelInstall()
	task := n.core.TakeTask()
	if task.Kind == core.TaskInstall {
		ctx, n.cancelInstall = context.WithCancel(ctx)
	}
	return task, ctx
}

func (n *Node) runTask(ctx context.Context, task core.Task, startWorker func(func(context.Context) error)) error {
	switch machine := n.config.Machine; task.Kind {
	case core.TaskApply:
		if len(task.Entries) > 0 {
			n.disk.RecordApplied(task.RealmID, task.LastEntry)
			return machine.Apply(task.Entries)
		}
	case core.TaskCheckpoint:
		manifest, sync, err := machine.Checkpoint()
		if err != nil {
			return n.endCheckpoint(nil, err)
		}
		startWorker(func(context.Context) error { return n.endCheckpoint(manifest, sync()) })
	case core.TaskCheckpointRecorded:
		machine.CheckpointRecorded(task.Manifest)
	case core.TaskInstall:
		return machine.Install(ctx, task.Manifest)
	}
	return nil
}

// endCheckpoint reports the outcome err of a checkpoint to the Core, or returns it if it is fatal.
func (n *Node) endCheckpoint(manifest []byte, err error) error {
	switch {
	case err == nil:
		n.step(func() { n.core.FinishCheckpoint(manifest) })
	case isDiskFull(err):
		n.step(n.core.AbortCheckpoint)
	default:
		return fmt.Errorf("checkpoint: %w", err)
	}
	return nil
}

// CheckFiles returns vfs.ErrReplaced if a file of the WAL was deleted or replaced. Call it periodically.
func (n *Node) CheckFiles() error {
	isTouched, err := n.disk.CheckFiles()
	if isTouched {
		// A write verifies the content and resets the change time, so a chown does not affect the next boot.
		n.step(n.core.RequestWrite)
	}
	return err
}

// ScrubWAL reports whether the WAL on the disk is damaged. The next applied entry then causes a checkpoint, which releases the damaged files.
func (n *Node) ScrubWAL() (isDamaged bool, err error) {
	if isDamaged, err = n.disk.ScrubWAL(); isDamaged {
		n.step(n.core.RequestCheckpoint)
	}
	return isDamaged, err
}
