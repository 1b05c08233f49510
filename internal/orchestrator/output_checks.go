package orchestrator

import (
	"context"
	"maps"
	"sync"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/scheduler"
)

const (
	maxRunningOutputChecks = 256
	// maxOutputCheckResults bounds the cache of results, which is emptied when it is full.
	maxOutputCheckResults = 1 << 16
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
	if check, isStarted := c.checks[input.Instance]; isStarted && (check.state != scheduler.OutputStored || check.startPosition >= required) {
		return check.state
	}
	if c.runningCount >= maxRunningOutputChecks {
		return scheduler.OutputUnverified
	}
	if len(c.checks) >= maxOutputCheckResults {
		maps.DeleteFunc(c.checks, func(_ api.Instance, check outputCheck) bool { return check.state != scheduler.OutputUnverified })
	}
	c.checks[input.Instance] = outputCheck{startPosition: current}
	c.runningCount++
	c.group.Go(func() { c.recordResult(input.Instance, current, c.verifyOutput(ctx, input)) })
	return scheduler.OutputUnverified
}

func (c *outputChecker) recordResult(instance api.Instance, startPosition api.Position, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.runningCount--
	switch {
	case err == nil:
		c.checks[instance] = outputCheck{scheduler.OutputStored, startPosition}
	case api.CodeOf(err) == api.CodeNotFound:
		c.checks[instance] = outputCheck{scheduler.OutputLost, startPosition}
	default:
		delete(c.checks, instance) // The next poll repeats the check.
	}
}
