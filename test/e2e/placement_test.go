package e2e

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event/workload"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/log/placement"
	"github.com/kolvana/realmlog/internal/node"
	"github.com/kolvana/realmlog/test/harness"
)

const placedSite = "site-01"

func placeEveryMirror(config *node.Config) { config.MinPlacedEvents = 1 }

func startPlacedFleet(t *testing.T) (restoreFleet, *recordingWriter) {
	local := restoreFleet{t: t, Fleet: harness.Start(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 5}, ConfigureNode: placeEveryMirror})}
	return local, newRecordingWriter(t, local.Fleet, placedSite)
}

func (f restoreFleet) countMirroredBytes(nodeName string) (byteCount int64) {
	paths, err := filepath.Glob(filepath.Join(f.Node(nodeName).DataDirectory, "store", "mirrors", placedSite+".*", "*.seg"))
	require.NoError(f.t, err)
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil {
			byteCount += info.Size()
		}
	}
	return byteCount
}

// findCopyset appends until exactly three nodes of headquarters store the new events, and returns those and the others.
func (f restoreFleet) findCopyset(writer *recordingWriter) (holders, others []string) {
	harness.WaitUntil(f.t, func(context.Context) error {
		previousBytes := map[string]int64{}
		for _, name := range f.ListNodeNames("hq") {
			previousBytes[name] = f.countMirroredBytes(name)
		}
		writer.appendEvents(2000)
		f.WaitForMirror("hq", placedSite)
		holders, others = nil, nil
		for _, name := range f.ListNodeNames("hq") {
			if f.countMirroredBytes(name) > previousBytes[name] {
				holders = append(holders, name)
			} else {
				others = append(others, name)
			}
		}
		if len(holders) != placement.CopyCount {
			return errors.New("the count of nodes that have stored the events is " + strconv.Itoa(len(holders)))
		}
		return nil
	})
	return holders, others
}

// requireIndexedReads compares a stream read, a filtered merged replay and a listing on each node with its replay by position.
func (f restoreFleet) requireIndexedReads(nodeNames ...string) {
	for _, name := range nodeNames {
		store, events := f.NewNodeClient(name), f.replay(name, placedSite)
		stream := events[len(events)-1].Stream
		expected := formatEventLines(slices.DeleteFunc(events, func(stored api.Event) bool { return stored.Stream != stream }))
		page, err := store.ReadStream(f.t.Context(), api.ReadStreamRequest{Stream: stream, Limit: api.MaxPageEvents})
		require.NoError(f.t, err)
		require.Equal(f.t, expected, formatEventLines(page.Events), name)
		var filtered []api.Event
		for stored, err := range api.ReplayEvents(f.t.Context(), store, api.ReadEventsRequest{Filter: api.Filter{StreamPrefix: stream}}) {
			require.NoError(f.t, err)
			if stored.Stream == stream {
				filtered = append(filtered, stored)
			}
		}
		require.Equal(f.t, expected, formatEventLines(filtered), name)
		list, err := store.ListStreams(f.t.Context(), api.ListStreamsRequest{Prefix: stream, Limit: 1})
		require.NoError(f.t, err)
		require.Equal(f.t, []api.StreamInfo{{Stream: stream, LastVersion: page.LastVersion}}, list.Streams)
		_, err = store.ReadStream(f.t.Context(), api.ReadStreamRequest{Stream: placedSite + "/absent"})
		require.Equal(f.t, api.CodeNotFound, api.CodeOf(err))
	}
}

func TestPlacedMirrorSurvivesTheLossOfTwoOfItsNodesWithTheUplinkCut(t *testing.T) {
	t.Parallel()
	local, writer := startPlacedFleet(t)
	holders, others := local.findCopyset(writer)
	page, err := local.NewNodeClient(holders[0]).ReadEvents(t.Context(), api.ReadEventsRequest{Realm: placedSite, Limit: 1, Stale: true})
	require.NoError(t, err)
	require.Contains(t, local.ListNodeNames("hq"), page.Mirror.Primary)
	local.Cut(placedSite)
	local.Kill(holders[:2]...)
	local.Wipe(holders[:2]...)
	writer.requireMirrored("hq")
	local.requireIndexedReads(append(others, holders[2])...)

	local.Restart(holders[:2]...)
	local.WaitForReady(holders[:2]...)
	local.Kill(holders[2])
	local.Wipe(holders[2])
	writer.requireMirrored("hq")

	local.Heal(placedSite)
	local.Kill(holders[0])
	writer.appendEvents(3000)
	writer.requireMirrored("hq")
	local.Restart(holders[0], holders[2])
	writer.requireMirrored("hq")
	local.requireIndexedReads(local.ListNodeNames("hq")...)
	local.requireSuccess("hq", "verify")
}

