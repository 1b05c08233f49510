package machine

import (
	"cmp"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/history"
	"github.com/kolvana/realmlog/internal/store/mergelog"
)

// mergedReplay reads one page of the merged order. It translates between the start that the
// reader has given, and the index and the position of each origin after which a merger starts.
type mergedReplay struct {
	view    *View
	order   *mergelog.Order
	request api.ReadEventsRequest
	token   history.Token
	cursors *cursorEncoding
	// mayCompact is true if the token of the result becomes compact once it has too many points.
	mayCompact bool
	// provisionalRealms have a point that checkPoints could not decide, because this node cannot read its event.
	provisionalRealms map[string]bool
}

func (r *mergedReplay) readPage(maxBytes int) (api.EventPage, error) {
	if err := r.resolveStart(); err != nil {
		return api.EventPage{}, err
	}
	page, err := r.mergeEvents(maxBytes)
	// A check before the read could be provisional for a mirror that grows during it.
	err = cmp.Or(r.checkPoints(), err)
	if err == nil {
		page.History, err = r.view.ReadOwnHistory()
	}
	if err != nil {
		return api.EventPage{}, err
	}
	if page.Cursor > r.order.End() && r.request.History == api.CurrentHistory {
		page.History = api.CurrentHistory // The reader still waits for a future cursor.
	}
	page.UnverifiedOrigins = r.listUnverifiedOrigins()
	index := page.Cursor
	err = r.view.finishPage(&page, &r.request, r.cursors, &r.token)
	if err == nil && !r.request.Backward {
		page.Token, err = r.encodeToken(index)
	}
	return page, err
}

// listUnverifiedOrigins returns the selected realms of which the token has a point beyond the mirror, or without a mirror.
func (r *mergedReplay) listUnverifiedOrigins() (origins []string) {
	for _, point := range r.token.Points {
		var end api.Position
		for _, index := range r.view.listHistoryIndexes(point.Realm) {
			// The last log of an origin that has merged events decides, as in checkPoints.
			if mirrored := r.view.state.histories[index]; mirrored.hasDiverged() {
				end = mirrored.Watermark.Position
			}
		}
		if point.Position > end && point.Realm != r.view.machine.realm && r.request.Filter.SelectsRealm(point.Realm) {
			origins = append(origins, point.Realm)
		}
	}
	return origins
}

// resolveStart replaces request.After with its index.
func (r *mergedReplay) resolveStart() (err error) {
	r.token, err = r.view.unpackToken(&r.request)
	if err != nil {
		return err
	}
	r.cursors, err = r.view.loadMergedCursors()
	if err != nil {
		return err
	}
	index, laterAbandoned, err := r.decodeAfter()
	if isInvalidHint(&r.request, err) {
		index, err = 0, nil
	}
	if err == nil {
		err = r.resolvePoints(index, laterAbandoned)
	}
	if r.request.Backward {
		r.token.Points = nil
	}
	r.request.After = index
	return err
}

func (r *mergedReplay) decodeAfter() (index api.Cursor, laterAbandoned []abandonedRange, err error) {
	request := &r.request
	isCurrent := request.History == api.CurrentHistory
	if request.After == 0 || isCurrent && request.After < minOffsetStep {
		return request.After, nil, nil
	}
	// The cursor itself tells the restores of a realm apart, but not its inits.
	own, _ := r.view.openSource(r.view.machine.realm) // The own log is always open.
	if history.IsSpecific(request.History) {
		shared, err := r.view.findSharedPrefixOf(&own, request.History)
		if err != nil || !shared.isKnown {
			return 0, nil, cmp.Or[error](err, shared.newLostError("the cursor", 0))
		}
	}
	return r.cursors.decodeAfter(r.view, request, &r.token, r.order.End(), !request.Stale && !isCurrent)
}

