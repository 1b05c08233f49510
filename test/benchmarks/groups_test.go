package benchmarks_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/bench"
)

func TestReplayIsSharedByTheMembersOfAGroup(t *testing.T) {
	t.Parallel()
	result := runBenchmark[bench.ReplayResult](t, "replay --nodes=1 --events=60000 --streams=150 --consumers=3 --group=shared")
	require.EqualValues(t, 60_000, result.VerifiedEvents)
	require.Len(t, result.Group.Members, 3)
	for _, member := range result.Group.Members {
		require.Positive(t, member.Digest.Count)
	}
}

func TestCatchupIsFollowedByAGroup(t *testing.T) {
	t.Parallel()
	result := runBenchmark[bench.CatchupResult](t, "catchup --nodes=1 --hq-nodes=1 --consumers=2 --shard-by=origin "+smallCatchup)
	require.Positive(t, result.ReplayedSeconds)
}
