package mux

import (
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	// throttleBurstTime is the sending time that a bandwidth cap lets pass at once.
	throttleBurstTime = 20 * time.Millisecond
	minThrottleBurst  = 1024
)

// SendLimit is a bandwidth cap that can change while a Session uses it. The zero value is no cap.
type SendLimit struct{ limiter atomic.Pointer[rate.Limiter] }

// Set replaces the cap; 0 removes it.
func (l *SendLimit) Set(bytesPerSecond float64) {
	if bytesPerSecond <= 0 {
		l.limiter.Store(nil)
	} else if current := l.limiter.Load(); current == nil || current.Limit() != rate.Limit(bytesPerSecond) {
		burst := max(minThrottleBurst, int(min(bytesPerSecond*throttleBurstTime.Seconds(), 1<<30)))
		l.limiter.Store(rate.NewLimiter(rate.Limit(bytesPerSecond), burst))
	}
}
