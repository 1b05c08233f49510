package httpapi

import (
	"cmp"
	"net/http"
	"strconv"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/history"
)

func (q *query) takeHistoryID(name string) (id api.HistoryID) {
	if err := id.UnmarshalText([]byte(q.takeText(name))); err != nil {
		q.fail("%s", api.AsError(err, api.CodeInvalidArgument).Message)
	}
	return id
}

// takeHistory consumes the parameter history and its earlier name founding_id.
// The parameter generation has no effect: a cursor has its own, and a version is checked against the archives.
func (q *query) takeHistory() api.HistoryID {
	id := q.takeHistoryID("history")
	q.takeNumber("generation", 0)
	return cmp.Or(id, history.ParseFoundingID(q.takeText("founding_id")))
}

// pageHistory has the JSON fields that takeHistory consumes.
type pageHistory struct {
	History    api.HistoryID `json:"history"`
	FoundingID api.HistoryID `json:"founding_id"`
}

func newPageHistory(id api.HistoryID) pageHistory { return pageHistory{History: id, FoundingID: id} }

// appendEventID appends the id of a server-sent event: NUMBER-HISTORY, where number is its cursor or version.
// A token would add about 20 bytes per origin to each event.
func appendEventID(buffer []byte, number uint64, id api.HistoryID) []byte {
	buffer, _ = id.AppendText(append(strconv.AppendUint(buffer, number, 10), '-')) // It cannot fail.
	return buffer
}

// appendFilteredToken appends -TOKEN to the id of event, if page is of the replay of a filtered copy. A position
// names another prefix in each such copy, and only a token says which it was. The parameter token is that of page.
func appendFilteredToken(buffer []byte, event *api.Event, page *api.EventPage, token history.Token) []byte {
	point := token.FindPoint(token.Realm)
	if point.Holder == 0 {
		return buffer
	}
	// An event that was sent late is stored after its own position. Cursors can jump within a page.
	distance := min(api.Position(page.Events[len(page.Events)-1].Cursor-event.Cursor), point.Position)
	point.History, point.Position, point.Checksum = event.History, max(event.Position, point.Position-distance), 0
	token.Points, token.History, token.Cursor = []history.Point{point}, event.History, event.Cursor
	return append(append(buffer, '-'), token.Encode()...)
}

// lastEventID is the header that resumes a subscription: what appendEventID wrote, or a cursor or version.
type lastEventID struct {
	isSet   bool
	number  int64
	history api.HistoryID
	token   api.Token
}

func parseLastEventID(request *http.Request, parameters *query, isBackward bool) lastEventID {
	if isBackward {
		parameters.fail("direction must be forward in a subscription")
	}
	text := request.Header.Get("Last-Event-ID")
	numberText, suffix, _ := strings.Cut(text, "-")
	if numberText == "" || suffix == "" {
		numberText, suffix = text, ""
	}
	id := lastEventID{isSet: text != "", number: parameters.parseNumber("Last-Event-ID", numberText, 0)}
	historyText, token, _ := strings.Cut(suffix, "-")
	id.token = api.Token(token)
	if id.history.UnmarshalText([]byte(cmp.Or(historyText, suffix))) != nil {
		// A subscriber that moves here from a node of format version 1 has a 32-bit checksum instead.
		if _, err := strconv.ParseUint(suffix, 16, 32); err != nil {
			parameters.fail("Last-Event-ID %.80q must be the id of an event, a cursor or a version", text)
		}
	}
	return id
}

func (s *streamSubscription) resumeAfter(id lastEventID) {
	s.From, s.History = new(api.Version(id.number+1)), id.history
}

func (s *replaySubscription) resumeAfter(id lastEventID) {
	s.After, s.History, s.Token = api.Cursor(id.number), id.history, id.token
}
