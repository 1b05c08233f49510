package transfer_test

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/eventlog/eventlogtest"
	"github.com/kolvana/realmlog/internal/log/transfer"
)

const logName = "site-01"

func newLog(t testing.TB, events ...api.Event) *eventlog.Log {
	return eventlogtest.OpenLog(t, vfs.NewMemory(), events...)
}

func newResolver(source transfer.Source) func(string) (transfer.Source, error) {
	return func(name string) (transfer.Source, error) {
		if name != logName {
			return transfer.Source{}, fmt.Errorf("unknown log %s", name)
		}
		return source, nil
	}
}

// startGoroutine returns the eventual result of run, which must end with t.Context.
func startGoroutine(t testing.TB, run func() error) <-chan error {
	var group sync.WaitGroup
	result := make(chan error, 1)
	group.Go(func() { result <- run() })
	t.Cleanup(group.Wait)
	return result
}

// meteredConnection counts the bytes read, and ends the stream after maxBytes.
type meteredConnection struct {
	net.Conn
	readBytes   atomic.Int64
	maxBytes    int64
	serveResult <-chan error
}

func (c *meteredConnection) Read(buffer []byte) (int, error) {
	count, err := io.LimitReader(c.Conn, c.maxBytes-c.readBytes.Load()).Read(buffer)
	c.readBytes.Add(int64(count))
	return count, err
}

func serveSource(t testing.TB, source transfer.Source, options transfer.ServeOptions) *meteredConnection {
	client, server := net.Pipe()
	result := startGoroutine(t, func() error { return transfer.Serve(t.Context(), server, newResolver(source), options) })
	return &meteredConnection{Conn: client, maxBytes: 1 << 40, serveResult: result}
}

func serveLog(t testing.TB, log *eventlog.Log) *meteredConnection {
	return serveSource(t, transfer.Source{Log: log}, transfer.ServeOptions{})
}

func startFetch(t testing.TB, conn net.Conn, sink transfer.Sink, options transfer.FetchOptions) <-chan error {
	return startGoroutine(t, func() error { return transfer.Fetch(t.Context(), conn, logName, sink, options) })
}

func TestFetchResumesAfterCutsAtArbitraryOffsets(t *testing.T) {
	events, random := eventlogtest.GenerateSensorEvents(1, 20_000), rand.New(rand.NewPCG(1, 2))
	source, sink := newLog(t, events...), newLog(t, events[:77]...)
	for sink.End() < 19_990 {
		conn, start := serveLog(t, source), sink.End()
		conn.maxBytes = random.Int64N(1 << random.IntN(18))
		err := transfer.Fetch(t.Context(), conn, logName, sink, transfer.FetchOptions{Until: 19_990, VerifyChain: true})
		require.Equal(t, sink.End() == 19_990, err == nil, "error: %v", err)
		require.LessOrEqual(t, conn.readBytes.Load(), 52*int64(sink.End()-start+512), "more than one block was lost")
	}
	eventlogtest.RequireEvents(t, sink, events[:19_990])
}

func TestBacklogBytesPerEvent(t *testing.T) {
	for name, test := range map[string]struct {
		events   []api.Event
		maxBytes float64
	}{
		"sensor":          {eventlogtest.GenerateSensorEvents(1, 20_000), 52},
		"100 B of random": {eventlogtest.GenerateBinaryEvents(1, 5000, 100), 100 + 32},
		"4 KiB of random": {eventlogtest.GenerateBinaryEvents(1, 1000, 4096), 4096 + 32},
		// An event that fills a block alone pays for the whole block header.
		"1 MiB of random": {eventlogtest.GenerateBinaryEvents(1, 4, 1<<20), 1<<20 + 256},
	} {
		t.Run(name, func(t *testing.T) {
			conn, sink := serveLog(t, newLog(t, test.events...)), newLog(t)
			require.NoError(t, <-startFetch(t, conn, sink, transfer.FetchOptions{Until: api.Position(len(test.events)), VerifyChain: true}))
			require.NoError(t, <-conn.serveResult)
			eventlogtest.RequireEvents(t, sink, test.events)
			requireBytesPerEvent(t, conn, len(test.events), test.maxBytes)
		})
	}
}

