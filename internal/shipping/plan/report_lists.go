package plan

import (
	"cmp"
	"slices"
	"strings"
)

// A report shares its unchanged items with its predecessor. So an update costs a copy of two lists
// of pointers, and two reports of a node differ only where their pointers do.

// mirrorIndex has the index of each item of Report.Mirrors by origin.
type mirrorIndex map[string]int

// linkIndex describes Report.Links.
type linkIndex struct {
	// realms is replaced only if a link is added or removed.
	realms *linkedRealms
	// relays has the links that offer the log of a third realm.
	relays []*LinkReport
}

// linkedRealms has the index in Report.Links of the first link to each realm.
type linkedRealms struct{ firstIndexes map[string]int }

func compareMirrorOrigins(a, b *MirrorReport) int { return strings.Compare(a.Origin, b.Origin) }

func compareLinkIDs(a, b *LinkReport) int {
	return cmp.Or(strings.Compare(a.Realm, b.Realm), compareBools(a.Dialed, b.Dialed), cmp.Compare(a.Serial, b.Serial))
}

// InheritMirrors sets Mirrors to those of previous, with each of changed added or replaced.
func (r *Report) InheritMirrors(previous *Report, changed []*MirrorReport) {
	r.Mirrors = mergeSorted(previous.Mirrors, changed, compareMirrorOrigins)
	r.mirrorIndex = previous.mirrorIndex
	if len(r.mirrorIndex) != len(r.Mirrors) {
		r.mirrorIndex = make(mirrorIndex, len(r.Mirrors))
		for index, mirror := range r.Mirrors {
			r.mirrorIndex[mirror.Origin] = index
		}
	}
}

// InheritLinks sets Links to those of previous, with each of changed added or replaced, and without removed.
func (r *Report) InheritLinks(previous *Report, changed []*LinkReport, removed []LinkID) {
	for _, link := range changed {
		link.indexOffers()
	}
	r.Links = mergeSorted(previous.Links, changed, compareLinkIDs)
	r.linkIndex = previous.linkIndex
	if len(changed) == 0 && len(removed) == 0 {
		return
	}
	if len(removed) > 0 {
		isRemoved := make(map[LinkID]bool, len(removed))
		for _, id := range removed {
			isRemoved[id] = true
		}
		r.Links = slices.DeleteFunc(slices.Clone(r.Links), func(link *LinkReport) bool { return isRemoved[link.LinkID] })
	}
	if len(removed) > 0 || len(r.Links) != len(previous.Links) || r.linkIndex.realms == nil {
		r.linkIndex.realms = &linkedRealms{firstIndexes: make(map[string]int, len(r.Links))}
		for index, link := range slices.Backward(r.Links) {
			r.linkIndex.realms.firstIndexes[link.Realm] = index
		}
	}
	r.linkIndex.relays = nil
	for _, link := range r.Links {
		if link.isRelay() {
			r.linkIndex.relays = append(r.linkIndex.relays, link)
		}
	}
}

// maxUnindexedOffers is exceeded by the link of a standby, which has an offer for each site.
const maxUnindexedOffers = 16

func (l *LinkReport) indexOffers() {
	if len(l.Offers) <= maxUnindexedOffers || l.offerIndexes != nil {
		return
	}
	l.offerIndexes = make(map[string]int, len(l.Offers))
	for index, offer := range l.Offers {
		l.offerIndexes[offer.Origin] = index
	}
}

// selectOffers returns at least the offer of origin, if the link has one.
func (l *LinkReport) selectOffers(origin string) []Offer {
	if l.offerIndexes == nil {
		return l.Offers
	}
	if index, found := l.offerIndexes[origin]; found {
		return l.Offers[index : index+1]
	}
	return nil
}

func (l *LinkReport) isRelay() bool {
	return slices.ContainsFunc(l.Offers, func(offer Offer) bool { return offer.Origin != l.Realm })
}

// mergeSorted returns sorted with each of changed in place of its equal, or added.
func mergeSorted[Item any](sorted, changed []*Item, compare func(a, b *Item) int) []*Item {
	if len(changed) == 0 {
		return sorted
	}
	merged := slices.Clone(sorted)
	for _, item := range changed {
		if index, found := slices.BinarySearchFunc(sorted, item, compare); found {
			merged[index] = item
		} else {
			merged = append(merged, item)
		}
	}
	if len(merged) > len(sorted) {
		slices.SortFunc(merged, compare)
	}
	return merged
}

// visitDifferences calls visit for the items that two sorted lists do not share. An argument is nil if its list has no equal item.
func visitDifferences[Item any](earlier, later []*Item, compare func(a, b *Item) int, visit func(previous, current *Item)) {
	if len(earlier) == len(later) && len(later) > 0 && &earlier[0] == &later[0] {
		return
	}
	for len(earlier) > 0 || len(later) > 0 {
		switch {
		case len(earlier) > 0 && len(later) > 0 && earlier[0] == later[0]:
			earlier, later = earlier[1:], later[1:]
		case len(later) == 0 || len(earlier) > 0 && compare(earlier[0], later[0]) < 0:
			visit(earlier[0], nil)
			earlier = earlier[1:]
		case len(earlier) == 0 || compare(earlier[0], later[0]) > 0:
			visit(nil, later[0])
			later = later[1:]
		default:
			visit(earlier[0], later[0])
			earlier, later = earlier[1:], later[1:]
		}
	}
}

// FindMirror returns the report on origin, or nil.
func (r *Report) FindMirror(origin string) *MirrorReport {
	index, found := r.mirrorIndex[origin]
	if r.mirrorIndex == nil {
		index = slices.IndexFunc(r.Mirrors, func(mirror *MirrorReport) bool { return mirror.Origin == origin })
		found = index >= 0
	}
	if !found {
		return nil
	}
	return r.Mirrors[index]
}

// ListLinks returns the links to realm. The result must not be modified.
func (r *Report) ListLinks(realm string) []*LinkReport {
	if r.linkIndex.realms == nil {
		return slices.DeleteFunc(slices.Clone(r.Links), func(link *LinkReport) bool { return link.Realm != realm })
	}
	first, found := r.linkIndex.realms.firstIndexes[realm]
	end := first
	for found && end < len(r.Links) && r.Links[end].Realm == realm {
		end++
	}
	return r.Links[first:end]
}

// listRelayCandidates returns at least the links that offer the log of a third realm.
func (r *Report) listRelayCandidates() []*LinkReport {
	if r.linkIndex.realms == nil {
		return r.Links
	}
	return r.linkIndex.relays
}
