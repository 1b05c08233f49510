package replica

import (
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/log/history"
	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/store/machine"
)

// Link is the state of one end of a link at one moment.
type Link struct {
	plan.LinkID
	// Format is the negotiated version.
	Format     format.Version
	RemoteNode string
	Suspect    bool
	// IsStandby is true if the other end is the standby of the local realm, which has no mirror of it to continue.
	IsStandby bool
	// Mirrors are the third realms that the other end asked for. They are not yet authorized.
	Mirrors []string
	// Received is the other end's last advertisement, or nil.
	Received *plan.Advertisement
	// HasConflict is Mirror.HasConflict of the mirror of origin for this link.
	HasConflict func(origin string, generation uint64) bool
}

// readHistory returns the latest history of the other end, or 0 if it is unknown or that realm is being restored.
func (l Link) readHistory() api.HistoryID {
	if l.Received == nil || l.Received.Incarnation == "" {
		return 0
	}
	return history.DeriveID(l.Received.Incarnation)
}

// IsVerified reports whether the other end has the history that continues the local mirror of its realm.
func (l Link) IsVerified(store Store) bool {
	origin := ReadOrigin(store, l.Realm)
	isSource := origin.SourceHistory != 0 && origin.SourceHistory == l.readHistory()
	return l.IsStandby || isSource && origin.Fork == "" && !l.HasConflict(l.Realm, origin.Generation) && !l.IsFenced(store)
}

// checkOffer returns offer as the local realm should use it, or false if it is useless.
func (l Link) checkOffer(store Store, offer plan.Offer) (plan.Offer, bool) {
	origin := ReadOrigin(store, offer.Origin)
	offer.Conflicts = l.HasConflict(offer.Origin, origin.Generation)
	if offer.Conflicts {
		offer.Distance = 0
	}
	mayResume := origin.CanResume() && offer.Distance > 0
	return offer, origin.Fork == "" || mayResume
}

// rejectsRemote returns plan.Advertisement.RejectsHistory for a link that is not verified.
func (l Link) rejectsRemote(store Store, view *plan.View) bool {
	offer, isUseful := l.checkOffer(store, plan.Offer{Origin: l.Realm, Distance: 1})
	_, isDuplicate := view.FindDuplicate(l.Realm)
	return l.Received != nil && (offer.Conflicts || !isUseful || isDuplicate || l.IsFenced(store))
}

// IsFenced reports whether a restore has ended the incarnation at the other end.
// Such a link is not used, so it cannot displace that of the new one.
func (l Link) IsFenced(store Store) bool {
	return l.Received != nil && ReadOrigin(store, l.Realm).IsFenced(machine.Lineage{{ID: l.Received.Incarnation}})
}

// BuildReport describes the link, with only the offers that policy accepts.
func (l Link) BuildReport(store Store, policy *plan.Policy, hasQuorum bool) plan.LinkReport {
	report := plan.LinkReport{LinkID: l.LinkID, Format: l.Format, RemoteNode: l.RemoteNode, Degraded: !hasQuorum, Suspect: l.Suspect}
	if report.Fenced = l.IsFenced(store); l.Received == nil || report.Fenced {
		return report
	}
	report.Open, report.Degraded = true, !hasQuorum || !l.Received.HasQuorum
	report.History, report.Unverified, report.RejectsHistory = l.readHistory(), !l.IsVerified(store), l.Received.RejectsHistory
	for _, offer := range l.Received.Offers {
		if checked, isUseful := l.checkOffer(store, offer); isUseful && policy.MayShip(l.Realm, offer.Origin) {
			report.Offers = append(report.Offers, checked)
		}
	}
	return report
}

// listRequestedOrigins returns Mirrors, with the names for which plan.AllOrigins stands.
func (l Link) listRequestedOrigins(store Store) (realms []string) {
	if !slices.Contains(l.Mirrors, plan.AllOrigins) {
		return l.Mirrors
	}
	for _, origin := range store.Origins() {
		if origin.Realm != l.Realm {
			realms = append(realms, origin.Realm)
		}
	}
	return realms
}

// BuildAdvertisement returns what to tell the other end, without Incarnation and
// Contacts. The first offer is that of the own log.
func (l Link) BuildAdvertisement(store Store, policy *plan.Policy, view *plan.View) plan.Advertisement {
	advertisement := plan.Advertisement{
		HasQuorum: view.Local.HasQuorum,
		Offers:    []plan.Offer{{Origin: policy.Realm, End: store.OwnLog().End(), Distance: 1}},
	}
	if watermark := ReadOrigin(store, l.Realm).Watermark.Position; l.IsVerified(store) {
		advertisement.Confirmed = watermark
	} else {
		advertisement.MirrorEnd, advertisement.RejectsHistory = watermark, l.rejectsRemote(store, view)
	}
	for _, realm := range l.listRequestedOrigins(store) {
		if origin, found := store.Origin(realm); found && policy.MayRead(l.Realm, realm) {
			advertisement.Offers = append(advertisement.Offers, plan.Offer{Origin: realm, End: origin.Watermark.Position, Distance: view.RelayDistance(realm)})
		}
	}
	return advertisement
}
