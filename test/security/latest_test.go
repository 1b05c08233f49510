package security_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/test/harness"
)

func TestLatestEventsAreLimitedToTheGrants(t *testing.T) {
	f := startFleet(t, harness.Options{Shape: harness.Shape{Sites: 1}})
	for _, stream := range []string{"hq/gauge/a", "hq/gauge/b", "hq/gauge/c", "site-01/gauge/a", "site-01/other"} {
		realm, _ := api.SplitStream(stream)
		require.NoError(t, f.appendEvent(f.NewClient(realm), stream))
	}
	f.WaitForMirror("hq", "site-01")
	reader := f.connectClient(f.addUser("reader", "read:hq/gauge/a", "read:hq/gauge/c", "read:site-", "append:hq/"), "hq")

	var streams []string
	for page, err := range api.ReadLatestPages(t.Context(), reader, api.ReadLatestRequest{StreamPrefix: "*/gauge/", Limit: 1}) {
		require.NoError(t, err)
		for _, last := range page.Events {
			streams = append(streams, last.Stream)
		}
	}
	require.Equal(t, []string{"hq/gauge/a", "hq/gauge/c", "site-01/gauge/a"}, streams)
	requireDenied(t, extractError(reader.ReadLatest(t.Context(), api.ReadLatestRequest{StreamPrefix: "hq/gauge/b"})))
}
