package benchmarks_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/bench"
	"github.com/kolvana/realmlog/test/harness"
)

func TestReplayOfWhatACatchupHasLeftIsVerifiedByItsDigests(t *testing.T) {
	t.Parallel()
	port := harness.ReservePorts(t, 4)
	common := fmt.Sprintf(" --hq-hosts=127.0.0.1 --hq-base-port=%d --nodes=1 --sites=2 --events=20000 --consumers=1 --warmup=0 --baseline=200ms --steady-state=0", port)
	startBenchmark(t, "catchup hq-node --node-number=1"+common)
	catchup := runBenchmark[bench.CatchupResult](t, "catchup"+common)
	require.Positive(t, catchup.ReplayedSeconds)
	require.GreaterOrEqual(t, catchup.Digests[""].Count, uint64(40_000))
	for prefix, digest := range catchup.Digests {
		command := fmt.Sprintf("replay --endpoint=127.0.0.1:%d --reuse-buffers --rate=100 --baseline=200ms --stream-prefix=%s --stored-digest=", port, prefix)
		result := runBenchmark[bench.ReplayResult](t, command+digest.String())
		require.Positive(t, result.VerifiedEvents)
		require.Positive(t, result.LiveBefore.Count)
		digest.Sum++
		require.Contains(t, startBenchmark(t, command+digest.String()).WaitForExit().Stderr, "wrong answer")
	}
}
