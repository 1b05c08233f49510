package indexedlog

import (
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/event/workload"
)

const logDirectory = "log"

var (
	indexPath    = filepath.Join(logDirectory, IndexDirectory)
	startTime    = time.Date(2027, 1, 8, 0, 0, 0, 0, time.UTC)
	longPrefix   = "r/" + strings.Repeat("x", 245)
	eventTypes   = []string{"Reading", "Reading", "Reading", "Reading", "Read", "Alarm", strings.Repeat("T", api.MaxEventTypeBytes)}
	testPrefixes = []string{"", "r/", "r/h", "r/hot", "r/s", "r/s-1", "r/s-12", "r/c", "r/c-7", longPrefix, "r/absent", "q", "s"}
)

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	os.Exit(m.Run())
}

// model answers every query by scanning a list of events.
type model []api.Event

func (m model) selectEvents(isSelected func(*api.Event) bool) (selected model) {
	for eventIndex := range m {
		if isSelected(&m[eventIndex]) {
			selected = append(selected, m[eventIndex])
		}
	}
	return selected
}

func (m model) collectHeads() map[string]Head {
	heads := map[string]Head{}
	for _, event := range m {
		heads[event.Stream] = Head{Version: event.Version, Sealed: event.Seal}
	}
	return heads
}

func drawItem[T any](random *rand.Rand, items []T) T { return items[random.IntN(len(items))] }

func drawStream(random *rand.Rand) string {
	switch random.IntN(8) {
	case 0, 1, 2:
		return "r/hot"
	case 3, 4:
		return fmt.Sprint("r/s-", random.IntN(20))
	case 5:
		return fmt.Sprint(longPrefix, random.IntN(300))
	default:
		return fmt.Sprint("r/c-", random.IntN(20_000))
	}
}

// extend returns m with count more events: one hot stream, some warm ones and
// many cold ones, with bursts, seals and IDs that recur in other streams.
func (m model) extend(random *rand.Rand, count int) model {
	heads, now, stream := m.collectHeads(), startTime, drawStream(random)
	if len(m) > 0 {
		now = m[len(m)-1].Time
	}
	m = slices.Clip(m)
	for range count {
		for heads[stream].Sealed || random.IntN(3) > 0 {
			stream = drawStream(random)
		}
		now = now.Add(time.Duration(random.IntN(3)) * time.Second)
		event := api.Event{Stream: stream, Position: api.Position(len(m) + 1), Time: now, EndsAppend: true}
		if head, exists := heads[stream]; exists {
			event.Version = head.Version + 1
		}
		event.NewEvent = api.NewEvent{
			ID:   drawItem(random, []string{workload.NewEventID(random), strings.ToUpper(workload.NewEventID(random)), fmt.Sprint("id-", event.Version)}),
			Type: drawItem(random, eventTypes), Data: fmt.Append(nil, random.Uint32()), Seal: stream != "r/hot" && random.IntN(50) == 0,
		}
		heads[stream], m = Head{Version: event.Version, Sealed: event.Seal}, append(m, event)
	}
	return m
}

// fixture is a Log with the model of its content.
type fixture struct {
	t               require.TestingT
	random          *rand.Rand
	fs              *vfs.Memory
	options         Options
	resourceOptions ResourceOptions
	log             *Log
	events          model
}

func newFixture(t require.TestingT, seed uint64, memtableEvents int, configure ...func(*fixture)) *fixture {
	f := &fixture{t: t, random: rand.New(rand.NewPCG(seed, 0)), fs: vfs.NewMemory(), options: Options{IndexIDs: true}}
	f.resourceOptions.Index.MemtableEvents = memtableEvents
	f.resourceOptions.Index.NewIDKey[0] = 1
	for _, apply := range configure {
		apply(f)
	}
	f.openLog()
	return f
}

func (f *fixture) openLog() {
	var err error
	f.options.Resources = NewResources(f.resourceOptions)
	f.log, err = Open(f.fs, logDirectory, f.options)
	require.NoError(f.t, err)
}

func (f *fixture) reopenLog() {
	f.syncLog()
	require.NoError(f.t, f.log.Close())
	f.openLog()
}

