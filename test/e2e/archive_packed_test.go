package e2e

import (
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event/workload"
	"github.com/kolvana/realmlog/internal/node"
)

func TestDeletedEventsAreReadFromPackedSegments(t *testing.T) {
	local, directory := startDirectoryFleet(t, 1, func(config *node.Config) { config.Archive.Packed = config.Realm == "hq" })
	local.writer.newEvent = func(random *rand.Rand, sensorIndex int, now time.Time) api.NewEvent {
		event := workload.NewVariedEvent(random, sensorIndex, now)
		event.ID = api.NewID()
		return event
	}
	const variedCount = 15_000
	local.writer.appendEvents(variedCount)
	local.writer.newEvent = newIncompressibleEvent
	local.writer.appendEvents(budgetEvents)
	local.WaitForStatus("hq-1", func(status api.Status) bool {
		return findStoredLog(status, placedSite).FirstLocalPosition > variedCount
	})
	local.requireAllReads()

	// With the smallest budget, a segment ends at this size of its stored blocks.
	const segmentBytes = 256 << 10
	require.True(t, slices.ContainsFunc(listSegmentPaths(t, directory), func(path string) bool {
		info, err := os.Stat(path)
		require.NoError(t, err)
		return info.Size() < segmentBytes*3/4
	}))
}
