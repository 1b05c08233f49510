package orchestrator

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

// recoveringStore reports no mirror until a linearizable read has made it catch up.
type recoveringStore struct {
	api.Store
	isCurrent bool
}

func (s *recoveringStore) ReadStream(ctx context.Context, request api.ReadStreamRequest) (api.StreamPage, error) {
	s.isCurrent = s.isCurrent || !request.Stale
	return s.Store.ReadStream(ctx, request)
}

func (s *recoveringStore) Status(ctx context.Context) (api.Status, error) {
	if !s.isCurrent {
		return api.Status{}, nil
	}
	return s.Store.Status(ctx)
}

func TestRecoveringNodeNeitherRefusesNorOmitsAMirroredRealm(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		hq := startRealm(t, "hq")
		linkRealms(hq, site)
		site.applyJobs(newJob("a/{n}"))
		site.startWorker("w", 1)
		hq.build("site/a/1")
		newRecoveringNode := func() *Orchestrator {
			config := hq.settings
			config.Store = &recoveringStore{Store: hq.store}
			return New(config)
		}
		require.Len(t, call(t, newRecoveringNode().ListRuns, api.BuildListRequest{Realm: api.AllRealms}).Runs, 1)
		call(t, newRecoveringNode().CreateWant, api.CreateWantRequest{Partition: "site/a/2"})
		call(t, newRecoveringNode().CreateBackfill, api.CreateBackfillRequest{Partition: "site/a/{3..4}"})
		call(t, newRecoveringNode().CreateTaint, api.CreateTaintRequest{Partition: "site/a/1"})
	})
}