// openCopy opens the log in fs, which holds a prefix of the events of f.
func (f *fixture) openCopy(fs *vfs.Memory) *fixture {
	other := *f
	other.fs = fs
	other.openLog()
	other.events = f.events[:other.log.End()]
	return &other
}

func (f *fixture) syncLog() {
	_, err := f.log.Sync()
	require.NoError(f.t, err)
}

func (f *fixture) appendEvents(count int) {
	f.events = f.events.extend(f.random, count)
	require.NoError(f.t, f.log.Append(f.events[len(f.events)-count:]))
}

func (f *fixture) truncateLog(after int) {
	require.NoError(f.t, f.log.Truncate(api.Position(after)))
	f.events = f.events[:after]
}

func (f *fixture) finishMaintenance() {
	f.log.SetStable(f.log.End())
	for worked := true; worked; {
		var err error
		worked, err = f.log.Maintain()
		require.NoError(f.t, err)
	}
}

func (f *fixture) listIndexFiles() []string {
	paths, err := f.fs.List(indexPath)
	require.NoError(f.t, err)
	for pathIndex, name := range paths {
		paths[pathIndex] = filepath.Join(indexPath, name)
	}
	return paths
}

func (f *fixture) requireEvents(expected, actual []api.Event, request any) {
	require.Len(f.t, actual, len(expected), "%+v", request)
	for eventIndex := range expected {
		if !reflect.DeepEqual(&expected[eventIndex], &actual[eventIndex]) {
			require.Equal(f.t, expected[eventIndex], actual[eventIndex], "%+v", request)
		}
	}
}

// checkQueries compares roundCount random queries of each kind with the model.
func (f *fixture) checkQueries(roundCount int) {
	for range roundCount {
		visible := f.events[:drawItem(f.random, []int{len(f.events), f.random.IntN(len(f.events) + 1)})]
		stream := drawStream(f.random)
		if len(f.events) > 0 && f.random.IntN(4) > 0 {
			event := drawItem(f.random, f.events)
			f.checkFindEvent(event)
			stream = event.Stream
		}
		f.checkReadStream(stream, visible)
		f.checkListStreams(visible)
		f.checkReadRange(f.drawRangeRequest(len(visible)))
	}
}

// checkAllEvents looks up every ID and every stream, and reads every type.
func (f *fixture) checkAllEvents() {
	for _, event := range f.events {
		f.checkFindEvent(event)
	}
	for stream, expected := range f.events.collectHeads() {
		head, err := f.log.Head(stream, f.log.End())
		require.NoError(f.t, err)
		require.Equal(f.t, expected, head, stream)
	}
	f.checkReadRange(RangeRequest{First: 1, Last: f.log.End(), Filter: api.Filter{Types: eventTypes}, MaxEvents: 1000, MaxBytes: 1 << 20})
}

func (f *fixture) checkFindEvent(expected api.Event) {
	id := expected.ID
	if len(id) == 36 {
		id = drawItem(f.random, []string{strings.ToLower(id), strings.ToUpper(id)})
	}
	event, found, err := f.log.FindEvent(expected.Stream, id)
	require.NoError(f.t, err)
	require.True(f.t, found, "position %d", expected.Position)
	require.Equal(f.t, expected, event)
	for _, absent := range [][2]string{{expected.Stream, "absent"}, {"r/absent", id}} {
		_, found, err = f.log.FindEvent(absent[0], absent[1])
		require.NoError(f.t, err)
		require.False(f.t, found)
	}
}

