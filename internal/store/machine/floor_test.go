package machine_test

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/index"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/log/transfer"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

// openSmallFiles returns a node with one block per file. It installs snapshots from peer, which may be nil.
func openSmallFiles(t *testing.T, disk vfs.FS, peer *machinetest.Node) *machinetest.Node {
	return machinetest.Open(t, machine.Config{
		Realm: "site", FS: disk,
		Resources: indexedlog.NewResources(indexedlog.ResourceOptions{SegmentBytes: 1, ReadConcurrency: 1, Index: index.ResourceOptions{MemtableEvents: 700}}),
		Fetch: func(_ context.Context, _ string, sink transfer.Sink, target event.Mark) error {
			return machinetest.CopyLog(peer.OwnLog().EventLog(), sink, target.Position)
		},
	})
}

func formatDatedID(generatedAt time.Time, number int) string {
	return fmt.Sprintf("%08x-%04x-7000-8000-%012x", generatedAt.UnixMilli()>>16, generatedAt.UnixMilli()&0xffff, number)
}

func tryAppend(node *machinetest.Node, stream, id string, seals bool) api.Code {
	appends := machinetest.NewAppend(stream, id)
	appends[0].Events[0].Seal = seals
	return api.CodeOf(node.Commit(machine.EncodeAppend(appends))[0].Err)
}

// deleteEverything deletes all events so far, with their files.
func deleteEverything(t *testing.T, node *machinetest.Node) {
	end := node.View().Position()
	for range 3 {
		filler := api.StreamAppend{Stream: "site/filler", ExpectedVersion: api.AnyVersion}
		for number := range 512 {
			filler.Events = append(filler.Events, api.NewEvent{ID: formatDatedID(node.View().CommitTime(), number), Type: "Filler"})
		}
		require.NoError(t, node.Commit(machine.EncodeAppend([]api.StreamAppend{filler}))[0].Err)
	}
	require.NoError(t, node.RaiseFloor(node.View().Position()))
	require.NoError(t, node.DeleteFiles())
	require.GreaterOrEqual(t, node.OwnLog().ListAbsent()[0].Last, end)
}

func TestCheckpointKeepsTheLastEventOfAMetadataStream(t *testing.T) {
	const stream = "site/a" + api.MetadataStreamSuffix
	node := openSmallFiles(t, nil, nil)
	require.Empty(t, tryAppend(node, stream, "first", false))
	require.Empty(t, tryAppend(node, stream, "last", false))
	deleteEverything(t, node)
	page, err := node.View().ReadStream(api.ReadStreamRequest{Stream: stream, Backward: true, Limit: 1})
	require.NoError(t, err)
	require.Equal(t, "last", page.Events[0].ID)
}

func TestSalvageHasAnOwnPrefixThatARestoreHasBroughtBack(t *testing.T) {
	r := newArchivedRealm(t)
	r.AppendEvents("event", 2000)
	r.Commit(r.uploadView())
	require.NoError(t, r.RaiseFloor(r.View().ArchivedLog("hq").Catalog.End.Position))
	request := api.BackupRequest{Realm: "hq", Stale: true}
	manifest, _, err := r.View().PlanBackup(request)
	require.NoError(t, err)
	require.Positive(t, manifest.Floor().Position)

	expected := r.Replay(api.ReadEventsRequest{Realm: "hq"})
	restored := restoreBackup(t, r.Node, api.BackupRequest{}, "restored", "")
	salvaged := restoreBackup(t, restored, request, "salvaged", "")
	require.Zero(t, salvaged.View().Floor().Position)
	for index, stored := range salvaged.Replay(api.ReadEventsRequest{Realm: "hq"})[:len(expected)] {
		require.Equal(t, expected[index].ID, stored.ID)
	}
}

