// Package hoststall measures the time that the host withholds from its processes, independently of the nodes under test.
// A check of response times must not attribute that time to them. The count of runnable threads
// shows neither the steal time of a virtual machine nor a stalled disk.
package hoststall

import (
	"context"
	"errors"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/kolvana/realmlog/internal/base/notify"
)

const (
	// sampleInterval is the sleep of a sample, which then appends a byte to a file and syncs it.
	sampleInterval = 100 * time.Millisecond
	// maxSampleDuration includes the time for the wake-up and the sync on a working host.
	maxSampleDuration = sampleInterval + 50*time.Millisecond
	// minHarmfulStall is the stalled time within one second that can cause an election or a timeout.
	minHarmfulStall = 500 * time.Millisecond
)

// Stall is the part of a sample beyond maxSampleDuration, or its stolen share if that is longer. Its times count from the origin of its Monitor.
type Stall struct {
	Start time.Duration `json:"start"`
	End   time.Duration `json:"end"`
}

// Stalls are in order and do not overlap.
type Stalls []Stall

// SumBetween returns the stalled time from start to end.
func (s Stalls) SumBetween(start, end time.Duration) (sum time.Duration) {
	for _, stall := range s {
		sum += max(min(stall.End, end)-max(stall.Start, start), 0)
	}
	return sum
}

// CanCauseTimeout reports whether a second between start and end had minHarmfulStall.
func (s Stalls) CanCauseTimeout(start, end time.Duration) bool {
	return slices.ContainsFunc(s, func(stall Stall) bool {
		first := max(stall.Start, start)
		return s.SumBetween(first, min(first+time.Second, end)) >= minHarmfulStall
	})
}

// ExtendTimeout returns the length of the period before end that had timeout without a stall.
func (s Stalls) ExtendTimeout(timeout, end time.Duration) time.Duration {
	for _, stall := range slices.Backward(s) {
		if stall.Start < end && stall.End > end-timeout {
			timeout += min(stall.End, end) - stall.Start
		}
	}
	return timeout
}

// Monitor samples the host until Stop. Its methods are safe for concurrent use.
type Monitor struct {
	origin  time.Time
	cancel  context.CancelFunc
	sampler sync.WaitGroup
	err     error

	mutex  sync.Mutex
	stalls Stalls
	// sampleDeadline is when the current sample becomes a stall. It is zero after Stop.
	sampleDeadline time.Time
}

// Start samples the scheduler and the file system of directory.
func Start(directory string, origin time.Time) (*Monitor, error) {
	return start(directory, origin, func() float64 { return 0 })
}

// StartWithSteal is Start for a limit of a few seconds on a call with many sequential steps.
// Steal time delays each step by too little to make a sample slow, so it is read from the kernel.
func StartWithSteal(directory string, origin time.Time) (*Monitor, error) {
	meter := &stealMeter{readTimes: readCPUTimes}
	meter.measureShare()
	return start(directory, origin, meter.measureShare)
}

func start(directory string, origin time.Time, measureStolenShare func() float64) (*Monitor, error) {
	file, err := os.CreateTemp(directory, "host-stall-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return startMonitor(file, origin, measureStolenShare), nil
}

type syncedFile interface {
	Write([]byte) (int, error)
	Sync() error
	Close() error
}

func startMonitor(file syncedFile, origin time.Time, measureStolenShare func() float64) *Monitor {
	ctx, cancel := context.WithCancel(context.Background())
	m := &Monitor{origin: origin, cancel: cancel, sampleDeadline: time.Now().Add(maxSampleDuration)}
	m.sampler.Go(func() {
		for m.err == nil && notify.Sleep(ctx, sampleInterval) == nil {
			_, err := file.Write([]byte{0})
			m.err = errors.Join(err, file.Sync())
			m.endSample(measureStolenShare(), true)
		}
		m.endSample(0, false)
		m.err = errors.Join(m.err, file.Close())
	})
	return m
}

func (m *Monitor) endSample(stolenShare float64, continues bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	excess := now.Sub(m.sampleDeadline)
	stolen := time.Duration(stolenShare * float64(excess+maxSampleDuration))
	if length := max(excess, stolen); length > 0 {
		end := now.Sub(m.origin)
		m.stalls = append(m.stalls, Stall{end - length, end})
	}
	m.sampleDeadline = time.Time{}
	if continues {
		m.sampleDeadline = now.Add(maxSampleDuration)
	}
}

func (m *Monitor) appendCurrentStall(stalls Stalls) Stalls {
	if now := time.Now(); !m.sampleDeadline.IsZero() && now.After(m.sampleDeadline) {
		return append(stalls, Stall{m.sampleDeadline.Sub(m.origin), now.Sub(m.origin)})
	}
	return stalls
}

// ListStalls includes a stall that has not ended.
func (m *Monitor) ListStalls() Stalls {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.appendCurrentStall(slices.Clone(m.stalls))
}

// Stop returns the error that has ended the sampling early, if any.
func (m *Monitor) Stop() error {
	m.cancel()
	m.sampler.Wait()
	return m.err
}
