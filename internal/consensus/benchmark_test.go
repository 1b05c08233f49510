package consensus_test

import (
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/consensus"
)

const benchmarkCommandBytes = 330

func measureCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// benchmarkRoles calls propose, which must commit b.N commands, on the leader
// and on a follower of five nodes with real disks in this process.
func benchmarkRoles(b *testing.B, propose func(*testing.B, *testNode)) {
	for _, role := range []string{"leader", "follower"} {
		b.Run(role, func(b *testing.B) {
			realm := bootstrapTestRealm(b, 5, func(config *consensus.Config) { config.FS, config.Directory = &vfs.OS{}, b.TempDir() })
			node := realm.waitForLeader(b)
			if role == "follower" {
				node = realm.excludeNode(node)[0]
			}
			startCPU := measureCPUTime(b)
			b.ResetTimer()
			propose(b, node)
			b.StopTimer()
			require.EqualValues(b, b.N, realm.requireEqualDigests(b).count)
			b.ReportMetric(float64(measureCPUTime(b)-startCPU)/float64(b.N*len(realm)), "cpu-ns/command/node")
			b.ReportMetric(float64(b.N)/float64(node.Status().CommitIndex), "commands/entry")
		})
	}
}

func BenchmarkThroughput(b *testing.B) {
	const inFlightCount = 4096
	benchmarkRoles(b, func(b *testing.B, node *testNode) {
		slots := make(chan struct{}, inFlightCount)
		shared := &proposal{command: make([]byte, benchmarkCommandBytes), done: func(error) { <-slots }}
		for index := range b.N + inFlightCount {
			slots <- (struct{}{})
			if index < b.N {
				node.Propose(shared)
			}
		}
		b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "commands/s")
	})
}

// BenchmarkLatencyAtSiteRate is open loop. It times from Propose, so the wake-up error of the generator's timer is excluded.
func BenchmarkLatencyAtSiteRate(b *testing.B) {
	const meanInterval = time.Second / 750
	benchmarkRoles(b, func(b *testing.B, node *testNode) {
		latencies, command, scheduled := make([]time.Duration, b.N), make([]byte, benchmarkCommandBytes), time.Now()
		var pending sync.WaitGroup
		for index := range b.N {
			scheduled = scheduled.Add(time.Duration(rand.ExpFloat64() * float64(meanInterval)))
			time.Sleep(time.Until(scheduled))
			pending.Add(1)
			start := time.Now()
			node.Propose(&proposal{command: command, done: func(error) {
				latencies[index] = time.Since(start)
				pending.Done()
			}})
		}
		pending.Wait()
		slices.Sort(latencies)
		b.ReportMetric(float64(latencies[b.N/2].Microseconds()), "p50-us")
		b.ReportMetric(float64(latencies[b.N*99/100].Microseconds()), "p99-us")
	})
}

func BenchmarkIdleSecond(b *testing.B) {
	realm := bootstrapTestRealm(b, 5, nil)
	startCPU := measureCPUTime(b)
	for b.Loop() {
		time.Sleep(time.Second)
	}
	b.ReportMetric(100*(measureCPUTime(b)-startCPU).Seconds()/b.Elapsed().Seconds()/float64(len(realm)), "cpu-percent/node")
}
