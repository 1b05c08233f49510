package shipping

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/kolvana/realmlog/internal/notify"
	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/shipping/replica"
	"github.com/kolvana/realmlog/internal/transfer"
)

// peerRepairTime is how long the store has to repair a mirror from a peer before a link is used.
const peerRepairTime = 5 * time.Second

// repairMirrors fetches, over the links of this node, damaged blocks that no peer could supply.
func (s *Shipper) repairMirrors(ctx context.Context) {
	hasDamage := func() bool {
		return slices.ContainsFunc(s.view.Load().Local.Mirrors, func(mirror plan.MirrorReport) bool { return mirror.Damaged })
	}
	for s.viewChanged.WaitUntil(ctx, hasDamage) == nil && notify.Sleep(ctx, peerRepairTime) == nil {
		for _, carried := range s.view.Load().Local.Links {
			for _, offer := range carried.Offers {
				if err := s.repairMirror(ctx, carried.LinkID, offer.Origin); err != nil {
					slog.Debug("cannot repair a mirror over a link", "origin", offer.Origin, "remote_realm", carried.Realm, "error", err)
				}
			}
		}
	}
}

func (s *Shipper) repairMirror(ctx context.Context, id plan.LinkID, origin string) error {
	log, err := s.store.MirrorLog(origin)
	if err != nil {
		return err
	}
	for _, damaged := range log.Damaged() {
		conn, err := s.links.openTransfer(id, replica.ReadOrigin(s.store, origin))
		if err != nil {
			return err
		}
		if err := transfer.Repair(ctx, conn, origin, log.EventLog(), damaged); err != nil {
			return err
		}
	}
	return nil
}
