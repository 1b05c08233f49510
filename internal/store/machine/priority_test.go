package machine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/priority"
	"github.com/kolvana/realmlog/internal/store/machine"
)

func TestPriorityReplayAppliesFiltersAndRefusesCursors(t *testing.T) {
	f := newPriorityFleet(t)
	f.appendEvents(2, 10, "site/alarm/a", "site/alarm/b", "site/door/a")
	f.transferAll()
	for _, selection := range []struct {
		request     api.ReadEventsRequest
		expectedIDs []string
	}{
		{api.ReadEventsRequest{Realm: "site"}, []string{"id-1", "id-2", "id-3", "id-4"}},
		{api.ReadEventsRequest{Filter: api.Filter{Types: []string{"Type0"}}}, []string{"id-2", "id-4"}},
		{api.ReadEventsRequest{Filter: api.Filter{StreamPrefix: "*/alarm/b"}}, []string{"id-3", "id-4"}},
		{api.ReadEventsRequest{Filter: api.Filter{Grants: []string{"site/door/", "hq/"}}}, nil},
		{api.ReadEventsRequest{Filter: api.Filter{Origins: []string{"other"}}}, nil},
	} {
		page, err := f.readEvents(selection.request)
		require.NoError(t, err)
		require.Equal(t, selection.expectedIDs, listEventIDs(page.Events), "%+v", selection.request)
	}
	merged, err := f.hq.View().ReadEvents(api.ReadEventsRequest{})
	require.NoError(t, err)
	for _, request := range []api.ReadEventsRequest{{After: 1}, {Backward: true}, {Filter: api.Filter{Strict: true}}, {Token: merged.Token}, {Token: "priority.a.b"}} {
		_, err := f.readEvents(request)
		require.Equal(t, api.CodeInvalidArgument, api.CodeOf(err), "%+v", request)
	}
}

func TestUnreachablePriorityEventsAreReportedAndSentAgain(t *testing.T) {
	f := newPriorityFleet(t)
	f.appendEvents(2, 10, "site/alarm/a")
	f.transferAll()
	f.openCache(vfs.NewMemory())
	request := api.ReadStreamRequest{Stream: "site/alarm/a"}
	_, err := f.readStream(request)
	require.ErrorIs(t, err, machine.ErrMirrorBehind)
	_, err = f.readStream(api.ReadStreamRequest{Stream: request.Stream, Stale: true})
	require.Equal(t, api.CodeNotFound, api.CodeOf(err))
	replayed, err := f.readEvents(api.ReadEventsRequest{})
	require.NoError(t, err)
	require.Equal(t, []string{"site"}, replayed.UnverifiedOrigins)

	f.transferAll()
	page, err := f.readStream(request)
	require.NoError(t, err)
	require.Len(t, page.Events, 2)
	request.OmitsPriority = true
	_, err = f.readStream(request)
	require.Equal(t, api.CodeNotFound, api.CodeOf(err))
}

func TestRestoredRealmForgetsPriorityMarks(t *testing.T) {
	f := newPriorityFleet(t)
	f.appendEvents(1, 10, "site/alarm/a")
	f.transferAll()
	require.Positive(t, f.hq.View().FindPriorityEnd("site"))
	require.Zero(t, restoreBackup(t, f.hq, api.BackupRequest{}, "restored", "").View().FindPriorityEnd("site"))
}

