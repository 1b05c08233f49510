package traffic

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"time"

	"github.com/kolvana/realmlog/internal/base/notify"
)

const (
	cpuSampleInterval = 100 * time.Millisecond
	// cpuSamplesPerWindow covers less than an election timeout.
	cpuSamplesPerWindow = 5
)

// recordCPUShortages adds each window in which the host had, on average, more runnable threads than cores.
// It is the only user of manifest.CPUShortages until ctx ends.
func (s *Session) recordCPUShortages(ctx context.Context) {
	if s.extended.OperationsPerSecond > 0 {
		// Each node starts by hashing the passwords, which can outlast a client's timeout for a connection.
		s.manifest.CPUShortages = append(s.manifest.CPUShortages, 0)
	}
	for ctx.Err() == nil {
		start, threadCount := s.Elapsed(), 0
		for range cpuSamplesPerWindow {
			threadCount += countRunnableThreads()
			_ = notify.Sleep(ctx, cpuSampleInterval)
		}
		if threadCount > cpuSamplesPerWindow*runtime.NumCPU() {
			s.manifest.CPUShortages = append(s.manifest.CPUShortages, start)
		}
	}
}

// countRunnableThreads returns 0 if /proc/loadavg is unreadable.
func countRunnableThreads() (threadCount int) {
	content, _ := os.ReadFile("/proc/loadavg")
	var average float64
	_, _ = fmt.Sscanf(string(content), "%f %f %f %d/", &average, &average, &average, &threadCount)
	return threadCount
}
