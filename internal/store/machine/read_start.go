package machine

import (
	"cmp"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/store/mergelog"
)

const (
	// maxCursorLead bounds how far a cursor can be ahead of a lagging node or mirror.
	maxCursorLead = 1 << 31
	// minEndCursor and larger numbers start a backward replay at the head.
	minEndCursor = 1<<53 - 1
)

func isCurrentFounding(id *api.FoundingID) bool { return id != nil && *id == api.CurrentFounding }

// CheckReplayStart returns an error unless the replay of a realm can continue in its current history.
func (v *View) CheckReplayStart(request api.ReadEventsRequest) (err error) {
	defer v.startRead().finishRead(&err)
	_, _, err = v.resolveStart(&request)
	return err
}

// resolveStart opens request.Realm and replaces request.After with its position.
func (v *View) resolveStart(request *api.ReadEventsRequest) (found source, ranges cursorRanges, err error) {
	if found, err = v.openSource(request.Realm); err == nil {
		ranges, err = v.loadRanges(&found, request)
	}
	if err == nil {
		err = v.decodeAfter(request, ranges, api.Cursor(max(found.committed, min(request.MinPosition, minOffsetStep))))
	}
	if err == nil {
		err = v.checkEventsGeneration(request)
	}
	return found, ranges, err
}

// decodeAfter replaces the cursor in request.After with its index in an order that ends at index head.
func (v *View) decodeAfter(request *api.ReadEventsRequest, ranges cursorRanges, head api.Cursor) error {
	if request.After < minOffsetStep && isCurrentFounding(request.FoundingID) || request.Backward && request.After >= minEndCursor {
		return nil
	}
	realm, maxIndex := cmp.Or(request.Realm, v.machine.realm), head+maxCursorLead
	// The cursor of an empty page is beyond the head if its request named a future position.
	followsPage := request.FoundingID != nil && *request.FoundingID != "" && !isCurrentFounding(request.FoundingID)
	if realm == v.machine.realm && !request.Stale && !request.Backward && !followsPage {
		// The view has every event that any node has returned.
		maxIndex = head
	}
	index, isValid := ranges.decodeCursor(request.After, maxIndex)
	if isValid {
		request.After = index
		return nil
	}
	refusal := api.Errorf(api.CodeFailedPrecondition, "cursor %d belongs to another history, or is past the end of this one: realm %q may have been restored or founded again; "+
		"discard the events read after cursor %d and read again from there", request.After, realm, ranges.findRestartCursor(request.After))
	if request.Realm != "" && request.After < minOffsetStep {
		refusal.Message += `; if the number is a position of the current history, add founding_id "current"`
	}
	return refusal
}

// loadRanges returns the cursor ranges for a replay of found.
//
// A mirror accepts the cursors of its origin. It returns them only for events that arrived
// after a restore of this realm: until then it has shown one event per position and generation.
func (v *View) loadRanges(found *source, request *api.ReadEventsRequest) (cursorRanges, error) {
	local, err := v.loadFounding()
	if err != nil || found.name == v.machine.realm || !local.isRestored() && request.After < minOffsetStep {
		return local.own, err
	}
	limit, err := found.resolveLimit(request.Stale && request.After < minOffsetStep)
	if err != nil {
		return nil, err
	}
	restores, err := loadIncarnations(found.log, found.realm, 1, limit)
	ranges := newCursorRanges(restores)
	if !local.isRestored() {
		ranges[0].last = unboundedIndex
	} else if len(ranges) > 1 {
		if count := local.originalCounts.Of(firstMirrorIndex + mergelog.Source(v.state.findHistory(found.name))); count > 0 {
			ranges[0].last = max(ranges[0].last, api.Cursor(found.base)+api.Cursor(count))
		}
	}
	return ranges, err
}

// checkStreamEnd refuses a request that follows a version which a restore has
// removed. It is the only sign of another history that a bare version can give.
func (v *View) checkStreamEnd(request *api.ReadStreamRequest, lastVersion api.Version) error {
	if request.ResolveFrom() <= lastVersion+1 || request.ResolveFrom() == api.StreamEnd || request.Backward || request.Stale || request.FoundingID != nil {
		return nil
	}
	local, err := v.loadFounding()
	if err != nil || !local.isRestored() {
		return err
	}
	return api.Errorf(api.CodeFailedPrecondition, "the read follows version %d, which stream %q does not have, and the realm has been restored; "+
		`read the stream again from its start, or add founding_id "current" to wait for that version`, request.ResolveFrom()-1, request.Stream)
}
