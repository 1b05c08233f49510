package orchestrator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

func TestIdleWorkerIsReadyWhileItRenewsThroughAnyNode(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		batch := model.NewBatch("site", "registration")
		batch.AddWorkerEvent("w", model.TypeWorkerRegistered, model.WorkerRegistered{Slots: 1, Renews: true})
		_, err := site.store.Append(t.Context(), batch.Appends()...)
		require.NoError(t, err)
		readState := func() api.WorkerState { return call(t, site.ListWorkers, api.BuildListRequest{}).Workers[0].State }
		renewThrough := func(node *Orchestrator) {
			for range 20 {
				advanceTime(time.Duration(call(t, node.RenewWorker, api.RenewWorkerRequest{Name: "w"}).Interval))
			}
			require.Equal(t, api.WorkerReady, readState())
		}
		end := site.countEvents()
		renewThrough(site.Orchestrator)
		require.Equal(t, end, site.countEvents())

		follower := site.settings
		follower.Leadership = func() (bool, <-chan struct{}) { return false, nil }
		renewThrough(New(follower))
		advanceTime(24 * time.Second)
		require.Equal(t, api.WorkerLost, readState())
	})
}
