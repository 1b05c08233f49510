// Package timeslice keeps long computations from delaying the threads of live requests.
package timeslice

import (
	"sync/atomic"
	"time"
)

const (
	// A yield that lasts longer than maxYieldTime gave the core to another long
	// computation. Yields are then skipped for backoffFactor times its duration, or
	// the caller would get a few hundred microseconds for each time slice of the other.
	maxYieldTime  = time.Millisecond
	backoffFactor = 8
	maxBackoff    = time.Second
)

var (
	startTime      = time.Now()
	processBackoff backoff
)

// Yield lets the threads that wait for the caller's core run. Bulk work calls it
// every few hundred microseconds, and never under a lock that live work needs.
//
// Linux often queues a woken thread behind a running one although other cores are
// idle, and then lets the running one finish its time slice of up to 6 ms. An append
// is a chain of about ten such wakeups. See journal/catch-up-interference.md.
func Yield() {
	if start := time.Since(startTime); processBackoff.allowsYield(start) {
		yieldThread()
		processBackoff.recordYield(start, time.Since(startTime))
	}
}

// backoff holds the time until which yields are skipped.
type backoff struct{ until atomic.Int64 }

func (b *backoff) allowsYield(now time.Duration) bool { return int64(now) >= b.until.Load() }

func (b *backoff) recordYield(start, end time.Duration) {
	if end-start > maxYieldTime {
		b.until.Store(int64(end + min(backoffFactor*(end-start), maxBackoff)))
	}
}
