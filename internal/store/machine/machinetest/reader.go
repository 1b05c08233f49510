package machinetest

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/history"
	"github.com/kolvana/realmlog/internal/store/machine"
)

// ErrViolation marks an answer that breaks a promise to a Reader.
var ErrViolation = errors.New("resumed reader")

// Branch is all events that a realm's log had before it was replaced, or has now. An ID names the same event in every Branch.
type Branch []api.Event

// Contains is true for the zero event.
func (b Branch) Contains(event api.Event) bool {
	return event.Position == 0 || event.Position <= api.Position(len(b)) && b[event.Position-1].ID == event.ID
}

// Reader is an application that saves only the token, or only the cursor, of each page. It checks that what it has received
// of each origin is always a gapless prefix of one Branch. After a refusal it discards everything and starts again.
type Reader struct {
	// Selection has no start. Its filter may have a stream prefix and types.
	Selection  api.ReadEventsRequest
	UsesCursor bool
	// TokenFormats, unless it is empty, has the formats of consecutive pages, in a cycle.
	TokenFormats []api.TokenFormat
	// ExpandsTokens makes the reader keep a full token beside the compact one, as the Go client does.
	ExpandsTokens bool
	// ListBranches returns each log that origin has had, the current one last.
	ListBranches func(origin string) []Branch
	// RefusalCount counts the refusals, and ReorderCount the pages for which only the token, and not its cursor, was valid.
	PageCount, RefusalCount, ReorderCount int

	saved api.EventPage
	// compactToken is that of the page saved, before expander has replaced it.
	compactToken api.Token
	expander     history.Expander
	// lastEvents has the last received event of each origin.
	lastEvents map[string]api.Event
}

func (r *Reader) isSelected(event api.Event) bool {
	filter := r.Selection.Filter
	return strings.HasPrefix(event.Stream, filter.StreamPrefix) && (len(filter.Types) == 0 || slices.Contains(filter.Types, event.Type))
}

// ReadPage reads and checks the next page. It returns ErrViolation, or an error of view other than a refusal.
func (r *Reader) ReadPage(view *machine.View) (isAtHead bool, err error) {
	selection := r.Selection
	selection.Wait = true // A View does not block. It then returns the empty page of an unverified token, as to a subscriber.
	byCursor, request := selection, selection
	byCursor.After, request.Token = r.saved.Cursor, r.saved.Token
	if history.IsCompact(r.saved.Token) {
		byCursor.History = r.saved.History
	}
	page, err := view.ReadEvents(byCursor)
	isCursorRefused := api.CodeOf(err) == api.CodeFailedPrecondition
	if !r.UsesCursor {
		page, err = r.readAfterToken(view, request)
	}
	if api.CodeOf(err) == api.CodeFailedPrecondition {
		err = r.checkRefusal(view, api.AsError(err, api.CodeInternal), isCursorRefused)
		r.restart()
		r.RefusalCount++
		return false, err
	}
	if err != nil {
		return false, err
	}
	for _, origin := range page.UnverifiedOrigins {
		if slices.ContainsFunc(page.Events, func(event api.Event) bool { return strings.HasPrefix(event.Stream, origin+"/") }) {
			return false, r.newViolation("the page has an event of the unverified origin %s", origin)
		}
	}
	if isCursorRefused {
		r.ReorderCount++
	}
	r.saved = page
	r.PageCount++
	for _, event := range page.Events {
		if err := r.receiveEvent(event); err != nil {
			return false, err
		}
	}
	return page.End, nil
}

func (r *Reader) readAfterToken(view *machine.View, request api.ReadEventsRequest) (api.EventPage, error) {
	if len(r.TokenFormats) > 0 {
		request.TokenFormat = r.TokenFormats[r.PageCount%len(r.TokenFormats)]
	}
	if !r.ExpandsTokens {
		return view.ReadEvents(request)
	}
	compactRequest := request
	compactRequest.Token, compactRequest.TokenFormat = r.compactToken, api.TokenCompact
	page, err := view.ReadEvents(compactRequest)
	if r.compactToken == "" || api.CodeOf(err) == api.CodeFailedPrecondition {
		page, err = view.ReadEvents(request)
	}
	if err == nil {
		r.compactToken = page.Token
		r.expander.ExpandToken(&page)
	}
	return page, err
}

func (r *Reader) restart() {
	r.saved = api.EventPage{}
	r.compactToken = ""
	r.lastEvents = nil
}

// NoteRestore follows a restore of the answering realm. The bare cursor of one mirrored realm is then
// unreliable if that origin is replaced too, as docs/guarantees.md states, so such a reader starts again.
func (r *Reader) NoteRestore() {
	if r.UsesCursor && r.Selection.Realm != "" {
		r.restart()
	}
}

// findBranch returns a branch of origin that has all of events, or nil.
func (r *Reader) findBranch(origin string, events ...api.Event) Branch {
	for _, branch := range r.ListBranches(origin) {
		if !slices.ContainsFunc(events, func(event api.Event) bool { return !branch.Contains(event) }) {
			return branch
		}
	}
	return nil
}

