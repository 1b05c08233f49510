// Package background admits the work of a node that can wait, so that it does
// not delay Raft, appends and live reads. Those never pass through this package.
package background

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"
)

// MaxShare is for a node that no commit waits for. A step holds its slot for about three times
// its CPU time, so a share of 1 leaves cores idle. See journal/stragglers.md.
const MaxShare = 1.5

const (
	// costPerByte is the time of TLS, framing and the kernel for a byte that a step has received or will send.
	costPerByte = 3 * time.Nanosecond
	// paceStepBytes divides a call of Pace, so that its debt does not block other classes.
	paceStepBytes = 256 << 10
	// After stepTimeout, a step is assumed to wait for a peer or a stalled disk. It loses its slot and costs no more.
	stepTimeout = 100 * time.Millisecond
	// burstTime is how long unused time stays available. It compensates for timers that fire late.
	burstTime = 5 * time.Millisecond
)

// Scheduler runs background work in short steps. Its methods are safe for concurrent use.
//
// A step needs a slot. There are fewer slots than cores: without an idle core, Go
// polls the network only every 10 ms. A token bucket of time further limits the steps
// to a share of the slots. A step is charged for its duration including waits
// for a core and the disk, and for its bytes on the network. Waiting classes are served by
// weighted fair queueing, and the steps of one class in order of arrival.
type Scheduler struct {
	slotCount int
	// refillTimer calls dispatch when a debt has been repaid.
	refillTimer *time.Timer

	mutex sync.Mutex
	// rate is the share times slotCount.
	rate         float64
	runningCount int
	// balance is the content of the token bucket at refilledAt. No step starts while it is negative.
	balance    time.Duration
	refilledAt time.Time
	queues     [ClassCount]classQueue
	// virtualTime is that of the class that was last admitted.
	virtualTime time.Duration
}

type classQueue struct {
	// The channel of a waiter gets the time at which it has a slot.
	waiters []chan time.Time
	// virtualTime grows by the cost of each step divided by the weight of the class.
	virtualTime, totalCost time.Duration
}

// NewScheduler returns a Scheduler with a share of 1.
func NewScheduler(coreCount int) *Scheduler {
	s := &Scheduler{slotCount: max(1, coreCount*3/4), refilledAt: time.Now()}
	s.rate = float64(s.slotCount)
	s.refillTimer = time.AfterFunc(math.MaxInt64, func() { s.update(func() {}) })
	s.refillTimer.Stop()
	return s
}

// SetShare limits background work to share of the slots, from MinShare to MaxShare.
func (s *Scheduler) SetShare(share float64) {
	s.update(func() { s.rate = min(max(share, MinShare), MaxShare) * float64(s.slotCount) })
}

// Rate returns the share times SlotCount.
func (s *Scheduler) Rate() float64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.rate
}

// SlotCount returns the most steps that run at once at a share of 1.
func (s *Scheduler) SlotCount() int { return s.slotCount }

// ListCosts returns the time that each class has been charged so far.
func (s *Scheduler) ListCosts() (costs [ClassCount]time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for class := range s.queues {
		costs[class] = s.queues[class].totalCost
	}
	return costs
}

// Run waits for a slot and calls step, or returns the error of ctx. A step should take a few
// milliseconds, and returns the bytes that it has received or leaves to be sent. The caller
// must hold no lock that live work needs, and step must not call the Scheduler.
func (s *Scheduler) Run(ctx context.Context, class Class, step func() (networkBytes int, err error)) error {
	start, err := s.acquireSlot(ctx, class)
	if err != nil {
		return err
	}
	wakeDelay := time.Since(start)
	timeout := time.AfterFunc(stepTimeout, func() { s.releaseSlot(class, wakeDelay+stepTimeout, 0) })
	networkBytes, err := step()
	if timeout.Stop() {
		s.releaseSlot(class, time.Since(start), networkBytes)
	}
	return err
}

// Pace charges byteCount bytes for work that mostly waits for the network, and so should hold no slot.
func (s *Scheduler) Pace(ctx context.Context, class Class, byteCount int) (err error) {
	for ; byteCount > 0 && err == nil; byteCount -= paceStepBytes {
		err = s.Run(ctx, class, func() (int, error) { return min(byteCount, paceStepBytes), nil })
	}
	return err
}

func (s *Scheduler) acquireSlot(ctx context.Context, class Class) (admittedAt time.Time, _ error) {
	if err := ctx.Err(); err != nil {
		return admittedAt, err
	}
	queue, admitted := &s.queues[class], make(chan time.Time, 1)
	s.update(func() {
		// An idle class accumulates no credit.
		queue.virtualTime = max(queue.virtualTime, s.virtualTime)
		queue.waiters = append(queue.waiters, admitted)
	})
	select {
	case admittedAt = <-admitted:
		return admittedAt, nil
	case <-ctx.Done():
	}
	s.update(func() {
		if index := slices.Index(queue.waiters, admitted); index >= 0 {
			queue.waiters = slices.Delete(queue.waiters, index, index+1)
		} else {
			s.runningCount--
		}
	})
	return admittedAt, ctx.Err()
}

func (s *Scheduler) releaseSlot(class Class, duration time.Duration, networkBytes int) {
	networkCost := time.Duration(networkBytes) * costPerByte
	cost := duration + networkCost
	s.update(func() {
		s.runningCount--
		s.balance -= networkCost
		s.queues[class].totalCost += cost
		s.queues[class].virtualTime += cost / time.Duration(classes[class].weight)
	})
}

// update calls change under mutex, and then admits the steps that it allows.
func (s *Scheduler) update(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	s.balance += time.Duration((s.rate - float64(s.runningCount)) * float64(min(now.Sub(s.refilledAt), time.Hour)))
	s.balance = min(s.balance, time.Duration(s.rate*float64(burstTime)))
	s.refilledAt = now
	change()
	s.dispatch()
}

func (s *Scheduler) dispatch() {
	for float64(s.runningCount) < s.rate {
		queue := s.selectQueue()
		if queue == nil {
			return
		}
		if s.balance < 0 {
			s.refillTimer.Reset(time.Duration(float64(-s.balance)/s.rate) + time.Microsecond)
			return
		}
		s.runningCount++
		s.virtualTime = queue.virtualTime
		queue.waiters[0] <- s.refilledAt
		queue.waiters = slices.Delete(queue.waiters, 0, 1)
	}
}

// selectQueue returns the queue with waiters that has the least virtual time, or nil.
func (s *Scheduler) selectQueue() (selected *classQueue) {
	for class := range s.queues {
		if queue := &s.queues[class]; len(queue.waiters) > 0 && (selected == nil || queue.virtualTime < selected.virtualTime) {
			selected = queue
		}
	}
	return selected
}
