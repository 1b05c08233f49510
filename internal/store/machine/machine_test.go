package machine_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/consensus/core"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/transfer"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

const ownRealm = "hq"

var ownHistory = machine.Incarnation{ID: "id-of-" + ownRealm}.HistoryID()

// openFollower opens a node of ownRealm that fetches from peer.
func openFollower(t machinetest.T, disk vfs.FS, peer *machinetest.Node) *machinetest.Node {
	return machinetest.Open(t, machine.Config{FS: disk, Realm: ownRealm, Fetch: func(_ context.Context, name string, sink transfer.Sink, target event.Mark) error {
		log, err := peer.FindLog(name)
		require.NoError(t, err)
		return machinetest.CopyLog(log, sink, target.Position)
	}})
}

func TestMachineMatchesModel(t *testing.T) {
	// The name "site" is a prefix of "site-2", whose streams sort first.
	origins := []*machinetest.Node{machinetest.NewRealm(t, "site", 0), machinetest.NewRealm(t, "site-2", 0)}
	for range 200 {
		origins[0].AppendEvents("event", 10)
		origins[1].AppendEvents("event", 3)
	}
	rapid.Check(t, func(t *rapid.T) {
		run := &modelRun{t: t, origins: origins, disk: vfs.NewMemory(), model: model{logs: map[string][]api.Event{}}, now: machinetest.StartTime}
		run.node = machinetest.Open(t, machine.Config{FS: run.disk, Realm: ownRealm})
		run.node.Commit()
		run.entries = run.node.Entries
		run.model.addEvent(run.node.Replay(api.ReadEventsRequest{})[0])
		run.follower = machinetest.Open(t, machine.Config{Realm: ownRealm})
		run.fillMirrors()
		t.Repeat(map[string]func(*rapid.T){
			"append": run.applyAppends, "watermarks": run.applyWatermarks,
			"checkpoint": run.saveCheckpoint, "crash": run.crashAndReplay, "follow": run.compareFollower, "install": run.installSnapshot,
			"replay": run.compareReplay, "stream": run.compareStream, "list": run.compareStreamList,
		})
		require.Equal(t, run.model.merged, run.node.Replay(api.ReadEventsRequest{}))
	})
}

type modelRun struct {
	t       *rapid.T
	model   model
	origins []*machinetest.Node
	now     time.Time
	sent    [][]api.StreamAppend
	entries []core.Entry

	node *machinetest.Node
	disk *vfs.Memory
	// manifest is the last checkpoint, which covers checkpointCount entries.
	manifest        []byte
	checkpointCount int
	// follower proposes nothing and has applied followerCount entries.
	follower      *machinetest.Node
	followerCount int
}

func drawItem[T any](t *rapid.T, label string, items ...T) T {
	return rapid.SampledFrom(items).Draw(t, label)
}

func (r *modelRun) drawPart(t *rapid.T, stream string) api.StreamAppend {
	last := api.Version(len(r.model.listStreamEvents(stream)) - 1)
	part := api.StreamAppend{Stream: stream, ExpectedVersion: drawItem(t, "expected", last, last, api.AnyVersion, api.AnyVersion, api.StreamExists, api.NoStream, last+1)}
	for _, number := range rapid.SliceOfNDistinct(rapid.IntRange(0, 40), 0, 3, rapid.ID).Draw(t, "ids") {
		id := fmt.Sprintf(drawItem(t, "id format", "id-%d", "ID-%d", "abcdef00-0000-4000-8000-%012d", "ABCDEF00-0000-4000-8000-%012d"), number)
		part.Events = append(part.Events, api.NewEvent{ID: id, Type: drawItem(t, "type", "Reading", "Alarm"), Data: drawItem(t, "data", nil, []byte("1"))})
	}
	part.SkipDuplicates = part.ExpectedVersion == api.AnyVersion && rapid.Bool().Draw(t, "skip")
	if count := len(part.Events); count > 0 {
		part.Events[count-1].Seal = rapid.IntRange(0, 20).Draw(t, "seal") == 7
	}
	return part
}

