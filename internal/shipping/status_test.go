package shipping

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/transport"
)

func TestCommittedMirrorIsListedBeforeTheCoordinatorHasSeenIt(t *testing.T) {
	t.Parallel()
	hq := startRealm(t, Config{Realm: "hq"}, nil)
	hq.waitForMirror(startRealm(t, Config{Realm: "site", Uplinks: []Uplink{hq.makeUplink()}}, nil))
	unstarted, err := New(Config{Realm: "hq", Store: hq.store, Peers: &transport.Endpoint{}, FS: vfs.NewMemory(), Directory: "/data"})
	require.NoError(t, err)
	mirrors, _ := unstarted.ListMirrors(api.StatusRequest{})
	require.Len(t, mirrors, 1)
	require.Equal(t, "site", mirrors[0].Realm)
}
