// Package simulation runs production protocol logic on one goroutine, with a
// simulated clock, network and disk. One seed determines the whole run.
//
// A Scheduler orders events in virtual time. A Network delays, drops and
// duplicates messages. A Node drives a consensus core, its WAL and any state
// machine as the production driver does. A Realm groups nodes, and Faults injects
// random failures into it. The tests here run consensus alone, and those of package
// system run whole nodes.
package simulation

import (
	"container/heap"
	"fmt"
	"math/rand/v2"
	"time"
)

// Scheduler runs events in order of virtual time.
type Scheduler struct {
	// Random is the only source of randomness of a run.
	Random *rand.Rand

	now        time.Duration
	events     eventHeap
	eventCount uint64
	err        error
}

// NewScheduler returns a Scheduler at time 0.
func NewScheduler(seed uint64) *Scheduler { return &Scheduler{Random: rand.New(rand.NewPCG(seed, 0))} }

// Now returns the virtual time since the start.
func (s *Scheduler) Now() time.Duration { return s.now }

// WallTime returns what a correct wall clock shows.
func (s *Scheduler) WallTime() time.Time {
	const startUnixSeconds = 1_800_000_000
	return time.Unix(startUnixSeconds, 0).Add(s.now)
}

// EventCount returns the count of events scheduled so far.
func (s *Scheduler) EventCount() uint64 { return s.eventCount }

// After schedules action. Events of equal time run in the order of scheduling.
func (s *Scheduler) After(delay time.Duration, action func()) {
	s.eventCount++
	heap.Push(&s.events, &event{time: s.now + delay, sequence: s.eventCount, action: action})
}

// Repeat calls action now, and then at random intervals with the given mean until stop is called.
func (s *Scheduler) Repeat(meanInterval time.Duration, action func()) (stop func()) {
	stopped := false
	var runOnce func()
	runOnce = func() {
		if !stopped {
			action()
			s.After(s.DrawDuration(2*meanInterval), runOnce)
		}
	}
	runOnce()
	return func() { stopped = true }
}

// RunUntil runs events until condition holds. It returns false after timeout or Failf.
func (s *Scheduler) RunUntil(timeout time.Duration, condition func() bool) bool {
	for deadline := s.now + timeout; s.err == nil; {
		if condition() {
			return true
		}
		if len(s.events) == 0 || s.events[0].time > deadline {
			s.now = deadline
			return false
		}
		next := heap.Pop(&s.events).(*event)
		s.now = next.time
		next.action()
	}
	return false
}

// RunFor runs events for duration.
func (s *Scheduler) RunFor(duration time.Duration) {
	s.RunUntil(duration, func() bool { return false })
}

// Failf records a violation, unless there is one already, and ends the run.
func (s *Scheduler) Failf(format string, arguments ...any) {
	if s.err == nil {
		s.err = fmt.Errorf("at %v: %w", s.now, fmt.Errorf(format, arguments...))
	}
}

// Err returns the first violation.
func (s *Scheduler) Err() error { return s.err }

// DrawBool returns true with the given probability.
func (s *Scheduler) DrawBool(probability float64) bool { return s.Random.Float64() < probability }

// DrawDuration returns a uniformly distributed duration in [0, limit].
func (s *Scheduler) DrawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.Random.Int64N(int64(limit) + 1))
}

// DrawItem returns a random element of items.
func DrawItem[T any](s *Scheduler, items ...T) T { return items[s.Random.IntN(len(items))] }

// DrawItems returns count different elements of items, in random order.
func DrawItems[T any](s *Scheduler, count int, items []T) (drawn []T) {
	for _, index := range s.Random.Perm(len(items))[:count] {
		drawn = append(drawn, items[index])
	}
	return drawn
}

type event struct {
	time     time.Duration
	sequence uint64
	action   func()
}

type eventHeap []*event

func (h eventHeap) Len() int      { return len(h) }
func (h eventHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *eventHeap) Push(x any)   { *h = append(*h, x.(*event)) }

func (h eventHeap) Less(i, j int) bool {
	return h[i].time < h[j].time || h[i].time == h[j].time && h[i].sequence < h[j].sequence
}

func (h *eventHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
