package httpapi

import (
	"cmp"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event/eventjson"
	"github.com/kolvana/realmlog/internal/log/history"
)

func (q *query) takeHistoryID(name string) (id api.HistoryID) {
	if err := id.UnmarshalText([]byte(q.takeText(name))); err != nil {
		q.fail("%s", api.AsError(err, api.CodeInvalidArgument).Message)
	}
	return id
}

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
	s.After, s.History = api.Cursor(id.number), id.history
	if s.Realm != "" {
		s.Token = id.token
		return
	}
	moveTokenToCursor(&s.ReadEventsRequest)
}

// moveTokenToCursor makes a replay of the merged order that began at request.Token continue at request.After. The token can have points
// beyond that cursor, if it is of another order, so they are kept. A token that cannot be decoded is left for the read to refuse.
func moveTokenToCursor(request *api.ReadEventsRequest) {
	token, err := history.DecodeAnyToken(request.Token)
	switch {
	case err != nil:
	case len(token.Points) == 0 || token.IsBare && token.Realm == "":
		request.Token = ""
	default:
		request.Token = (&history.Token{Points: token.Points, History: request.History, Cursor: request.After, IsCompact: true}).Encode()
	}
}

// readEventsAfterToken is readEvents with the token in body, because a full token of thousands of origins exceeds the limits on a URL.
func (h *handler) readEventsAfterToken(writer http.ResponseWriter, request *http.Request, body []byte) error {
	var start struct {
		Token *string `json:"token"`
	}
	if err := json.Unmarshal(eventjson.TrimByteOrderMark(body), &start, json.RejectUnknownMembers(true)); err != nil || start.Token == nil {
		return api.Errorf(api.CodeInvalidArgument, `POST /v1/events reads events, and its body must be {"token": TEXT}; to append, post to /v1/streams/NAME or /v1/append`)
	}
	request = request.Clone(request.Context())
	request.URL.RawQuery += "&token=" + url.QueryEscape(*start.Token)
	return h.readEvents(writer, request)
}
