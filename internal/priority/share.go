package priority

import (
	"sync"
	"time"
)

const (
	// burstBytes may precede the ordered log. They hold several 100 kB of typical events.
	burstBytes = 128 << 10
	// minBytesPerSecond applies while the ordered log is slower than that, as when the receiver cannot write the mirror.
	minBytesPerSecond = 4 << 10
)

// Share limits the priority transfers of a link to half of it without measuring the bandwidth:
// each byte of the ordered log allows one byte, and up to burstBytes can be saved.
// The zero value allows that burst. It is safe for concurrent use.
type Share struct {
	mutex        sync.Mutex
	allowedBytes float64
	logBytes     uint64
	updatedAt    time.Time
}

// TryTake reports whether a transfer may write byteCount bytes, at most burstBytes, now that the log transfers have sent logBytes in total.
func (s *Share) TryTake(now time.Time, logBytes uint64, byteCount int) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	logBytes = max(logBytes, s.logBytes)
	earnedBytes := max(float64(logBytes-s.logBytes), minBytesPerSecond*now.Sub(s.updatedAt).Seconds())
	s.allowedBytes = min(s.allowedBytes+earnedBytes, burstBytes)
	s.logBytes = logBytes
	s.updatedAt = now
	if s.allowedBytes < float64(byteCount) {
		return false
	}
	s.allowedBytes -= float64(byteCount)
	return true
}
