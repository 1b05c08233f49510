package machine_test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/history"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

// newFilteredOrigin returns a node whose log has a placeholder at position 2, and ends at position end.
func newFilteredOrigin(t *testing.T, end api.Position) *machinetest.Node {
	origin := machinetest.NewRealm(t, "site", 0)
	rows := []api.Event{{NewEvent: api.NewEvent{Type: event.PlaceholderStream}, Stream: event.PlaceholderStream}}
	for version := range int(end) - 2 {
		rows = append(rows, api.Event{NewEvent: api.NewEvent{ID: strconv.Itoa(version), Type: "Published"}, Stream: "site/public", Version: api.Version(version)})
	}
	for index := range rows {
		rows[index].Position, rows[index].EndsAppend, rows[index].Time = api.Position(index+2), true, origin.View().CommitTime()
	}
	require.NoError(t, origin.OwnLog().Append(rows))
	return origin
}

func TestBareCursorOfAFilteredCopyResumesOnlyWithinTheBackup(t *testing.T) {
	const end = 12
	origin, local := newFilteredOrigin(t, end), machinetest.NewRealm(t, ownRealm, 0)
	local.Mirror(origin, 3)
	for index, restore := range []struct {
		request api.BackupRequest
		keptEnd api.Position
	}{{keptEnd: 5}, {keptEnd: 8}, {request: api.BackupRequest{Realm: ownRealm}}, {keptEnd: 4}} {
		if restore.keptEnd > 0 {
			local.Mirror(origin, restore.keptEnd)
		}
		// Restores with one ID have the same cursors. The next iteration needs a copy that has not caught up.
		id := strconv.Itoa(index)
		restored, next := restoreBackup(t, local, restore.request, id, ""), restoreBackup(t, local, restore.request, id, "")
		local.Mirror(origin, end-1)
		restored.Mirror(origin, end)
		received := local.Replay(api.ReadEventsRequest{Realm: origin.Realm, Filter: api.Filter{Types: []string{"Published"}}})
		require.Len(t, received, end-3)
		for _, last := range received {
			page, err := restored.View().ReadEvents(api.ReadEventsRequest{Realm: origin.Realm, After: last.Cursor})
			if last.Position > restore.keptEnd {
				assert.Equal(t, api.CodeFailedPrecondition, api.CodeOf(err), "restore %d, position %d", index, last.Position)
				continue
			}
			require.NoError(t, err, "restore %d, position %d", index, last.Position)
			assert.Equal(t, last.Position+1, page.Events[0].Position)
		}
		local = next
	}
}

// requireTokenHolder requires that the token of the page that follows cursor after has a holder.
func requireTokenHolder(t *testing.T, node *machinetest.Node, after api.Cursor) {
	page, err := node.View().ReadEvents(api.ReadEventsRequest{Realm: "site", After: after})
	require.NoError(t, err)
	token, err := history.DecodeToken(page.Token)
	require.NoError(t, err)
	require.NotZero(t, token.FindPoint("site").Holder)
}

func TestTokenNamesAFilteredCopyWhosePlaceholdersAreOnOtherNodes(t *testing.T) {
	requireTokenHolder(t, newPlacedRealmOf(t, newFilteredOrigin(t, 1200)).nodes["d"], 1190)
}

func TestTokenNamesAFilteredCopyWhosePlaceholdersAreArchived(t *testing.T) {
	r := newArchivedRealm(t)
	r.site = newFilteredOrigin(t, 1700)
	_, manifest := r.mirrorAndDelete(1700)
	r.openNode(vfs.NewMemory())
	require.NoError(t, r.Install(t.Context(), manifest))
	r.Receive(r.site, 1700)
	requireTokenHolder(t, r.Node, 1690)
}
