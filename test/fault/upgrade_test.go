package fault

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/test/checker"
	"github.com/kolvana/realmlog/test/harness"
)

func TestPromisesHoldWhileAFleetOfTheReleaseIsUpgraded(t *testing.T) {
	t.Parallel()
	// The realms that are not listed stay on the release.
	for _, upgradedRealms := range []string{"hq,site-01", "site-01"} {
		t.Run(upgradedRealms, func(t *testing.T) {
			t.Parallel()
			p := newShortPlan(11, harness.Shape{Sites: 2, Nodes: 3, HQNodes: 3, Workers: 2}, classKill, classLink)
			p.previousExecutable, p.upgradedRealms, p.hasRandomTopology = harness.FindReleaseBinary(t, format.V2), upgradedRealms, true
			requireCoverage(t, p, "remote_append/ok", "remote_read/ok", "want/ok", "run/RunSucceeded")
		})
	}
}

// The fleet has an archive, retention, placed mirrors and consumer groups. site-02 is not upgraded.
func TestPromisesHoldWhileAFleetThatDeletesIsUpgraded(t *testing.T) {
	t.Parallel()
	p := newRetentionUpgradePlan(harness.FindReleaseBinary(t, format.V2))
	requireCoverage(t, p, "remote_append/ok", "remote_read/ok", "want/ok", "run/RunSucceeded", "client:group_page")
}

// site-02 stays on format version 3, and the second plan also has an archive, retention, placed mirrors and consumer groups.
func TestPromisesHoldWhileAFleetOfFormat3IsUpgraded(t *testing.T) {
	t.Parallel()
	for name, hasRetention := range map[string]bool{"plain": false, "retention": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newShortPlan(15, harness.Shape{Sites: 2, Nodes: 3, HQNodes: 3, Workers: 2}, classKill, classLink)
			p.previousExecutable, p.upgradedRealms = harness.FindReleaseBinary(t, format.V3), "hq,site-01"
			if hasRetention {
				p = newRetentionUpgradePlan(p.previousExecutable)
			}
			requireCoverage(t, p, "remote_append/ok", "remote_read/ok", "want/ok", "run/RunSucceeded")
		})
	}
}

func newRetentionUpgradePlan(previousExecutable string) plan {
	p := newShortPlan(14, harness.Shape{Sites: 2, Nodes: 3, HQNodes: 5, Workers: 2}, classKill, classLink)
	p.previousExecutable, p.upgradedRealms = previousExecutable, "hq,site-01"
	p.hasRetention, p.placesMirrors, p.GroupMembers, p.BatchEvents, p.linkOutage = true, true, 3, 256, p.linkOutage/2
	return p
}

func (p plan) upgradesRealm(name string) bool {
	return p.previousExecutable != "" && (p.upgradedRealms == "" || slices.Contains(strings.Split(p.upgradedRealms, ","), name))
}

// upgradeNodes restarts one node after another with the checkout's binary, during the first half of the run.
// Every second node is killed, so that the new release replays the WAL of the previous one. Every second
// worker is upgraded first and the others never, so that workers of each release meet nodes of the other.
func (r realmInjector) upgradeNodes(ctx context.Context) error {
	for index := 0; index < len(r.realm.Workers); index += 2 {
		if err := r.upgradeWorker(r.realm.Workers[index]); err != nil {
			return err
		}
	}
	for index, node := range r.realm.Nodes {
		r.sleepWithinRun(ctx, r.duration/time.Duration(2*len(r.realm.Nodes)))
		endFault := r.beginFault(newNodeFaultRecord(node), "node %s: upgrade", node.Name)
		if index%2 == 0 {
			node.Stop()
		}
		node.SetExecutable(r.executable)
		err := errors.Join(killNodes(node), node.Start(), callWithTimeout(ctx, r.settleTimeout, func(ctx context.Context) error {
			return node.WaitForStatus(ctx, fleet.CheckReady)
		}))
		endFault()
		if err != nil {
			return err
		}
	}
	return callWithTimeout(ctx, r.settleTimeout, func(ctx context.Context) error {
		return r.realm.Nodes[0].WaitForStatus(ctx, checkNewestFormat)
	})
}

func (r realmInjector) upgradeWorker(worker *fleet.Worker) error {
	defer r.beginFault(checker.Fault{FailsNoNode: true}, "worker %s: upgrade", worker.Name)()
	worker.SetExecutable(r.executable)
	worker.Stop()
	return worker.Start()
}

func checkNewestFormat(status api.Status) error {
	if status.FormatVersion != int(format.Newest) {
		return fmt.Errorf("node %s reports format version %d, expected %d", status.Node, status.FormatVersion, format.Newest)
	}
	return nil
}
