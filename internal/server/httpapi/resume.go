package httpapi

import (
	"context"
	"net/http"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/kolvana/realmlog/api"
)

// appendEventID appends the id of a server-sent event: NUMBER-CHECKSUM, where number is
// the cursor or version of event. A resumed subscription reads that event again. After a restore,
// another init or a resolved fork, it has the same checksum only in the prefix that both histories share.
func appendEventID(buffer []byte, number uint64, event *api.Event) []byte {
	checksum := uint32(xxh3.HashStringSeed(event.ID, uint64(event.Time.UnixMicro())^uint64(event.Position)<<32))
	return strconv.AppendUint(append(strconv.AppendUint(buffer, number, 10), '-'), uint64(checksum), 16)
}

func appendStreamEventID(buffer []byte, event *api.Event) []byte {
	return appendEventID(buffer, uint64(event.Version), event)
}

func appendReplayEventID(buffer []byte, event *api.Event) []byte {
	return appendEventID(buffer, uint64(event.Cursor), event)
}

// lastEventID is the header that resumes a subscription: what appendEventID wrote, or a cursor or version.
type lastEventID struct {
	// text is empty if the request has no such header.
	text        string
	hasChecksum bool
	generation  *api.Generation
	number      int64
}

func parseLastEventID(request *http.Request, parameters *query, isBackward bool) (id lastEventID) {
	if isBackward {
		parameters.fail("direction must be forward in a subscription")
	}
	id.text = request.Header.Get("Last-Event-ID")
	numberText, checksum, _ := strings.Cut(id.text, "-")
	if id.hasChecksum = numberText != "" && checksum != ""; !id.hasChecksum {
		numberText = id.text
	}
	id.generation, id.number = parameters.parseCursor("Last-Event-ID", numberText, new(api.Generation))
	return id
}

func (s *streamSubscription) resumeAfter(ctx context.Context, store api.Store, id lastEventID) error {
	if id.text != "" {
		s.Generation, s.From = id.generation, new(api.Version(id.number+1))
	}
	if !id.hasChecksum {
		return nil
	}
	page, err := store.ReadStream(ctx, api.ReadStreamRequest{
		Stream: s.Stream, From: new(api.Version(id.number)), Limit: 1,
		Stale: s.Stale, Wait: s.Stale, FoundingID: new(api.CurrentFounding),
	})
	if err != nil && api.CodeOf(err) != api.CodeNotFound {
		return err
	}
	s.Generation, s.FoundingID = new(page.Generation), new(page.FoundingID)
	return id.verifyEvent(page.Events, appendStreamEventID)
}

func (s *replaySubscription) resumeAfter(ctx context.Context, store api.Store, id lastEventID) error {
	if id.text != "" {
		s.Generation, s.After = id.generation, api.Cursor(id.number)
	}
	if !id.hasChecksum {
		return nil
	}
	page, err := store.ReadEvents(ctx, api.ReadEventsRequest{
		Realm: s.Realm, After: max(s.After, 1) - 1, Limit: 1,
		Stale: s.Stale, Wait: s.Stale, FoundingID: new(api.CurrentFounding),
	})
	if err != nil {
		return err
	}
	s.Generation, s.FoundingID = new(page.Generation), new(page.FoundingID)
	return id.verifyEvent(page.Events, appendReplayEventID)
}

func (id lastEventID) verifyEvent(events []api.Event, appendID func([]byte, *api.Event) []byte) error {
	if len(events) > 0 && string(appendID(nil, &events[0])) == id.text {
		return nil
	}
	return api.Errorf(api.CodeFailedPrecondition, "Last-Event-ID %.80q belongs to another history, which a restore, an init or `realmlog fork resolve` has replaced; "+
		"discard the events received and subscribe again without it, or with the id of an earlier event", id.text)
}