var heapBytesPattern = regexp.MustCompile(`# HeapAlloc = (\d+)`)

func (f restoreFleet) measureLiveHeapBytes(nodeName string) int {
	request, err := http.NewRequestWithContext(f.t.Context(), http.MethodGet, "http://"+f.Node(nodeName).HTTPAddress+"/debug/pprof/heap?gc=1&debug=1", nil)
	require.NoError(f.t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(f.t, err)
	profile, err := io.ReadAll(response.Body)
	require.NoError(f.t, cmp.Or(err, response.Body.Close()))
	byteCount, err := strconv.Atoi(string(heapBytesPattern.FindSubmatch(profile)[1]))
	require.NoError(f.t, err)
	return byteCount
}

func TestSlowReplicaDelaysNoWatermarkAndCostsItsSendersBoundedMemory(t *testing.T) {
	t.Parallel()
	const eventBytes, eventCount = 8 << 10, 24_000
	for name, slowDown := range map[string]func(local restoreFleet, nodeName string){
		"its syncs take an hour": func(local restoreFleet, nodeName string) { local.SetSyncDelay(nodeName, time.Hour) },
		"it reads nothing":       func(local restoreFleet, nodeName string) { local.Pause(nodeName) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			local, writer := startPlacedFleet(t)
			holders, others := local.findCopyset(writer)
			slowDown(local, holders[0])
			writer.newEvent = func(random *rand.Rand, _ int, _ time.Time) api.NewEvent {
				data := make([]byte, eventBytes)
				_, _ = rand.NewChaCha8([32]byte([]byte(workload.NewEventID(random)))).Read(data)
				return api.NewEvent{ID: workload.NewEventID(random), Type: "Image", Binary: true, Data: data}
			}
			writer.appendEvents(eventCount)
			end := local.FetchStatus(placedSite + "-1").Position
			for _, name := range slices.Concat(holders[1:], others) {
				local.WaitForStatus(name, func(status api.Status) bool { return status.Mirrors[0].Position == end })
			}
			for _, name := range slices.Concat(holders[1:], others, []string{placedSite + "-1"}) {
				local.measureLiveHeapBytes(name) // Pools keep their buffers for one collection.
				require.Less(t, local.measureLiveHeapBytes(name), eventBytes*eventCount*3/4, name)
			}
			local.Kill(holders[0])
		})
	}
}

func TestMirrorOfTheReleaseContinuesOnThreeNodesAfterARollingUpgrade(t *testing.T) {
	t.Parallel()
	local := restoreFleet{t: t, Fleet: harness.Start(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 5}, Executable: harness.FindReleaseBinary(t, format.V2)})}
	writer := newRecordingWriter(t, local.Fleet, placedSite)
	writer.appendEvents(3000)
	stopLoad := writer.startLoad()
	for _, name := range local.ListNodeNames("hq") {
		local.EditConfig(placeEveryMirror, name)
		local.ReplaceBinary(harness.BuildBinary(t), name)
		local.WaitForReady(name)
	}
	stopLoad()
	local.WaitForFormat("hq", format.Newest)
	holders, others := local.findCopyset(writer)
	local.Cut(placedSite)
	local.Kill(holders[:2]...)
	writer.requireMirrored("hq")
	local.requireIndexedReads(others...)
}

func TestPlacedMirrorIsBackedUpAndRestoredWhole(t *testing.T) {
	t.Parallel()
	local, writer := startPlacedFleet(t)
	local.findCopyset(writer)
	local.Cut(placedSite)
	local.restoreBackup("hq", local.createBackup("hq"))
	writer.requireMirrored("hq")
	local.requireIndexedReads(local.ListNodeNames("hq")...)
}

func (f restoreFleet) removeMember(name string) {
	harness.WaitUntil(f.t, func(ctx context.Context) error { return f.NewNodeClient("hq-1").RemoveMember(ctx, name) })
	f.Wipe(name)
}

func TestStorageNodesHoldAllPlacedSegmentsAndAreDrainedWhenRemoved(t *testing.T) {
	t.Parallel()
	local := restoreFleet{t: t, Fleet: harness.Start(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1, HQStorageNodes: 6}})}
	writer := newRecordingWriter(t, local.Fleet, placedSite)
	holders, others := local.findCopyset(writer)
	require.NotContains(t, holders, "hq-1")
	local.requireIndexedReads(others...)

	local.Cut(placedSite)
	local.Wipe(holders[0])
	for _, name := range slices.Concat(holders, others) {
		if name != "hq-1" {
			local.removeMember(name)
			writer.requireMirrored("hq")
		}
	}
	local.Heal(placedSite)
	writer.appendEvents(1000)
	writer.requireMirrored("hq")
}