func (f *fixture) checkReadStream(stream string, visible model) {
	events := visible.selectEvents(func(event *api.Event) bool { return event.Stream == stream })
	expectedHead := Head{Version: api.Version(len(events) - 1), Sealed: len(events) > 0 && events[len(events)-1].Seal}
	head, err := f.log.Head(stream, api.Position(len(visible)))
	require.NoError(f.t, err)
	require.Equal(f.t, expectedHead, head, "%s at %d", stream, len(visible))

	request := api.ReadStreamRequest{
		Stream: stream, Backward: f.random.IntN(2) == 0, Limit: drawItem(f.random, []int{1, 7, 300, api.MaxPageEvents}),
		From: new(drawItem(f.random, []api.Version{0, api.StreamEnd, api.Version(f.random.IntN(len(events) + 2))})),
	}
	events = events.selectEvents(func(event *api.Event) bool {
		return event.Version == request.ResolveFrom() || event.Version < request.ResolveFrom() == request.Backward
	})
	if request.Backward {
		slices.Reverse(events)
	}
	page, err := f.log.ReadStream(request, api.Position(len(visible)))
	require.NoError(f.t, err)
	require.Equal(f.t, expectedHead, Head{Version: page.LastVersion, Sealed: page.Sealed})
	f.requireEvents(events[:min(len(events), request.Limit)], page.Events, request)
}

func (f *fixture) checkListStreams(visible model) {
	prefix, after := drawItem(f.random, testPrefixes), drawItem(f.random, []string{"", drawStream(f.random)})
	count, heads := drawItem(f.random, []int{1, 5, 200}), visible.collectHeads()
	expected := []api.StreamInfo{}
	for _, stream := range slices.Sorted(maps.Keys(heads)) {
		if strings.HasPrefix(stream, prefix) && stream > after && len(expected) < count {
			expected = append(expected, api.StreamInfo{Stream: stream, LastVersion: heads[stream].Version, Sealed: heads[stream].Sealed})
		}
	}
	streams, err := f.log.ListStreams(prefix, after, count, api.Position(len(visible)))
	require.NoError(f.t, err)
	require.Equal(f.t, expected, streams)
}

func (f *fixture) drawRangeRequest(last int) RangeRequest {
	drawTime := func() time.Time {
		return drawItem(f.random, []time.Time{{}, {}, {}, startTime.Add(time.Duration(f.random.IntN(len(f.events)+2)) * time.Second)})
	}
	request := RangeRequest{
		First: api.Position(drawItem(f.random, []int{1, 1 + f.random.IntN(last+1)})), Last: api.Position(last), Backward: f.random.IntN(2) == 0,
		Filter:    api.Filter{StreamPrefix: drawItem(f.random, testPrefixes), Since: drawTime(), Until: drawTime()},
		MaxEvents: 1 + last/drawItem(f.random, []int{1, 5, 40}), MaxBytes: drawItem(f.random, []int{1 + last, api.MaxPageBytes}),
	}
	for range f.random.IntN(3) {
		request.Filter.Types = append(request.Filter.Types, drawItem(f.random, append(slices.Clip(eventTypes[3:]), "Absent")))
	}
	return request
}

// checkReadRange reads all pages of request.
func (f *fixture) checkReadRange(request RangeRequest) {
	filter := request.Filter
	expected := f.events[request.First-1 : request.Last].selectEvents(func(event *api.Event) bool {
		hasPrefix := func(prefix string) bool { return strings.HasPrefix(event.Stream, prefix) }
		if len(request.Prefixes) > 0 && !slices.ContainsFunc(request.Prefixes, hasPrefix) {
			return false
		}
		return hasPrefix(filter.StreamPrefix) && (len(filter.Types) == 0 || slices.Contains(filter.Types, event.Type)) &&
			!event.Time.Before(filter.Since) && (filter.Until.IsZero() || event.Time.Before(filter.Until))
	})
	remaining := request
	start, expectedNext := &remaining.First, request.Last+1
	if request.Backward {
		slices.Reverse(expected)
		start, expectedNext = &remaining.Last, request.First-1
	}
	var actual []api.Event
	for done := false; !done; {
		page, err := f.log.ReadRange(remaining)
		require.NoError(f.t, err)
		require.LessOrEqual(f.t, len(page.Events), request.MaxEvents)
		byteCount := 0
		for eventIndex := range len(page.Events) - 1 {
			byteCount += len(page.Events[eventIndex].Data)
		}
		require.Less(f.t, byteCount, request.MaxBytes)
		require.True(f.t, page.Done || page.Next != *start, "no progress for %+v", remaining)
		actual, *start, done = append(actual, page.Events...), page.Next, page.Done
	}
	require.Equal(f.t, expectedNext, *start, "%+v", request)
	f.requireEvents(expected, actual, request)
}
