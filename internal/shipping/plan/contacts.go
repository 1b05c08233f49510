package plan

import (
	"maps"
	"slices"
	"strings"
	"time"
)

const (
	// maxClockLead is how far a contact may lie in the future before its time is taken to be wrong.
	maxClockLead = 10 * time.Second
	rateWindow   = 5 * time.Second
	// rateSampleInterval bounds the samples in a RateMeter.
	rateSampleInterval = 500 * time.Millisecond
)

// Contacts has the latest Contact by realm. Nodes merge each other's tables, so
// a contact outlives both its link and the node that carried it.
type Contacts map[string]Contact

// ContactLists has a node's contacts with origins over any route, and with the realms at the other end of links.
type ContactLists struct{ Origins, Links []Contact }

// NewContacts returns the table whose List is contacts.
func NewContacts(contacts []Contact) Contacts {
	table := make(Contacts, len(contacts))
	for _, contact := range contacts {
		table[contact.Realm] = contact
	}
	return table
}

// Merge records contact unless a later one is known. The parameter now is the realm's clock.
func (c Contacts) Merge(now time.Time, contact Contact) {
	limit := now.Add(maxClockLead)
	contact.Time = contact.Time.Truncate(time.Millisecond).UTC()
	known, found := c[contact.Realm]
	switch {
	case contact.Time.After(limit):
	case !found || contact.Time.After(known.Time) || known.Time.After(limit):
		c[contact.Realm] = contact
	case contact.Time.Equal(known.Time):
		known.End, known.Confirmed = max(known.End, contact.End), max(known.Confirmed, contact.Confirmed)
		c[contact.Realm] = known
	}
}

// List returns the contacts sorted by realm.
func (c Contacts) List() []Contact {
	return slices.SortedFunc(maps.Values(c), func(a, b Contact) int { return strings.Compare(a.Realm, b.Realm) })
}

// RateMeter measures the change of a value over the last few seconds. The zero value is ready to use.
type RateMeter struct{ samples []rateSample }

type rateSample struct {
	at    time.Time
	value float64
}

// Record adds a sample.
func (m *RateMeter) Record(now time.Time, value float64) {
	if len(m.samples) > 0 && now.Sub(m.samples[len(m.samples)-1].at) < rateSampleInterval {
		return
	}
	m.samples = slices.DeleteFunc(m.samples, func(sample rateSample) bool { return now.Sub(sample.at) > rateWindow })
	m.samples = append(m.samples, rateSample{now, value})
}

// Rate returns the change per second, which is negative for a falling value.
func (m *RateMeter) Rate() float64 {
	if len(m.samples) < 2 {
		return 0
	}
	first, last := m.samples[0], m.samples[len(m.samples)-1]
	return (last.value - first.value) / last.at.Sub(first.at).Seconds()
}
