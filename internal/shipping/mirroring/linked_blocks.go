package mirroring

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/transfer"
	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/store/machine"
)

// linkedReadTimeout bounds one attempt over one link. A slow link returns the blocks that have arrived by then.
const linkedReadTimeout = 20 * time.Second

// readLinked implements machine.ReadLinkedFunc. The anchor identifies the history, so it needs no check of the source's lineage.
func (s *Set) readLinked(ctx context.Context, origin string, anchor event.Mark, positions eventlog.Range, maxBytes int) ([]byte, error) {
	failures := fmt.Errorf("no link supplied positions %v of realm %s", positions, origin)
	for carried := range s.config.LoadView().Links() {
		if !s.mayHaveCopy(carried.Realm, carried.Offers, origin) {
			continue
		}
		blocks, _, err := s.readOverLink(ctx, s.selectSource(carried.LinkID, carried.Node), origin, anchor, positions, maxBytes)
		if err == nil {
			return blocks, nil
		}
		failures = errors.Join(failures, err)
	}
	return nil, failures
}

// mayHaveCopy reports whether the realm remote may have the unfiltered log of origin. No link offers the local realm's own log.
func (s *Set) mayHaveCopy(remote string, offers []plan.Offer, origin string) bool {
	if origin == s.store.Realm() {
		return s.config.Policy.IsUpstream(remote) || s.config.Policy.Exports.Allows(remote, origin+"/")
	}
	return slices.ContainsFunc(offers, func(offer plan.Offer) bool { return offer.Origin == origin })
}

// selectSource returns the source for a link that the node carrier has.
func (s *Set) selectSource(id plan.LinkID, carrier string) plan.Source {
	if carrier == s.config.Node {
		return plan.Source{Link: id}
	}
	return plan.Source{Link: id, Carrier: carrier}
}

// readOverLink also returns the lineage of the source's log.
func (s *Set) readOverLink(
	ctx context.Context, source plan.Source, origin string, anchor event.Mark, positions eventlog.Range, maxBytes int,
) ([]byte, machine.Lineage, error) {
	ctx, cancel := context.WithTimeout(ctx, linkedReadTimeout)
	defer cancel()
	conn, err := s.openLinkTransfer(ctx, source, nil)
	if err != nil {
		return nil, nil, err
	}
	blocks, err := transfer.ReadRange(ctx, conn, origin, anchor, positions, maxBytes)
	return blocks, conn.Lineage, err
}
