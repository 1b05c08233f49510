package jobspec

import (
	"time"

	"github.com/kolvana/realmlog/internal/orchestrator/timezone"
)

// localClock converts between instants and the wall clock readings of a zone, which are expressed in UTC.
type localClock struct{ location *time.Location }

// stripOffset returns the wall clock reading of local in its own zone.
func stripOffset(local time.Time) time.Time {
	return localClock{local.Location()}.readWallClock(local)
}

// attachOffset returns a time that reads wallClock, and has the offset that applies at instant.
func (c localClock) attachOffset(wallClock, instant time.Time) time.Time {
	offset := c.readOffset(instant)
	return wallClock.Add(-offset).In(time.FixedZone("", int(offset/time.Second)))
}

func (c localClock) readOffset(instant time.Time) time.Duration {
	return timezone.ReadOffset(c.location, instant)
}

func (c localClock) readWallClock(instant time.Time) time.Time {
	return instant.UTC().Add(c.readOffset(instant))
}

// listNearbyOffsets returns the offsets from UTC that apply within a day of instant, in time order.
func (c localClock) listNearbyOffsets(instant time.Time) []time.Duration {
	earlier, later := c.readOffset(instant.Add(-24*time.Hour)), c.readOffset(instant.Add(24*time.Hour))
	if earlier == later {
		return []time.Duration{earlier}
	}
	return []time.Duration{earlier, later}
}

// listInstants returns the zero, one or two instants at which the local clock reads wallClock, in time order.
func (c localClock) listInstants(wallClock time.Time) []time.Time {
	var instants []time.Time
	for _, offset := range c.listNearbyOffsets(wallClock) {
		if instant := wallClock.Add(-offset); c.readOffset(instant) == offset {
			instants = append(instants, instant)
		}
	}
	return instants
}

// resolveWallClock returns the one instant that stands for wallClock.
func (c localClock) resolveWallClock(wallClock time.Time) time.Time {
	if instants := c.listInstants(wallClock); len(instants) > 0 {
		return instants[0]
	}
	return wallClock.Add(-c.listNearbyOffsets(wallClock)[0])
}
