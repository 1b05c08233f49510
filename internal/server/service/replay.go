package service

import (
	"context"
	"iter"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/replay"
)

// PlanReplay implements replay.Source.
func (s *Service) PlanReplay(ctx context.Context, request replay.PlanRequest) (replay.Plan, error) {
	plan, err := classifyRead(ctx, s.config.Store.PlanReplay, request)
	if err == nil && len(plan.Runs) > 0 {
		plan.Mirror = s.describeMirror(request.Replay.Realm, plan.Runs[len(plan.Runs)-1].Last)
	}
	return plan, err
}

// FetchGroup implements replay.Source.
func (s *Service) FetchGroup(ctx context.Context, request replay.FetchRequest) (replay.Group, error) {
	return classifyRead(ctx, s.config.Store.FetchGroup, request)
}

// ReplayUntilPlan is ReplayPages as limited by replay.StopAtPlan.
func ReplayUntilPlan(ctx context.Context, backend Backend, request api.ReadEventsRequest, planAfterEvents uint64) iter.Seq2[api.EventPage, error] {
	return replay.StopAtPlan(ctx, backend, ReplayPages(ctx, backend, request), request, planAfterEvents)
}