// drawRetry returns an earlier append, perhaps with one change.
func (r *modelRun) drawRetry(t *rapid.T) []api.StreamAppend {
	appends := slices.Clone(r.sent[len(r.sent)-1-rapid.IntRange(0, len(r.sent)-1).Draw(t, "age")])
	part := &appends[len(appends)-1]
	part.Events = slices.Clone(part.Events)
	if len(part.Events) == 0 {
		return appends
	}
	last := &part.Events[len(part.Events)-1]
	switch drawItem(t, "change", "none", "metadata", "data", "type", "seal", "case", "omit", "reverse", "skip", "skip") {
	case "skip":
		part.ExpectedVersion = api.AnyVersion
		part.SkipDuplicates = true
		part.Events = slices.Insert(part.Events, 0, api.NewEvent{ID: fmt.Sprint("redelivered-", len(r.entries)), Type: "Reading"})
	case "metadata":
		last.Metadata = []byte("trace")
	case "data":
		last.Data = []byte("2")
	case "type":
		last.Type = "Other"
	case "seal":
		last.Seal = !last.Seal
	case "case":
		last.ID = strings.ToUpper(last.ID)
	case "omit":
		part.Events = slices.Delete(part.Events, len(part.Events)/2, len(part.Events)/2+1)
	case "reverse":
		last.Seal = false
		slices.Reverse(part.Events)
	}
	return appends
}

func (r *modelRun) drawAppend(t *rapid.T) (appends []api.StreamAppend) {
	if len(r.sent) > 0 && rapid.Bool().Draw(t, "retry") {
		return r.drawRetry(t)
	}
	for _, number := range rapid.SliceOfNDistinct(rapid.IntRange(0, 11), 1, 3, rapid.ID).Draw(t, "streams") {
		appends = append(appends, r.drawPart(t, fmt.Sprintf("hq/sensor-%d", number)))
	}
	r.sent = append(r.sent, appends)
	return appends
}

// addEntry returns a new entry whose time may be before that of the previous one.
func (r *modelRun) addEntry(t *rapid.T) *core.Entry {
	r.now = r.now.Add(drawItem(t, "time step", time.Second+1, 3*time.Second, 0, -2*time.Second))
	r.entries = append(r.entries, core.Entry{Index: core.RaftIndex(len(r.entries) + 1), Time: r.now, RealmID: r.node.RealmID})
	return &r.entries[len(r.entries)-1]
}

func (r *modelRun) applyAppends(t *rapid.T) {
	type answer struct {
		results []api.AppendResult
		refusal *api.Error
	}
	var expected, actual []answer
	appliedCount := len(r.entries)
	for range rapid.IntRange(1, 3).Draw(t, "entries") {
		entry := r.addEntry(t)
		for range rapid.IntRange(1, 6).Draw(t, "appends") {
			appends := r.drawAppend(t)
			require.NoError(t, machine.ValidateAppend(ownRealm, appends))
			results, refusal := r.model.applySkippingAppend(appends, entry.Time)
			entry.Commands, expected = append(entry.Commands, machine.EncodeAppend(appends)), append(expected, answer{results, refusal})
			if rapid.Bool().Draw(t, "interleave a watermark") {
				entry.Commands, expected = append(entry.Commands, r.drawWatermarks(t)), append(expected, answer{})
			}
		}
	}
	for _, outcome := range r.node.ApplyProposed(r.entries[appliedCount:]...) {
		var refusal *api.Error
		if outcome.Err != nil {
			refusal = api.AsError(outcome.Err, api.CodeInternal)
			refusal.Message = ""
			if refusal.Code == api.CodeEventIDConflict {
				refusal.Stream = ""
			}
		}
		actual = append(actual, answer{outcome.Results, refusal})
	}
	require.Equal(t, expected, actual)
}

