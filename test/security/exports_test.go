package security_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/test/harness"
)

func TestListingsAndReplaysSkipGrantsThatAreNotExported(t *testing.T) {
	f := startFleet(t, harness.Options{Shape: harness.Shape{Sites: 1}, HQExports: []string{"hq/prices/"}})
	require.NoError(t, extractError(f.NewClient("hq").Append(t.Context(), newAppend("hq/orders/a", "Reading"), newAppend("hq/prices/a", "Reading"))))
	f.WaitForMirror("site-01", "hq")
	for name, user := range map[string]struct{ grants, expected []string }{
		"mixed":      {[]string{"read:hq/orders/", "read:hq/prices/"}, []string{"hq/prices/a"}},
		"unexported": {[]string{"read:hq/orders/"}, nil},
	} {
		store := f.connectClient(f.addUser(name, user.grants...), "site-01")
		for _, prefix := range []string{"", "hq/"} {
			var listed, replayed []string
			list, err := store.ListStreams(t.Context(), api.ListStreamsRequest{Prefix: prefix})
			require.NoError(t, err, name)
			for _, info := range list.Streams {
				listed = append(listed, info.Stream)
			}
			assert.Equal(t, user.expected, listed, name)
			for event, err := range api.ReplayEvents(t.Context(), store, api.ReadEventsRequest{Filter: api.Filter{StreamPrefix: prefix}}) {
				require.NoError(t, err, name)
				replayed = append(replayed, event.Stream)
			}
			assert.Equal(t, user.expected, replayed, name)
		}
		for _, prefix := range []string{"hq/ord", "hq/orders/"} {
			requireDenied(t, extractError(store.ListStreams(t.Context(), api.ListStreamsRequest{Prefix: prefix})),
				extractError(store.ReadEvents(t.Context(), api.ReadEventsRequest{Filter: api.Filter{StreamPrefix: prefix}})))
		}
	}
}
