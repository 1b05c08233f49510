package mirroring

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/shipping/replica"
)

func TestWriterIndexesOnlyTheExcessOfABacklog(t *testing.T) {
	const batchEvents, tolerance = 4096, maxUnindexedEvents / 64
	origin, err := eventlog.Open(vfs.NewMemory(), "/log", eventlog.Options{})
	require.NoError(t, err)
	defer origin.Close()
	log, err := indexedlog.Open(vfs.NewMemory(), "/log", indexedlog.Options{})
	require.NoError(t, err)
	defer log.Close()
	stopped, stop := context.WithCancel(t.Context())
	stop()
	sink := mirrorSink{Log: log, mirror: &Mirror{set: &Set{config: Config{Tasks: new(sync.WaitGroup)}}, Mirror: new(replica.Mirror), lifetime: stopped}}
	sink.mirror.HasBacklog.Store(true)

	events := make([]api.Event, batchEvents)
	for origin.End() < maxUnindexedEvents+3*tolerance {
		for index := range events {
			position := origin.End() + api.Position(index+1)
			events[index] = api.Event{
				NewEvent: api.NewEvent{ID: "id", Type: "Reading"},
				Stream:   "site/sensor", Version: api.Version(position - 1), Position: position, Time: time.Unix(1, 0), EndsAppend: index == batchEvents-1,
			}
		}
		require.NoError(t, origin.Append(events))
	}
	for sink.End() < origin.End() {
		block, _, err := origin.Export(nil, eventlog.Range{First: sink.End() + 1, Last: origin.End()}, 1)
		require.NoError(t, err)
		require.NoError(t, sink.AppendBlock(block, false))
		require.InDelta(t, min(int(sink.End()), maxUnindexedEvents), sink.CountUnindexed(), tolerance)
	}
	require.InDelta(t, sink.mirror.set.load.peerBytes.Load()/int64(sink.End()), sink.mirror.BytesPerEvent.Load(), 1)
}
