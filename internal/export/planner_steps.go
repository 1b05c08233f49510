package export

import (
	"sync/atomic"

	"github.com/kolvana/realmlog/internal/base/notify"
)

// step is a part of a plan whose reads can wait for a peer or the archive. A plan never waits for one: a later plan
// uses its result. Each mirror and each subscriber has at most one step, and only after a change that concerns it.
type step[Result any] struct {
	// The other fields belong to the step until hasEnded is true.
	hasEnded atomic.Bool
	result   Result
	err      error
}

// isReady reports whether s exists and has ended.
func (s *step[Result]) isReady() bool { return s != nil && s.hasEnded.Load() }

// EnableBackgroundSteps makes Plan pass its steps to startTask, which must run its argument on another goroutine.
// The result is signaled when a further Plan is due.
func (p *Planner) EnableBackgroundSteps(startTask func(func())) <-chan struct{} {
	p.startTask = startTask
	p.stepEnded = make(chan struct{}, 1)
	return p.stepEnded
}

// startStep calls run, whose result isUrgent says whether the next plan has anything to append.
func startStep[Result any](p *Planner, run func(*Result) (isUrgent bool, _ error)) *step[Result] {
	started := new(step[Result])
	p.stepCount++
	p.startTask(func() {
		isUrgent, err := run(&started.result)
		started.err = err
		started.hasEnded.Store(true)
		if isUrgent {
			notify.Signal(p.stepEnded)
		}
	})
	return started
}

// CountSteps returns how often the planner has searched a mirror or examined a subscriber.
func (p *Planner) CountSteps() int { return p.stepCount }
