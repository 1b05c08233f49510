package scheduler_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/buildtest"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/scheduler"
)

// newScript returns a simulation with one worker and one want, whose appends the test orders by itself.
func newScript(t *testing.T) *simulation {
	s := newSimulation(t, 0)
	s.deliveries[0]()
	batch := s.newBatch()
	batch.AddWorkerEvent("w", model.TypeWorkerRegistered, model.WorkerRegistered{WorkerProcess: model.WorkerProcess{Nonce: "w"}, Slots: 2})
	batch.CreateWant("x", model.WantCreated{Partition: realm + "/a/1"})
	require.Empty(t, s.commit(batch.Appends()))
	return s
}

func (s *simulation) commit(appends []api.StreamAppend) api.Code {
	_, err := s.store.Append(s.t.Context(), appends...)
	return api.CodeOf(err)
}

// holdDecision commits the decisions of n until it makes one with eventType, which it returns uncommitted.
func (s *simulation) holdDecision(n *node, eventType string) (held *scheduler.Decision) {
	for ; held == nil; s.now += 20 * time.Millisecond {
		require.Less(s.t, s.now, time.Minute)
		for _, decision := range s.planRound(n) {
			if buildtest.HasEventType(decision.Appends(), eventType) {
				held = decision
			} else {
				require.Empty(s.t, s.releaseDecision(n, decision))
			}
		}
	}
	return held
}

func (s *simulation) releaseDecision(n *node, decision *scheduler.Decision) api.Code {
	results, err := s.store.Append(s.t.Context(), decision.Appends()...)
	n.planner.Complete(decision, results, err, s.now)
	return api.CodeOf(err)
}

func TestTwoSchedulersThatRaceOnOneWantStartOneRun(t *testing.T) {
	s := newScript(t)
	deposed := s.holdDecision(s.nodes[0], model.TypeRunScheduled)
	current := s.holdDecision(s.nodes[1], model.TypeRunScheduled)
	require.Equal(t, api.CodeWrongExpectedVersion, s.releaseDecision(s.nodes[0], deposed))
	require.Empty(t, s.releaseDecision(s.nodes[1], current))
	require.Len(t, buildtest.CheckHistory(t, s.store, realm), 1)
}

func TestDecisionWithAnUnknownOutcomeCannotCommitAfterTheNextIsMade(t *testing.T) {
	s := newScript(t)
	late := s.holdDecision(s.nodes[0], model.TypeRunScheduled)
	s.nodes[0].planner.Complete(late, nil, api.Errorf(api.CodeOutcomeUnknown, "injected"), s.now)
	s.holdDecision(s.nodes[0], model.TypeRunScheduled)
	require.Equal(t, api.CodeWrongExpectedVersion, s.commit(late.Appends()))
}

func TestRunIsNotScheduledForAWantThatWasCanceledMeanwhile(t *testing.T) {
	s := newScript(t)
	decision, cancel := s.holdDecision(s.nodes[0], model.TypeRunScheduled), s.newBatch()
	cancel.CancelWant("x", realm+"/a/1", model.WantOutcome{})
	require.Empty(t, s.commit(cancel.Appends()))
	require.NotEmpty(t, s.releaseDecision(s.nodes[0], decision))
	require.Empty(t, buildtest.CheckHistory(t, s.store, realm))
}

func TestHeartbeatThatOvertakesAnExpiryOrAClockTickGetsAWholeLease(t *testing.T) {
	s := newScript(t)
	leader := s.nodes[0]
	require.Empty(t, s.releaseDecision(leader, s.holdDecision(leader, model.TypeRunScheduled)))
	s.foldLog(s.observer, s.observeEvent)
	renewLease := func() {
		require.Empty(t, s.commit(s.jobs[0].lease.Send(s.now)))
		s.jobs[0].lease.Complete(s.now, nil)
	}
	renewLease()
	expiry := s.holdDecision(leader, model.TypeRunFailed)
	renewLease()
	require.Equal(t, api.CodeWrongExpectedVersion, s.releaseDecision(leader, expiry))

	tick := s.holdDecision(leader, model.TypeLeaseClockAdvanced)
	renewLease()
	renewedAt := s.now
	require.Empty(t, s.releaseDecision(leader, tick))
	require.Empty(t, s.releaseDecision(leader, s.holdDecision(leader, model.TypeRunFailed)))
	require.GreaterOrEqual(t, s.now-renewedAt, time.Duration(s.jobs[0].run.LeaseTimeout))
}

func TestJobChangeInTheRoundOfAWantRequestsEachInputOnce(t *testing.T) {
	s := newScript(t)
	require.Empty(t, s.releaseDecision(s.nodes[0], s.holdDecision(s.nodes[0], model.TypeRunScheduled)))
	batch := s.newBatch()
	batch.CreateWant("parent", model.WantCreated{Partition: realm + "/b/2"})
	batch.Add(model.KindJob.Stream(realm, "c"), api.NoStream, model.TypeJobDefined, api.Job{Name: "c", Partition: "c", Command: []string{"true"}})
	require.Empty(t, s.commit(batch.Appends()))
	for _, decision := range s.planRound(s.nodes[0]) {
		require.Empty(t, s.releaseDecision(s.nodes[0], decision))
	}
	s.foldLog(s.observer, func(api.Event) {})
	require.Len(t, s.observer.Targets[realm+"/a/2"].Wants, 1, "a second want would outlive a cancel of the parent")
}
