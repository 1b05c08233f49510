package scheduler_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/buildtest"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/scheduler"
)

// mirrorScript is a realm without workers that mirrors the realm "hq".
type mirrorScript struct {
	*simulation
	leader *node
	hq     *buildtest.Store
}

func newMirrorScript(t *testing.T) mirrorScript {
	base := newSimulation(t, 0)
	s := mirrorScript{base, base.nodes[0], buildtest.NewStore(t, "hq", base.store.Now)}
	s.deliveries[0]()
	s.store.AddMirror("hq", true)
	s.runUntilIdle(func() {})
	return s
}

// deliverMessages mirrors messages from hq and makes a poll due.
func (s mirrorScript) deliverMessages(messages ...model.Message) {
	batch := model.NewBatch("hq", s.generateID())
	for _, message := range messages {
		batch.SendMessage(realm, message)
	}
	_, err := s.hq.Append(s.t.Context(), batch.Appends()...)
	require.NoError(s.t, err)
	s.store.UpdateMirror(s.t, s.hq)
	s.now += time.Second
}

func (s mirrorScript) commitRound(decisions []*scheduler.Decision) (hasWork bool) {
	for _, decision := range decisions {
		require.Empty(s.t, s.releaseDecision(s.leader, decision))
	}
	s.now += time.Second
	return len(decisions) > 0 || s.leader.planner.HasBacklog()
}

func (s mirrorScript) runUntilIdle(checkRound func()) {
	for s.commitRound(s.planRound(s.leader)) {
		checkRound()
	}
	checkRound()
}

func (s mirrorScript) readAnswers() (outcomes []model.WantOutcome) {
	require.NoError(s.t, model.Reader(s.readStream).VisitEvents(model.KindOutbox.Stream(realm, "hq"), 0, func(event api.Event) (bool, error) {
		message, err := model.Decode[model.Message](event)
		outcomes = append(outcomes, *message.WantOutcome)
		return true, err
	}))
	return outcomes
}

func TestWantThatIsCreatedAndAnsweredDuringOneRoundEnds(t *testing.T) {
	s := newMirrorScript(t)
	batch := s.newBatch()
	batch.CreateWant("x", model.WantCreated{Partition: "hq/model"})
	require.Empty(t, s.commit(batch.Appends()))
	s.deliverMessages(model.Message{ID: "x", WantOutcome: &model.WantOutcome{State: api.WantSatisfied}})
	s.commitRound(s.leader.planner.Plan(s.newEnvironment()))
	s.runUntilIdle(func() {})
	require.Empty(t, s.leader.state.Wants)
}

func TestWantThatIsImportedAgainIsAnsweredAgain(t *testing.T) {
	s := newMirrorScript(t)
	request := model.Message{ID: "x", Want: &model.WantCreated{Partition: realm + "/a/1"}}
	s.deliverMessages(request, model.Message{ID: "x", CancelWant: &model.WantOutcome{}})
	s.runUntilIdle(func() {})
	lostCursor := s.newBatch()
	lostCursor.RecordImport(model.ImportCursor{Stream: model.KindOutbox.Stream("hq", realm), Version: 1})
	require.Empty(t, s.commit(lostCursor.Appends()))
	s.runUntilIdle(func() { require.Empty(t, s.leader.state.Wants) })
	require.Equal(t, []model.WantOutcome{{State: api.WantCanceled}, {State: api.WantCanceled}}, s.readAnswers())

	s.deliverMessages(request)
	s.runUntilIdle(func() {})
	require.Len(t, s.leader.state.Wants, 1, "a later request with the same ID is another want")
}

func TestBacklogOfTaintsIsAppliedWithinTheOpenTaintLimit(t *testing.T) {
	s := newMirrorScript(t)
	messages := make([]model.Message, model.MaxOpenTaints+100)
	for index := range messages {
		messages[index] = model.Message{ID: fmt.Sprint(index), Taint: &model.TaintCreated{Partition: realm + "/a/1"}}
	}
	s.deliverMessages(messages...)
	s.runUntilIdle(func() { require.Less(t, len(s.leader.state.Taints), model.MaxOpenTaints) })
	appliedCount := 0
	s.foldLog(s.observer, func(event api.Event) {
		if event.Type == model.TypeTaintApplied {
			appliedCount++
		}
	})
	require.Len(t, messages, appliedCount)
}

func TestBackfillsThatExpandInOneRoundShareTheOpenWantLimit(t *testing.T) {
	s, unexamined := newMirrorScript(t), &model.Want{}
	for index := range model.MaxOpenWants/2 - 10 {
		s.leader.state.Wants[fmt.Sprint(index)] = unexamined
	}
	backfill := &model.BackfillCreated{Partition: realm + "/a/{1..100}"}
	s.deliverMessages(model.Message{ID: "first", Backfill: backfill}, model.Message{ID: "second", Backfill: backfill})
	s.runUntilIdle(func() {})
	require.Equal(t, model.MaxOpenWants/2, s.leader.state.CountOpen(model.KindWant))
}

func TestRequestsThatTheRequesterShouldHaveRefusedAreSkipped(t *testing.T) {
	s := newMirrorScript(t)
	s.deliverMessages(
		model.Message{ID: "b", Backfill: &model.BackfillCreated{Partition: realm + "/a/1", MaxActive: -1}},
		model.Message{ID: "t", Taint: &model.TaintCreated{Partition: realm + "/a/1", Reason: strings.Repeat("x", model.MaxMessageBytes+1)}},
		model.Message{ID: "w", Want: &model.WantCreated{Partition: realm + "/a/1"}})
	s.runUntilIdle(func() { require.Zero(t, len(s.leader.state.Backfills)+len(s.leader.state.Taints)) })
	require.Len(t, s.leader.state.Wants, 1)
}
