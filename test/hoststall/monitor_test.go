package hoststall

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

// slowFile takes the next of syncDurations for each sync, and then no time.
type slowFile struct {
	bytes.Buffer
	syncDurations []time.Duration
}

func (f *slowFile) Sync() error {
	if len(f.syncDurations) > 0 {
		time.Sleep(f.syncDurations[0])
		f.syncDurations = f.syncDurations[1:]
	}
	return nil
}

func (*slowFile) Close() error { return nil }

func TestOnlyTheExcessOfASlowSampleIsAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The second sample starts after 150 ms, and is a stall from 300 ms to 3,250 ms.
		m := startMonitor(&slowFile{syncDurations: []time.Duration{50 * time.Millisecond, 3 * time.Second}}, time.Now(), func() float64 { return 0 })
		time.Sleep(time.Second)
		require.Equal(t, 700*time.Millisecond, m.ListStalls().SumBetween(0, time.Hour), "the stall has not ended")
		time.Sleep(time.Minute)
		require.NoError(t, m.Stop())
		time.Sleep(time.Minute)
		stalls := m.ListStalls()
		require.Equal(t, 2950*time.Millisecond, stalls.SumBetween(0, time.Hour))
		require.Equal(t, time.Second, stalls.SumBetween(time.Second, 2*time.Second))
		require.Zero(t, stalls.SumBetween(4*time.Second, time.Hour))
	})
}

func TestTimeoutIsExtendedOnlyByTheStallsThatItReaches(t *testing.T) {
	stalls := Stalls{{0, 1}, {10, 12}, {14, 19}}
	for end, expected := range map[time.Duration]time.Duration{9: 4, 15: 7, 20: 11, 22: 9, 23: 4} {
		require.Equal(t, expected, stalls.ExtendTimeout(4, end), "end %d", end)
	}
}

func TestStolenShareOfASampleIsAStall(t *testing.T) {
	for name, test := range map[string]struct {
		increase procfs.CPUStat
		expected time.Duration
	}{
		"busy without steal": {procfs.CPUStat{User: 32}, 0},
		"little steal":       {procfs.CPUStat{User: 1, Steal: 3, Idle: 28}, 0},
		"much steal":         {procfs.CPUStat{User: 4, System: 2, Steal: 16, Idle: 10}, 500 * time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			times := procfs.CPUStat{Idle: 1}
			meter := &stealMeter{previous: times, readTimes: func() procfs.CPUStat {
				times.User += test.increase.User
				times.System += test.increase.System
				times.Steal += test.increase.Steal
				times.Idle += test.increase.Idle
				return times
			}}
			m := startMonitor(&slowFile{}, time.Now(), meter.measureShare)
			time.Sleep(time.Second + sampleInterval/2)
			require.NoError(t, m.Stop())
			require.Equal(t, test.expected, m.ListStalls().SumBetween(0, time.Hour), name)
		})
	}
}
