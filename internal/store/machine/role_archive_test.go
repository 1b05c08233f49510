package machine_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/consensus/core"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

func TestPromotedRealmArchivesAfterAnUnfinishedFirstUpload(t *testing.T) {
	hq := newArchivedRealm(t)
	hq.Mirror(hq.site, 2000)
	// The first manifest claims the history, and has no restore point.
	hasManifest := false
	hq.objects.Intercept = func(operation, key string, perform func() error) error {
		if operation == "create" && strings.Contains(key, "/manifests/") {
			if hasManifest {
				return errors.New("headquarters is lost")
			}
			hasManifest = true
		}
		return perform()
	}
	_, err := hq.tryUpload()
	require.ErrorContains(t, err, "headquarters is lost")
	hq.objects.Intercept = nil

	disk := vfs.NewMemory()
	standby := machinetest.Open(t, machine.Config{FS: disk, Realm: standbyRealm})
	standby.Mirror(hq.Node, hq.View().Position())
	command := standby.View().EncodeRoleChange(machine.RoleChange{Realm: ownRealm, IncarnationID: machine.NewPromotionID("first")})
	entries := []core.Entry{{Index: core.RaftIndex(len(standby.Entries) + 1), Commands: [][]byte{command}}}
	require.ErrorIs(t, standby.Apply(entries), machine.ErrRoleChanged)
	require.NoError(t, standby.Close())
	hq.openNode(disk)
	require.NoError(t, errors.Join(hq.Restore(nil), hq.CompleteRoleChange(t.Context(), entries)))
	require.NotEmpty(t, hq.uploadView())
}
