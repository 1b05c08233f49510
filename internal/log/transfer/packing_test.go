package transfer

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/log/eventlog/eventlogtest"
)

// transferEvents appends events to a source, batchEvents at a time, and returns the bytes that its sender sends.
func transferEvents(t *testing.T, events []api.Event, batchEvents int, share Share) (sent []byte) {
	source, sink := eventlogtest.OpenDiskLog(t), eventlogtest.OpenDiskLog(t)
	sender := NewSender(func(string) (Source, error) { return Source{Log: source}, nil }, 0)
	receiver, err := NewReceiver("log", sink, FetchOptions{VerifyChain: true, MaxPackedShare: share, ReadTail: sink.Tail})
	require.NoError(t, err)
	for batch := range slices.Chunk(events, batchEvents) {
		require.NoError(t, source.Append(batch))
		for sink.End() < source.End() {
			sender.Receive(receiver.Poll(time.Time{}))
			output, err := sender.Poll(time.Time{})
			require.NoError(t, err)
			require.NotEmpty(t, output.Data)
			for piece := range slices.Chunk(output.Data, 1400) {
				_, err := receiver.Receive(time.Time{}, piece)
				require.NoError(t, err)
			}
			sent = append(sent, output.Data...)
		}
	}
	eventlogtest.RequireEvents(t, sink, events)
	return sent
}

func TestBytesFallWithThePackedShare(t *testing.T) {
	events := eventlogtest.GenerateSensorEvents(1, 4200)
	for _, batchEvents := range []int{12, 1500, len(events)} {
		verbatimBytes := len(transferEvents(t, events, batchEvents, 0))
		mixedBytes := len(transferEvents(t, events, batchEvents, FullShare/2))
		packedBytes := len(transferEvents(t, events, batchEvents, FullShare))
		require.IsDecreasing(t, []int{verbatimBytes, mixedBytes, packedBytes}, "batches of %d events", batchEvents)
	}
}

func TestPackingNeverAddsBytes(t *testing.T) {
	for _, dataBytes := range []int{0, 200, 1 << 20} {
		events := eventlogtest.GenerateBinaryEvents(1, min(2000, 3<<20/(dataBytes+1)), dataBytes)
		require.LessOrEqual(t, len(transferEvents(t, events, 700, FullShare)), len(transferEvents(t, events, 700, 0)))
	}
}

func TestReceiverStoresNothingWrongFromDamagedPackedBatches(t *testing.T) {
	events := eventlogtest.GenerateSensorEvents(1, 700)
	sent := transferEvents(t, events, len(events), FullShare)
	receive := func(share Share) error {
		sink := eventlogtest.OpenDiskLog(t)
		receiver, err := NewReceiver("log", sink, FetchOptions{MaxPackedShare: share, ReadTail: sink.Tail})
		require.NoError(t, err)
		_, err = receiver.Receive(time.Time{}, sent)
		eventlogtest.RequireEvents(t, sink, events[:sink.End()])
		return err
	}
	require.ErrorIs(t, receive(0), bincodec.ErrMalformed, "the receiver has not asked for packed blocks")
	for offset := 30; offset < len(sent); offset += len(sent) / 30 {
		sent[offset] ^= 0x10
		require.Error(t, receive(FullShare), "offset %d", offset)
		sent[offset] ^= 0x10
	}
}

func TestShareFollowsTheLinkRateAndTheSpareTime(t *testing.T) {
	const verbatimBytes, packedBytes = 23_000, 12_500
	controller, now := newShareController(FullShare), time.Unix(0, 0)
	for _, test := range []struct {
		name                     string
		megabitsPerSecond        int
		verbatimTime, packedTime time.Duration
		minShare, maxShare       Share
		minUtilization           float64
	}{
		{"slow link", 10, 300 * time.Microsecond, 2 * time.Millisecond, FullShare, FullShare, 0.99},
		{"fast link", 200, 50 * time.Microsecond, 2 * time.Millisecond, 0, 0, 0.95},
		{"slow core", 50, 600 * time.Microsecond, 4 * time.Millisecond, 5, 9, 0.99},
		{"overloaded node", 50, 5 * time.Millisecond, 20 * time.Millisecond, 0, 0, 0.7},
		{"slow link again", 2, 300 * time.Microsecond, 2 * time.Millisecond, FullShare, FullShare, 0.99},
	} {
		var linkTime time.Duration
		var accumulated Share
		start := now
		for now.Sub(start) < 30*time.Second {
			accumulated = accumulated%FullShare + controller.share
			byteCount, workTime := verbatimBytes, test.verbatimTime
			if accumulated >= FullShare {
				byteCount, workTime = packedBytes, test.packedTime
			}
			controller.recordWork(now, now.Add(workTime), byteCount)
			now = now.Add(workTime)
			linkTime += time.Duration(8*byteCount/test.megabitsPerSecond) * time.Microsecond
			now = now.Add(max(linkTime-now.Sub(start), 0))
		}
		require.GreaterOrEqual(t, controller.share, test.minShare, test.name)
		require.LessOrEqual(t, controller.share, test.maxShare, test.name)
		require.Greater(t, linkTime.Seconds()/now.Sub(start).Seconds(), test.minUtilization, test.name)
	}
}

func TestTransfersOnALANAddTheirRates(t *testing.T) {
	const step, bytesPerStep = 10 * time.Millisecond, 40_000
	for _, test := range []struct {
		roundTrip     time.Duration
		transferCount int64
		expected      Share
	}{{3 * time.Millisecond, 8, 0}, {3 * time.Millisecond, 1, FullShare}, {50 * time.Millisecond, 8, FullShare}} {
		var lanBytes atomic.Int64
		receiver, err := NewReceiver("log", eventlogtest.OpenDiskLog(t), FetchOptions{MaxPackedShare: FullShare, LANBytes: &lanBytes})
		require.NoError(t, err)
		now := time.Unix(0, 0)
		receiver.Poll(now)
		receiver.window.recordArrival(now.Add(test.roundTrip), 1)
		for range 100 {
			now = now.Add(step)
			lanBytes.Add((test.transferCount - 1) * bytesPerStep)
			receiver.recordWork(now, now.Add(step/10), bytesPerStep)
		}
		receiver.Poll(now)
		require.Equal(t, test.expected, receiver.announcedShare, "%+v", test)
	}
}

func TestOneStallCostsLittleOfTheShare(t *testing.T) {
	controller, now := newShareController(FullShare), time.Unix(0, 0)
	controller.recordWork(now, now.Add(time.Second), 10_000)
	require.GreaterOrEqual(t, controller.share, FullShare*3/4)
	now = now.Add(time.Second + shareInterval)
	controller.recordWork(now, now, 10_000)
	require.Equal(t, FullShare, controller.share)
}