func (r *modelRun) drawWatermarks(t *rapid.T) []byte {
	var watermarks []machine.Watermark
	for range rapid.IntRange(1, 3).Draw(t, "watermarks") {
		origin := r.origins[rapid.IntRange(0, 1).Draw(t, "origin")]
		previous := api.Position(len(r.model.logs[origin.Realm]))
		next := min(previous+api.Position(rapid.IntRange(0, 3).Draw(t, "advance")), origin.View().Position())
		watermark := origin.NewWatermark(machine.Origin{Watermark: origin.ReadMark(previous)}, next)
		switch drawItem(t, "defect", "", "", "", "generation", "previous") {
		case "generation":
			watermark.Generation++
		case "previous":
			watermark.Previous.Hash[0]++
		default:
			page, err := origin.View().ReadEvents(api.ReadEventsRequest{Realm: origin.Realm, After: api.Cursor(previous), Limit: 3})
			require.NoError(t, err)
			for _, mirrored := range page.Events[:next-previous] {
				r.model.addEvent(mirrored)
			}
		}
		watermarks = append(watermarks, watermark)
	}
	return machine.EncodeWatermarks(watermarks)
}

func (r *modelRun) applyWatermarks(t *rapid.T) {
	entry := r.addEntry(t)
	for range drawItem(t, "commands", 1, 50) {
		entry.Commands = append(entry.Commands, r.drawWatermarks(t))
	}
	r.node.ApplyProposed(*entry)
}

// fillMirrors copies all events of the origins, far beyond the watermarks.
func (r *modelRun) fillMirrors() {
	for _, origin := range r.origins {
		r.node.DeclareOrigin(origin.Realm)
		r.node.Receive(origin, origin.View().Position())
	}
}

func (r *modelRun) saveCheckpoint(t *rapid.T) {
	manifest := r.node.SaveCheckpoint()
	// A crash can fall between the sync and the recording of a checkpoint.
	if rapid.Bool().Draw(t, "recorded") {
		r.manifest, r.checkpointCount = manifest, len(r.entries)
	}
}

func (r *modelRun) crashAndReplay(t *rapid.T) {
	r.disk = r.disk.Crash(rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "crash seed"), 0)))
	r.node = machinetest.Open(r.t, machine.Config{FS: r.disk, Realm: ownRealm})
	require.NoError(t, r.node.Restore(r.manifest))
	for batch := range slices.Chunk(r.entries[r.checkpointCount:], rapid.IntRange(1, 9).Draw(t, "batch size")) {
		require.NoError(t, r.node.Apply(batch))
	}
	r.fillMirrors()
}

func (r *modelRun) compareFollower(t *rapid.T) {
	require.NoError(t, r.follower.Apply(r.entries[r.followerCount:]))
	r.followerCount = len(r.entries)
	expected, _, err := r.node.Checkpoint()
	require.NoError(t, err)
	require.Equal(t, expected, r.follower.SaveCheckpoint())
}

func (r *modelRun) installSnapshot(t *rapid.T) {
	r.follower, r.followerCount = openFollower(r.t, nil, r.node), r.checkpointCount
	require.NoError(t, r.follower.Install(context.Background(), r.manifest))
	r.compareFollower(t)
}

func drawPrefix(t *rapid.T) string {
	return drawItem(t, "prefix", "", "", "hq/", "hq/sensor-1", "site", "site/", "site-2/sensor-3", "site/absent", "z")
}

func drawTime(t *rapid.T) (bound time.Time) {
	if seconds := rapid.IntRange(-40, 20).Draw(t, "time bound"); seconds > 0 {
		bound = machinetest.StartTime.Add(time.Duration(seconds) * time.Second)
	}
	return bound
}

