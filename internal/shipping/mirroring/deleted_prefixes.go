package mirroring

import (
	"context"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/archive"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/shipping/replica"
	"github.com/kolvana/realmlog/internal/store/machine"
)

// listDeletedPrefixes implements store.LinkedSources. It asks each directly linked origin that is ahead of its mirror.
func (s *Set) listDeletedPrefixes(ctx context.Context) (prefixes []machine.DeletedPrefix) {
	for carried := range s.config.LoadView().Links() {
		origin := carried.Realm
		index := slices.IndexFunc(carried.Offers, func(offer plan.Offer) bool { return offer.Origin == origin })
		isListed := slices.ContainsFunc(prefixes, func(prefix machine.DeletedPrefix) bool { return prefix.Origin == origin })
		if index < 0 || isListed || s.config.Policy.IsUpstream(origin) {
			continue
		}
		watermark, end := replica.ReadOrigin(s.store, origin).Watermark.Position, carried.Offers[index].End
		if end <= watermark {
			continue
		}
		// Every log has the zero mark.
		if _, err := s.readLinked(ctx, origin, event.Mark{}, eventlog.Range{First: watermark + 1, Last: end}, 1); err == nil {
			continue
		}
		prefix, source := machine.DeletedPrefix{Origin: origin}, s.selectSource(carried.LinkID, carried.Node)
		var isFound bool
		prefix.End, isFound = archive.FindSuffixStart(watermark, end, func(first api.Position) ([]byte, error) {
			blocks, lineage, err := s.readOverLink(ctx, source, origin, event.Mark{}, eventlog.Range{First: first, Last: end}, 1)
			if err == nil {
				prefix.Lineage = lineage
			}
			return blocks, err
		})
		if isFound && prefix.End.Position > watermark {
			prefixes = append(prefixes, prefix)
		}
	}
	return prefixes
}
