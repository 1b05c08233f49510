package consumergroup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

// forkFixture has a group that has processed the positions 1 to 25 of the realm site.
type forkFixture struct {
	t     *testing.T
	hq    *machinetest.Node
	group *group
}

func runForkTest(t *testing.T, test func(t *testing.T, f forkFixture)) {
	for _, key := range []api.ShardKey{api.ShardByOrigin, api.ShardByStream} {
		t.Run(string(key), func(t *testing.T) {
			f := forkFixture{t: t, hq: machinetest.NewRealm(t, "hq", 0)}
			f.mirrorBatches("first", "second")
			head, err := f.hq.View().ReadEvents(api.ReadEventsRequest{})
			require.NoError(t, err)
			f.group = &group{store: machineStore{node: f.hq}, name: groupName, status: api.Status{Realm: "hq", Mirrors: []api.MirrorStatus{{Realm: "site"}}}}
			f.group.state.replaceGroup(&api.GroupSettings{ShardBy: key, ShardCount: 1})
			f.group.state.shards[0].Token = head.Token
			test(t, f)
		})
	}
}

// mirrorBatches mirrors a site that has 5 initial events and 10 for each of idPrefixes.
func (f forkFixture) mirrorBatches(idPrefixes ...string) {
	site := machinetest.NewRealm(f.t, "site", 4)
	for _, idPrefix := range idPrefixes {
		site.AppendEvents(idPrefix, 10)
	}
	f.hq.Mirror(site, site.View().Position())
}

func (f forkFixture) resolveFork(idPrefixes ...string) {
	origin, _ := f.hq.View().Origin("site")
	f.hq.Commit(machine.EncodeFork("site", origin.Generation, "conflict", nil))
	resolution, _, err := f.hq.View().PlanForkResolution("site", "")
	require.NoError(f.t, err)
	f.hq.Commit(resolution)
	f.mirrorBatches(idPrefixes...)
}

func (f forkFixture) resetGroup(target api.GroupResetTarget) {
	require.NoError(f.t, f.group.resetShards(f.t.Context(), &f.group.state, target))
}

func (f forkFixture) openReader() (*reader, error) {
	opened := newReader(&f.group.state, []int{0})
	return opened, opened.checkStarts(f.t.Context(), f.group.store)
}

func (f forkFixture) readToHead(opened *reader, err error) error {
	for page := (api.EventPage{}); err == nil && !page.End; {
		page, err = opened.findPending(f.t.Context(), f.group.store)
	}
	return err
}

func requireSiteLoss(t *testing.T, err error, first api.Position) {
	t.Helper()
	require.Equal(t, api.CodeFailedPrecondition, api.CodeOf(err), "%v", err)
	lost := api.AsError(err, api.CodeInternal).Lost
	require.Equal(t, "site", lost.Realm)
	require.Equal(t, first, lost.First)
}

func TestLossAfterAResetToTheStartIsReported(t *testing.T) {
	runForkTest(t, func(t *testing.T, f forkFixture) {
		f.resetGroup(api.ResetToStart)
		f.resetGroup(api.ResetToStart)
		running, err := f.openReader()
		require.NoError(t, err)
		f.resolveFork("first", "new")
		requireSiteLoss(t, f.readToHead(running, nil), 16)
		_, err = f.openReader()
		requireSiteLoss(t, err, 16)

		f.resetGroup(api.ResetToSaved)
		require.Equal(t, []passedLoss{{1, "site", 16}}, f.group.state.passedLosses)
		require.NoError(t, f.readToHead(f.openReader()))
	})
}

func TestSecondLossBeforeAnyProgressIsReported(t *testing.T) {
	for _, target := range []api.GroupResetTarget{api.ResetToSaved, api.ResetToStart, api.ResetToEnd} {
		t.Run(string(target), func(t *testing.T) {
			runForkTest(t, func(t *testing.T, f forkFixture) {
				f.resolveFork("first", "new")
				f.resetGroup(target)
				f.resolveFork("newest", "newest")
				requireSiteLoss(t, f.readToHead(f.openReader()), 6)
				f.resetGroup(target)
				require.NoError(t, f.readToHead(f.openReader()))
			})
		})
	}
}
