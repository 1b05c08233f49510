package machine_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/history"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

func TestTokenOfARolledBackOriginResumesAfterTheResolvedForkIsLost(t *testing.T) {
	hq, site := machinetest.NewRealm(t, ownRealm, 0), machinetest.NewRealm(t, "site", 4)
	site.AppendEvents("lost", 5)
	hq.Mirror(site, 10)
	kept, rolledBackAgain := rollBack(t, site, 1), rollBack(t, site, 1)
	kept.AppendEvents("kept", 5)
	hq.Commit(machine.EncodeFork("site", 0, "conflict", readLineage(t, kept)))
	command, _, err := hq.View().PlanForkResolution("site", "")
	require.NoError(t, err)
	hq.Commit(command)
	hq.Mirror(kept, 10)
	kept.AppendEvents("next", 3)
	rolledBackAgain.AppendEvents("other", 8)

	for _, realm := range []string{"", "site"} {
		request := api.ReadEventsRequest{Realm: realm, Filter: api.Filter{Origins: []string{"site"}}}
		page, err := hq.View().ReadEvents(request)
		require.NoError(t, err)
		tracker, last := history.Tracker{Token: history.Token{Realm: realm}}, page.Events[len(page.Events)-1]
		tracker.AddPage(&page)
		request.Limit = 1
		for _, request.Token = range []api.Token{page.Token, tracker.EncodeThrough(last.Cursor, last.History, last.Position)} {
			for _, origin := range []*machinetest.Node{kept, rolledBackAgain} {
				restored := restoreBackup(t, hq, api.BackupRequest{Realm: ownRealm}, "restored", "")
				restored.Mirror(origin, 5)
				waiting := request
				empty, err := restored.View().ReadEvents(waiting)
				require.NoError(t, err)
				require.Empty(t, empty.Events)
				waiting.Advance(empty)
				restored.Mirror(origin, 13)
				for _, resumed := range []api.ReadEventsRequest{request, waiting} {
					if _, err := restored.View().ReadEvents(resumed); origin == rolledBackAgain {
						assert.Equal(t, api.CodeFailedPrecondition, api.CodeOf(err), "realm %q", realm)
					} else if assert.NoError(t, err, "realm %q", realm) {
						assert.Len(t, restored.Replay(resumed), 3, "realm %q", realm)
					}
				}
			}
		}
	}
}