func requireBytesPerEvent(t *testing.T, conn *meteredConnection, eventCount int, maxBytes float64) {
	actual := float64(conn.readBytes.Load()) / float64(eventCount)
	t.Logf("%.1f bytes per event", actual)
	require.LessOrEqual(t, actual, maxBytes)
}

func TestLiveEventsCrossOnceWithinTheTailDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const tailDelay = 100 * time.Millisecond
		events, source, sink := eventlogtest.GenerateSensorEvents(1, 7500), newLog(t), newLog(t)
		conn := serveSource(t, transfer.Source{Log: source}, transfer.ServeOptions{TailDelay: tailDelay})
		startFetch(t, conn, sink, transfer.FetchOptions{})
		for batch := range slices.Chunk(events, 1) {
			require.NoError(t, source.Append(batch))
			synctest.Wait()
			require.NotZero(t, sink.End(), "the first event must not wait")
			require.LessOrEqual(t, source.End()-sink.End(), api.Position(76))
			time.Sleep(time.Second / 750)
		}
		time.Sleep(tailDelay)
		synctest.Wait()
		eventlogtest.RequireEvents(t, sink, events)
		requireBytesPerEvent(t, conn, len(events), 73)
		sentBytes := conn.readBytes.Load()
		time.Sleep(time.Hour)
		require.Equal(t, sentBytes, conn.readBytes.Load(), "an idle transfer must send nothing")
	})
}

// byteCounter sums the bytes of a Pace or Schedule function.
type byteCounter struct{ atomic.Int64 }

func (c *byteCounter) addBytes(_ context.Context, byteCount int) error {
	c.Add(int64(byteCount))
	return nil
}

func (c *byteCounter) runStep(step func() (int, error)) error {
	byteCount, err := step()
	c.Add(int64(byteCount))
	return err
}

func TestRelayForwardsSealedBlocksVerbatimAndPacesThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		events := eventlogtest.GenerateSensorEvents(1, 20_000)
		source, relay, follower := newLog(t, events...), newLog(t), newLog(t)
		var served, relayed, followed byteCounter
		startFetch(t, serveLog(t, relay), follower, transfer.FetchOptions{Schedule: followed.runStep})
		synctest.Wait()
		conn := serveSource(t, transfer.Source{Log: source}, transfer.ServeOptions{Pace: served.addBytes})
		startFetch(t, conn, relay, transfer.FetchOptions{Schedule: relayed.runStep})
		synctest.Wait()
		eventlogtest.RequireEvents(t, follower, events)
		require.Equal(t, relayed.Load(), followed.Load())
		require.InEpsilon(t, served.Load(), relayed.Load(), 0.01)
		require.InEpsilon(t, conn.readBytes.Load(), relayed.Load(), 0.02)
	})
}

func TestSourceLimitBoundsTheTransfer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		events := eventlogtest.GenerateSensorEvents(1, 3000)
		var limit, reportedEnd atomic.Uint64
		var changed notify.Broadcaster
		sink, source := newLog(t), transfer.Source{Log: newLog(t, events[:2500]...), Limit: func() (api.Position, <-chan struct{}) {
			channel := changed.Changed()
			return api.Position(limit.Load()), channel
		}}
		startFetch(t, serveSource(t, source, transfer.ServeOptions{}), sink,
			transfer.FetchOptions{OnProgress: func(_, sourceEnd api.Position) { reportedEnd.Store(uint64(sourceEnd)) }})
		for _, next := range []uint64{0, 3, 512, 1700, 2900} {
			limit.Store(next)
			changed.Broadcast()
			synctest.Wait()
			eventlogtest.RequireEvents(t, sink, events[:min(next, 2500)])
			require.EqualValues(t, sink.End(), reportedEnd.Load())
		}
		require.NoError(t, source.Log.Append(events[2500:]))
		synctest.Wait()
		eventlogtest.RequireEvents(t, sink, events[:2900])
	})
}

// generateFork returns two histories of 3,000 events that differ only at position 1,001.
func generateFork() (original, forked []api.Event) {
	original = eventlogtest.GenerateSensorEvents(1, 3000)
	forked = slices.Clone(original)
	forked[1000].Type = "Forked"
	return original, forked
}