func TestArchiveOfAPlacedForkSurvivesTheRemovalOfItsNodes(t *testing.T) {
	t.Parallel()
	local := restoreFleet{t: t, Fleet: harness.Start(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1, HQStorageNodes: 6}})}
	path := local.createBackup(placedSite)
	holders, others := local.findCopyset(newRecordingWriter(t, local.Fleet, placedSite))
	archived := local.requireMirrored("hq", placedSite)
	local.replaceAllDisks(placedSite)
	local.requireSuccess(placedSite, "restore", path, "--yes", "--ignore-copies", "*")
	local.waitUntilForkIsResolvable()
	local.requireSuccess("hq", "fork", "resolve", placedSite, "--archive", "replaced", "--yes")
	local.appendEvents(placedSite, 700)
	current := local.requireMirrored("hq", placedSite)

	local.Cut(placedSite)
	for _, name := range holders {
		local.removeMember(name)
	}
	for _, name := range others {
		require.Equal(t, formatEventLines(archived), formatEventLines(local.replay(name, "replaced")))
		require.Equal(t, formatEventLines(current), formatEventLines(local.replay(name, placedSite)))
	}
}

func findPlacedEvents(status api.Status, nodeName string) uint64 {
	for _, share := range cmp.Or(status.Placement, &api.PlacementStatus{}).Nodes {
		if share.Name == nodeName {
			return share.Events
		}
	}
	return 0
}

func TestAddedStorageNodesTakeOverTheMirrorsOfTheVoters(t *testing.T) {
	t.Parallel()
	const eventCount = 60_000
	local := restoreFleet{t: t, Fleet: harness.Start(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 3}, SpareNodes: 4})}
	writer := newRecordingWriter(t, local.Fleet, placedSite)
	writer.appendEvents(eventCount)
	local.WaitForMirror("hq", placedSite)
	local.Cut(placedSite)
	for _, spare := range local.Realm("hq").SpareNodes {
		member := spare.Member()
		member.Storage = true
		require.NoError(t, local.NewNodeClient("hq-1").AddMember(t.Context(), member))
		local.Restart(spare.Name)
		local.WaitForStatus("hq-1", func(status api.Status) bool { return findPlacedEvents(status, spare.Name) > eventCount/3 })
	}
	harness.WaitUntil(t, func(context.Context) error {
		if local.countMirroredBytes("hq-1")+local.countMirroredBytes("hq-2")+local.countMirroredBytes("hq-3") > 0 {
			return errors.New("a voter still has a copy")
		}
		return nil
	})
	require.Contains(t, local.requireSuccess("hq", "status"), "placed segments, 0 of them under-replicated")
	local.requireSuccess("hq", "verify")
	local.Kill("hq-4", "hq-5")
	writer.requireMirrored("hq")
}

func TestSegmentsOfANodeThatIsLostUnderLoadAreCopiedUnattended(t *testing.T) {
	t.Parallel()
	local := restoreFleet{t: t, Fleet: harness.Start(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1, HQStorageNodes: 5}})}
	writer := newRecordingWriter(t, local.Fleet, placedSite)
	holders, _ := local.findCopyset(writer)
	stopLoad, stopOwnLoad := writer.startLoad(), newRecordingWriter(t, local.Fleet, "hq").startLoad()
	local.Kill(holders[0])
	local.WaitForStatus("hq-1", func(status api.Status) bool { return status.Placement.UnderReplicatedEvents > 0 })
	local.WaitForStatus("hq-1", func(status api.Status) bool {
		return status.Placement.UnderReplicatedSegments == 0 && findPlacedEvents(status, holders[0]) == 0
	})
	stopLoad()
	stopOwnLoad()
	local.WaitForMirror("hq", placedSite)
	local.Cut(placedSite)
	local.Kill(holders[1:]...)
	writer.requireMirrored("hq")
}

func TestForkedMirrorMovesOffARemovedNode(t *testing.T) {
	t.Parallel()
	local := restoreFleet{t: t, Fleet: harness.Start(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1, HQStorageNodes: 4}})}
	path, writer := local.createBackup(placedSite), newRecordingWriter(t, local.Fleet, placedSite)
	holders, others := local.findCopyset(writer)
	expected := local.requireMirrored("hq", placedSite)
	local.restoreBackup(placedSite, path)
	local.waitUntilForkIsResolvable()

	local.removeMember(holders[0])
	local.Wipe(holders[1:]...)
	for _, name := range others {
		require.Equal(t, formatEventLines(expected), formatEventLines(local.replay(name, placedSite)))
	}
}
