package consumergroup

import (
	"context"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/history"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

func TestGroupThatIsCreatedAgainRefusesTheTokensOfAnotherLayout(t *testing.T) {
	for _, change := range []string{"lease timeout", "shard key", "shard count", "origin order"} {
		t.Run(change, func(t *testing.T) {
			runForEachShardKey(t, func(t *testing.T, f *fixture) {
				tokens := map[int]api.Token{}
				f.options.Wait = false
				f.options.LoadTokens = func(_ context.Context, indexes []int) (map[int]api.Token, error) {
					loaded := maps.Clone(tokens)
					maps.DeleteFunc(loaded, func(index int, _ api.Token) bool { return !slices.Contains(indexes, index) })
					return loaded, nil
				}
				readGroup := func() (eventCount int, _ error) {
					member := f.joinGroup()
					defer member.Close()
					for page, err := range member.ReadPages(t.Context()) {
						if err != nil {
							return eventCount, err
						}
						maps.Copy(tokens, page.Tokens())
						member.Acknowledge(page.Events[len(page.Events)-1])
						eventCount += len(page.Events)
					}
					return eventCount, nil
				}
				f.appendRound()
				_, err := readGroup()
				require.NoError(t, err)
				require.NoError(t, Delete(t.Context(), f.hq, groupName))

				isByOrigin, expected := f.options.ShardBy == api.ShardByOrigin, api.CodeFailedPrecondition
				switch change {
				case "lease timeout":
					f.options.LeaseTimeout, expected = api.Duration(time.Minute), ""
				case "shard key":
					f.options.ShardBy = map[bool]api.ShardKey{false: api.ShardByOrigin, true: api.ShardByStream}[isByOrigin]
				case "shard count":
					f.options.ShardCount = 32
				case "origin order":
					f.options.Origins = []string{"site-*"}
					expected = map[bool]api.Code{true: expected}[isByOrigin]
				}
				eventCount, err := readGroup()
				require.Equal(t, expected, api.CodeOf(err))
				require.Zero(t, eventCount)
			})
		})
	}
}

// machineStore reads from a state machine.
type machineStore struct {
	api.Store
	node *machinetest.Node
}

func (s machineStore) ReadEvents(_ context.Context, request api.ReadEventsRequest) (api.EventPage, error) {
	return s.node.View().ReadEvents(request)
}

func TestReaderReportsTheLostEventsOfAShardThatIsAheadOfIt(t *testing.T) {
	hq, site, successor := machinetest.NewRealm(t, "hq", 0), machinetest.NewRealm(t, "site", 4), machinetest.NewRealm(t, "site", 4)
	site.AppendEvents("lost", 20)
	successor.AppendEvents("new", 20)
	hq.Mirror(site, site.View().Position())
	head, err := hq.View().ReadEvents(api.ReadEventsRequest{})
	require.NoError(t, err)
	store := machineStore{node: hq}
	opened := newReader(&state{settings: &api.GroupSettings{ShardBy: api.ShardByStream}, shards: []shard{{}, {Token: head.Token}}}, []int{0, 1})
	require.NoError(t, opened.checkStarts(t.Context(), store))

	hq.Commit(machine.EncodeFork("site", 0, "conflict", nil))
	resolution, _, err := hq.View().PlanForkResolution("site", "")
	require.NoError(t, err)
	hq.Commit(resolution)
	hq.Mirror(successor, successor.View().Position())
	for page := (api.EventPage{}); err == nil && !page.End; {
		page, err = opened.findPending(t.Context(), store)
	}
	require.Equal(t, api.CodeFailedPrecondition, api.CodeOf(err))
}

func TestEarliestTokenIgnoresTheOffsetOfAResolvedFork(t *testing.T) {
	const offset = history.MinOffsetStep + 7
	ahead := history.Token{Cursor: 200}
	for expected, behind := range map[api.Cursor]history.Token{offset + 50: {Cursor: offset + 50, Offset: offset}, 0: {Cursor: offset + 50}} {
		for _, indexes := range [][]int{{0, 1}, {1, 0}} {
			opened := newReader(&state{settings: &api.GroupSettings{ShardBy: api.ShardByStream}, shards: []shard{{Token: ahead.Encode()}, {Token: behind.Encode()}}}, indexes)
			require.Equal(t, expected, decodeToken(opened.request.Token).Cursor)
		}
	}
}

func TestIdleGroupSavesItsProgressPastEventsThatTheNodeFiltersOut(t *testing.T) {
	runForEachShardKey(t, func(t *testing.T, f *fixture) {
		f.options.Types = []string{"Alarm"}
		member := f.startMembers(1)[0]
		for _, waitForSave := range []func(){func() { time.Sleep(2 * scanSaveInterval) }, func() { require.NoError(t, member.Close()) }} {
			f.appendRound()
			head, err := f.hq.ReadEvents(t.Context(), api.ReadEventsRequest{})
			require.NoError(t, err)
			time.Sleep(time.Second)
			waitForSave()
			for _, item := range f.loadState().usedShards() {
				require.GreaterOrEqual(t, decodeToken(item.Token).Cursor, head.Cursor)
			}
		}
	})
}

func TestShardOfAFilteredCopyCoversItsEventsAfterAResolvedFork(t *testing.T) {
	const offset = history.MinOffsetStep + 7
	saved := history.Token{Cursor: 10, Points: []history.Point{{Realm: "site", Position: 10, Holder: 5}}}
	opened := newReader(&state{settings: &api.GroupSettings{ShardBy: api.ShardByStream}, shards: []shard{{Token: saved.Encode()}}}, []int{0})
	page := api.EventPage{
		Events: []api.Event{{Stream: "site/a", Position: 10, Cursor: offset + 10}, {Stream: "site/a", Position: 3, Cursor: offset + 11}},
		Token:  (&history.Token{Cursor: offset + 11, Offset: offset}).Encode(),
	}
	require.NoError(t, opened.selectEvents(t.Context(), nil, &page))
	require.Len(t, page.Events, 1)
	require.EqualValues(t, offset+11, page.Events[0].Cursor)
}
