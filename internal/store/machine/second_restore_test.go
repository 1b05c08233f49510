package machine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/knownissue"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

func TestKnownIssueKeptVersionContinuesAfterASecondRestoreOfOneBackup(t *testing.T) {
	site := machinetest.NewRealm(t, "site", 0)
	site.Commit(machine.EncodeAppend(machinetest.NewAppend("site/log", "kept")))
	backup, request := api.BackupRequest{Realm: "site"}, api.ReadStreamRequest{Stream: "site/log"}
	page, err := restoreBackup(t, site, backup, "first", "").View().ReadStream(request)
	require.NoError(t, err)
	request.Advance(page)
	_, err = restoreBackup(t, site, backup, "second", "").View().ReadStream(request)
	knownissue.ExpectFailure(t, err == nil, "a page has the latest history, which another restore of the same backup does not know")
}
