package benchmarks_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/bench"
)

func TestOverloadCountsTimeoutsAndVerifiesEveryAppend(t *testing.T) {
	t.Parallel()
	result := runBenchmark[bench.OverloadResult](t,
		"overload --nodes=3 --clients=5 --streams=20000 --concurrency=5 --sync-delay=20ms --baseline=2s --stall=1s --duration=1s --runs=2")
	require.Positive(t, result.CapacityPerSecond)
	require.Greater(t, float64(result.VerifiedEvents), 6*result.CapacityPerSecond)
	require.Zero(t, result.LostLeases)
}

func TestAppendUsesAllNodesThroughTheKurrentDBProtocol(t *testing.T) {
	t.Parallel()
	result := runBenchmark[bench.AppendResult](t, "append --nodes=3 --interface=kurrentdb --tls --clients=3 --concurrency=3 --warmup=0 --duration=1s")
	require.Positive(t, result.VerifiedEvents)
}