func (r *modelRun) compareReplay(t *rapid.T) {
	request := api.ReadEventsRequest{
		Realm: drawItem(t, "realm", "", "", "hq", "site"), Limit: drawItem(t, "limit", 0, 1, 2, 7, 40),
		Backward: rapid.Bool().Draw(t, "backward"), Stale: rapid.Bool().Draw(t, "stale"),
	}
	head := api.Cursor(len(r.model.listOrder(request.Realm)))
	request.After = api.Cursor(rapid.IntRange(0, int(head)+2).Draw(t, "after"))
	if rapid.Bool().Draw(t, "filtered") {
		request.Filter = api.Filter{
			StreamPrefix: drawItem(t, "pattern", drawPrefix(t), drawPrefix(t), "*/sensor-1", "s*e/", "s?te-"),
			Origins:      drawItem(t, "origins", nil, nil, []string{"site"}, []string{"hq", "site-*"}),
			Types:        drawItem(t, "types", nil, nil, []string{"Alarm"}, []string{"Reading", "RealmCreated"}),
			Since:        drawTime(t), Until: drawTime(t),
		}
	}
	if request.After > head && request.Realm != "site" && !request.Backward && !request.Stale {
		_, err := r.node.View().ReadEvents(request)
		require.Equal(t, api.CodeFailedPrecondition, api.CodeOf(err))
		request.History = api.CurrentHistory
	}
	if request.After > head+1 && request.Backward && request.Stale {
		_, err := r.node.View().ReadEvents(request)
		require.Equal(t, api.CodeUnavailable, api.CodeOf(err))
		request.Stale = false
	}
	var last api.EventPage
	actual := machinetest.Replay(t, func(request api.ReadEventsRequest) (page api.EventPage, err error) {
		last, err = r.node.View().ReadEvents(request)
		return last, err
	}, request)
	require.Equal(t, r.model.replay(request), actual)
	request.ReuseBuffers = rapid.Bool().Draw(t, "reuse buffers")
	machinetest.RequirePlannedReplay(t, machinetest.Source{View: r.node.View(), MaxPlanEvents: drawItem[uint64](t, "plan events", 0, 9, 200)}, request, actual)
	expectedCursor := max(head, request.After)
	if request.Backward {
		expectedCursor = 1
	}
	require.Equal(t, expectedCursor, last.Cursor)
}

func (r *modelRun) compareStream(t *rapid.T) {
	stream := fmt.Sprintf("%s/sensor-%d", drawItem(t, "realm", "hq", "site"), rapid.IntRange(0, 11).Draw(t, "stream"))
	expected := r.model.listStreamEvents(stream)
	page, err := r.node.View().ReadStream(api.ReadStreamRequest{Stream: stream})
	if len(expected) == 0 {
		require.Equal(t, api.CodeNotFound, api.CodeOf(err))
		return
	}
	require.NoError(t, err)
	last := expected[len(expected)-1]
	require.Equal(t, api.StreamPage{Events: expected, LastVersion: last.Version, Sealed: last.Seal, History: last.History}, page)
}

func (r *modelRun) compareStreamList(t *rapid.T) {
	request := api.ListStreamsRequest{Prefix: drawPrefix(t), Limit: drawItem(t, "limit", 0, 1, 4)}
	var actual []api.StreamInfo
	for {
		list, err := r.node.View().ListStreams(request)
		require.NoError(t, err)
		actual = append(actual, list.Streams...)
		if list.End {
			break
		}
		request.After = actual[len(actual)-1].Stream
	}
	require.Equal(t, r.model.listStreams(request.Prefix), actual)
}

func TestReplayFromAFuturePositionContinuesAfterAnEmptyPage(t *testing.T) {
	node := machinetest.NewRealm(t, ownRealm, 1)
	request := api.ReadEventsRequest{Realm: ownRealm, After: 5, History: api.CurrentHistory}
	for _, expectedCount := range []int{0, 0, 0, 1} {
		node.AppendEvents("later", 1)
		page, err := node.View().ReadEvents(request)
		require.NoError(t, err)
		require.Len(t, page.Events, expectedCount)
		request.Advance(page)
	}
}
