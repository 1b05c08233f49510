package worker

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// stallTimeoutLeases is how many lease timeouts the file operations of a run may take without progress.
const stallTimeoutLeases = 4

var errStepAbandoned = errors.New("the run no longer waits for this file operation")

// fileWatchdog runs the file operations of one run. Nothing interrupts a system call
// on a stalled disk, so it leaves such a step behind, and the run can end.
type fileWatchdog struct {
	stallTimeout time.Duration
	stallTimer   *time.Timer
	isAbandoned  atomic.Bool
	// stepMutex makes the deletion of the run's directory wait for an abandoned step.
	stepMutex sync.Mutex
}

func newFileWatchdog(stallTimeout time.Duration) *fileWatchdog {
	return &fileWatchdog{stallTimeout: stallTimeout, stallTimer: time.NewTimer(stallTimeout)}
}

// runStep returns an error if ctx is done or step stalls. The caller must then not read what step writes.
func (d *fileWatchdog) runStep(ctx context.Context, step func()) (err error) {
	done := make(chan struct{})
	d.recordProgress()
	go func() {
		defer close(done)
		d.stepMutex.Lock()
		defer d.stepMutex.Unlock()
		step()
	}()
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		err = context.Cause(ctx)
	case <-d.stallTimer.C:
		err = fmt.Errorf("a file operation of the worker made no progress for %s; check its --work-dir, its --output-dir and the job's program", d.stallTimeout)
	}
	d.isAbandoned.Store(true)
	return err
}

func (d *fileWatchdog) recordProgress() { d.stallTimer.Reset(d.stallTimeout) }

// Write records the progress of a copy, and ends the copy of an abandoned step.
func (d *fileWatchdog) Write(data []byte) (int, error) {
	if d.isAbandoned.Load() {
		return 0, errStepAbandoned
	}
	d.recordProgress()
	return len(data), nil
}

// wrapReader returns a reader whose wait for the store is no stall.
func (d *fileWatchdog) wrapReader(reader model.Reader) model.Reader {
	return func(request api.ReadStreamRequest) (page api.StreamPage, err error) {
		err = d.callStore(func() (err error) {
			page, err = reader(request)
			return err
		})
		return page, err
	}
}

// callStore does not count the duration of call as a stall.
func (d *fileWatchdog) callStore(call func() error) error {
	if d.isAbandoned.Load() {
		return errStepAbandoned
	}
	d.stallTimer.Stop()
	defer d.recordProgress()
	return call()
}