func TestForkIsDetectedAtTheShorterEnd(t *testing.T) {
	original, forked := generateFork()
	for _, sourceEnd := range []int{1001, 1024, 2000, 3000} {
		sink := newLog(t, original[:2000]...)
		var fork *transfer.ForkError
		require.ErrorAs(t, <-startFetch(t, serveLog(t, newLog(t, forked[:sourceEnd]...)), sink, transfer.FetchOptions{}), &fork)
		require.EqualValues(t, min(sourceEnd, 2000), fork.Remote.Position)
		expected, err := sink.MarkAt(fork.Remote.Position)
		require.NoError(t, err)
		require.Equal(t, expected, fork.Local)
		eventlogtest.RequireEvents(t, sink, original[:2000])
	}
}

func TestSourceThatIsBehindIsCheckedWhenItCatchesUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		original, forked := generateFork()
		source, sink, forkedSink := newLog(t, original[:900]...), newLog(t, original[:2000]...), newLog(t, forked[:2000]...)
		startFetch(t, serveLog(t, source), sink, transfer.FetchOptions{})
		forkedResult := startFetch(t, serveLog(t, source), forkedSink, transfer.FetchOptions{})
		synctest.Wait()
		require.Empty(t, forkedResult)
		require.NoError(t, source.Append(original[900:]))
		require.ErrorAs(t, <-forkedResult, new(*transfer.ForkError))
		synctest.Wait()
		eventlogtest.RequireEvents(t, sink, original)
	})
}

func TestUnknownLogIsReportedAtBothEnds(t *testing.T) {
	conn := serveLog(t, newLog(t))
	err := transfer.Fetch(t.Context(), conn, "site-99", newLog(t), transfer.FetchOptions{})
	require.ErrorIs(t, err, transfer.ErrSourceFailed)
	require.ErrorContains(t, err, "unknown log site-99")
	require.ErrorContains(t, <-conn.serveResult, "unknown log site-99")
}

// newDamagedLog returns a log with undetected damage at offsets of its first segment.
func newDamagedLog(t *testing.T, events []api.Event, offsets ...int) *eventlog.Log {
	fs := vfs.NewMemory()
	log := eventlogtest.OpenLog(t, fs, events...)
	for _, offset := range offsets {
		eventlogtest.FlipBit(t, fs, eventlogtest.ListFiles(t, fs, ".seg")[0], offset)
	}
	return log
}

const firstBlockOffset, secondBlockOffset = 1000, 28_000

func TestDamagedBlockIsNeverSent(t *testing.T) {
	events := eventlogtest.GenerateSensorEvents(1, 3000)
	source, sink := newDamagedLog(t, events, secondBlockOffset), newLog(t)
	require.ErrorIs(t, <-startFetch(t, serveLog(t, source), sink, transfer.FetchOptions{}), transfer.ErrSourceFailed)
	eventlogtest.RequireEvents(t, sink, events[:512])
	require.Equal(t, []eventlog.Range{{First: 513, Last: 1024}}, source.Damaged())
}

func TestRepairCombinesDamagedReplicasAndRefusesOthers(t *testing.T) {
	events, forked := generateFork()
	log := newDamagedLog(t, events, firstBlockOffset, secondBlockOffset)
	_, err := log.ReadBlock(1, eventlog.Headers)
	require.Error(t, err)
	repairFrom := func(source *eventlog.Log) error {
		return transfer.Repair(t.Context(), serveLog(t, source), logName, log, log.Damaged()[0])
	}
	require.ErrorAs(t, repairFrom(newLog(t, forked...)), new(*transfer.ForkError))
	require.ErrorIs(t, repairFrom(newLog(t, events[:700]...)), transfer.ErrSourceBehind)
	require.Equal(t, []eventlog.Range{{First: 1, Last: 1024}}, log.Damaged())
	require.ErrorIs(t, repairFrom(newDamagedLog(t, events, secondBlockOffset)), transfer.ErrSourceFailed)
	require.NoError(t, repairFrom(newDamagedLog(t, events, firstBlockOffset)))
	require.Empty(t, eventlogtest.FindDamage(t, log))
	eventlogtest.RequireEvents(t, log, events)
}
