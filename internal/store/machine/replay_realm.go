package machine

import (
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/history"
)

// realmReplay reads one page of the replay of one realm or archive.
type realmReplay struct {
	view    *View
	found   source
	request api.ReadEventsRequest
	token   history.Token
	cursors *cursorEncoding
	// startsAtPosition is true if the request had a position with its history, and no cursor.
	startsAtPosition bool
}

// unpackToken decodes request.Token, and replaces After and History with its own if they apply to this replay.
func (v *View) unpackToken(request *api.ReadEventsRequest) (history.Token, error) {
	token, err := history.DecodeAnyToken(request.Token)
	switch {
	case err != nil || request.Token == "":
		return token, err
	case token.IsCompact && request.Realm != "":
		return history.DecodeToken(request.Token)
	case request.Backward:
		return token, api.Errorf(api.CodeInvalidArgument, "a token resumes only a forward replay")
	case request.After != 0 && request.After != token.Cursor:
		return token, api.Errorf(api.CodeInvalidArgument, "after %d differs from cursor %d of the token; pass only one of them", request.After, token.Cursor)
	}
	request.After, request.History = 0, 0
	if token.Realm == request.Realm {
		request.After, request.History = token.Cursor, token.History
	}
	if token.IsBare && token.Realm == request.Realm {
		request.Token = ""
		return history.Token{Cursor: token.Cursor, Offset: token.Offset}, nil
	}
	return token, v.adoptFilteredPoints(&token, request)
}

// isInvalidHint reports whether err refuses only the cursor in a token, whose points then decide alone.
func isInvalidHint(request *api.ReadEventsRequest, err error) bool {
	code := api.CodeOf(err)
	return request.Token != "" && !history.IsCompact(request.Token) && (code == api.CodeFailedPrecondition || code == api.CodeUnavailable)
}

// checkPoint is checkPosition for an event that a reader has received.
func (v *View) checkPoint(found *source, point history.Point, isStale bool) error {
	if isKept, err := v.isKeptUnderAnotherID(found, point); isKept || err != nil {
		return err
	}
	if err := v.checkPosition(found, point.History, point.Position, isStale); err != nil {
		return err
	}
	if found.name == v.machine.realm && !isStale && history.IsSpecific(point.History) && point.Position > found.committed {
		return newLostError("the token is past the end of the log", api.LostRange{Realm: found.realm, First: 1, Last: point.Position})
	}
	return v.checkUnfilteredPoint(found, point)
}

// finishPage replaces the indexes in page with cursors, and advances token past it.
func (v *View) finishPage(page *api.EventPage, request *api.ReadEventsRequest, cursors *cursorEncoding, token *history.Token) (err error) {
	index := page.Cursor
	cursors.current().encodePage(page)
	if !request.Backward {
		token.Advance(page.Events)
		token.IsBare = token.IsBare || slices.ContainsFunc(token.Points, func(point history.Point) bool { return point.History == 0 && point.Position > 0 })
		err = v.markFilteredPoints(token, page.Events)
		token.Realm, token.History, token.Cursor, token.Offset = request.Realm, page.History, page.Cursor, page.Cursor-index
	}
	return err
}

// CheckReplayStart returns an error unless the replay of a realm can continue in its current history.
func (v *View) CheckReplayStart(request api.ReadEventsRequest) (err error) {
	defer v.startRead().finishRead(&err)
	return (&realmReplay{view: v, request: request}).resolveStart()
}

// resolveStart opens request.Realm and replaces request.After with the position after which the page starts.
func (r *realmReplay) resolveStart() (err error) {
	r.token, err = r.view.unpackToken(&r.request)
	if err != nil {
		return err
	}
	r.found, err = r.view.openSource(r.request.Realm)
	if err != nil {
		return err
	}
	r.request.Filter.StreamPrefix = replaceRealm(r.request.Filter.StreamPrefix, r.found.name, r.found.realm)
	r.cursors, err = r.view.loadRealmCursors(&r.found, &r.request)
	if err != nil {
		return err
	}
	after, err := r.decodeAfter()
	if isInvalidHint(&r.request, err) {
		after, r.request.History = 0, 0
	} else if err != nil {
		return err
	}
	point := r.token.FindPoint(r.found.realm)
	if point.Position > after {
		after, r.request.History = point.Position, point.History
	}
	r.request.After = api.Cursor(after)
	return r.view.checkPoint(&r.found, point, r.request.Stale)
}

// decodeAfter returns the position of request.After.
func (r *realmReplay) decodeAfter() (api.Position, error) {
	request, index := &r.request, r.request.After
	var laterAbandoned []abandonedRange
	var err error
	if r.startsAtPosition = request.History != 0 && index < minOffsetStep; !r.startsAtPosition {
		head := max(r.found.committed, min(request.MinPosition, minOffsetStep))
		isHeadFinal := r.found.name == r.view.machine.realm && !request.Stale && request.History == 0
		index, laterAbandoned, err = r.cursors.decodeAfter(r.view, request, &r.token, api.Cursor(head), isHeadFinal)
	} else {
		err = r.checkPositionKept()
	}
	position := api.Position(index)
	if err != nil || index >= minEndCursor {
		return position, err
	}
	if request.History != 0 {
		return position, r.view.checkPosition(&r.found, request.History, findRequiredPosition(index, request.Backward), request.Stale)
	}
	for _, abandoned := range laterAbandoned {
		// A position beyond the archive can only be of a later history.
		if abandoned.First <= position && position <= abandoned.Last {
			refusal := abandoned.newPassedError(request.After, position)
			refusal.Message += positionHint
			return 0, refusal
		}
	}
	return position, nil
}

