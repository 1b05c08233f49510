package mirroring

import (
	"container/list"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kolvana/realmlog/internal/shipping/replica"
)

// writeStallTimeout is how long a write or a sync may take on a working disk.
const writeStallTimeout = 5 * time.Second

// diskHealth tracks the running and the failed writes to mirrors. An idle mirror has no entry.
type diskHealth struct {
	mutex sync.Mutex
	// writeStarts has the time.Time of each running write or sync, oldest first.
	writeStarts list.List
	// errorTimes has, by origin, when an attempt last failed because of the local disk.
	errorTimes map[string]time.Time
}

// startWrite returns the argument of finishWrite.
func (d *diskHealth) startWrite() *list.Element {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.writeStarts.PushBack(time.Now())
}

func (d *diskHealth) finishWrite(write *list.Element) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.writeStarts.Remove(write)
}

func (d *diskHealth) recordError(origin string, now time.Time) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.errorTimes == nil {
		d.errorTimes = map[string]time.Time{}
	}
	d.errorTimes[origin] = now
}

// HasStalledWrite reports whether a write to a mirror hangs. Nothing else shows that in a realm that commits only watermarks.
func (s *Set) HasStalledWrite(now time.Time) bool {
	s.disk.mutex.Lock()
	defer s.disk.mutex.Unlock()
	oldest := s.disk.writeStarts.Front()
	return oldest != nil && now.Sub(oldest.Value.(time.Time)) >= writeStallTimeout
}

// ListUnwritableOrigins returns the mirrors that the local disk has just failed to extend, for another reason than a lack of space.
func (s *Set) ListUnwritableOrigins(now time.Time) []string {
	s.disk.mutex.Lock()
	defer s.disk.mutex.Unlock()
	maps.DeleteFunc(s.disk.errorTimes, func(_ string, errorTime time.Time) bool { return now.Sub(errorTime) >= replica.MaxRetryDelay })
	return slices.Sorted(maps.Keys(s.disk.errorTimes))
}
