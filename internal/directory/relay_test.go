package directory

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

func TestChangesOfUsersCrossARelayWithoutTheirPasswords(t *testing.T) {
	for _, relayed := range []string{"site-2", "*"} {
		runFleetTest(t, func(f *testFleet) {
			hq, relay, site, other := f.addNode("hq", "hq-1"), f.addNode("site-1", "a"), f.addNode("site-2", "a"), f.addNode("site-3", "a")
			hq.config.RelayedRealms = map[string][]string{"site-1": {relayed}}
			f.connectNodes(f.addNode("hq", "hq-2"), hq, 0)
			f.connectNodes(hq, relay, 0)
			f.connectNodes(site, relay, 0)
			f.connectNodes(other, hq, 0)
			_, err := hq.addUser("app", "hash", "site-2")
			require.NoError(f, err)
			f.advanceTime(time.Second)
			require.True(f, site.enforcesUser("user/app"))
			require.False(f, relay.enforcesUser("user/app"))
			require.Empty(f, relay.findRecord("user/app").passwordBcrypt)

			_, err = hq.RemoveUser(f.Context(), api.RemoveUserRequest{Name: "app"})
			require.NoError(f, err)
			f.advanceTime(time.Second)
			require.False(f, site.enforcesUser("user/app"))
			require.Nil(f, other.findRecord("user/app"))
		})
	}
}
