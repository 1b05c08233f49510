package shipping

import (
	"context"
	"log/slog"
	"sync"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/shipping/replica"
)

// forkFollower resolves the forks that need no operator. It runs on the leader.
type forkFollower struct {
	*Shipper
	// resolving has the origins whose resolution is in flight.
	resolving sync.Map
}

// followForks examines the origins of dirty. The sweep of the coordinator repeats a failed resolution.
func (f *forkFollower) followForks(ctx context.Context, dirty []plan.Origin) {
	for _, origin := range dirty {
		if !replica.ReadOrigin(f.store, origin.Realm).CanResume() {
			continue
		}
		if _, isResolving := f.resolving.LoadOrStore(origin.Realm, nil); !isResolving {
			f.tasks.Go(func() {
				defer f.resolving.Delete(origin.Realm)
				f.resolveFork(ctx, origin.Realm)
			})
		}
	}
}

func (f *forkFollower) resolveFork(ctx context.Context, origin string) {
	if !replica.ShouldFollowFork(f.store.View(), &f.policy, origin) {
		return
	}
	resolution, err := f.store.ResolveFork(ctx, api.ResolveForkRequest{Realm: origin})
	if err != nil {
		slog.Debug("cannot follow a new history; retrying", "origin", origin, "error", err)
		return
	}
	slog.Warn("followed a new history; the events that it lacks stay readable", "origin", origin, "archive", resolution.Archive,
		"shared_position", resolution.SharedPosition, "archive_position", resolution.ArchivePosition)
}
