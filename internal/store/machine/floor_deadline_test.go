package machine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

func TestPageOfDeletedEventsEndsAtItsDeadline(t *testing.T) {
	const stream, eventCount = "site/rare", 20
	uplink, requestCount := machinetest.NewRealm(t, "hq", 0), 0
	site := machinetest.Open(t, machine.Config{
		Realm: "site", Resources: indexedlog.NewResources(indexedlog.ResourceOptions{SegmentBytes: 1, ReadConcurrency: 1}),
		CallUplink: func(request []byte) ([]byte, error) {
			requestCount++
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
