package transfer

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type linkSettings struct {
	megabitsPerSecond int64
	roundTrip, jitter time.Duration
}

// delayLine delivers values in order, each at or after its time.
type delayLine []delayedValue

type delayedValue struct {
	deliveryTime time.Time
	value        int64
}

func (d *delayLine) deliverDue(now time.Time, consume func(int64)) {
	for ; len(*d) > 0 && !(*d)[0].deliveryTime.After(now); *d = (*d)[1:] {
		consume((*d)[0].value)
	}
}

// simulatedLink connects a window to a sender with an unlimited backlog, through an unlimited modem buffer.
type simulatedLink struct {
	window                        window
	now                           time.Time
	credits, packets              delayLine
	creditBytes, transmittedBytes int64
	// A lost packet arrives one round trip later, and holds back those behind it.
	lossPercent int
	lostCount   uint32
}

// runFor advances in steps of 1 ms, and returns the utilization and the longest queueing delay.
func (l *simulatedLink) runFor(duration time.Duration, settings linkSettings) (utilization float64, maxQueueDelay time.Duration) {
	random, bytesPerStep, startBytes := rand.New(rand.NewPCG(1, 2)), settings.megabitsPerSecond*125, l.transmittedBytes
	for range duration.Milliseconds() {
		l.now = l.now.Add(time.Millisecond)
		l.window.recordOutOfOrder(l.lostCount)
		l.packets.deliverDue(l.now, func(byteCount int64) { l.window.recordArrival(l.now, int(byteCount)) })
		if total, isDue := l.window.grantCredit(l.now); isDue {
			l.credits = append(l.credits, delayedValue{l.now.Add(settings.roundTrip / 2), total})
		}
		l.credits.deliverDue(l.now, func(total int64) { l.creditBytes = total })
		if queuedBytes := l.creditBytes - l.transmittedBytes; queuedBytes > 0 {
			delay := settings.roundTrip/2 + time.Duration(random.Int64N(int64(settings.jitter)+1))
			for l.lossPercent > 0 && random.IntN(100) < l.lossPercent {
				delay += settings.roundTrip
				l.lostCount++
			}
			l.packets = append(l.packets, delayedValue{l.now.Add(delay), min(queuedBytes, bytesPerStep)})
			l.transmittedBytes += min(queuedBytes, bytesPerStep)
			maxQueueDelay = max(maxQueueDelay, time.Duration(queuedBytes/bytesPerStep)*time.Millisecond)
		}
	}
	return float64(l.transmittedBytes-startBytes) / float64(bytesPerStep*duration.Milliseconds()), maxQueueDelay
}

func (l *simulatedLink) requireSteadyState(t *testing.T, settings linkSettings) {
	utilization, maxQueueDelay := l.runFor(100*settings.roundTrip, settings)
	t.Logf("utilization %.3f, queueing delay %v", utilization, maxQueueDelay)
	require.Greater(t, utilization, 0.97)
	require.LessOrEqual(t, maxQueueDelay, settings.roundTrip+settings.jitter)
}

var uplinks = []linkSettings{
	{2, 600 * time.Millisecond, 0},
	{2, 50 * time.Millisecond, 0},
	{50, 100 * time.Millisecond, 0},
	{50, 600 * time.Millisecond, 0},
	{10, 200 * time.Millisecond, 50 * time.Millisecond},
}

func TestWindowFillsTheLinkWithAShortQueue(t *testing.T) {
	for _, settings := range uplinks {
		t.Run(fmt.Sprint(settings.megabitsPerSecond, " Mbit ", settings.roundTrip), func(t *testing.T) {
			link := simulatedLink{window: newWindow(0, 0)}
			utilization, maxQueueDelay := link.runFor(40*settings.roundTrip, settings)
			t.Logf("ramp: idle for %.1f round trips, queueing delay %v", 40*(1-utilization), maxQueueDelay)
			require.Greater(t, utilization, 0.9)
			link.requireSteadyState(t, settings)
			utilization, maxQueueDelay = link.runFor(1000*settings.roundTrip, settings)
			t.Logf("with calibrations: utilization %.3f, queueing delay %v", utilization, maxQueueDelay)
			require.Greater(t, utilization, 0.97)
			require.LessOrEqual(t, maxQueueDelay, 2*settings.roundTrip)
		})
	}
}

