package mirroring

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/kolvana/realmlog/internal/export"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/log/transfer"
	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/shipping/replica"
)

// repairOverLinks implements store.LinkRepairFunc.
func (s *Set) repairOverLinks(ctx context.Context, origin string, log *indexedlog.Log, damaged eventlog.Range) error {
	failures := fmt.Errorf("no link supplied positions %v of realm %s", damaged, origin)
	for carried := range s.config.LoadView().Links() {
		source := plan.Source{Link: carried.LinkID}
		if carried.Node != s.config.Node {
			source.Carrier = carried.Node
		}
		if !slices.ContainsFunc(carried.Offers, func(offer plan.Offer) bool { return offer.Origin == origin }) {
			continue
		}
		conn, err := s.openLinkTransfer(ctx, source, newFenceCheck(replica.ReadOrigin(s.store, origin)))
		if err == nil {
			err = transfer.Repair(ctx, conn, origin, log.EventLog(), damaged)
		}
		if err != nil && s.config.Policy.IsUpstream(origin) {
			err = s.repairFiltered(ctx, source, origin, export.NewLog(origin, log), damaged)
		}
		if err == nil {
			return nil
		}
		failures = errors.Join(failures, err)
	}
	return failures
}

// repairFiltered tries each subscriber that this realm has been, because a restore keeps its mirrors.
func (s *Set) repairFiltered(ctx context.Context, source plan.Source, origin string, log *export.Log, damaged eventlog.Range) error {
	subscriberIDs, failures := s.config.Exporter.ListSubscriberIDs()
	for _, subscriberID := range subscriberIDs {
		sink, options, err := log.NewRepair(damaged, subscriberID)
		if err != nil {
			return err
		}
		conn, err := s.openLinkTransfer(ctx, source, newFenceCheck(replica.ReadOrigin(s.store, origin)))
		if err == nil {
			err = transfer.Fetch(ctx, conn, origin, sink, options)
		}
		if err == nil {
			return nil
		}
		failures = errors.Join(failures, err)
	}
	return failures
}