func (r *Reader) receiveEvent(event api.Event) error {
	origin, _ := api.SplitStream(event.Stream)
	previous := r.lastEvents[origin]
	branch := r.findBranch(origin, previous, event)
	if branch == nil || event.Position <= previous.Position || slices.ContainsFunc(branch[previous.Position:event.Position-1], r.isSelected) {
		return r.newViolation("event %s at position %d of realm %s follows event %s at position %d", event.ID, event.Position, origin, previous.ID, previous.Position)
	}
	if r.lastEvents == nil {
		r.lastEvents = map[string]api.Event{}
	}
	r.lastEvents[origin] = event
	return nil
}

// checkRefusal requires that a refused token has an event that view has lost, and that the error names a range with all such events.
// A compact token may also be refused with its cursor, and the points that a node derives from it include events that the filter skips.
func (r *Reader) checkRefusal(view *machine.View, refusal *api.Error, isCursorRefused bool) error {
	hasSkippedPoints := slices.Contains(r.TokenFormats, api.TokenFull) && !r.Selection.Filter.IsZero()
	if r.UsesCursor || history.IsCompact(r.saved.Token) && isCursorRefused || hasSkippedPoints {
		return nil
	}
	if refusal.Lost == nil {
		return r.newViolation("the refusal names no range: %v", refusal)
	}
	readBefore := func(position api.Position) (api.EventPage, error) {
		return view.ReadEvents(api.ReadEventsRequest{Realm: refusal.Lost.Realm, After: api.Cursor(position), History: api.CurrentHistory, Backward: true, Limit: 1})
	}
	head, headErr := readBefore(0)
	shared, err := readBefore(refusal.Lost.First)
	err = errors.Join(err, headErr)
	if err != nil {
		return err
	}
	last := r.lastEvents[refusal.Lost.Realm]
	// An abandoned event is lost until the mirror has it again, even if the origin has returned to its history.
	isAbandoned := refusal.Lost.Archive != "" && (len(head.Events) == 0 || head.Events[0].Position < last.Position)
	// Until a mirror has replaced its archive, its head is not that of the merged order.
	_, isMirrored := view.Origin(refusal.Lost.Realm)
	isHeadMerged := !isMirrored || view.HasReplacedArchive(refusal.Lost.Realm)
	isKept := isHeadMerged && !isAbandoned && r.findBranch(refusal.Lost.Realm, append(head.Events, last)...) != nil
	isPrefixShared := r.findBranch(refusal.Lost.Realm, append(shared.Events, last)...) != nil
	if refusal.Lost.Last != last.Position || isKept || !isPrefixShared {
		return r.newViolation("the last event was %s at position %d, which does not fit the refusal: %v", last.ID, last.Position, refusal)
	}
	return nil
}

// HasReceived reports whether the reader is on the current branch of origin, and has every selected event up to position end.
func (r *Reader) HasReceived(origin string, end api.Position) bool {
	branches, last := r.ListBranches(origin), r.lastEvents[origin]
	current := branches[len(branches)-1]
	isExcluded := r.Selection.Realm != "" && r.Selection.Realm != origin
	return isExcluded || current.Contains(last) && !slices.ContainsFunc(current[min(last.Position, end):end], r.isSelected)
}

func (r *Reader) newViolation(format string, arguments ...any) error {
	return fmt.Errorf("%w of realm %q with filter %+v and uses_cursor=%t: %s", ErrViolation, r.Selection.Realm, r.Selection.Filter, r.UsesCursor, fmt.Sprintf(format, arguments...))
}

// NewReaders returns a reader of each kind, for the merged order and for the log of origin.
func NewReaders(origin string, pageLimit int, listBranches func(origin string) []Branch) (readers []*Reader) {
	for _, realm := range []string{"", origin} {
		for _, filter := range []api.Filter{{}, {StreamPrefix: origin + "/sensor-1"}, {Types: []string{"Reading"}}} {
			for _, usesCursor := range []bool{false, true} {
				selection := api.ReadEventsRequest{Realm: realm, Filter: filter, Limit: pageLimit}
				readers = append(readers, &Reader{Selection: selection, UsesCursor: usesCursor, ListBranches: listBranches})
			}
		}
	}
	for _, filter := range []api.Filter{{}, {StreamPrefix: origin + "/sensor-1"}} {
		selection := api.ReadEventsRequest{Filter: filter, Limit: pageLimit}
		readers = append(readers,
			&Reader{Selection: selection, TokenFormats: []api.TokenFormat{api.TokenCompact}, ListBranches: listBranches},
			&Reader{Selection: selection, TokenFormats: []api.TokenFormat{api.TokenCompact, api.TokenCompact, api.TokenFull}, ListBranches: listBranches},
			&Reader{Selection: selection, ExpandsTokens: true, ListBranches: listBranches})
	}
	return readers
}
