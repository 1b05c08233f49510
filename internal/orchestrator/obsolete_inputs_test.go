package orchestrator

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

func TestInputReportedByARunOfAnEarlierDefinitionIsIgnored(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		job := newJob("report")
		site.applyJobs(job)
		site.startWorker("w", 1)
		site.setBehavior(func(*model.RunScheduled) (time.Duration, model.RunOutcome) {
			return time.Minute, model.RunOutcome{State: api.RunFailed, Reason: model.ReasonMissingInputs, Missing: []string{"site/legacy"}}
		})
		id := site.createWant("site/report")
		advanceTime(10 * time.Second)
		require.Equal(t, api.WantRunning, site.getWant(id).State)
		site.setJobDuration(time.Second)
		job.Command = []string{"true", "replaced"}
		site.applyJobs(job)
		site.awaitWant(id, api.WantSatisfied)
		require.Empty(t, site.getPartition("site/report").Inputs)
	})
}

// retiredMirrorStore reports the mirror of realm as retired while isRetired is true.
type retiredMirrorStore struct {
	api.Store
	realm     string
	isRetired atomic.Bool
}

func (s *retiredMirrorStore) Status(ctx context.Context) (api.Status, error) {
	status, err := s.Store.Status(ctx)
	status.Mirrors = slices.Clone(status.Mirrors)
	for index, mirror := range status.Mirrors {
		status.Mirrors[index].Retired = mirror.Realm == s.realm && s.isRetired.Load()
	}
	return status, err
}

func TestOpenWantStopsWaitingForARetiredRealm(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		hq := startRealm(t, "hq")
		store := &retiredMirrorStore{Store: hq.store, realm: "site-2"}
		hq.settings.Store = store
		hq.restartNode()
		linkRealms(hq, site)
		linkRealms(hq, startRealm(t, "site-2"))
		forecast := newJob("forecast")
		forecast.Realms = []string{"site*"}
		hq.applyJobs(forecast, newJob("report", "@site*/forecast"))
		hq.startWorker("w", 1)
		site.startWorker("w", 1)
		advanceTime(10 * time.Second)
		id := hq.createWant("hq/report")
		advanceTime(time.Minute)
		require.Equal(t, api.WantWaiting, hq.getWant(id).State, "site-2 has no worker")
		store.isRetired.Store(true)
		hq.awaitWant(id, api.WantSatisfied)
		require.Len(t, hq.getPartition("hq/report").Inputs, 1)
	})
}
