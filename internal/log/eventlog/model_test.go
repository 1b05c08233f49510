package eventlog_test

import (
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/eventlog/eventlogtest"
)

func readMark(t require.TestingT, log *eventlog.Log, position api.Position) event.Mark {
	mark, err := log.MarkAt(position)
	require.NoError(t, err)
	return mark
}

// exportEach passes each block or fragment of positions to consume.
func exportEach(t require.TestingT, source *eventlog.Log, positions eventlog.Range, consume func(raw []byte) error) {
	for positions.First <= positions.Last {
		raw, last, err := source.Export(nil, positions, 1)
		require.NoError(t, err)
		require.NoError(t, consume(raw))
		positions.First = last + 1
	}
}

// logModel compares a log with a slice of events.
type logModel struct {
	fs         *vfs.Memory
	log        *eventlog.Log
	events     []api.Event
	durableEnd api.Position
	// marks has the marks that the log reported as its end.
	marks []event.Mark
}

func (m *logModel) openLog(t *rapid.T, fs *vfs.Memory) {
	cache := eventlog.NewCache(rapid.SampledFrom([]int64{0, 400 << 10, 64 << 20}).Draw(t, "cacheBytes"))
	log, err := eventlog.Open(fs, eventlogtest.Directory, eventlog.Options{SegmentBytes: 20 << 10, Cache: cache})
	require.NoError(t, err)
	require.GreaterOrEqual(t, log.End(), m.durableEnd)
	require.LessOrEqual(t, int(log.End()), len(m.events))
	m.fs, m.log = fs, log
	m.truncateModel(log.End())
	eventlogtest.RequireEvents(t, log, m.events)
}

func (m *logModel) truncateModel(after api.Position) {
	m.events = m.events[:after]
	m.marks = slices.DeleteFunc(m.marks, func(mark event.Mark) bool { return mark.Position > after })
}

func (m *logModel) drawPosition(t *rapid.T) api.Position {
	position := len(m.events) - rapid.IntRange(0, len(m.events)).Draw(t, "distance")
	if position > 0 && rapid.Bool().Draw(t, "atBlockBoundary") {
		block, err := m.log.ReadBlock(api.Position(position), eventlog.IDs)
		require.NoError(t, err)
		require.Equal(t, m.events[block.First()-1].ID, block.Event(0).ID)
		return block.First() - 1
	}
	return api.Position(position)
}

func (m *logModel) AppendEvents(t *rapid.T) {
	seed := rapid.Uint64().Draw(t, "seed")
	events := eventlogtest.GenerateSensorEvents(seed, rapid.SampledFrom([]int{1, 7, 300, 512, 700}).Draw(t, "count"))
	if len(events) == 7 {
		events = eventlogtest.GenerateBinaryEvents(seed, 2, rapid.SampledFrom([]int{100, 150 << 10}).Draw(t, "dataBytes"))
	}
	for index := range events {
		position := len(m.events) + index + 1
		events[index].Position, events[index].Time = api.Position(position), time.UnixMicro(int64(position/3)).UTC()
		events[index].EndsAppend, events[index].Seal = index%200 == 1, index%11 == 0
	}
	require.NoError(t, m.log.Append(events))
	m.events, m.marks = append(m.events, events...), append(m.marks, readMark(t, m.log, m.log.End()))
}

func (m *logModel) SyncLog(t *rapid.T) {
	var err error
	m.durableEnd, err = m.log.Sync()
	require.NoError(t, err)
	require.EqualValues(t, len(m.events), m.durableEnd)
}

func (m *logModel) TruncateLog(t *rapid.T) {
	m.durableEnd = m.drawPosition(t)
	require.NoError(t, m.log.Truncate(m.durableEnd))
	m.truncateModel(m.durableEnd)
}

func (m *logModel) KillProcess(t *rapid.T) { m.openLog(t, m.fs.Clone()) }

func (m *logModel) LosePower(t *rapid.T) {
	m.openLog(t, m.fs.Crash(rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))))
}

func (m *logModel) SeekPosition(t *rapid.T) {
	position := m.drawPosition(t)
	target := time.UnixMicro(int64(position / 2))
	found, err := m.log.SeekTime(target)
	require.NoError(t, err)
	require.EqualValues(t, 1+sort.Search(len(m.events), func(index int) bool { return !m.events[index].Time.Before(target) }), found)
	boundary, err := m.log.BoundaryAt(position)
	require.NoError(t, err)
	for position > 0 && !m.events[position-1].EndsAppend {
		position--
	}
	require.Equal(t, readMark(t, m.log, position), boundary)
}

func (m *logModel) ReadSubset(t *rapid.T) {
	var positions []api.Position
	expected := []api.Event{}
	for index, stride := int(m.drawPosition(t)), rapid.IntRange(1, 700).Draw(t, "stride"); index < len(m.events); index += stride {
		positions, expected = append(positions, m.events[index].Position), append(expected, m.events[index])
	}
	actual := make([]api.Event, len(positions))
	for offset := 0; offset < len(positions); {
		require.NoError(t, m.log.VisitBlock(positions[offset], eventlog.IDs, func(block *eventlog.Block) {
			index, source := int(positions[offset]-block.First()), expected[offset]
			require.Equal(t, []any{source.Stream, source.Type, source.ID, source.Version, source.Seal},
				[]any{block.Stream(index), block.Type(index), block.ID(index), block.Version(index), block.Seal(index)})
		}))
		count, err := m.log.ReadSparse(positions[offset:], actual[offset:])
		require.NoError(t, err)
		offset += count
	}
	require.Equal(t, expected, actual)
	if len(positions) > 0 {
		block, err := m.log.ReadBlock(positions[0], eventlog.AllColumns)
		require.NoError(t, err)
		require.Equal(t, m.events[block.Last()-1], block.Event(block.Len()-1))
	}
}

func (m *logModel) Check(t *rapid.T) {
	require.EqualValues(t, len(m.events), m.log.End())
	require.Empty(t, eventlogtest.FindDamage(t, m.log))
}

func TestLogMatchesModel(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		model := &logModel{}
		model.openLog(t, vfs.NewMemory())
		t.Repeat(rapid.StateMachineActions(model))

		replica := eventlogtest.OpenLog(t, vfs.NewMemory())
		for _, last := range []api.Position{model.drawPosition(t), model.log.End()} {
			exportEach(t, model.log, eventlog.Range{First: replica.End() + 1, Last: last}, func(raw []byte) error {
				return replica.AppendBlock(raw, rapid.Bool().Draw(t, "verifyChain"))
			})
		}
		for _, log := range []*eventlog.Log{model.log, replica} {
			eventlogtest.RequireEvents(t, log, model.events)
			for _, mark := range model.marks {
				require.Equal(t, mark, readMark(t, log, mark.Position))
			}
		}
	})
}
