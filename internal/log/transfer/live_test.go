package transfer

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/eventlog/eventlogtest"
)

// transferPair connects a Sender and a Receiver without a network.
type transferPair struct {
	sender   *Sender
	receiver *Receiver
}

func newTransferPair(t testing.TB, source Source, sink *eventlog.Log, tailDelay time.Duration, options FetchOptions) transferPair {
	options.ReadTail = sink.Tail
	receiver, err := NewReceiver("log", sink, options)
	require.NoError(t, err)
	return transferPair{NewSender(func(string) (Source, error) { return source, nil }, tailDelay), receiver}
}

// exchangeAll returns the last output of the sender, which has no data.
func (p transferPair) exchangeAll(t testing.TB, now time.Time) Output {
	for {
		p.sender.Receive(p.receiver.Poll(now))
		output, err := p.sender.Poll(now)
		if err == nil && len(output.Data) == 0 {
			return output
		}
		if err == nil {
			_, err = p.receiver.Receive(now, output.Data)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
}

func TestSenderUsesTheLongerOfItsOwnAndTheRequestedTailDelay(t *testing.T) {
	const ownDelay = 120 * time.Millisecond
	events := eventlogtest.GenerateSensorEvents(1, 10)
	source, sink := eventlogtest.OpenLog(t, vfs.NewMemory()), eventlogtest.OpenLog(t, vfs.NewMemory())
	var requestedDelay time.Duration
	pair := newTransferPair(t, Source{Log: source}, sink, ownDelay, FetchOptions{ReadTailDelay: func() time.Duration { return requestedDelay }})
	now := time.Unix(1, 0)
	for _, delays := range [][2]time.Duration{{0, ownDelay}, {400 * time.Millisecond, 400 * time.Millisecond}, {time.Hour, maxTailDelay}, {time.Millisecond, ownDelay}} {
		requestedDelay = delays[0]
		require.NoError(t, source.Append(events[source.End():][:1]))
		wakeAt := pair.exchangeAll(t, now).WakeAt
		require.Equal(t, source.End(), sink.End())
		require.Equal(t, delays[1], wakeAt.Sub(now))
		now = wakeAt
	}
}

func TestPackedLiveBatchesReachAPeerAsPlainFragments(t *testing.T) {
	for name, events := range map[string][]api.Event{"sensor": eventlogtest.GenerateSensorEvents(1, 1300), "large": eventlogtest.GenerateBinaryEvents(1, 100, 9000)} {
		t.Run(name, func(t *testing.T) {
			site, primary, peer := eventlogtest.OpenLog(t, vfs.NewMemory()), eventlogtest.OpenLog(t, vfs.NewMemory()), eventlogtest.OpenLog(t, vfs.NewMemory())
			uplink := newTransferPair(t, Source{Log: site}, primary, 0, FetchOptions{VerifyChain: true, MaxPackedShare: FullShare})
			relay := newTransferPair(t, Source{Log: primary, Encoding: eventlog.Plain}, peer, 0, FetchOptions{})
			for batch := range slices.Chunk(events, 7) {
				require.NoError(t, site.Append(batch))
				uplink.exchangeAll(t, time.Time{})
				relay.exchangeAll(t, time.Time{})
			}
			eventlogtest.RequireEvents(t, peer, events)
			for position := range site.End() {
				expected, err := site.MarkAt(position)
				require.NoError(t, err)
				require.True(t, peer.Contains(expected), position)
			}
		})
	}
}

// BenchmarkLiveBatch measures what a primary and two peers spend on a packed batch of 20 events.
func BenchmarkLiveBatch(b *testing.B) {
	const batchEvents = 20
	site, primary := eventlogtest.OpenDiskLog(b), eventlogtest.OpenDiskLog(b)
	uplink := newTransferPair(b, Source{Log: site}, primary, 0, FetchOptions{VerifyChain: true, MaxPackedShare: FullShare})
	uplink.exchangeAll(b, time.Time{})
	var relays []transferPair
	for range 2 {
		relays = append(relays, newTransferPair(b, Source{Log: primary, Encoding: eventlog.Plain}, eventlogtest.OpenDiskLog(b), 0, FetchOptions{}))
	}
	var elapsed time.Duration
	for batch := range slices.Chunk(eventlogtest.GenerateSensorEvents(1, b.N*batchEvents), batchEvents) {
		require.NoError(b, site.Append(batch))
		for primary.End() < site.End() {
			uplink.sender.Receive(uplink.receiver.Poll(time.Time{}))
			output, err := uplink.sender.Poll(time.Time{})
			require.NoError(b, err)
			start := time.Now()
			_, err = uplink.receiver.Receive(time.Time{}, output.Data)
			for _, relay := range relays {
				relay.exchangeAll(b, time.Time{})
			}
			elapsed += time.Since(start)
			require.NoError(b, err)
		}
	}
	b.ReportMetric(float64(elapsed.Nanoseconds())/float64(b.N*batchEvents), "receiver-ns/event")
}

func TestRequestedDelayAlsoFollowsTheLastSealedBlockOfTheSource(t *testing.T) {
	events := eventlogtest.GenerateSensorEvents(1, 3*512)
	source, sink := eventlogtest.OpenLog(t, vfs.NewMemory(), events[:1024]...), eventlogtest.OpenLog(t, vfs.NewMemory())
	pair := newTransferPair(t, Source{Log: source}, sink, 0, FetchOptions{ReadTailDelay: func() time.Duration { return time.Second }})
	now := time.Unix(1, 0)
	pair.exchangeAll(t, now)
	require.NoError(t, source.Append(events[1024:]))
	require.Equal(t, now.Add(time.Second), pair.exchangeAll(t, now).WakeAt)
	require.EqualValues(t, 1024, sink.End())
	pair.exchangeAll(t, now.Add(time.Second))
	eventlogtest.RequireEvents(t, sink, events)
}
