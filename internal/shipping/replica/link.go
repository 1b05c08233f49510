package replica

import (
	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/store/machine"
)

// Link is the state of one end of a link at one moment.
type Link struct {
	plan.LinkID
	RemoteNode string
	Suspect    bool
	// Mirrors are the third realms that the other end asked for. They are not yet authorized.
	Mirrors []string
	// Received is the other end's last advertisement, or nil.
	Received *plan.Advertisement
}

// IsFenced reports whether a restore has ended the incarnation at the other end.
// Such a link is not used, so it cannot displace that of the new one.
func (l Link) IsFenced(store Store) bool {
	return l.Received != nil && ReadOrigin(store, l.Realm).IsFenced(machine.Lineage{{ID: l.Received.Incarnation}})
}

// BuildReport describes the link, with only the offers that policy accepts.
func (l Link) BuildReport(store Store, policy *plan.Policy, hasQuorum bool) plan.LinkReport {
	report := plan.LinkReport{LinkID: l.LinkID, RemoteNode: l.RemoteNode, Degraded: !hasQuorum, Suspect: l.Suspect}
	if l.Received == nil || l.IsFenced(store) {
		return report
	}
	report.Open, report.Degraded = true, !hasQuorum || !l.Received.HasQuorum
	for _, offer := range l.Received.Offers {
		if policy.MayShip(l.Realm, offer.Origin) && ReadOrigin(store, offer.Origin).Fork == "" {
			report.Offers = append(report.Offers, offer)
		}
	}
	return report
}

// BuildAdvertisement returns what to tell the other end, without Incarnation and
// Contacts. The first offer is that of the own log.
func (l Link) BuildAdvertisement(store Store, policy *plan.Policy, view *plan.View) plan.Advertisement {
	advertisement := plan.Advertisement{
		HasQuorum: view.Local.HasQuorum,
		Offers:    []plan.Offer{{Origin: policy.Realm, End: store.OwnLog().End(), Distance: 1}},
	}
	if origin := ReadOrigin(store, l.Realm); origin.Fork == "" && !l.IsFenced(store) {
		advertisement.Confirmed = origin.Watermark.Position
	}
	for _, realm := range l.Mirrors {
		if origin, found := store.Origin(realm); found && policy.MayRead(l.Realm, realm) {
			advertisement.Offers = append(advertisement.Offers, plan.Offer{Origin: realm, End: origin.Watermark.Position, Distance: view.RelayDistance(realm)})
		}
	}
	return advertisement
}
