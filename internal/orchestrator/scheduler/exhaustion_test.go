package scheduler_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

func TestRecursionWithoutABaseCaseFailsWithinTheOpenWantLimit(t *testing.T) {
	s := newMirrorScript(t)
	s.commitBatch(func(batch *model.Batch) {
		// Longer names sort later, so the expansion is breadth first and never reaches the limit of a path.
		batch.Add(model.KindJob.Stream(realm, "r"), api.NoStream, model.TypeJobDefined, api.Job{Name: "r", Partition: "r/{n}", Command: []string{"true"}, Inputs: []string{"r/z{n}-{0000..1999}"}})
		batch.CreateWant("root", model.WantCreated{Partition: realm + "/r/1"})
	})
	var root *model.Want
	for root == nil || root.Outcome == nil {
		s.commitRound(s.planRound(s.leader))
		require.Less(t, len(s.leader.state.Wants), model.MaxOpenWants)
		root, _ = model.Reader(s.readStream).ReadWant(realm, "root")
	}
	require.Contains(t, root.Outcome.Message, "may lack a base case")
}

func TestRoundDoesNotParseTheRangeOfAnOpenBackfill(t *testing.T) {
	s := newMirrorScript(t)
	s.commitBatch(func(batch *model.Batch) {
		batch.CreateBackfill("b", model.BackfillCreated{Partition: realm + "/a/" + strings.Repeat("{0,1}", 13) + strings.Repeat("{0..0}", 130), MaxActive: 1})
	})
	s.runUntilIdle(func() {})
	require.Less(t, testing.AllocsPerRun(3, func() { s.commitRound(s.planRound(s.leader)) }), 2000.0)
	require.Less(t, testing.AllocsPerRun(1, func() { _, _ = s.leader.state.Backfills["b"].ParsePartitions() }), 100_000.0)
}
