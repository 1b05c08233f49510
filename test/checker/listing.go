package checker

import (
	"strings"

	"github.com/kolvana/realmlog/api"
)

// checkListing checks that a page has the streams that existed, in order and with versions that they have had.
func (c *originCheck) checkListing(operation *Operation) {
	listing := operation.Listing
	isSelected := func(stream string) bool {
		return strings.HasPrefix(stream, listing.Prefix) && stream > listing.After && c.isGranted(operation, stream)
	}
	if count := len(listing.Streams); count > listing.Limit || count == 0 && !listing.End {
		c.rejectOperation(PromiseListing, operation, "the page has %d streams", count)
	}
	eventCounts, lastStream, newest := map[string]int{}, "", api.Position(0)
	for _, info := range listing.Streams {
		positions := c.log.streams[info.Stream]
		if !isSelected(info.Stream) || info.Stream <= lastStream || info.LastVersion < 0 || int(info.LastVersion) >= len(positions) ||
			info.Sealed != c.log.isSealedAt(info.Stream, info.LastVersion) {
			c.rejectOperation(PromiseListing, operation, "%+v is not selected, out of order or not in the final log", info)
			return
		}
		eventCounts[info.Stream], lastStream, newest = int(info.LastVersion)+1, info.Stream, max(newest, positions[info.LastVersion])
	}
	required := api.Position(0)
	if !listing.Stale {
		required = c.findObservedPosition(operation.Realm, operation)
	}
	// The page of a restricted user consists of one read per grant.
	if !operation.IsRestricted {
		required = max(required, newest)
	}
	for stream, positions := range c.log.streams {
		if hidden := positions[eventCounts[stream]:]; len(hidden) > 0 && hidden[0] <= required && (listing.End || stream <= lastStream) && isSelected(stream) {
			c.rejectOperation(PromiseListing, operation, "position %d of %s is missing although %d was visible", hidden[0], stream, required)
		}
	}
	if newest > 0 {
		c.observePosition(operation.Realm, newest, operation)
	}
}
