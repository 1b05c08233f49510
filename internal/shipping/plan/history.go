package plan

import "slices"

func (l *LinkReport) isVerified() bool { return l.Open && !l.Unverified }

func (l *LinkReport) isWorking() bool { return !l.Degraded && !l.Suspect }

// HasWorkingOffer reports whether a link other than excluded leads to a running origin.
func (v *View) HasWorkingOffer(origin string, excluded LinkID) (found bool) {
	v.visitOffers(origin, func(offer carriedOffer) { found = found || offer.Distance > 0 && offer.link.LinkID != excluded })
	return found
}

// FindDuplicate returns a link to a second realm with the name realm, while the one that continues the mirror is connected.
func (v *View) FindDuplicate(realm string) (duplicate CarriedLink, found bool) {
	for unverified := range v.LinksTo(realm) {
		if !unverified.Open || !unverified.Unverified || !unverified.isWorking() {
			continue
		}
		// A copy of all disks has the same history ID, so only a conflict tells it from a link whose report is late.
		conflicts := slices.ContainsFunc(unverified.Offers, func(offer Offer) bool { return offer.Origin == realm && offer.Conflicts })
		for link := range v.LinksTo(realm) {
			if link.isVerified() && link.isWorking() && (conflicts || link.History != unverified.History) {
				return unverified, true
			}
		}
	}
	return duplicate, false
}

// MapRejectingRealms returns the set of realms that say over a link that they mirror another history of the local realm.
func (v *View) MapRejectingRealms() map[string]bool {
	realms := map[string]bool{}
	for link := range v.Links() {
		if link.RejectsHistory {
			realms[link.Realm] = true
		}
	}
	return realms
}

// IsWorkingRoute reports whether the link id leads to a running origin.
func (v *View) IsWorkingRoute(id LinkID, origin string) bool {
	for link := range v.LinksTo(id.Realm) {
		if link.LinkID == id && link.leadsTo(origin) {
			return true
		}
	}
	return false
}

func (l *LinkReport) leadsTo(origin string) bool {
	return !l.Degraded && slices.ContainsFunc(l.Offers, func(offer Offer) bool { return offer.Origin == origin && offer.Distance > 0 })
}

// FindFenced returns a link to realm whose other end has a history that a fence has ended.
func (v *View) FindFenced(realm string) (fenced CarriedLink, found bool) {
	for link := range v.LinksTo(realm) {
		if link.Fenced && !link.Suspect {
			return link, true
		}
	}
	return fenced, false
}
