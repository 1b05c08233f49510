package benchmarks_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/bench"
	"github.com/kolvana/realmlog/internal/event/workload"
	"github.com/kolvana/realmlog/test/harness"
)

func writeCorpus(t *testing.T, eventCount int, lastLine string) (path string) {
	var content []byte
	random := rand.New(rand.NewPCG(1, 2))
	for index := range eventCount {
		event := workload.NewVariedEvent(random, index%20, time.Unix(int64(index), 0))
		content = fmt.Appendf(content, `{"stream":"device-%d","type":%q,"data":%s}`+"\n", index%20, event.Type, event.Data)
	}
	path = filepath.Join(t.TempDir(), "events.jsonl")
	require.NoError(t, os.WriteFile(path, append(content, lastLine...), 0o600))
	return path
}

func TestUplinkCarriesFewerBytesThanAreStored(t *testing.T) {
	t.Parallel()
	harness.AcquireFleetSlot(t)
	command := harness.StartCommand(t, "bench", "size", "--corpus", writeCorpus(t, 5000, ""), "--batch-events=100", "--rate=20", "--duration=1s")
	result := waitForResult[bench.SizeResult](t, command)
	// A UUIDv7 has 74 random bits.
	require.Greater(t, min(result.BacklogBytesPerEvent, result.LiveBytesPerEvent), 9.25)
	require.Less(t, result.BacklogBytesPerEvent, result.StoredBytesPerEvent)
	require.Greater(t, result.VerifiedEvents, uint64(3000))
}

func TestReplayRepeatsItsCorpusAndKeepsItsStreams(t *testing.T) {
	t.Parallel()
	path := writeCorpus(t, 1000, "")
	replay := runBenchmark[bench.ReplayResult](t, "replay --nodes=1 --events=2500 --stream-reads=10", "--corpus", path)
	require.EqualValues(t, 2500, replay.VerifiedEvents)
	require.EqualValues(t, 2500/20, replay.HotStream.EventCount)
}

func TestCappedCatchupRefusesToRepeatItsCorpus(t *testing.T) {
	t.Parallel()
	output := startBenchmark(t, "catchup --sites=1 --nodes=1 --hq-nodes=1 --events=1200 --link-mbit-s=2", "--corpus", writeCorpus(t, 1000, "")).WaitForExit()
	require.NotZero(t, output.ExitCode)
	require.Contains(t, output.Stderr, "200 events too short")
}

func TestUnusableCorpusIsRefused(t *testing.T) {
	t.Parallel()
	for expected, path := range map[string]string{
		"line 1001":           writeCorpus(t, 1000, "{"),
		"line 11 has no type": writeCorpus(t, 10, `{"data":1}`),
		"at least 1000":       writeCorpus(t, 10, ""),
		"has 1000 events":     writeCorpus(t, 1000, ""),
	} {
		output := harness.StartCommand(t, "bench", "size", "--corpus", path).WaitForExit()
		require.NotZero(t, output.ExitCode)
		require.Contains(t, output.Stderr, expected)
	}
}