func TestStreamReadRefusesAVersionOfRolledBackPriorityEvents(t *testing.T) {
	const stream = "site/alarm/a"
	for name, continueSite := range map[string]func(*priorityFleet){
		"the mirror passes the mark":  func(f *priorityFleet) { f.hq.Mirror(f.site, f.site.View().Position()) },
		"the mirror enters the chain": func(f *priorityFleet) { f.hq.Mirror(f.site, f.describeMirror().Watermark.Position+2) },
		"a transfer replaces it":      (*priorityFleet).transferAll,
		"a transfer follows the mirror": func(f *priorityFleet) {
			f.hq.Mirror(f.site, f.site.View().Position())
			f.appendEvents(1, 10, stream)
			f.transferAll()
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newPriorityFleet(t)
			f.appendEvents(1, 10, stream)
			f.hq.Mirror(f.site, f.site.View().Position())
			// The second rollback loses events that were read with the alias of the first.
			for range 2 {
				keptCount := api.Version(len(f.listSiteIDs(stream)))
				entryCount := len(f.site.Entries)
				f.appendEvents(3, 10, stream)
				f.transferAll()
				page, err := f.readStream(api.ReadStreamRequest{Stream: stream})
				require.NoError(t, err)
				replayed, err := f.readEvents(api.ReadEventsRequest{})
				require.NoError(t, err)

				f.replaceSite(rollBack(t, f.site, entryCount))
				f.appendEvents(2, 10, stream)
				f.appendEvents(2, 10, stream)
				continueSite(f)
				for _, request := range []api.ReadStreamRequest{{History: page.History}, {History: page.History, Stale: true}, {History: page.History, Backward: true}, {}} {
					request.Stream = stream
					request.From = new(keptCount + 1)
					_, err = f.readStream(request)
					require.Equal(t, api.CodeFailedPrecondition, api.CodeOf(err), "%+v", request)
					require.LessOrEqual(t, api.AsError(err, api.CodeInternal).Lost.First, page.Events[keptCount].Position)
					require.NoError(t, f.hq.Restore(f.hq.SaveCheckpoint()))
				}

				f.hq.Mirror(f.site, f.site.View().Position())
				f.removeMark()
				_, err = f.readEvents(api.ReadEventsRequest{Token: replayed.Token})
				require.Equal(t, api.CodeFailedPrecondition, api.CodeOf(err))
				var ids []string
				for request, hasMore := (api.ReadStreamRequest{Stream: stream, From: &keptCount, History: page.History, Limit: 1}), true; hasMore; {
					next, err := f.readStream(request)
					require.NoError(t, err)
					ids = append(ids, listEventIDs(next.Events)...)
					hasMore = request.Advance(next)
				}
				require.Equal(t, f.listSiteIDs(stream)[keptCount:], ids)
			}
			restored := restoreBackup(t, f.hq, api.BackupRequest{}, "restored", "")
			require.Len(t, restored.View().PriorityMarks().FindLosses("site"), 2)
		})
	}
}

func TestPriorityReplayNamesAnOriginWhoseChainLacksAnAddedPrefix(t *testing.T) {
	f := newPriorityFleet(t)
	f.appendEvents(1, 10, "site/alarm/a", "site/door/a")
	f.transferAll()
	f.rules = newPriorityRules("alarm/", "door/")
	page, err := f.readEvents(api.ReadEventsRequest{})
	require.NoError(t, err)
	require.Equal(t, []string{"site"}, page.UnverifiedOrigins)

	f.transferAll()
	page, err = f.readEvents(api.ReadEventsRequest{Token: page.Token})
	require.NoError(t, err)
	require.Empty(t, page.UnverifiedOrigins)
	require.Len(t, page.Events, 2)
}

func TestEarlyResultsEndBeforeEachInvalidation(t *testing.T) {
	for _, invalidation := range []string{"taint/a", "stale/a", "scheduler/invalidations", "job/a"} {
		f := newPriorityFleet(t)
		f.key = priority.BuildKey("site")
		f.appendEvents(1, 10, "site/build/want/a", "site/build/job/a", "site/build/output/small", "site/build/run/a")
		f.appendEvents(1, api.MaxEarlyOutputBytes+1, "site/build/output/large")
		f.appendEvents(1, 10, "site/build/want/a", "site/build/"+invalidation)
		invalidationEnd := f.site.View().Position()
		f.appendEvents(1, 10, "site/build/want/a")
		f.transferAll()

		request := api.ReadStreamRequest{Stream: "site/build/want/a", ReadsEarlyResults: true}
		page, err := f.readStream(request)
		require.NoError(t, err)
		require.Equal(t, []string{"id-1"}, listEventIDs(page.Events), invalidation)
		list, err := f.hq.View().ListStreamsWithEarlyResults(api.ListStreamsRequest{Prefix: "site/build/", ReadsEarlyResults: true}, f.loadChain)
		require.NoError(t, err)
		require.Equal(t, []api.StreamInfo{{Stream: "site/build/job/a"}, {Stream: "site/build/output/small"}, {Stream: "site/build/want/a"}}, list.Streams)
		_, err = f.readStream(api.ReadStreamRequest{Stream: request.Stream})
		require.Equal(t, api.CodeNotFound, api.CodeOf(err), "the scheduler and other readers see only the mirror")

		f.hq.Mirror(f.site, invalidationEnd)
		page, err = f.readStream(request)
		require.NoError(t, err)
		require.Equal(t, f.listSiteIDs(request.Stream), listEventIDs(page.Events), invalidation)
	}
}
