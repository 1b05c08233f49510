package export_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/store/backup/backuptest"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

var readingFilter = api.Filter{Types: []string{"Reading"}}

func (r *receiver) takeBackup(realm string) []byte {
	file, err := backuptest.TakeBackup(r.View(), api.BackupRequest{Realm: realm})
	require.NoError(r.origin.t, err)
	return file
}

func (o *origin) restoreReceiver(t *testing.T, file []byte) *receiver {
	const id = "restored"
	node := machinetest.Open(t, siteConfig)
	manifest, err := backuptest.StageBackup(node.Machine, file, id, "")
	require.NoError(t, err)
	require.NoError(t, node.Install(t.Context(), manifest))
	node.DeclareOrigin("hq")
	return &receiver{Node: node, origin: o, id: id, receivedStreams: map[string]bool{}}
}

// listResumeRequests returns each kind of request that continues a replay of hq after its last Reading.
func (r *receiver) listResumeRequests() map[string]api.ReadEventsRequest {
	page, err := r.View().ReadEvents(api.ReadEventsRequest{Realm: "hq", Filter: readingFilter})
	require.NoError(r.origin.t, err)
	last := page.Events[len(page.Events)-1]
	return map[string]api.ReadEventsRequest{
		"cursor":       {Realm: "hq", Filter: readingFilter, After: last.Cursor},
		"position":     {Realm: "hq", Filter: readingFilter, After: api.Cursor(last.Position), History: last.History},
		"token":        {Realm: "hq", Filter: readingFilter, Token: page.Token},
		"merged token": {Filter: readingFilter, Token: page.Token},
	}
}

func TestReadersOfARestoredSiteResumeOnlyWithinTheKeptCopy(t *testing.T) {
	for _, exports := range []struct {
		before, after []string
		expectedCode  api.Code
	}{
		{[]string{"hq/public"}, []string{"hq/public", "hq/late"}, api.CodeFailedPrecondition},
		{[]string{"hq/public"}, []string{"hq/"}, api.CodeFailedPrecondition},
		{[]string{"hq/"}, []string{"hq/public"}, api.CodeFailedPrecondition},
		{[]string{"hq/"}, []string{"hq/"}, ""},
	} {
		for _, backupRealm := range []string{"", "site"} {
			t.Run(fmt.Sprint(exports.before, exports.after, backupRealm), func(t *testing.T) {
				hq := newOrigin(t, machine.Config{})
				site := hq.newReceiver(siteConfig, "id")
				hq.electLeader(exports.before...)
				hq.commitPlans()
				receiveEvents := func(node *receiver) map[string]api.ReadEventsRequest {
					hq.commitAppends(hq.newAppend("hq/late"), hq.newAppend("hq/public"))
					node.catchUp()
					return node.listResumeRequests()
				}
				kept, file := receiveEvents(site), site.takeBackup(backupRealm)
				replaced := receiveEvents(site)

				hq.electLeader(exports.after...)
				restored := hq.restoreReceiver(t, file)
				for kind, request := range site.listResumeRequests() {
					if page, err := restored.View().ReadEvents(request); err == nil {
						request.Advance(page)
						replaced[kind+" that has waited for the copy"] = request
					}
				}
				latest := receiveEvents(restored)
				for kind, request := range replaced {
					_, err := restored.View().ReadEvents(request)
					assert.Equal(t, exports.expectedCode, api.CodeOf(err), kind)
				}
				if backupRealm == "" {
					for kind, request := range kept {
						assert.Equal(t, restored.Replay(api.ReadEventsRequest{Realm: request.Realm, Filter: readingFilter})[len(site.Replay(request)):], restored.Replay(request), kind)
					}
				}
				// Only the cursor of an event tells the two copies apart.
				position := latest["position"]
				position.After = latest["cursor"].After
				latest["position"] = position
				hq.commitAppends(hq.newAppend("hq/public"))
				restored.catchUp()
				for kind, request := range latest {
					assert.Len(t, restored.Replay(request), 1, kind)
				}
			})
		}
	}
}
