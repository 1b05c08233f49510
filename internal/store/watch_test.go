package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

func TestEventsWakeOnlyTheReadersOfTheirTypes(t *testing.T) {
	t.Parallel()
	node := startRealm(t, nil).nodes[0]
	appendType := func(stream, eventType string) {
		events := []api.NewEvent{{ID: eventType, Type: eventType, Data: []byte("{}")}}
		_, err := node.appendWithRetries([]api.StreamAppend{{Stream: stream, ExpectedVersion: api.AnyVersion, Events: events}})
		require.NoError(t, err)
	}
	awaitEvent := startCall(t, func() (api.Event, error) {
		request := api.ReadEventsRequest{Filter: api.Filter{StreamPrefix: "hq/door-", Types: []string{"Opened", "Closed"}}, Wait: true}
		for {
			page, err := node.readEvents(request)
			if err != nil || len(page.Events) > 0 {
				return append(page.Events, api.Event{})[0], err
			}
			request.Advance(page)
		}
	})
	var key watchKey
	waitUntil(t, "the reader waits", func() bool {
		node.watchers.mutex.Lock()
		defer node.watchers.mutex.Unlock()
		for key = range node.watchers.watches {
			return true
		}
		return false
	})
	watch := node.watchers.add(key)
	changed := watch.Changed()
	appendType("hq/door-1", "Painted")
	appendType("hq/window-1", "Closed")
	appendType("hq/window-1", "Painted")
	select {
	case <-changed:
		require.Fail(t, "an event of another type or prefix has woken the reader")
	default:
	}
	appendType("hq/door-1", "Closed")
	<-changed
	require.Equal(t, "hq/door-1", awaitEvent().Stream)
	node.watchers.remove(watch)
}
