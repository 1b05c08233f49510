package fault

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/test/checker"
)

func (p plan) upgradesRealm(name string) bool {
	return p.previousExecutable != "" && (p.upgradedRealms == "" || slices.Contains(strings.Split(p.upgradedRealms, ","), name))
}

// upgradeNodes restarts one node after another with the checkout's binary, during the first half of the run.
// Every second node is killed, so that the new release replays the WAL of the previous one.
func (r realmInjector) upgradeNodes(ctx context.Context) error {
	for index, node := range r.realm.Nodes {
		r.sleepWithinRun(ctx, r.duration/time.Duration(2*len(r.realm.Nodes)))
		endFault := r.beginFault(checker.Fault{}, "node %s: upgrade", node.Name)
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
	return nil
}
