package load

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/kolvana/realmlog/api"
)

// mergedPrefixes select all events, and about 6% and 0.6% of those of 50,000 streams.
var mergedPrefixes = []string{"", "site-*/sensor-0001", "site-*/sensor-0010"}

// MergedDigest identifies the events of the ledgers of several realms. Its text form is COUNT:SUM.
type MergedDigest struct{ Count, Sum uint64 }

// MergedDigests has the digest of each of some stream prefixes.
type MergedDigests map[string]MergedDigest

func (d MergedDigest) String() string { return fmt.Sprintf("%d:%016x", d.Count, d.Sum) }

// MarshalText implements encoding.TextMarshaler.
func (d MergedDigest) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *MergedDigest) UnmarshalText(text []byte) error {
	_, err := fmt.Sscanf(string(text), "%d:%x", &d.Count, &d.Sum)
	return err
}

// Compare returns ErrWrongAnswer unless expected is the text form of d.
func (d MergedDigest) Compare(expected string) error {
	if d.String() != expected {
		return fmt.Errorf("%w: the sites' events in the merged order have the count and digest %s, expected %s", ErrWrongAnswer, d, expected)
	}
	return nil
}

// addRealm weights the sum by realm, so that an event of the wrong realm changes it.
func (d *MergedDigest) addRealm(realm string, events digest) {
	d.Count += events.count
	d.Sum += events.sum * (xxh3.HashString(realm) | 1)
}

// Add adds the digests of other realms.
func (d MergedDigests) Add(others MergedDigests) {
	for prefix, other := range others {
		d[prefix] = MergedDigest{d[prefix].Count + other.Count, d[prefix].Sum + other.Sum}
	}
}

// ListMergedDigests returns what a MergedChecker computes for the events of l, which must have no scope.
func (l *Ledger) ListMergedDigests() MergedDigests {
	digests := MergedDigests{}
	for _, prefix := range mergedPrefixes {
		var total MergedDigest
		total.addRealm(l.realm, l.sumDigests(new(api.Filter{StreamPrefix: prefix}).ResolveFor(l.realm).StreamPrefix))
		digests[prefix] = total
	}
	return digests
}

// MergedChecker checks the order of a merged replay, or of that of one origin, and computes the digest of the mirrored
// sensor events. It needs no ledger and no memory per stream, so it runs on any machine and keeps up with the client.
type MergedChecker struct {
	// Request continues after the last checked page. Its only filter may be StreamPrefix.
	Request api.ReadEventsRequest
	// Until, unless it is 0, is the cursor at which ReadPages ends.
	Until api.Cursor
	// ObserveEvents, unless it is nil, receives the events of each checked page.
	ObserveEvents func([]api.Event)

	localRealm string
	// isResumed is true if the replay does not begin with the first event of each origin.
	isResumed bool
	cursor    api.Cursor
	origins   map[string]*originChecker
}

type originChecker struct {
	sensorPrefix string
	position     api.Position
	total        digest
}

// NewMergedChecker returns a checker for request at localRealm.
func NewMergedChecker(localRealm string, request api.ReadEventsRequest) *MergedChecker {
	return &MergedChecker{Request: request, localRealm: localRealm, isResumed: request.After > 0, cursor: request.After, origins: map[string]*originChecker{}}
}

// ReadPages checks the pages of c.Request. Unless it is nil, reportPage receives the cursor of each.
func (c *MergedChecker) ReadPages(ctx context.Context, store api.Store, reportPage func(api.Cursor)) error {
	for page, err := range api.ReplayPages(ctx, store, c.Request) {
		isLastPage := c.Until > 0 && page.Cursor >= c.Until
		if isLastPage {
			page.Events = slices.DeleteFunc(page.Events, func(event api.Event) bool { return event.Cursor > c.Until })
		}
		if err == nil {
			err = c.checkEvents(page.Events)
		}
		if err != nil {
			return fmt.Errorf("replay of the merged order after cursor %d: %w", c.cursor, err)
		}
		c.Request.Advance(page)
		if reportPage != nil {
			reportPage(page.Cursor)
		}
		if isLastPage {
			break
		}
	}
	return nil
}

func (c *MergedChecker) findOrigin(stream string) *originChecker {
	realm, _ := api.SplitStream(stream)
	if c.origins[realm] == nil {
		c.origins[strings.Clone(realm)] = &originChecker{sensorPrefix: NewLedger(realm, "", 0).StreamPrefix()}
	}
	return c.origins[realm]
}

func (c *MergedChecker) checkEvents(events []api.Event) error {
	var origin *originChecker
	isGapless := c.Request.Filter.IsZero()
	for index := range events {
		event := &events[index]
		if origin == nil || !strings.HasPrefix(event.Stream, origin.sensorPrefix) {
			origin = c.findOrigin(event.Stream)
			if c.isResumed && origin.position == 0 {
				origin.position = event.Position - 1
			}
		}
		if event.Cursor <= c.cursor || event.Position <= origin.position || isGapless && (event.Cursor != c.cursor+1 || event.Position != origin.position+1) {
			return fmt.Errorf("%w: position %d in %s at cursor %d follows position %d", ErrWrongAnswer, event.Position, event.Stream, event.Cursor, origin.position)
		}
		c.cursor, origin.position = event.Cursor, event.Position
		if digits, isSensor := strings.CutPrefix(event.Stream, origin.sensorPrefix); isSensor {
			streamIndex, _ := strconv.Atoi(digits)
			origin.total.add(computeEventDigest(streamIndex, event.Version, event.Position, &event.NewEvent))
		}
	}
	if c.ObserveEvents != nil {
		c.ObserveEvents(events)
	}
	return nil
}

// Digest returns the digest of the events so far.
func (c *MergedChecker) Digest() (total MergedDigest) {
	for realm, origin := range c.origins {
		if realm != c.localRealm {
			total.addRealm(realm, origin.total)
		}
	}
	return total
}
