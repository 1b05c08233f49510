package fault

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/node"
	"github.com/kolvana/realmlog/test/checker"
	"github.com/kolvana/realmlog/test/harness"
)

func TestPromisesHoldWhileASecondRealmUsesTheNameOfASite(t *testing.T) {
	t.Parallel()
	p := newShortPlan(12, harness.Shape{Sites: 2, Nodes: 1, HQNodes: 3}, classDuplicate, classLink, classKill)
	requireCoverage(t, p, "remote_append/ok", "remote_append/owner_unreachable", "remote_read/ok")
}

// defineDuplicateSite returns the only node of a second realm with the configuration
// of the first site. It dials headquarters directly, so no fault of a link affects it.
func (i *injector) defineDuplicateSite() *fleet.Node {
	config, err := node.LoadConfig(i.local.Sites()[0].Nodes[0].ConfigPath)
	require.NoError(i.t, err)
	port := harness.ReservePorts(i.t, 3)
	formatAddress := func(offset int) string { return fmt.Sprint("127.0.0.1:", port+offset) }
	config.Node, config.Uplinks, config.Listen.Link, config.PeerRoutes = "duplicate", []node.Uplink{{Realm: fleet.HQ}}, "", nil
	config.Members = []api.Member{{Name: config.Node, PeerAddress: formatAddress(0), GRPCAddress: formatAddress(1), HTTPAddress: formatAddress(2)}}
	for _, acceptor := range i.local.Realm(fleet.HQ).Nodes {
		acceptorConfig, err := node.LoadConfig(acceptor.ConfigPath)
		require.NoError(i.t, err)
		config.Uplinks[0].Addresses = append(config.Uplinks[0].Addresses, acceptorConfig.Listen.Link)
	}
	duplicate, err := fleet.NewStandaloneNode(harness.Options{Executable: i.executable, Directory: i.t.TempDir(), HQNodeCores: 2}, config, "--fault-injection")
	require.NoError(i.t, err)
	return duplicate
}

// newDuplicateSource returns a source that runs the duplicate site for a random time after headquarters has rejected it.
func (i *injector) newDuplicateSource() faultSource {
	duplicate := i.defineDuplicateSite()
	return func(ctx context.Context, random *rand.Rand) error {
		defer i.beginFault(checker.Fault{FailsNoNode: true}, "realm %s: duplicate", duplicate.Realm)()
		defer duplicate.Kill()
		err := callWithTimeout(ctx, harness.Timeout, func(ctx context.Context) error {
			return errors.Join(duplicate.Start(), fleet.BootstrapRealm(ctx, duplicate), duplicate.WaitForStatus(ctx, checkRejectedByHeadquarters))
		})
		sleepRandomly(ctx, random, faultDurations...)
		return err
	}
}

func checkRejectedByHeadquarters(status api.Status) error {
	if link := fleet.FindLinkStatus(status, fleet.HQ); !link.RejectsHistory {
		return fmt.Errorf("headquarters has not rejected node %s: %+v", status.Node, link)
	}
	return nil
}
