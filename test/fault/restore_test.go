package fault

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/node"
	"github.com/kolvana/realmlog/test/checker"
	"github.com/kolvana/realmlog/test/checker/traffic"
	"github.com/kolvana/realmlog/test/harness"
)

// standby mirrors all other realms whole. The other sites get chainExports.
const standby = "site-01"

// chainExports ends with the prefix that interruptExport removes for a time.
var chainExports = []string{"hq/chain/public/", "hq/chain/late/"}

func TestPromisesHoldAcrossRestores(t *testing.T) {
	t.Parallel()
	// Each name has the first restore of its seed. A fast host adds further ones.
	for name, seed := range map[string]uint64{"headquarters from the standby": 1, "headquarters from a file": 2, "a site from its mirror": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newShortPlan(seed, harness.Shape{Sites: 2, Nodes: 1, HQNodes: 3, Workers: 1}, classRestore, classKill)
			p.duration, p.OperationsPerSecond, p.BuildRequestsPerSecond = 10*time.Second, 20, 1
			requireCounts(t, p, "restores", "chain_append/ok", "chain_append/lost", "grpc_token:received_events", "consumer:received_events", "copied_outputs")
		})
	}
}

func newExportsEditor(prefixes []string) func(*node.Config) {
	return func(config *node.Config) {
		if config.Realm == fleet.HQ || config.Realm == fleet.Standby {
			config.Exports = api.PrefixRules{{Realms: []string{"site-*"}, Prefixes: prefixes}, {Realms: []string{standby}, Prefixes: []string{"hq/"}}}
		}
	}
}

func (i *injector) configureRestores(options *harness.Options, config *traffic.Config) {
	require.True(i.t, i.Sites >= 2 && i.extendedRate == 0 && !i.hasClass(classLink) && !i.hasClass(classDuplicate),
		"class %q needs two sites and no TLS, and excludes %q and %q", classRestore, classLink, classDuplicate)
	require.False(i.t, i.hasClass(classPromotion) && (i.hasClass(classRestore) || i.hasClass(classWorker) || i.hasClass(classRevoke)),
		"class %q excludes %q, %q and %q", classPromotion, classRestore, classWorker, classRevoke)
	options.ConfigureNode, options.Mirrors = newExportsEditor(chainExports), map[string][]string{}
	for number := 2; number <= i.Sites; number++ {
		options.Mirrors[standby] = append(options.Mirrors[standby], fleet.FormatSiteName(number))
	}
	config.Chains = traffic.ChainWorkload{Executable: i.executable, IsExported: isChainExported, HasGroupsAndPositions: i.hasGroupsAndPositions}
}

func isChainExported(realm, stream string) bool {
	hasPrefix := func(prefix string) bool { return strings.HasPrefix(stream, prefix) }
	return realm == standby || !hasPrefix("hq/") || slices.ContainsFunc(chainExports, hasPrefix)
}

// requireOnlyExportedChainsStored checks the mirrors and archives on the disks of the stopped sites.
func (i *injector) requireOnlyExportedChainsStored() {
	for _, site := range i.local.Sites()[1:] {
		for _, node := range site.Nodes {
			chained := slices.DeleteFunc(i.local.ReadStoredMirrors(node.Name, fleet.HQ), func(stored api.Event) bool { return stored.Type != checker.ChainEventType })
			require.NotEmpty(i.t, chained, "node %s", node.Name)
			for _, stored := range chained {
				require.True(i.t, isChainExported(site.Name, stored.Stream), "node %s stores %s", node.Name, stored.Stream)
			}
		}
	}
}

// interruptExport removes a prefix from the exports and adds it again, so that sites get its events late.
func (i *injector) interruptExport(ctx context.Context, random *rand.Rand) error {
	if !i.sleepWithinRun(ctx, chooseDuration(random, 10*i.faultInterval)) {
		return nil
	}
	defer i.beginFault(checker.Fault{}, "realm hq: interrupt an export")()
	if err := i.restartWithExports(ctx, chainExports[:len(chainExports)-1]); err != nil {
		return err
	}
	sleepRandomly(ctx, random, 3*time.Second, 8*time.Second)
	return i.restartWithExports(ctx, chainExports)
}

func (i *injector) restartWithExports(ctx context.Context, prefixes []string) error {
	hq := i.local.Realm(fleet.HQ)
	defer i.lockRealm(hq)()
	return callWithTimeout(ctx, i.settleTimeout, func(ctx context.Context) (err error) {
		for _, node := range hq.Nodes {
			i.local.EditConfig(newExportsEditor(prefixes), node.Name)
			err = errors.Join(err, killNodes(node), node.Start(), node.WaitForStatus(ctx, fleet.CheckReady))
		}
		return err
	})
}
