package e2e

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/test/harness"
)

func TestBacklogsAndReplaysAreBackgroundWorkButLiveReadsAreNot(t *testing.T) {
	f := startLongReplayFleet(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 3}})
	sumSeconds := func(class string, nodeNames ...string) float64 {
		return f.sumMetric(`realmlog_background_seconds_total{class="`+class+`"}`, nodeNames...)
	}
	f.Cut("site-01")
	f.appendThousands(100, "site-01")
	paused := f.ListFollowers("hq")[0]
	require.NoError(t, paused.Pause())
	f.Heal("site-01")
	f.WaitForPosition("hq", "site-01", 100_000)
	require.NoError(t, paused.Resume())
	harness.WaitUntil(t, func(context.Context) error {
		if sumSeconds("replication", paused.Name) == 0 {
			return errors.New("the copy of the resumed node has not been scheduled")
		}
		return nil
	})
	require.Positive(t, sumSeconds("catch_up", f.ListNodeNames("site-01")...))
	require.Positive(t, sumSeconds("catch_up", f.ListNodeNames("hq")...))

	store := f.NewNodeClient(paused.Name)
	f.readSinglePages(store, api.ReadEventsRequest{Realm: "site-01", After: 90_000})
	requireAnswer(t, store.ReadEvents, api.ReadEventsRequest{Realm: "site-01", Limit: 100})
	require.Zero(t, sumSeconds("replay", paused.Name))
	requireAnswer(t, store.ReadEvents, api.ReadEventsRequest{Realm: "site-01"})
	require.Positive(t, sumSeconds("replay", paused.Name))
}
