package store

import (
	"context"

	"github.com/kolvana/realmlog/internal/replay"
	"github.com/kolvana/realmlog/internal/store/machine"
)

// ListOrigins returns the ends of the replays of all origins.
func (s *Store) ListOrigins(ctx context.Context, request replay.OriginsRequest) (list *replay.OriginList, err error) {
	plan := readPlan{isStale: request.Stale}
	if request.Previous != nil {
		plan.watchKey = watchKey{isPrefix: true}
		plan.interval = recheckInterval
	}
	err = s.runRead(ctx, plan, func(view *machine.View, _ bool) (isComplete bool, err error) {
		list, err = view.ListOrigins()
		return list != request.Previous, err
	})
	return list, err
}
