package harness

import (
	"path"
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// coresPerFleet leaves slack for the race detector, so that the suite does not starve its own fleets.
const coresPerFleet = 3

// slotHolders has the names of the running tests that hold a slot.
var slotHolders sync.Map

// AcquireFleetSlot blocks until the host has cores for one more fleet, counted
// across all test processes, and holds the slot until the test ends. Start calls
// it. A test's further fleets, and those of its subtests, share its slot.
func AcquireFleetSlot(t testing.TB) {
	t.Helper()
	for name := t.Name(); name != "." && name != "/"; name = path.Dir(name) {
		if _, isHeld := slotHolders.Load(name); isHeld {
			return
		}
	}
	directory, err := createSharedDirectory("slots")
	require.NoError(t, err)
	lock, err := acquireAnyLock(t.Context(), directory, max(runtime.GOMAXPROCS(0)/coresPerFleet, 1))
	require.NoError(t, err)
	slotHolders.Store(t.Name(), true)
	t.Cleanup(func() {
		slotHolders.Delete(t.Name())
		_ = lock.Close()
	})
}
