package store

import (
	"context"
	"unsafe"

	"github.com/kolvana/realmlog/internal/background"
	"github.com/kolvana/realmlog/internal/base/bufferpool"
	"github.com/kolvana/realmlog/internal/budget"
	"github.com/kolvana/realmlog/internal/replay"
	"github.com/kolvana/realmlog/internal/store/machine"
)

// PlanReplay implements replay.Source, except that the plan has no Mirror.
func (s *Store) PlanReplay(ctx context.Context, request replay.PlanRequest) (plan replay.Plan, err error) {
	const runBytes = int(unsafe.Sizeof(replay.Run{}))
	err = s.readCommitted(ctx, request.Replay.Stale, func(view *machine.View) error {
		return budget.ReadBulk(ctx, replay.MaxPlanRuns*runBytes, func() (_ int, err error) {
			plan, err = view.PlanReplay(request)
			return len(plan.Runs) * runBytes, err
		})
	})
	return plan, err
}

// FetchGroup implements replay.Source. The Data of the group is from package bufferpool.
func (s *Store) FetchGroup(ctx context.Context, request replay.FetchRequest) (group replay.Group, err error) {
	if err := machine.ValidateFetchRequest(&request); err != nil {
		return group, err
	}
	err = s.runRead(ctx, readPlan{realm: request.Log, isStale: true, allowsRemoteMirrors: true, minPosition: request.Last}, func(view *machine.View, _ bool) (bool, error) {
		return true, budget.ReadBulk(ctx, replay.MaxGroupBytes, func() (int, error) {
			err := s.scheduler.Run(ctx, background.Replay, func() (_ int, err error) {
				group, err = view.FetchGroup(request, (*bufferpool.Get(replay.MaxGroupBytes))[:0])
				return group.CountBytes(), err
			})
			return cap(group.Data), err
		})
	})
	return group, err
}