func TestRetryOfADeletedEventIsRefusedAndANewIDIsNot(t *testing.T) {
	node, start, year := openSmallFiles(t, nil, nil), machinetest.StartTime, 365*24*time.Hour
	stored := []string{"order-1", formatDatedID(start, 0xa), formatDatedID(start.Add(time.Second), 1), formatDatedID(start.Add(year), 1), formatDatedID(start.Add(-year), 1)}
	for _, id := range stored {
		require.Empty(t, tryAppend(node, "site/a", id, false))
	}
	require.Empty(t, tryAppend(node, "site/sealed", "last", true))
	for range 2 {
		deleteEverything(t, node)
		for _, id := range append(stored, strings.ToUpper(stored[1]), formatDatedID(start.Add(time.Millisecond), 2)) {
			require.Equal(t, api.CodeEventIDExpired, tryAppend(node, "site/a", id, false), id)
		}
		require.Equal(t, api.CodeEventIDExpired, tryAppend(node, "site/sealed", "last", true))
	}
	require.Empty(t, tryAppend(node, "site/b", stored[1], false))
	for _, id := range []string{"order-2", formatDatedID(start.Add(2*time.Second), 2), formatDatedID(start.Add(year), 2), formatDatedID(start.Add(-year/2), 2)} {
		require.Empty(t, tryAppend(node, "site/a", id, false), id)
	}
	page, err := node.View().ReadStream(api.ReadStreamRequest{Stream: "site/a", Backward: true})
	require.NoError(t, err)
	require.Len(t, page.Events, 4)
	require.EqualValues(t, 8, page.LastVersion)

	_, streamErr := node.View().ReadStream(api.ReadStreamRequest{Stream: "site/a"})
	_, realmErr := node.View().ReadEvents(api.ReadEventsRequest{Realm: "site"})
	_, filteredErr := node.View().ReadEvents(api.ReadEventsRequest{Filter: api.Filter{StreamPrefix: "site/a"}})
	for _, err := range []error{streamErr, realmErr, filteredErr} {
		require.Equal(t, api.CodeEventsDeleted, api.CodeOf(err))
		require.ErrorContains(t, err, fmt.Sprint("the first local position is ", node.View().Floor().Position+1))
	}
	require.Len(t, node.Replay(api.ReadEventsRequest{Filter: api.Filter{Since: page.Events[3].Time}}), 4)
	require.Len(t, node.Replay(api.ReadEventsRequest{Realm: "site", After: api.Cursor(node.View().Floor().Position)}), int(node.View().Position()-node.View().Floor().Position))
	require.Len(t, node.Replay(api.ReadEventsRequest{Filter: api.Filter{StreamPrefix: "site/b"}}), 1)
	lastDeleted := api.ReadEventsRequest{After: api.Cursor(1 + len(stored)), Filter: api.Filter{StreamPrefix: "site/a"}}
	require.Len(t, node.Replay(lastDeleted), 4)
	lastDeleted.After--
	_, err = node.View().ReadEvents(lastDeleted)
	require.Equal(t, api.CodeEventsDeleted, api.CodeOf(err))
	realmID, err := node.View().ReadRealmID()
	require.NoError(t, err)
	require.Equal(t, node.RealmID, realmID)
}

func TestCheckpointKeepsAtMostTenBytesPerRandomIDUntilItsStreamIsSealed(t *testing.T) {
	const streamCount, streamEvents = 10, 3000
	node, random := openSmallFiles(t, nil, nil), rand.New(rand.NewPCG(1, 2))
	for number := range 2 * streamCount {
		part := api.StreamAppend{Stream: fmt.Sprint("site/sensor-", number), ExpectedVersion: api.NoStream}
		for offset := range streamEvents {
			id := formatDatedID(machinetest.StartTime, offset)
			if number < streamCount {
				id = fmt.Sprintf("%x%x", random.Uint64(), random.Uint64())
			}
			part.Events = append(part.Events, api.NewEvent{ID: id, Type: "Reading"})
		}
		node.Commit(machine.EncodeAppend([]api.StreamAppend{part}))
	}
	deleteEverything(t, node)
	require.InDelta(t, 8, float64(node.View().CheckpointBytes())/(streamCount*streamEvents), 2)
	for number := range streamCount {
		require.Empty(t, tryAppend(node, fmt.Sprint("site/sensor-", number), "last", true))
	}
	deleteEverything(t, node)
	require.Less(t, node.View().CheckpointBytes(), uint64(2000))
}

func TestEndedRunsLeaveNoHeadsAndCannotBeWrittenAgain(t *testing.T) {
	node := openSmallFiles(t, nil, nil)
	for number := range 2000 {
		require.Empty(t, tryAppend(node, fmt.Sprint("site/build/run/site.nonce-", number), "scheduled", number != 7))
	}
	require.Empty(t, tryAppend(node, "site/build/log/site.nonce-8", "chunk", false))
	for range 2 {
		deleteEverything(t, node)
		require.Equal(t, api.CodeEventIDExpired, tryAppend(node, "site/build/run/site.nonce-8", "scheduled", true))
		require.Equal(t, api.CodeEventIDExpired, tryAppend(node, "site/build/log/site.nonce-8", "chunk", false))
	}
	list, err := node.View().ListStreams(api.ListStreamsRequest{Prefix: "site/build/"})
	require.NoError(t, err)
	require.Equal(t, []api.StreamInfo{{Stream: "site/build/run/site.nonce-7"}}, list.Streams)
	_, err = node.View().ReadStream(api.ReadStreamRequest{Stream: "site/build/run/site.nonce-8"})
	require.Equal(t, api.CodeEventsDeleted, api.CodeOf(err))
	require.Empty(t, tryAppend(node, "site/build/output/site.nonce-7", "chunk", false))
	require.Empty(t, tryAppend(node, "site/build/run/site.nonce-2000", "scheduled", false))
}

