package linkproxy

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kolvana/realmlog/internal/base/notify"
)

const (
	minSegmentBytes = 1460
	maxSegmentBytes = 256 << 10
	// segmentDuration is the transmission time of one segment on a capped link.
	// It bounds both the timing error and the rate of timer wake-ups.
	segmentDuration = 4 * time.Millisecond
)

// conditions are the settings of one direction.
type conditions struct {
	isBlackholed   bool
	bytesPerSecond float64
	delay, jitter  time.Duration
	queueCapacity  time.Duration
	mtuBytes       int
}

// linkTime is a reading of a shaper's clock.
type linkTime time.Duration

// shaper models one direction of a link as a modem: a FIFO queue that all
// connections share, a transmitter of fixed rate, and a propagation delay.
//
// It holds no bytes. It computes when each segment leaves the transmitter from
// when the previous one does, so late timers do not lower the rate. Its clock
// stops during a blackhole: segments in flight keep their order and spacing,
// and a heal causes neither loss nor a burst.
type shaper struct {
	deliveredBytes atomic.Uint64
	changed        notify.Broadcaster

	mutex      sync.Mutex
	conditions conditions
	// clockBase is the link time at configuredAt.
	clockBase    linkTime
	configuredAt time.Time
	// idleAt is when the transmitter will have sent all scheduled segments.
	idleAt linkTime
}

// schedule is the timing of one segment.
type schedule struct {
	// admission is when the segment fits in the queue; its sender blocks until then.
	admission linkTime
	arrival   linkTime
	isDelayed bool
}

func (s *shaper) setConditions(conditions conditions) {
	s.mutex.Lock()
	if !s.configuredAt.IsZero() {
		s.clockBase = s.readClockLocked()
	}
	s.conditions, s.configuredAt = conditions, time.Now()
	s.mutex.Unlock()
	s.changed.Broadcast()
}

func (s *shaper) readClockLocked() linkTime {
	if s.conditions.isBlackholed {
		return s.clockBase
	}
	return s.clockBase + linkTime(time.Since(s.configuredAt))
}

func (s *shaper) readState() (conditions, linkTime) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.conditions, s.readClockLocked()
}

func (s *shaper) computeSegmentBytes() int {
	conditions, _ := s.readState()
	if conditions.bytesPerSecond == 0 {
		return maxSegmentBytes
	}
	return min(max(int(conditions.bytesPerSecond*segmentDuration.Seconds()), minSegmentBytes, conditions.mtuBytes+1), maxSegmentBytes)
}

func (s *shaper) scheduleSegment(byteCount int) schedule {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := s.readClockLocked()
	if s.conditions.bytesPerSecond == 0 {
		s.idleAt = now
	} else {
		s.idleAt = max(s.idleAt, now) + linkTime(float64(byteCount)/s.conditions.bytesPerSecond*float64(time.Second))
	}
	arrival := s.idleAt + linkTime(s.conditions.delay+rand.N(s.conditions.jitter+1))
	return schedule{admission: s.idleAt - linkTime(s.conditions.queueCapacity), arrival: arrival, isDelayed: arrival > now}
}

// waitUntil blocks until the clock has reached deadline and a segment of byteCount bytes can pass.
func (s *shaper) waitUntil(ctx context.Context, deadline linkTime, byteCount int) error {
	for ctx.Err() == nil {
		changed := s.changed.Changed()
		conditions, now := s.readState()
		var timer <-chan time.Time
		if !conditions.isBlackholed && (conditions.mtuBytes == 0 || byteCount <= conditions.mtuBytes) {
			if now >= deadline {
				return nil
			}
			timer = time.After(time.Duration(deadline - now))
		}
		select {
		case <-timer:
		case <-changed:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// waitForTransit blocks for as long as an empty segment needs to cross the link.
func (s *shaper) waitForTransit(ctx context.Context) error {
	return s.waitUntil(ctx, s.scheduleSegment(0).arrival, 0)
}
