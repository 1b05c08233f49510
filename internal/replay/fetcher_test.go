package replay

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/eventlog/eventlogtest"
	"github.com/kolvana/realmlog/internal/log/history"
)

const (
	testHistory   api.HistoryID = 1 << 40
	testRunLength               = 8
	testNodeCount               = 3
)

// interleavedSource plans logCount copies of log in runs of testRunLength, with planPositions of each in a plan. It answers with whole blocks.
type interleavedSource struct {
	log           *eventlog.Log
	logCount      int
	planPositions api.Position
	// maxGroupCount bounds the groups of one answer, and endHistory is their History.
	maxGroupCount int
	endHistory    api.HistoryID

	// headPosition, unless it is nil, has the last position that a plan may start after.
	headPosition *atomic.Uint64

	mutex                 sync.Mutex
	callCount, eventCount int
}

func newInterleavedSource(t *testing.T, logCount int) *interleavedSource {
	// The large first event moves the ends of all later blocks.
	events := eventlogtest.GenerateSensorEvents(1, 1200)
	events[0].Data = make([]byte, 256<<10)
	return &interleavedSource{
		log: eventlogtest.OpenLog(t, vfs.NewMemory(), events...), logCount: logCount, planPositions: 200, maxGroupCount: 1 + MaxFurtherRanges, endHistory: testHistory,
	}
}

func (s *interleavedSource) PlanReplay(_ context.Context, request PlanRequest) (Plan, error) {
	token, err := history.DecodeAnyToken(request.Replay.Token)
	after := api.Position(token.Cursor) / api.Position(s.logCount)
	if s.headPosition != nil && uint64(after) > s.headPosition.Load() {
		return Plan{}, err
	}
	plan := Plan{History: testHistory, Cursor: token.Cursor, Head: uint64(s.log.End()) * uint64(s.logCount)}
	for index := range s.logCount {
		name := fmt.Sprintf("site-%04d", index)
		plan.Logs = append(plan.Logs, Log{Name: name, Realm: name, Lineage: history.Lineage{{ID: testHistory, First: 1}}, Nodes: []string{fmt.Sprint(index % testNodeCount)}})
	}
	for first := after + 1; first <= min(after+s.planPositions, s.log.End()); first += testRunLength {
		for index := range s.logCount {
			plan.Runs = append(plan.Runs, Run{LogIndex: index, First: first, Last: first + testRunLength - 1, FirstCursor: plan.Cursor + 1})
			plan.Cursor += testRunLength
		}
	}
	plan.Token = (&history.Token{Cursor: plan.Cursor}).Encode()
	return plan, err
}

func (s *interleavedSource) FetchGroup(_ context.Context, request FetchRequest) (Group, error) {
	if len(request.Nodes) != 1 {
		return Group{}, errors.New("the ranges of one call are on different nodes")
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.callCount++
	var groups []Group
	for _, next := range slices.Concat([]FetchRequest{request}, request.Further[:min(len(request.Further), s.maxGroupCount-1)]) {
		group, positions := Group{Encoding: EncodingBlocks, History: s.endHistory}, s.log.AlignToBlocks(eventlog.Range{First: next.First, Last: next.Last}, s.log.End())
		for s.eventCount += int(positions.Last + 1 - positions.First); positions.First <= positions.Last; positions.First = group.Last + 1 {
			var err error
			if group.Data, group.Last, err = s.log.ExportUnchained(group.Data, positions, MaxGroupBytes); err != nil {
				return Group{}, err
			}
		}
		groups = append(groups, group)
	}
	groups[0].Further = groups[1:]
	return groups[0], nil
}

// requireWholeReplay checks each event after the first plan of s, and returns the count of pages.
func (s *interleavedSource) requireWholeReplay(t *testing.T) (pageCount int) {
	expected := eventlogtest.GenerateSensorEvents(1, int(s.log.End()))
	cursor := api.Cursor(int(s.planPositions) * s.logCount)
	for page := range ReadPlannedPages(t.Context(), s, api.ReadEventsRequest{Token: (&history.Token{Cursor: cursor}).Encode(), ReuseBuffers: true}) {
		for _, actual := range page.Events {
			index := int(cursor)/(testRunLength*s.logCount)*testRunLength + int(cursor)%testRunLength
			if cursor++; actual.Cursor != cursor || actual.Position != api.Position(index+1) || actual.ID != expected[index].ID {
				require.Failf(t, "wrong event", "cursor %d, expected position %d: %+v", cursor, index+1, actual)
			}
		}
		if pageCount++; s.headPosition != nil {
			s.headPosition.Store(uint64(cursor) / uint64(s.logCount))
		}
	}
	require.EqualValues(t, int(s.log.End())*s.logCount, cursor)
	return pageCount
}

func TestReplayOfManyLogsFetchesEachBlockOnceInFewCalls(t *testing.T) {
	source := newInterleavedSource(t, 120)
	pageCount := source.requireWholeReplay(t)
	require.Equal(t, source.logCount*int(source.log.End()-1), source.eventCount)
	require.Less(t, source.callCount, source.logCount)
	require.Less(t, pageCount, source.eventCount/1000, "short fragments must not end pages")
}

func TestRangesThatANodeLeavesUnansweredAreFetchedAgain(t *testing.T) {
	for _, maxGroupCount := range []int{1, 2, 7} {
		source := newInterleavedSource(t, 60)
		source.maxGroupCount = maxGroupCount
		source.requireWholeReplay(t)
	}
}

func TestBlockOfAnotherHistoryIsNotUsedBeyondItsRange(t *testing.T) {
	for _, endHistory := range []api.HistoryID{0, 2 * testHistory} {
		source := newInterleavedSource(t, 10)
		source.endHistory = endHistory
		source.requireWholeReplay(t)
		require.Greater(t, source.eventCount, 2*source.logCount*int(source.log.End()), "each plan fetches its blocks")
	}
}

func TestReplayKeepsItsBlocksIfEventsArriveWhileTheReaderWorks(t *testing.T) {
	source := newInterleavedSource(t, 10)
	source.headPosition = new(atomic.Uint64)
	source.headPosition.Store(uint64(source.planPositions))
	source.requireWholeReplay(t)
	require.Equal(t, source.logCount*int(source.log.End()-1), source.eventCount)
}
