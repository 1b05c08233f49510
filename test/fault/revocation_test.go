package fault

import (
	"context"
	"errors"
	"math/rand/v2"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/fleet/linkproxy"
	"github.com/kolvana/realmlog/test/checker"
	"github.com/kolvana/realmlog/test/checker/traffic"
	"github.com/kolvana/realmlog/test/harness"
)

// newRevocationSource returns the fault that isolates a worker and then ends its runs, of which it cannot learn.
func (r realmInjector) newRevocationSource() faultSource {
	builds := r.local.NewClient(r.realm.Name)
	return func(ctx context.Context, random *rand.Rand) error {
		worker := traffic.ChooseItem(random, r.realm.Workers...)
		defer r.beginFault(checker.Fault{FailsNoNode: true}, "worker %s: isolate, and revoke its runs", worker.Name)()
		// Without the drain, a successor often goes to the isolated worker, and starts only after the old job's end.
		if err := drainWorker(ctx, builds, api.DrainWorkerRequest{Name: worker.Name}); err != nil {
			return err
		}
		if err := worker.Link.SetState(traffic.ChooseItem(random, linkproxy.StateCut, linkproxy.StateBlackhole)); err != nil {
			return err
		}
		requests, cancel := context.WithTimeout(ctx, leaseTimeout)
		defer cancel()
		revokeRuns(requests, random, builds, worker.Name)
		sleepRandomly(ctx, random, leaseTimeout/2, leaseTimeout, 2*leaseTimeout)
		err := errors.Join(worker.Link.SetState(linkproxy.StateUp), drainWorker(ctx, builds, api.DrainWorkerRequest{Name: worker.Name, Resume: true}))
		// The next fault needs running jobs.
		r.sleepWithinRun(ctx, leaseTimeout/4)
		return err
	}
}

func drainWorker(ctx context.Context, builds api.Builds, request api.DrainWorkerRequest) error {
	return callWithTimeout(ctx, harness.Timeout, func(ctx context.Context) error {
		return fleet.Poll(ctx, func() error {
			_, err := builds.DrainWorker(ctx, request)
			return err
		})
	})
}

// revokeRuns taints, or cancels and wants again, what worker is building. Other faults may make any request fail.
func revokeRuns(ctx context.Context, random *rand.Rand, builds api.Builds, worker string) {
	list, _ := builds.ListRuns(ctx, api.BuildListRequest{State: string(api.RunRunning)})
	for _, run := range list.Runs {
		switch {
		case run.Worker != worker:
		case random.IntN(2) == 0:
			_, _ = builds.CreateTaint(ctx, api.CreateTaintRequest{Partition: run.Partition})
		default:
			_, _ = builds.CancelRun(ctx, api.CancelRequest{ID: run.ID})
			_, _ = builds.CreateWant(ctx, api.CreateWantRequest{Partition: run.Partition})
		}
	}
}