func TestCheckpointOfAMirrorKeepsTheLargestEventAndHidesItFromReadersOfTheOwnLog(t *testing.T) {
	site, hq := openSmallFiles(t, nil, nil), machinetest.NewRealm(t, "hq", 0)
	output := machinetest.NewAppend("hq/build/output/hq.nonce-1", "chunk")
	data := make([]byte, api.MaxEventBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	output[0].Events[0].Data = data
	hq.Commit(machine.EncodeAppend(output))
	hq.AppendEvents("event", 2000)
	site.Mirror(hq, hq.View().Position())
	require.NoError(t, site.RaiseFloors(map[string]api.Position{"hq.0": hq.View().Position()}))
	for _, stored := range site.Replay(api.ReadEventsRequest{Realm: "site"}) {
		require.False(t, bytes.Contains(stored.Data, data[:16]) || bytes.Contains(stored.Data, []byte("hq/")))
	}
	machinetest.NewRealm(t, "third", 0).Mirror(site, site.View().Position())
	deleteEverything(t, site)
	page, err := site.View().ReadStream(api.ReadStreamRequest{Stream: output[0].Stream})
	require.NoError(t, err)
	require.True(t, bytes.Equal(data, page.Events[0].Data))
	_, err = site.View().ReadStream(api.ReadStreamRequest{Stream: "hq/sensor-1"})
	require.Equal(t, api.CodeEventsDeleted, api.CodeOf(err))
}

func TestTransferOfDeletedEventsNeedsFewRoundTripsOverTheUplink(t *testing.T) {
	hq, callCount := machinetest.NewRealm(t, "hq", 0), 0
	site := machinetest.Open(t, machine.Config{
		Realm: "site", Resources: indexedlog.NewResources(indexedlog.ResourceOptions{SegmentBytes: 1}),
		CallUplink: func(request []byte) ([]byte, error) {
			callCount++
			return hq.View().ServeUplinkRequest(request, func(string) error { return nil })
		},
	})
	for range 30 {
		site.AppendEvents("event", 512)
	}
	hq.Mirror(site, site.View().Position())
	require.NoError(t, site.RaiseFloor(site.View().Position()))
	require.NoError(t, site.DeleteFiles())
	machinetest.NewRealm(t, "third", 0).Mirror(site, site.View().Position())
	require.Equal(t, 2, callCount)
}

// floorFollower applies the entries of a leader in batches of its own, and deletes, crashes and loses its disk at moments of its own.
type floorFollower struct {
	*machinetest.Node
	disk                     *vfs.Memory
	manifest                 []byte
	appliedCount, savedCount int
}

func (f *floorFollower) runStep(t *testing.T, random *rand.Rand, leader *machinetest.Node) {
	switch choice := random.IntN(12); {
	case f.Node == nil || choice == 0:
		f.disk = vfs.NewMemory()
		f.Node = openSmallFiles(t, f.disk, leader)
		fallthrough
	case choice == 1:
		f.manifest, f.appliedCount, f.savedCount = leader.SaveCheckpoint(), len(leader.Entries), len(leader.Entries)
		require.NoError(t, f.Install(t.Context(), f.manifest))
	case choice == 2:
		f.disk, f.appliedCount = f.disk.Crash(random), f.savedCount
		f.Node = openSmallFiles(t, f.disk, leader)
		require.NoError(t, f.Restore(f.manifest))
	case choice < 5:
		f.manifest, f.savedCount = f.SaveCheckpoint(), f.appliedCount
	case choice < 8:
		require.NoError(t, f.Apply(leader.Entries[f.appliedCount:]))
		f.appliedCount = len(leader.Entries)
		require.Equal(t, leader.ReadMark(leader.View().Position()), f.ReadMark(f.View().Position()))
	}
	require.NoError(t, f.DropDeletedFiles())
	_, err := f.OwnLog().Maintain()
	require.NoError(t, err)
}

func drawFloorAppend(random *rand.Rand, round int, now time.Time) api.StreamAppend {
	kinds := []string{"sensor-", "sensor-", "consumer/", "build/run/site.a-", "build/log/site.a-", "build/partition/"}
	part := api.StreamAppend{Stream: fmt.Sprint("site/", kinds[random.IntN(len(kinds))], random.IntN(2+round/4)), ExpectedVersion: api.AnyVersion}
	if random.IntN(4) == 0 {
		part.ExpectedVersion = []api.Version{api.NoStream, api.StreamExists}[random.IntN(2)]
	}
	for range 1 + random.IntN(12) {
		id := formatDatedID(now.Add(time.Duration(random.IntN(3)-1)*time.Duration(random.IntN(100))*time.Second), random.IntN(1<<30))
		if random.IntN(2) == 0 {
			id = fmt.Sprint(random.Uint64())
		}
		part.Events = append(part.Events, api.NewEvent{ID: id, Type: "Reading", Data: []byte(`"` + id + `"`)})
	}
	part.Events[len(part.Events)-1].Seal = random.IntN(60) == 0 || strings.Contains(part.Stream, "/run/") && random.IntN(3) == 0
	return part
}

// requireRetainedReads requires that each read of node gives the events of stored, or fails at a deleted one.
func requireRetainedReads(t *testing.T, random *rand.Rand, node *machinetest.Node, stored map[string][]api.Event) {
	view := node.View()
	for _, stream := range slices.Sorted(maps.Keys(stored)) {
		events := stored[stream]
		from := random.IntN(len(events))
		request := api.ReadStreamRequest{Stream: stream, From: new(api.Version(from)), Backward: random.IntN(2) == 0, Limit: 40}
		page, err := view.ReadStream(request)
		if api.CodeOf(err) == api.CodeEventsDeleted {
			require.LessOrEqual(t, events[from].Position, view.Floor().Position)
			require.False(t, strings.Contains(stream, "/partition/") || strings.Contains(stream, "/consumer/") && len(events)-from <= 32, stream)
			continue
		}
		require.NoError(t, err)
		require.NotEmpty(t, page.Events)
		require.Equal(t, api.StreamInfo{LastVersion: api.Version(len(events) - 1), Sealed: events[len(events)-1].Seal}, api.StreamInfo{LastVersion: page.LastVersion, Sealed: page.Sealed})
		for offset, actual := range page.Events {
			if request.Backward {
				offset = -offset
			}
			require.Equal(t, events[from+offset], api.Event{NewEvent: actual.NewEvent, Position: actual.Position})
		}
	}
}

func TestNodesThatDeleteAtDifferentMomentsAgreeAndStoreNoDuplicate(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, leader := rand.New(rand.NewPCG(seed, 0)), openSmallFiles(t, nil, nil)
			followers, stored, codeCounts := make([]floorFollower, 3), map[string][]api.Event{}, map[api.Code]int{}
			var sent []api.StreamAppend
			leader.Commit()
			for round := range 120 {
				for range 12 {
					part := drawFloorAppend(random, round, leader.View().CommitTime())
					if round > 0 && random.IntN(4) == 0 {
						part = sent[random.IntN(len(sent))]
					}
					sent = append(sent, part)
					outcome := leader.Commit(machine.EncodeAppend([]api.StreamAppend{part}))[0]
					codeCounts[api.CodeOf(outcome.Err)]++
					isRetry := slices.ContainsFunc(stored[part.Stream], func(earlier api.Event) bool { return earlier.ID == part.Events[0].ID })
					if outcome.Err != nil {
						require.True(t, !isRetry || api.CodeOf(outcome.Err) == api.CodeEventIDExpired, outcome.Err)
						continue
					}
					require.Equal(t, isRetry, outcome.Results[0].Duplicate)
					for offset := 0; !isRetry && offset < len(part.Events); offset++ {
						require.EqualValues(t, len(stored[part.Stream])-offset, outcome.Results[0].FirstVersion)
						position := outcome.Results[0].Position - api.Position(len(part.Events)-1-offset)
						stored[part.Stream] = append(stored[part.Stream], api.Event{NewEvent: part.Events[offset], Position: position})
					}
				}
				if random.IntN(6) == 0 {
					require.NoError(t, leader.RaiseFloor(leader.View().Position()))
				} else if random.IntN(6) == 0 {
					require.NoError(t, leader.DeleteFiles())
				}
				for index := range followers {
					followers[index].runStep(t, random, leader)
					if followers[index].appliedCount == len(leader.Entries) && random.IntN(8) == 0 {
						requireRetainedReads(t, random, followers[index].Node, stored)
					}
				}
			}
			require.Greater(t, codeCounts[api.CodeEventIDExpired], 50)
			require.NotEmpty(t, leader.OwnLog().ListAbsent())
		})
	}
}