// checkPositionKept refuses the position in request.After if it may be of a filtered copy that a restore has replaced.
// A request that selects no event of the origin cannot skip one, and only waits for that position.
func (r *realmReplay) checkPositionKept() error {
	request := &r.request
	if !r.cursors.hasAmbiguousPositions || request.History == api.CurrentHistory || !request.Filter.SelectsRealm(r.found.realm) {
		return nil
	}
	position, keptEnd := findRequiredPosition(request.After, request.Backward), api.Position(r.cursors.ranges[0][0].last)
	if position <= keptEnd {
		return nil
	}
	refusal := api.Errorf(api.CodeFailedPrecondition, "position %d may be of a filtered copy of realm %q in another history of realm %q, where the exported events after position %d have another order; "+
		"discard what was derived from them and read again from there, or pass the cursor or token of an event that was read after the restore", position, r.found.realm, r.view.machine.realm, keptEnd)
	refusal.Lost = &api.LostRange{Realm: r.found.realm, First: keptEnd + 1, Last: position}
	return refusal
}

// findRequiredPosition returns the position that a reader relies on if it continues from index.
func findRequiredPosition(index api.Cursor, isBackward bool) api.Position {
	if isBackward && index > 0 {
		return api.Position(index - 1)
	}
	return api.Position(index)
}

func (r *realmReplay) readPage(maxBytes int) (api.EventPage, error) {
	if err := r.resolveStart(); err != nil {
		return api.EventPage{}, err
	}
	start := r.token.FindPoint(r.found.realm)
	if r.request.Token == "" && !r.request.Backward {
		start.History, start.Position = r.request.History, api.Position(r.request.After)
		// Only the events up to the start tell whether the copy is filtered.
		r.token.IsBare = start.Position > r.found.readable && r.found.name != r.view.machine.realm
	}
	if err := r.view.bindPoint(&r.token, &r.found, start); err != nil {
		return api.EventPage{}, err
	}
	page, err := r.readEvents(maxBytes)
	if err == nil && start.Position > r.found.committed && history.IsSpecific(start.History) && r.found.name != r.view.machine.realm {
		page.UnverifiedOrigins = []string{r.found.realm}
		err = r.checkEndIsKnown(start)
	}
	if err == nil {
		page.History, err = r.view.findHistoryAt(&r.found, max(1, findRequiredPosition(page.Cursor, r.request.Backward)), r.request.History)
	}
	if err != nil {
		return api.EventPage{}, err
	}
	if r.token.IsBare && r.startsAtPosition && history.IsSpecific(page.History) && len(page.Events) == 0 {
		// The offset of that position depends on restores of the origin that the mirror may not have reached.
		r.cursors = &cursorEncoding{ranges: []cursorRanges{newCursorRanges(nil)}}
	}
	err = r.view.finishPage(&page, &r.request, r.cursors, &r.token)
	if !r.request.Backward {
		page.Token = r.token.Encode()
	}
	return page, err
}

// checkEndIsKnown refuses to report the end of the replay after start, which is beyond the mirror, if the mirror has another history.
// Its events may then be ones that the reader needs. A request that waits, or selects no event, claims no end.
func (r *realmReplay) checkEndIsKnown(start history.Point) error {
	if filter := &r.request.Filter; r.request.Wait || filter.EndsBeforeEveryEvent() || !filter.SelectsRealm(r.found.realm) {
		return nil
	}
	shared, err := r.view.findSharedPrefixOf(&r.found, history.RemoveBranch(start.History))
	if err != nil || shared.isKnown {
		return err
	}
	return api.Errorf(api.CodeUnavailable, "the replay continues after position %d of history %s, which the mirror of realm %q does not have; "+
		"repeat the request once that realm is linked and mirrored, which tells whether the position is lost", start.Position, start.History, r.found.realm)
}

// bindPoint stores a valid point in token, with the history of its event and its holder if this node can read that event.
func (v *View) bindPoint(token *history.Token, found *source, point history.Point) (err error) {
	if point.Position == 0 {
		return nil
	}
	point.History, err = v.findHistoryAt(found, point.Position, point.History)
	token.SetPoint(point)
	if err != nil || point.Position > found.readable {
		return err
	}
	return v.markIfFiltered(token, point.Realm)
}

// readEvents returns a page whose cursors are positions.
func (r *realmReplay) readEvents(maxBytes int) (api.EventPage, error) {
	request, head := &r.request, r.found.committed
	if request.Stale {
		head = r.found.readable
	}
	if request.Stale || r.found.name != r.view.machine.realm && history.IsSpecific(request.History) {
		if err := checkBackwardStart(request, api.Cursor(head)); err != nil {
			return api.EventPage{}, err
		}
	}
	remaining := newWindow(request, api.Cursor(head))
	page := api.EventPage{Cursor: remaining.findExitCursor(request.Backward), End: true}
	if remaining.isEmpty() || !request.Filter.SelectsRealm(r.found.realm) {
		return page, nil
	}
	input := scan{view: r.view, source: r.found, request: request, first: api.Position(remaining.after + 1), last: api.Position(remaining.last)}
	events, err := input.read(request.Limit, maxBytes)
	if err != nil {
		return api.EventPage{}, err
	}
	for index := range events {
		events[index].Cursor = api.Cursor(events[index].Position)
	}
	page.Events = events
	if !input.isDone() {
		page.Cursor, page.End = findCursorBefore(api.Cursor(input.findNext()), request.Backward), false
	}
	return page, nil
}
