package histogram

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestQuantilesAndCountsAreWithinOneBucket(t *testing.T) {
	var latencies Latencies
	require.Zero(t, latencies.FindQuantile(0.95))
	for index := range time.Duration(1000) {
		latencies.Record(index * 100 * time.Microsecond)
	}
	require.InEpsilon(t, 95*time.Millisecond, latencies.FindQuantile(0.95), 0.1)
	require.InEpsilon(t, 500, latencies.CountAtLeast(50*time.Millisecond), 0.1)
}

func TestDifferenceSurvivesOverflowAndExtremeSamples(t *testing.T) {
	earlier := Latencies{math.MaxUint32}
	latencies := earlier
	latencies.Record(-time.Hour)
	latencies.Record(math.MaxInt64)
	latencies.Subtract(&earlier)
	require.Equal(t, 2, latencies.CountSamples())
	require.Equal(t, 1, latencies.CountAtLeast(time.Second))
}
