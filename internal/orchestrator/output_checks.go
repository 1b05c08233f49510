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

	mutex sync.Mutex
	// states has scheduler.OutputUnverified for each running check.
	states       map[api.Instance]scheduler.OutputState
	runningCount int
}

func (c *outputChecker) pollCheck(ctx context.Context, input model.Input) scheduler.OutputState {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if state, isStarted := c.states[input.Instance]; isStarted || c.runningCount >= maxRunningOutputChecks {
		return state
	}
	if len(c.states) >= maxOutputCheckResults {
		maps.DeleteFunc(c.states, func(_ api.Instance, state scheduler.OutputState) bool { return state != scheduler.OutputUnverified })
	}
	c.states[input.Instance] = scheduler.OutputUnverified
	c.runningCount++
	c.group.Go(func() { c.recordResult(input.Instance, c.verifyOutput(ctx, input)) })
	return scheduler.OutputUnverified
}

func (c *outputChecker) recordResult(instance api.Instance, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.runningCount--
	switch {
	case err == nil:
		c.states[instance] = scheduler.OutputStored
	case api.CodeOf(err) == api.CodeNotFound:
		c.states[instance] = scheduler.OutputLost
	default:
		delete(c.states, instance) // The next poll repeats the check.
	}
}
