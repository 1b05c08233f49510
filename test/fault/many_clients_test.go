package fault

import (
	"context"
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/test/checker"
	"github.com/kolvana/realmlog/test/harness"
)

// classStall delays the syncs of all nodes of a realm at once.
const classStall = "stall"

func (r realmInjector) stallAllDisks(ctx context.Context, random *rand.Rand) error {
	setSyncDelays := func(milliseconds float64) (err error) {
		for _, node := range r.realm.Nodes {
			err = errors.Join(err, node.SetDisk(ctx, fleet.DiskSettings{SyncDelayMilliseconds: milliseconds}))
		}
		return err
	}
	defer r.beginFault(checker.Fault{Realm: r.realm.Name}, "realm %s: all disks stall", r.realm.Name)()
	if err := setSyncDelays(600); err != nil {
		return err
	}
	sleepRandomly(ctx, random, 3*time.Second)
	return setSyncDelays(0)
}

// The leader keeps at most 1,024 clients, so the faults also meet clients that it has redirected to followers.
func TestPromisesHoldForManyClientsThatTimeOutAndRetry(t *testing.T) {
	t.Parallel()
	p := newShortPlan(17, harness.Shape{HQNodes: 3, Workers: 1}, classStall, classPause, classKill)
	p.SeparateClients, p.OperationsPerSecond = 1200, 200
	requireCoverage(t, p, "separate:append", "separate:read", "append/outcome_unknown", "append/duplicate", "run/RunSucceeded")
}
