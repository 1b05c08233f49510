package checker

import (
	"slices"
	"strings"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// checkListing checks that a page has the streams that existed, in order and with versions that they have had.
func (c *originCheck) checkListing(operation *Operation) {
	listing := operation.Listing
	isSelected := func(stream string) bool {
		return strings.HasPrefix(stream, listing.Prefix) && stream > listing.After && c.isGranted(operation, stream) && c.exported.hasStream(operation.Realm, stream)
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
		if eventCounts[stream] == 0 && c.mayBeDeleted(stream, operation) {
			continue
		}
		if hidden := positions[eventCounts[stream]:]; len(hidden) > 0 && hidden[0] <= required && (listing.End || stream <= lastStream) && isSelected(stream) {
			c.rejectOperation(PromiseListing, operation, "position %d of %s is missing although %d was visible", hidden[0], stream, required)
		}
	}
	if newest > 0 {
		c.observePosition(operation.Realm, newest, operation)
	}
}

// mayBeDeleted reports whether stream belongs to a run or want whose last event precedes a checkpoint
// that was written before operation returned. Such a checkpoint can have no record of the stream.
func (c *originCheck) mayBeDeleted(stream string, operation *Operation) bool {
	if _, series, _ := model.SplitSerial(stream); !c.manifest.HasRetention || series == "" || operation.Realm != c.origin {
		return false
	}
	positions := c.log.streams[stream]
	return c.precedesCheckpoint(positions[len(positions)-1], operation)
}

// precedesCheckpoint reports whether a checkpoint page after position was written before operation returned.
func (c *originCheck) precedesCheckpoint(position api.Position, operation *Operation) bool {
	pages := c.log.streams[c.origin+"/$checkpoint/pages"]
	index, _ := slices.BinarySearch(pages, position)
	if index == len(pages) {
		return false
	}
	commitTime := time.UnixMicro(c.log.attributes[pages[index]-1].commitMicroseconds)
	return commitTime.Sub(c.manifest.Start) <= operation.Return+c.limits.MaxClockError
}
