package machine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

// openSiteWithDeletedStream returns a site that has deleted eventCount events of stream, each in another block. It counts its uplink requests in requestCount.
func openSiteWithDeletedStream(t *testing.T, stream string, eventCount int, requestCount *int) *machinetest.Node {
	uplink := machinetest.NewRealm(t, "hq", 0)
	site := machinetest.Open(t, machine.Config{
		Realm: "site", Resources: indexedlog.NewResources(indexedlog.ResourceOptions{SegmentBytes: 1, ReadConcurrency: 1}),
		CallUplink: func(request []byte) ([]byte, error) {
			*requestCount++
			return uplink.View().ServeUplinkRequest(request, func(string) error { return nil })
		},
	})
	for number := range eventCount {
		require.Empty(t, tryAppend(site, stream, formatDatedID(machinetest.StartTime, number), false))
		site.AppendEvents("event", 600)
	}
	uplink.Mirror(site, site.View().Position())
	site.AppendEvents("event", 600)
	require.NoError(t, site.RaiseFloor(uplink.ReadablePosition("site")))
	require.NoError(t, site.DeleteFiles())
	return site
}

func TestFilteredReplayOfDeletedEventsEndsItsPageAtTheLoadTimeout(t *testing.T) {
	const stream, eventCount = "site/rare", 20
	for _, request := range []api.ReadEventsRequest{{}, {Backward: true}, {Realm: "site"}, {Realm: "site", Backward: true}} {
		requestCount := 0
		site := openSiteWithDeletedStream(t, stream, eventCount, &requestCount)
		// The merged order also gets a mirror and a local match.
		other := machinetest.NewRealm(t, "other", 0)
		other.AppendEvents("event", 5)
		site.Mirror(other, other.View().Position())
		require.Empty(t, tryAppend(site, stream, "local", false))
		request.Filter.StreamPrefix = stream
		readAll := func(view *machine.View, request api.ReadEventsRequest) (events []api.Event, maxPageEvents int) {
			for range 10 * eventCount {
				page, err := view.ReadEvents(request)
				require.NoError(t, err)
				events, maxPageEvents = append(events, page.Events...), max(maxPageEvents, len(page.Events))
				if page.End {
					return events, maxPageEvents
				}
				request.Advance(page)
			}
			require.FailNow(t, "the replay does not reach its end")
			return nil, 0
		}
		// A negative timeout has expired before the first load.
		actual, maxPageEvents := readAll(site.View().WithLoadTimeout(-1), request)
		require.LessOrEqual(t, maxPageEvents, 2)
		expected, _ := readAll(site.View(), request)
		require.Len(t, expected, eventCount+1)
		require.Equal(t, expected, actual)
	}
}

func TestPageOfDeletedEventsEndsAtItsDeadline(t *testing.T) {
	const stream, eventCount = "site/rare", 20
	requestCount := 0
	site := openSiteWithDeletedStream(t, stream, eventCount, &requestCount)
	deadline := make(chan struct{})
	close(deadline)
	view := site.View().WithStreamDeadline(deadline)
	for _, isBackward := range []bool{false, true} {
		var versions []api.Version
		for request := (api.ReadStreamRequest{Stream: stream, Backward: isBackward, History: api.CurrentHistory}); len(versions) < eventCount; {
			requestCount = 0
			page, err := view.ReadStream(request)
			require.NoError(t, err)
			require.NotEmpty(t, page.Events)
			require.Less(t, requestCount, eventCount/2)
			for _, stored := range page.Events {
				versions = append(versions, stored.Version)
			}
			request.From = new(versions[len(versions)-1] + 1)
			if isBackward {
				*request.From -= 2
			}
		}
		for index, version := range versions {
			require.EqualValues(t, map[bool]int{false: index, true: eventCount - 1 - index}[isBackward], version)
		}
	}
}
