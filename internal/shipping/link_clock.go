package shipping

import (
	"sync/atomic"
	"time"

	"github.com/kolvana/realmlog/internal/shipping/link"
)

// advertisedClockInterval is the time between two readings of the realm clock on a link.
const advertisedClockInterval = 15 * time.Second

// linkClock exchanges readings of the realm clocks over one link, by which a realm confirms or contradicts a step of the other's.
type linkClock struct {
	advertised, advertisedAt time.Time
	// observedMicros is the last reading from the other end, which later advertisements repeat.
	observedMicros atomic.Int64
}

// advertiseClock returns Advertisement.Clock.
func (h *linkHandler) advertiseClock() time.Time {
	sinceAdvertised := time.Since(h.clock.advertisedAt)
	switch status := h.store.Consensus().ClockStatus(); {
	case status.SystemOffset != 0:
		h.clock.advertised, h.clock.advertisedAt = time.Time{}, time.Time{}
	case sinceAdvertised >= min(advertisedClockInterval, time.Duration(status.Age)):
		h.clock.advertised, h.clock.advertisedAt = status.Time, time.Now()
	}
	return h.clock.advertised
}

func (h *linkHandler) observeClock(carried *link.Link) {
	advertisement := carried.Advertisement()
	if advertisement == nil || advertisement.Clock.IsZero() {
		return
	}
	previousMicros := h.clock.observedMicros.Swap(advertisement.Clock.UnixMicro())
	if previousMicros != advertisement.Clock.UnixMicro() {
		h.store.Consensus().ObserveLinkedClock(carried.ID.Realm, advertisement.Clock)
	}
}
