package store

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/consensus/realmclock"
)

// linkedClocks has, by realm, how far a linked realm's clock is ahead of those of the nodes to restore.
type linkedClocks struct {
	mutex   sync.Mutex
	offsets map[string]time.Duration
}

func (c *linkedClocks) observeClock(realm string, offset time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.offsets[realm] = offset
}

// checkClocks refuses a restore if linked realms contradict the clocks of the nodes, unless more confirm them.
// One clock against another is undecidable, and commit times cannot be corrected, so the operator decides.
func (c *linkedClocks) checkClocks() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	contradicting := slices.DeleteFunc(slices.Sorted(maps.Keys(c.offsets)), func(realm string) bool { return !realmclock.IsContradiction(c.offsets[realm]) })
	if len(contradicting) == 0 || 2*len(contradicting) < len(c.offsets) {
		return nil
	}
	return NewClockError(contradicting[0], c.offsets[contradicting[0]])
}

// NewClockError refuses a restore because the clock of realm is offset ahead of those of the nodes.
func NewClockError(realm string, offset time.Duration) error {
	direction := "ahead of"
	if offset < 0 {
		direction = "behind"
	}
	return api.Errorf(api.CodeFailedPrecondition, "the clock of realm %q is %v %s the clocks of the nodes to restore; "+
		"correct the wrong one, or pass --accept-clock if those of the nodes are right", realm, offset.Abs().Round(time.Second), direction)
}
