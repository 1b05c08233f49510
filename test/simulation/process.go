package simulation

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/kolvana/realmlog/internal/consensus"
	"github.com/kolvana/realmlog/internal/consensus/core"
	"github.com/kolvana/realmlog/internal/consensus/disk"
	"github.com/kolvana/realmlog/internal/consensus/wire"
)

const (
	retryInterval = 100 * time.Millisecond
	taskLatency   = 500 * time.Microsecond
)

// ErrWouldBlock is returned by a method of a simulated state machine that must wait. The call is repeated.
var ErrWouldBlock = errors.New("the operation would block")

// process is one boot of a Node. It does with events what consensus.Node does with goroutines.
type process struct {
	node      *Node
	scheduler *Scheduler
	startedAt time.Duration
	core      *core.Core
	disk      *disk.Disk
	machine   consensus.StateMachine

	paused bool
	// pending holds the events that became due during the pause.
	pending []func()
	// timerDeadline is the time of the current timer; 0 if there is none.
	timerDeadline   time.Duration
	installCanceled bool
	// wasUndamaged is true once the node has been in its realm without known damage, or with the exact end of its lost log.
	wasUndamaged bool
}

func (p *process) run(action func()) {
	switch {
	case p.node.process != p:
	case p.paused:
		p.pending = append(p.pending, action)
	default:
		action()
	}
}

func (p *process) after(delay time.Duration, action func()) {
	p.scheduler.After(delay, func() { p.run(action) })
}

func (p *process) step(input func()) {
	now := p.scheduler.Now()
	p.core.Advance(now-p.startedAt, p.scheduler.WallTime().Add(p.node.ClockOffset))
	input()
	output := p.core.Flush()
	for _, envelope := range output.Messages {
		p.node.realm.sendMessage(p.node, envelope)
	}
	if output.HasWrite {
		p.after(p.scheduler.DrawDuration(taskLatency), p.startWrite)
	}
	if output.HasTask {
		p.after(p.scheduler.DrawDuration(taskLatency), p.startTask)
	}
	p.installCanceled = p.installCanceled || output.CancelInstall
	if deadline := now + max(output.TimerDelay, 1); p.timerDeadline == 0 || deadline < p.timerDeadline {
		p.timerDeadline = deadline
		p.after(deadline-now, func() {
			if p.timerDeadline == deadline {
				p.step(func() { p.timerDeadline = 0 })
			}
		})
	}
	if output.StatusChanged {
		p.node.realm.checkStatus(p.node)
	}
	for _, failure := range output.Failures {
		for _, proposal := range failure.Proposals {
			proposal.Fail(failure.Err)
		}
	}
	p.node.CheckError(output.Err)
}

func (p *process) startWrite() {
	var record *wire.Record
	p.step(func() { record = p.core.TakeWrite() })
	if record != nil {
		p.after(p.node.SyncLatency/2, func() { p.writeRecord(record) })
	}
}

func (p *process) writeRecord(record *wire.Record) {
	err := p.disk.Write(record)
	if errors.Is(err, syscall.ENOSPC) {
		p.step(p.core.ReportDiskFull)
		p.after(retryInterval, func() { p.writeRecord(record) })
		return
	}
	if !p.node.CheckError(err) {
		return
	}
	if status := p.core.Status(); status.Confirmed && record.Version.Epoch == status.BootEpoch {
		p.node.DataLost, p.node.isJoining = false, false
	}
	p.after(p.scheduler.DrawDuration(p.node.SyncLatency/2), func() { p.step(p.core.FinishWrite) })
	if p.disk.NeedsMaintenance() {
		p.after(p.node.SyncLatency, func() {
			if err := p.disk.Maintain(); !errors.Is(err, syscall.ENOSPC) {
				p.node.CheckError(err)
			}
		})
	}
}

func (p *process) startTask() {
	var task core.Task
	p.step(func() { task = p.core.TakeTask() })
	switch task.Kind {
	case core.TaskNone:
		return
	case core.TaskApply:
		if len(task.Entries) > 0 {
			p.disk.RecordApplied(task.RealmID, task.LastEntry)
			p.retryWhileBlocked(func() error { return p.machine.Apply(task.Entries) }, p.finishTask)
			return
		}
	case core.TaskCheckpoint:
		p.startCheckpoint()
		return
	case core.TaskCheckpointRecorded:
		p.machine.CheckpointRecorded(task.Manifest)
	case core.TaskInstall:
		p.installCanceled = false
		p.installSnapshot(task.Manifest)
		return
	}
	p.finishTask()
}

func (p *process) finishTask() {
	p.after(p.scheduler.DrawDuration(taskLatency), func() { p.step(p.core.FinishTask) })
}

// retryWhileBlocked repeats operation after ErrWouldBlock, and calls next after its success.
func (p *process) retryWhileBlocked(operation func() error, next func()) {
	if err := operation(); errors.Is(err, ErrWouldBlock) {
		p.after(retryInterval, func() { p.retryWhileBlocked(operation, next) })
	} else if errors.Is(err, core.ErrSuperseded) {
		p.step(p.core.AbortApply)
	} else if p.node.CheckError(err) {
		next()
	}
}

func (p *process) startCheckpoint() {
	var manifest []byte
	var sync func() error
	p.retryWhileBlocked(func() (err error) {
		manifest, sync, err = p.machine.Checkpoint()
		return err
	}, func() {
		p.after(p.scheduler.DrawDuration(3*p.node.SyncLatency), func() {
			p.retryWhileBlocked(sync, func() { p.step(func() { p.core.FinishCheckpoint(manifest) }) })
		})
		p.finishTask()
	})
}

func (p *process) installSnapshot(manifest []byte) {
	switch err := p.machine.Install(context.Background(), manifest); {
	case !errors.Is(err, ErrWouldBlock) && !errors.Is(err, syscall.ENOSPC):
		p.node.CheckError(err)
		p.finishTask()
	case p.installCanceled:
		p.step(p.core.AbortInstall)
	default:
		p.after(retryInterval, func() { p.installSnapshot(manifest) })
	}
}