// describeSource returns the origin of source id, and the position before its first merged event.
func (v *View) describeSource(id mergelog.Source) (realm string, base api.Position) {
	if id == mergelog.OwnSource {
		return v.machine.realm, 0
	}
	mirrored := v.state.histories[id-firstMirrorIndex]
	return mirrored.Realm, mirrored.Base.Position
}

func (v *View) openMergedSource(id mergelog.Source) (source, error) {
	if id == mergelog.OwnSource {
		return v.openSource(v.machine.realm)
	}
	return v.openHistory(v.state.histories[id-firstMirrorIndex])
}

// findMergedEnd returns the last position of source id that is not abandoned.
func (r *mergedReplay) findMergedEnd(id mergelog.Source) api.Position {
	return r.findEndBefore(id, len(r.view.state.histories))
}

// findEndBefore is findMergedEnd without the forks that state.histories[limit:] have resolved.
func (r *mergedReplay) findEndBefore(id mergelog.Source, limit int) api.Position {
	end := history.Unbounded
	for _, abandoned := range r.cursors.abandoned {
		realm, _ := r.view.describeSource(id)
		if abandoned.Realm == realm && int(id-firstMirrorIndex) < abandoned.successorIndex && abandoned.successorIndex < limit {
			end = min(end, abandoned.First-1)
		}
	}
	return end
}

// checkPoints checks each point of the token against the last log of its origin that has merged events.
func (r *mergedReplay) checkPoints() error {
	prefixes, err := r.listUnverifiedPoints()
	if err != nil {
		return err
	}
	r.view.preloadLineages(slices.Clone(prefixes))
	r.provisionalRealms = map[string]bool{}
	for _, prefix := range prefixes {
		point := r.token.FindPoint(prefix.found.realm)
		if point.Position > prefix.found.readable {
			r.provisionalRealms[point.Realm] = true
		}
		err := r.view.checkPoint(&prefix.found, point, r.request.Stale)
		if err == nil {
			err = r.checkSkippedEventsAreReadable(&prefix.found, point)
		}
		if err == nil {
			err = r.view.bindPoint(&r.token, &prefix.found, point)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkSkippedEventsAreReadable fails with ErrMirrorBehind if point makes the replay skip merged events that this node cannot read.
// They may be of another history, and every later cursor would claim them. A stale page ends before such events.
func (r *mergedReplay) checkSkippedEventsAreReadable(found *source, point history.Point) error {
	skippedEnd := min(point.Position, found.committed)
	if r.request.Stale || skippedEnd <= found.readable || !r.request.Filter.SelectsRealm(point.Realm) {
		return nil
	}
	counts, err := r.order.CountsAt(min(r.request.After, r.order.End()))
	if err == nil && skippedEnd > r.findImpliedPosition(point.Realm, counts) {
		return found.newBehindError()
	}
	return err
}

// listUnverifiedPoints opens the log of each point that no cached lineage confirms.
func (r *mergedReplay) listUnverifiedPoints() (prefixes []logPrefix, _ error) {
	cache, err := r.view.loadReadCache()
	if err != nil {
		return nil, err
	}
	histories := r.view.state.histories
	replacedRealms := map[string]bool{}
	for id := mergelog.Source(len(histories)); id >= mergelog.OwnSource && len(r.token.Points) > 0; id-- {
		realm, _ := r.view.describeSource(id)
		point := r.token.FindPoint(realm)
		if point.Position == 0 || replacedRealms[realm] || id != mergelog.OwnSource && !histories[id-firstMirrorIndex].hasDiverged() {
			continue
		}
		if checked := cache.checkedLineages[id].Load(); checked != nil && checked.confirmsPoint(point) {
			continue
		}
		found, err := r.view.openMergedSource(id)
		if err != nil {
			return nil, err
		}
		prefixes = append(prefixes, logPrefix{found, point.Position})
		if found.number > 0 {
			replacedRealms[realm] = true
		} else if id != mergelog.OwnSource {
			cache.checkedLineages[id].Store(cache.findLineage(&found))
		}
	}
	return prefixes, nil
}
