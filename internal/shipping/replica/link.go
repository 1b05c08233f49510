package replica

import (
	"time"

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
	// Mirrors are the third realms that the other end asked for. They are not yet authorized.
	Mirrors []string
	// Received is the other end's last advertisement, or nil.
	Received *plan.Advertisement
	// Age is the time since the link was opened.
	Age time.Duration
	// HasConflict is Mirror.HasConflict of the mirror of origin for this link.
	HasConflict func(origin string, generation uint64) bool
}

// confirmationTimeout is the Age by which a realm that mirrors this one has confirmed some event.
const confirmationTimeout = 5 * plan.BacklogSyncInterval

// readHistory returns the latest history of the other end, or 0 if it is unknown or that realm is being restored.
func (l Link) readHistory() api.HistoryID {
	if l.Received == nil || l.Received.Incarnation == "" {
		return 0
	}
	return history.DeriveID(l.Received.Incarnation)
}

// IsVerified reports whether the other end has the history that continues the local mirror of its realm.
// A realm of format.V1 cannot record that history, so it trusts the name until a transfer conflicts.
func (l Link) IsVerified(store Store) bool {
	origin := ReadOrigin(store, l.Realm)
	isSource := store.FormatVersion() < format.V2 || origin.SourceHistory != 0 && origin.SourceHistory == l.readHistory()
	return isSource && origin.Fork == "" && !l.HasConflict(l.Realm, origin.Generation) && !l.IsFenced(store)
}

// checkOffer returns offer as the local realm should use it, or false if it is useless.
func (l Link) checkOffer(store Store, offer plan.Offer) (plan.Offer, bool) {
	origin := ReadOrigin(store, offer.Origin)
	offer.Conflicts = l.HasConflict(offer.Origin, origin.Generation)
	if offer.Conflicts {
		offer.Distance = 0
	}
	mayResume := origin.CanResume() && offer.Distance > 0 && store.FormatVersion() >= format.V2
	return offer, origin.Fork == "" || mayResume
}

// isRejectedByRemote returns plan.LinkReport.RejectsHistory. In format.V1 a rejection only confirms nothing.
func (l Link) isRejectedByRemote() bool {
	if l.Format < format.V2 {
		return l.Received.HasQuorum && l.Received.Confirmed == 0 && l.Age > confirmationTimeout
	}
	return l.Received.RejectsHistory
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
	report.History, report.Unverified, report.RejectsHistory = l.readHistory(), !l.IsVerified(store), l.isRejectedByRemote()
	for _, offer := range l.Received.Offers {
		if checked, isUseful := l.checkOffer(store, offer); isUseful && policy.MayShip(l.Realm, offer.Origin) {
			report.Offers = append(report.Offers, checked)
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
	if watermark := ReadOrigin(store, l.Realm).Watermark.Position; l.IsVerified(store) {
		advertisement.Confirmed = watermark
	} else {
		advertisement.MirrorEnd, advertisement.RejectsHistory = watermark, l.rejectsRemote(store, view)
	}
	for _, realm := range l.Mirrors {
		if origin, found := store.Origin(realm); found && policy.MayRead(l.Realm, realm) {
			advertisement.Offers = append(advertisement.Offers, plan.Offer{Origin: realm, End: origin.Watermark.Position, Distance: view.RelayDistance(realm)})
		}
	}
	return advertisement
}
