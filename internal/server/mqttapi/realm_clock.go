package mqttapi

import (
	"sync"
	"time"
)

// maxClockSampleAge spares most deliveries a read of the node's status.
const maxClockSampleAge = 100 * time.Millisecond

// clockSample is a reading of the realm clock. Only the monotonic part of takenAt is used.
type clockSample struct {
	mutex              sync.Mutex
	realmTime, takenAt time.Time
}

// readRealmTime returns the clock of the commit times, which a wrong system clock of this node does not move.
// Without a reading it returns the zero time, at which no message has expired.
func (s *server) readRealmTime() time.Time {
	sample := &s.clockSample
	sample.mutex.Lock()
	defer sample.mutex.Unlock()
	if sample.realmTime.IsZero() || time.Since(sample.takenAt) > maxClockSampleAge {
		status, err := s.Backend.BriefStatus(s.lifetime)
		if err != nil {
			return time.Time{}
		}
		sample.realmTime, sample.takenAt = status.Clock.Time, time.Now()
	}
	return sample.realmTime.Add(time.Since(sample.takenAt))
}
