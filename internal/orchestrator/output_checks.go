package orchestrator

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
	"github.com/kolvana/realmlog/internal/orchestrator/scheduler"
)

const (
	maxRunningOutputChecks = 256
	// maxOutputCheckResults bounds the cache of results, which is emptied when it is full.
	maxOutputCheckResults = 1 << 16
	// outputCheckTimeout bounds the checks of one query together.
	outputCheckTimeout = 2 * time.Second
)

// outputChecker implements scheduler.Environment.CheckOutput. A check calls other nodes, so it has its own goroutine.
type outputChecker struct {
	verifyOutput func(context.Context, model.Input) error
	group        sync.WaitGroup

	mutex        sync.Mutex
	checks       map[api.Instance]outputCheck
	runningCount int
}

// outputCheck has the state scheduler.OutputUnverified while it runs.
type outputCheck struct {
	state         scheduler.OutputState
	startPosition api.Position
}

func (c *outputChecker) pollCheck(ctx context.Context, input model.Input, required, current api.Position) scheduler.OutputState {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if state, isStarted := c.findCheck(input.Instance, required); isStarted {
		return state
	}
	if c.runningCount >= maxRunningOutputChecks {
		return scheduler.OutputUnverified
	}
	c.storeCheck(input.Instance, outputCheck{startPosition: current})
	c.runningCount++
	c.group.Go(func() { c.recordResult(input.Instance, current, c.verifyOutput(ctx, input)) })
	return scheduler.OutputUnverified
}

// findCheck ignores a result scheduler.OutputStored from before the position required. It requires mutex, as does storeCheck.
func (c *outputChecker) findCheck(instance api.Instance, required api.Position) (_ scheduler.OutputState, isStarted bool) {
	check, isStarted := c.checks[instance]
	if check.state == scheduler.OutputStored && check.startPosition < required {
		return scheduler.OutputUnverified, false
	}
	return check.state, isStarted
}

func (c *outputChecker) storeCheck(instance api.Instance, check outputCheck) {
	if len(c.checks) >= maxOutputCheckResults {
		maps.DeleteFunc(c.checks, func(_ api.Instance, check outputCheck) bool { return check.state != scheduler.OutputUnverified })
	}
	c.checks[instance] = check
}

func (c *outputChecker) recordResult(instance api.Instance, startPosition api.Position, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.runningCount--
	if state := classifyOutputError(err); state != scheduler.OutputUnverified {
		c.checks[instance] = outputCheck{state, startPosition}
	} else {
		delete(c.checks, instance) // The next poll repeats the check.
	}
}

// classifyOutputError converts a result of Config.VerifyOutput.
func classifyOutputError(err error) scheduler.OutputState {
	switch {
	case err == nil:
		return scheduler.OutputStored
	case api.CodeOf(err) == api.CodeNotFound:
		return scheduler.OutputLost
	}
	return scheduler.OutputUnverified
}

// awaitCheck returns the state of input as of the position required, which this node has reached, or scheduler.OutputUnverified
// at deadline. A call of a node that does not answer ignores ctx, so it continues in the background.
func (c *outputChecker) awaitCheck(ctx context.Context, input model.Input, required api.Position, deadline time.Time) scheduler.OutputState {
	c.mutex.Lock()
	state, _ := c.findCheck(input.Instance, required)
	c.mutex.Unlock()
	if state != scheduler.OutputUnverified || !time.Now().Before(deadline) {
		return state
	}
	done := make(chan scheduler.OutputState, 1)
	go func() {
		state := classifyOutputError(c.verifyOutput(ctx, input))
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if _, isStarted := c.findCheck(input.Instance, required); !isStarted && state != scheduler.OutputUnverified {
			c.storeCheck(input.Instance, outputCheck{state, required})
		}
		done <- state
	}()
	select {
	case state = <-done:
	case <-time.After(time.Until(deadline)):
	}
	return state
}

// checkInheritedOutput returns the state of the output of instance, a record of the partition name.
// Only one that an earlier history of the local realm has written is checked, because a restore or a promotion can keep just its record.
func (q *query) checkInheritedOutput(name string, instance model.PartitionHead) (scheduler.OutputState, error) {
	if q.config.VerifyOutput == nil || !instance.Output.IsChunked() || partition.Realm(name) != q.config.Realm {
		return scheduler.OutputStored, nil
	}
	start, err := q.reader.ReadStart(name, instance)
	required, isInherited := q.reader.FindHistoryAfter(q.config.Realm, start.Position)
	if err != nil || !isInherited {
		return scheduler.OutputStored, err
	}
	if q.outputCheckDeadline.IsZero() {
		q.outputCheckDeadline = time.Now().Add(outputCheckTimeout)
	}
	input := model.Input{Instance: api.Instance{Partition: name, RunID: instance.RunID}, Output: instance.Output}
	return q.outputChecker.awaitCheck(q.ctx, input, required, q.outputCheckDeadline), nil
}
