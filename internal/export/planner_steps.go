package export

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
)

// The reads for one subscriber can wait for the archive. A step that exceeds its timeout therefore
// continues in the background while the other subscribers are served, and a later plan uses its result.

const (
	// After its first late step, a plan waits repeatedStepTimeout for each.
	stepTimeout         = 100 * time.Millisecond
	repeatedStepTimeout = 20 * time.Millisecond
	// maxLateSteps bounds the concurrent reads. At that count, a plan waits for its steps without a timeout.
	maxLateSteps = 64
)

type backgroundSteps struct {
	startTask     func(func())
	lateStepCount atomic.Int64
	lateStepEnded chan struct{}
}

// subscriberStep is one call of plan.planNextSelection, on a copy of the subscriber's state.
type subscriberStep struct {
	// The remaining fields belong to the step until done is closed.
	done   chan struct{}
	state  subscriberState
	next   *selection
	grants map[string]api.NewEvent
	err    error
}

// EnableBackgroundSteps keeps the slow reads for one subscriber from delaying a plan. The function startTask
// must run its argument on another goroutine. The result is signaled when a further Plan is due.
func (p *Planner) EnableBackgroundSteps(startTask func(func())) <-chan struct{} {
	p.background = &backgroundSteps{startTask: startTask, lateStepEnded: make(chan struct{}, 1)}
	return p.background.lateStepEnded
}

// advanceSubscriber adds the subscriber's next selection, if one is due and its step has ended. A changed scope does not wait for the step.
func (p *plan) advanceSubscriber(state *subscriberState) error {
	p.updateScope(state)
	isAdded, err := p.collectStep(state)
	if !isAdded && state.step == nil {
		p.startStep(state)
		var stepErr error
		isAdded, stepErr = p.collectStep(state)
		err = errors.Join(err, stepErr)
	}
	if current := state.current; !isAdded && !current.equals(&state.scope) {
		p.addSelection(state, current.version, &selection{scope: state.scope, Examined: current.Examined, Backfill: current.planBackfill(&state.scope, nil)}, nil)
	}
	return err
}

// startStep sets state.step, and returns once that has ended or is late.
func (p *plan) startStep(state *subscriberState) {
	step, background := &subscriberStep{done: make(chan struct{}), state: *state}, p.background
	state.step = step
	runStep := func() {
		defer close(step.done)
		step.next, step.grants, step.err = p.planNextSelection(&step.state)
	}
	if background == nil || background.lateStepCount.Load() >= maxLateSteps {
		runStep()
		return
	}
	timeout := stepTimeout
	if p.hasLateStep {
		timeout = repeatedStepTimeout
	}
	background.startTask(runStep)
	select {
	case <-step.done:
	case <-time.After(timeout):
		p.hasLateStep = true
		background.lateStepCount.Add(1)
		background.startTask(func() {
			<-step.done
			background.lateStepCount.Add(-1)
			notify.Signal(background.lateStepEnded)
		})
	}
}

// collectStep clears state.step if that has ended. It adds the step's selection unless the last selection or the policy has changed since its start.
func (p *plan) collectStep(state *subscriberState) (isAdded bool, _ error) {
	step := state.step
	if step == nil {
		return false, nil
	}
	select {
	case <-step.done:
	default:
		return false, nil
	}
	isAdded = step.next != nil && step.state.current.version == state.current.version && step.state.policyVersion == state.policyVersion
	step.state.current, step.state.scope, step.state.policyVersion = state.current, state.scope, state.policyVersion
	*state = step.state
	if isAdded {
		p.addSelection(state, state.current.version, step.next, step.grants)
	}
	return isAdded, step.err
}
