package machine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/export"
	buildmodel "github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/store/machine"
)

func TestExportPlannerSkipsThePrefixOfAMirrorOnlyIfItIsLost(t *testing.T) {
	for name, isNewArchive := range map[string]bool{"new archive": true, "outage": false} {
		t.Run(name, func(t *testing.T) {
			r := newArchivedRealm(t)
			r.restartWithEmptyStore(isNewArchive)
			// The site relays a request, which only a search of its mirror finds.
			request := export.NewRequestAppend("site", export.Request{Origin: "other", Realm: "relayed", ID: "id"})
			batch := buildmodel.NewBatch("site", "batch")
			batch.SendMessage(r.Realm, buildmodel.Message{ID: "want", Want: &buildmodel.WantCreated{Partition: r.Realm + "/model"}})
			r.site.Commit(machine.EncodeAppend(append(batch.Appends(), request)))
			r.Mirror(r.site, r.site.View().Position())
			r.Commit(machine.EncodeAppend([]api.StreamAppend{export.NewRequestAppend(r.Realm, export.Request{Origin: r.Realm, Realm: "site", ID: "id"})}))
			config := export.Config{
				Realm: r.Realm, Rules: api.PrefixRules{{Realms: []string{"site"}, Prefixes: []string{r.Realm + "/build/partition/model"}}}, AcceptsLinks: true,
				IsUpstream: func(string) bool { return false }, MayRelay: func(_, _ string) bool { return true },
			}
			openSnapshot := func(realm string) export.Snapshot {
				snapshot, err := r.View().OpenSnapshot(realm)
				require.NoError(t, err)
				// The planner searches only up to an indexed position.
				snapshot.RemoteIndexEnd = snapshot.End
				return snapshot
			}
			planner := export.NewPlanner(config)
			var planErr error
			for range 10 {
				var appends []api.StreamAppend
				appends, planErr = planner.Plan(openSnapshot(r.Realm), map[string]export.Snapshot{"site": openSnapshot("site")}, true)
				if len(appends) > 0 {
					r.Commit(machine.EncodeAppend(appends))
				}
			}
			if !isNewArchive {
				require.ErrorContains(t, planErr, "from the archive")
				return
			}
			require.NoError(t, planErr)
			for _, prefix := range []string{"/$subscribers/other", "/$grants/site/"} {
				list, err := r.View().ListStreams(api.ListStreamsRequest{Prefix: r.Realm + prefix, Limit: 10})
				require.NoError(t, err)
				require.Len(t, list.Streams, 1, prefix)
			}
		})
	}
}
