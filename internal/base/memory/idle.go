package memory

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/kolvana/realmlog/internal/base/notify"
)

const (
	// A process is idle if it allocates at most maxIdleAllocatedBytes in one idleCheckInterval.
	idleCheckInterval     = 30 * time.Second
	maxIdleAllocatedBytes = 4 << 20
	// releasesPerBurst lasts until pools have emptied and the last checkpoint has freed the Raft log.
	releasesPerBurst = 3
)

// ReleaseWhenIdle calls clearCaches and returns unused memory to the operating system whenever the
// process has become idle, until ctx is done. The runtime alone would take several minutes and keep the caches.
func ReleaseWhenIdle(ctx context.Context, clearCaches func()) {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	var previousBytes uint64
	for dueCount := 0; notify.SleepUntilTick(ctx, idleCheckInterval) == nil; previousBytes = samples[0].Value.Uint64() {
		if metrics.Read(samples); samples[0].Value.Uint64()-previousBytes > maxIdleAllocatedBytes {
			dueCount = releasesPerBurst
		} else if dueCount > 0 {
			dueCount--
			clearCaches()
			debug.FreeOSMemory()
		}
	}
}