func TestWindowOfABusyHostCoversItsOwnDelays(t *testing.T) {
	measureUtilization := func(isHostBusy bool) float64 {
		link, settings := simulatedLink{window: newWindow(0, 0)}, linkSettings{50, 50 * time.Millisecond, 0}
		link.window.isHostBusy = isHostBusy
		var sum float64
		// The host is prompt for a moment in each second, which keeps the base round trip low.
		for range 30 {
			link.runFor(200*time.Millisecond, settings)
			utilization, _ := link.runFor(800*time.Millisecond, linkSettings{50, 50 * time.Millisecond, busyHostDelay})
			sum += utilization
		}
		return sum / 30
	}
	require.Less(t, measureUtilization(false), 0.6)
	require.Greater(t, measureUtilization(true), 0.9)

	link, settings := simulatedLink{window: newWindow(0, 0)}, linkSettings{50, 50 * time.Millisecond, 0}
	link.window.isHostBusy = true
	link.runFor(5*time.Second, settings)
	_, maxQueueDelay := link.runFor(5*time.Second, settings)
	require.Less(t, maxQueueDelay, 3*busyHostDelay, "the queue of a host that turns out to be prompt")
}

func TestWindowAdaptsToAChangedLink(t *testing.T) {
	for beforeIndex, before := range append([]linkSettings{{1000, 2 * time.Millisecond, 0}}, uplinks...) {
		for afterIndex, after := range uplinks {
			t.Run(fmt.Sprint(beforeIndex, " to ", afterIndex), func(t *testing.T) {
				link := simulatedLink{window: newWindow(0, 0)}
				link.runFor(40*before.roundTrip, before)
				drainTime := time.Duration(link.window.sizeBytes/(after.megabitsPerSecond*125)) * time.Millisecond
				// A shorter round trip is noticed only by the periodic calibration.
				if after.roundTrip < before.roundTrip {
					drainTime += 2 * calibrationRounds * before.roundTrip
				}
				link.runFor(3*drainTime+30*after.roundTrip, after)
				link.window.roundCount = 0
				link.requireSteadyState(t, after)
			})
		}
	}
}

func TestWindowFillsALinkThatLosesPackets(t *testing.T) {
	settings := linkSettings{10, 600 * time.Millisecond, 0}
	for _, lossPercent := range []int{1, 3} {
		link := simulatedLink{window: newWindow(0, 0), lossPercent: lossPercent}
		utilization, _ := link.runFor(200*settings.roundTrip, settings)
		require.Greater(t, utilization, 0.95, "%d%% loss", lossPercent)

		link.lossPercent = 0
		link.runFor(2*calibrationRounds*settings.roundTrip, settings)
		link.window.roundCount = 0
		link.requireSteadyState(t, settings)
	}
}

func TestPacedReceiverKeepsGrantingLargeCredits(t *testing.T) {
	const pacedBytesPerSecond = 500 << 10
	w, now := newWindow(0, 0), time.Unix(0, 0)
	for range 100 {
		totalBytes, isDue := w.grantCredit(now)
		require.True(t, isDue)
		byteCount := totalBytes - w.receivedBytes
		require.GreaterOrEqual(t, byteCount, int64(initialWindowBytes))
		arrivedAt := now.Add(time.Millisecond)
		w.recordArrival(arrivedAt, int(byteCount))
		now = arrivedAt.Add(time.Duration(byteCount) * time.Second / pacedBytesPerSecond)
		w.recordPause(arrivedAt, now)
	}
}

func TestWindowRecoversIfABusyHostDelaysEveryRound(t *testing.T) {
	w, now := newWindow(0, 0), time.Unix(0, 0)
	runRound := func(delay time.Duration) {
		totalBytes, isDue := w.grantCredit(now)
		require.True(t, isDue)
		now = now.Add(delay)
		w.recordArrival(now, int(totalBytes-w.receivedBytes))
	}
	w.setSize(DefaultMinWindowBytes)
	// The whole window arrives in one read. Only every third round finds both hosts idle.
	for index := range 100 {
		runRound([]time.Duration{2, 45, 75}[index%3] * time.Millisecond)
		if index >= 4 {
			require.GreaterOrEqual(t, w.sizeBytes, int64(initialWindowBytes), "round %d", index)
		}
	}
}
