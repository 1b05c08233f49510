package scheduler_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

func (s *simulation) commitBatch(build func(*model.Batch)) {
	batch := s.newBatch()
	build(batch)
	require.Empty(s.t, s.commit(batch.Appends()))
}

func publishCatalog(batch *model.Batch) {
	batch.Add(model.CatalogStream(realm), api.AnyVersion, model.TypeCatalogPublished, model.CatalogPublished{})
}

func TestRunIsNotScheduledAfterAChangeThatItIgnores(t *testing.T) {
	for name, change := range map[string]func(*model.Batch){
		"drain":    func(batch *model.Batch) { batch.AddWorkerEvent("w", model.TypeWorkerDrained, model.Empty{}) },
		"job":      publishCatalog,
		"backfill": func(batch *model.Batch) { batch.CancelBackfill("b", realm+"/a/2", model.BackfillProgress{}) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.commitBatch(func(batch *model.Batch) {
				batch.CancelWant("x", realm+"/a/1", model.WantOutcome{})
				batch.CreateBackfill("b", model.BackfillCreated{Partition: realm + "/a/2"})
			})
			decision := s.holdDecision(s.nodes[0], model.TypeRunScheduled)
			s.commitBatch(change)
			require.Equal(t, api.CodeWrongExpectedVersion, s.releaseDecision(s.nodes[0], decision))
		})
	}
}

func TestDecisionFromAJobDoesNotFollowItsChange(t *testing.T) {
	for _, eventType := range []string{model.TypeScheduleFired, model.TypeWantFailed} {
		s := newScript(t)
		s.commitBatch(func(batch *model.Batch) {
			job := api.Job{Name: "tick", Partition: "tick/{n}", Command: []string{"true"}, Schedule: &api.Schedule{Cron: "@every 1s", Partition: "tick/%S"}}
			batch.Add(model.KindJob.Stream(realm, job.Name), api.NoStream, model.TypeJobDefined, job)
			batch.CreateWant("y", model.WantCreated{Partition: realm + "/unmatched"})
		})
		decision := s.holdDecision(s.nodes[0], eventType)
		s.commitBatch(publishCatalog)
		require.Equal(t, api.CodeWrongExpectedVersion, s.releaseDecision(s.nodes[0], decision), eventType)
	}
}

func TestWantDoesNotExpireAfterASuccessThatOvertakesItsExpiry(t *testing.T) {
	s := newScript(t)
	s.commitBatch(func(batch *model.Batch) {
		batch.CreateWant("y", model.WantCreated{Partition: realm + "/a/1", TTL: api.Duration(time.Second)})
	})
	expiry := s.holdDecision(s.nodes[0], model.TypeWantExpired)
	run := s.nodes[0].state.Targets[realm+"/a/1"].Run
	s.commitBatch(func(batch *model.Batch) {
		batch.EndRun(run.ID, &run.RunScheduled, api.StreamExists, model.RunOutcome{State: api.RunSucceeded})
	})
	require.Equal(t, api.CodeWrongExpectedVersion, s.releaseDecision(s.nodes[0], expiry))
}
