package history

import (
	"slices"
	"strings"

	"github.com/kolvana/realmlog/api"
)

// deliveredRun is consecutive delivered events of one history.
type deliveredRun struct {
	firstCursor, lastCursor api.Cursor
	last                    Point
	// cursorHistory is the history in which the cursors are valid.
	cursorHistory api.HistoryID
	// pageToken has the holders of the points in filtered copies.
	pageToken api.Token
	endsPage  bool
	// checksums has the Point.Checksum of each event by position, or is nil if the history is no branch.
	checksums map[api.Position]uint64
}

// Tracker derives the token of any delivered event, so that a token is encoded once per save.
type Tracker struct {
	// Token covers the events before runs. It must initially be that of the start of the replay.
	Token Token
	runs  []deliveredRun
}

// AddPage records the delivery of the events of page.
func (t *Tracker) AddPage(page *api.EventPage) {
	for events := range SplitRuns(page.Events) {
		last := &events[len(events)-1]
		run := deliveredRun{firstCursor: events[0].Cursor, lastCursor: last.Cursor, last: NewPoint(last), cursorHistory: last.History, pageToken: page.Token}
		run.last.Realm = strings.Clone(run.last.Realm)
		run.endsPage = last == &page.Events[len(page.Events)-1]
		if t.Token.Realm == "" {
			run.cursorHistory = page.History
		}
		if isBranch(last.History) {
			run.checksums = make(map[api.Position]uint64, len(events))
			for index := range events {
				run.checksums[events[index].Position] = ComputeChecksum(&events[index])
			}
		}
		t.runs = append(t.runs, run)
	}
}

// EncodeThrough returns the token that resumes after the delivered event with cursor, id and position.
// It returns "" for any other event, and may for one before that of an earlier call.
func (t *Tracker) EncodeThrough(cursor api.Cursor, id api.HistoryID, position api.Position) api.Token {
	index := slices.IndexFunc(t.runs, func(run deliveredRun) bool {
		return run.last.History == id && run.firstCursor <= cursor && cursor <= run.lastCursor
	})
	if index < 0 {
		return ""
	}
	for _, run := range t.runs[:index] {
		t.Token.AdvanceTo(run.last)
	}
	t.passLateEvents(t.runs[:index+1], cursor)
	t.runs = slices.Delete(t.runs, 0, index)
	t.Token.AdvanceTo(Point{Realm: t.runs[0].last.Realm, History: id, Position: position, Checksum: t.runs[0].checksums[position]})
	t.Token.History, t.Token.Cursor = t.runs[0].cursorHistory, cursor
	pageToken, _ := DecodeToken(t.runs[0].pageToken) // A node has encoded it.
	t.Token.Offset = pageToken.Offset
	for _, point := range pageToken.Points {
		t.Token.SetHolder(point.Realm, point.Holder)
	}
	return t.Token.Encode()
}

// passLateEvents advances the points in filtered copies to the end of the last page of runs that cursor covers.
// Only the token of a page has the position at which an event that was exported late is stored.
func (t *Tracker) passLateEvents(runs []deliveredRun, cursor api.Cursor) {
	for index, run := range slices.Backward(runs) {
		if !run.endsPage || index == len(runs)-1 && cursor < run.lastCursor {
			continue
		}
		pageToken, _ := DecodeToken(run.pageToken) // A node has encoded it.
		for _, point := range pageToken.Points {
			if point.Holder != 0 {
				t.Token.AdvanceTo(point)
			}
		}
		return
	}
}

// TruncatePage returns the first eventCount events of page, which follows the valid token start, with the token that resumes after them.
func TruncatePage(page api.EventPage, start api.Token, eventCount int) api.EventPage {
	var tracker Tracker
	tracker.Token, _ = DecodeToken(start)
	tracker.AddPage(&page)
	last := &page.Events[eventCount-1]
	page.Events = page.Events[:eventCount:eventCount]
	page.Token = tracker.EncodeThrough(last.Cursor, last.History, last.Position)
	return page
}
