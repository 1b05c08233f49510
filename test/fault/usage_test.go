package fault

import (
	"context"
	"fmt"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/bench"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/test/harness"
)

const usageLogInterval = time.Minute

// groupUsage is what a group of processes consumed during an interval.
type groupUsage struct {
	processCount, maxOpenFiles int
	totalCores, maxCores       float64
	totalMiB, maxMiB           float64
}

func (g *groupUsage) addProcess(before, after bench.Usage, interval time.Duration) {
	cores, residentMiB := (after.CPUSeconds-before.CPUSeconds)/interval.Seconds(), float64(after.MaxRSSBytes)/(1<<20)
	g.processCount, g.maxOpenFiles = g.processCount+1, max(g.maxOpenFiles, after.MaxOpenFiles)
	g.totalCores, g.maxCores = g.totalCores+cores, max(g.maxCores, cores)
	g.totalMiB, g.maxMiB = g.totalMiB+residentMiB, max(g.maxMiB, residentMiB)
}

func (g *groupUsage) String() string {
	count := float64(max(g.processCount, 1))
	return fmt.Sprintf("%.1f cores (mean %.2f%%, max %.2f%%), resident mean %.0f MiB, max %.0f MiB, max %d files",
		g.totalCores, 100*g.totalCores/count, 100*g.maxCores, g.totalMiB/count, g.maxMiB, g.maxOpenFiles)
}

type fleetUsage struct{ sites, headquarters, testProcess groupUsage }

func (u *fleetUsage) String() string {
	return fmt.Sprintf("%d site nodes: %s; headquarters: %s; test process: %s", u.sites.processCount, &u.sites, &u.headquarters, &u.testProcess)
}

// mapGroupsByPID has the PID 0, which has no usage, for the nodes that are down.
func (u *fleetUsage) mapGroupsByPID(local *harness.Fleet) map[int]*groupUsage {
	groups := map[int]*groupUsage{os.Getpid(): &u.testProcess}
	for _, node := range local.Nodes() {
		group := &u.sites
		if node.Realm == fleet.HQ {
			group = &u.headquarters
		}
		groups[node.PID()] = group
	}
	return groups
}

// measureUsage leaves out the nodes that did not run for the whole interval.
func measureUsage(ctx context.Context, local *harness.Fleet, interval time.Duration) (*fleetUsage, error) {
	usage := new(fleetUsage)
	start, initial := time.Now(), map[int]bench.Usage{}
	for pid := range usage.mapGroupsByPID(local) {
		if before, err := bench.ReadProcessUsage(pid); err == nil {
			initial[pid] = before
		}
	}
	if err := notify.Sleep(ctx, interval); err != nil {
		return nil, err
	}
	elapsed := time.Since(start)
	for pid, group := range usage.mapGroupsByPID(local) {
		after, err := bench.ReadProcessUsage(pid)
		if before, found := initial[pid]; found && err == nil {
			group.addProcess(before, after, elapsed)
		}
	}
	return usage, nil
}

// measureIdleUsage waits for duration and returns the usage of its last third.
func measureIdleUsage(t testing.TB, local *harness.Fleet, duration time.Duration) *fleetUsage {
	require.NoError(t, notify.Sleep(t.Context(), duration*2/3))
	usage, err := measureUsage(t.Context(), local, duration/3)
	require.NoError(t, err)
	require.NoError(t, local.CheckCrashes())
	return usage
}

func (i *injector) startUsageLog() (stop func()) {
	ctx, cancel := context.WithCancel(i.t.Context())
	var logger sync.WaitGroup
	logger.Go(func() {
		for ctx.Err() == nil {
			if usage, err := measureUsage(ctx, i.local, usageLogInterval); err == nil {
				i.logProgress(usage.String())
			}
		}
	})
	return func() {
		cancel()
		logger.Wait()
	}
}

// BenchmarkIdleFleet measures a new fleet of the shape that the flags give, for the time in -idle.
func BenchmarkIdleFleet(b *testing.B) {
	if soakPlan.idleDuration == 0 {
		b.Skip("requires -idle")
	}
	options := harness.Options{Shape: soakPlan.Shape, NodeCores: soakPlan.nodeCores, SharesMemory: true, Executable: harness.BuildBinary(b)}
	start := time.Now()
	local := harness.Start(b, options)
	b.Logf("ready after %v", time.Since(start).Round(100*time.Millisecond))
	for b.Loop() {
		b.Log(measureIdleUsage(b, local, soakPlan.idleDuration))
	}
}
