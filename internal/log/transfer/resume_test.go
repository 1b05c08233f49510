package transfer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/eventlog/eventlogtest"
	"github.com/kolvana/realmlog/internal/log/transfer"
)

// fetchOnce runs a transfer whose connection ends after maxBytes.
func fetchOnce(t *testing.T, source, sink *eventlog.Log, maxBytes int64, options transfer.FetchOptions) {
	conn := serveLog(t, source)
	conn.maxBytes = maxBytes
	options.Until, options.VerifyChain, options.ReadTail = source.End(), true, sink.Tail
	err := transfer.Fetch(t.Context(), conn, logName, sink, options)
	require.Equal(t, sink.End() == source.End(), err == nil, "error: %v", err)
}

func TestConnectionsShorterThanABlockTransferTheWholeLog(t *testing.T) {
	for name, events := range map[string][]api.Event{
		"sensor": eventlogtest.GenerateSensorEvents(1, 2000),
		"large":  eventlogtest.GenerateBinaryEvents(1, 3, 50_000),
	} {
		for _, share := range []transfer.Share{0, transfer.FullShare / 2, transfer.FullShare} {
			source, sink := newLog(t, events...), newLog(t, events[:1]...)
			options := transfer.FetchOptions{MaxPackedShare: share, PartialBlock: new(transfer.PartialBlock)}
			for attemptCount := 0; sink.End() < source.End(); attemptCount++ {
				require.Less(t, attemptCount, 200, "%s events, share %d: no progress at position %d", name, share, sink.End())
				fetchOnce(t, source, sink, 1500, options)
			}
			eventlogtest.RequireEvents(t, sink, events)
		}
	}
}

func TestPartialBlockOfAnotherSourceIsNotContinued(t *testing.T) {
	options, sink := transfer.FetchOptions{PartialBlock: new(transfer.PartialBlock)}, newLog(t)
	fetchOnce(t, newLog(t, eventlogtest.GenerateSensorEvents(1, 600)...), sink, 1500, options)
	require.Zero(t, sink.End())

	events := eventlogtest.GenerateSensorEvents(2, 600)
	fetchOnce(t, newLog(t, events...), sink, 1<<20, options)
	eventlogtest.RequireEvents(t, sink, events)
}
