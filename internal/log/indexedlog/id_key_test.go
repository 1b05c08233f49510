package indexedlog

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/index"
)

func useRandomIDKey(f *fixture) { f.resourceOptions.Index = index.ResourceOptions{MemtableEvents: 100} }

func TestIDsThatCollideInThePublicHashHaveOneCandidateEach(t *testing.T) {
	const stream, eventCount = "site-01/sensor/77614", 250
	// XXH3 with the hash of stream as its seed ignores the 8 bytes after this prefix.
	formatID := func(number int) string { return fmt.Sprintf("rKV0CCvH%08dtemperaturereads", number) }
	require.Equal(t, index.HashID(stream, formatID(0)), index.HashID(stream, formatID(1)))
	f := newFixture(t, 1, 100, useRandomIDKey)
	f.events = f.events.extend(f.random, eventCount)
	for number := range f.events {
		event := &f.events[number]
		event.Stream, event.Version, event.ID, event.Seal = stream, api.Version(number), formatID(number), false
	}
	require.NoError(t, f.log.Append(f.events))
	f.syncLog()
	f.finishMaintenance()
	runPaths := f.listIndexFiles()
	require.NotEmpty(t, runPaths)
	f.reopenLog()
	require.Equal(t, runPaths, f.listIndexFiles(), "the key was not taken from the runs")

	candidateCount := 0
	for _, event := range f.events {
		f.checkFindEvent(event)
		ranges, err := f.log.index.FindID(f.log.NewLookup(stream, event.ID).IDHash)
		require.NoError(t, err)
		candidateCount += len(ranges)
	}
	require.Less(t, candidateCount, eventCount+10)
	other := newFixture(t, 1, 100, useRandomIDKey)
	require.NotEqual(t, f.log.NewLookup(stream, "a").IDHash, other.log.NewLookup(stream, "a").IDHash)
}
