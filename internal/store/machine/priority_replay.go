package machine

import (
	"errors"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/history"
	"github.com/kolvana/realmlog/internal/priority"
)

// errChainLacksPrefixes makes an origin unverified after a change of the rules, because its chain can have events that the page omits.
var errChainLacksPrefixes = errors.New("the chain lacks priority events that the token needs")

// priorityReplay reads one page of the priority events of all origins. It is a replay of the merged order that the rules
// restrict, whose token also advances over the events of the chains. The merged order skips those once it has them.
type priorityReplay struct {
	view      *View
	request   api.ReadEventsRequest
	loadChain ChainLoader
	token     priority.Token
	// points is token.Current decoded, and earlierPoints is parallel to token.Earlier.
	points        history.Token
	earlierPoints []history.Token
	page          api.EventPage
	// remainingBytes may be negative.
	remainingBytes int
	// fetchErr is set if a chain is still being fetched.
	fetchErr error
}

// ReadPriorityEvents is ReadEventsWithin for a request with Priority.
func (v *View) ReadPriorityEvents(request api.ReadEventsRequest, maxBytes int, rules priority.Rules, loadChain ChainLoader) (api.EventPage, error) {
	replay := &priorityReplay{view: v, request: request, loadChain: loadChain, remainingBytes: maxBytes}
	if err := replay.resolveRequest(rules); err != nil {
		return api.EventPage{}, err
	}
	if err := replay.verifyMirroredPoints(&replay.points); err != nil {
		return api.EventPage{}, err
	}
	// A search of the mirrors can wait for the indexing of their backlogs, so the chains that need none come first.
	if err := replay.readChains(false); err != nil {
		return api.EventPage{}, err
	}
	if len(replay.page.Events) == 0 {
		if err := replay.readMirrors(); err != nil {
			return api.EventPage{}, err
		}
	}
	replay.token.Current.Token = replay.points.Encode()
	if err := replay.omitReceivedEvents(); err != nil {
		return api.EventPage{}, err
	}
	replay.page.Token = replay.token.Encode()
	return replay.page, nil
}

func (r *priorityReplay) resolveRequest(rules priority.Rules) (err error) {
	request := &r.request
	if err := ResolveEventsRequest(request); err != nil {
		return err
	}
	if request.After != 0 || request.Backward || request.MinPosition != 0 || request.Filter.Strict {
		return api.Errorf(api.CodeInvalidArgument, "a priority replay has no cursors and resumes only by token; omit after, direction, min_position and strict, and use no consumer or group")
	}
	if len(rules) == 0 {
		return api.Errorf(api.CodeFailedPrecondition, "node %s has no priority rules in its configuration", r.view.machine.config.Node)
	}
	if request.Realm != "" {
		if _, err := r.view.ReadablePosition(request.Realm); err != nil {
			return err
		}
		if len(request.Filter.Origins) > 0 {
			return api.Errorf(api.CodeInvalidArgument, "a priority replay takes either realm %q or origins", request.Realm)
		}
		request.Filter.Origins = []string{request.Realm}
		request.Realm = ""
	}
	if request.Filter.Grants == nil {
		request.Filter.Grants = []string{""} // The merged order must take the replay for a filtered one.
	}
	request.History = 0
	request.TokenFormat = api.TokenFull
	if r.token, err = priority.DecodeToken(request.Token, rules); err != nil {
		return err
	}
	request.Token = r.token.Current.Token
	for _, earlier := range r.token.Earlier {
		points, err := history.DecodeToken(earlier.Token)
		if err != nil {
			return err
		}
		r.earlierPoints = append(r.earlierPoints, points)
	}
	r.points, err = history.DecodeToken(request.Token)
	return err
}

// selectGrants returns the api.Filter.Grants that apply to the events of realm in a replay of v.
func (v *View) selectGrants(realm string, grants []string) []string {
	switch {
	case v.priorityRules == nil:
		return grants
	case realm == v.machine.realm:
		return []string{}
	}
	return v.priorityRules.ListPrefixes(realm).Restrict(grants)
}

// readMirrors reads the merged order and then, if that has ended, all chains.
func (r *priorityReplay) readMirrors() error {
	if r.request.Token != "" {
		r.request.Token = r.points.Encode()
	}
	restricted := *r.view
	restricted.priorityRules = r.token.Current.Rules
	merged, err := restricted.ReadEventsWithin(r.request, r.remainingBytes)
	if err != nil {
		return err
	}
	received := r.points
	if r.points, err = history.DecodeToken(merged.Token); err != nil {
		return err
	}
	r.rewindReservedPoints(received, merged.Events)
	r.page = api.EventPage{End: merged.End, UnverifiedOrigins: slices.DeleteFunc(merged.UnverifiedOrigins, r.isPointInChain)}
	for _, mirrored := range merged.Events {
		if !priority.IsReserved(mirrored.Stream) {
			r.addEvent(mirrored)
		}
	}
	// A stale read can end before the head.
	if merged.End && merged.Cursor == r.view.Cursor() {
		r.fetchErr = nil
		if err := r.readChains(true); err != nil {
			return err
		}
	}
	if r.fetchErr == nil || r.request.Stale {
		return nil
	}
	if r.page.End && len(r.page.Events) == 0 {
		return r.fetchErr
	}
	r.page.End = false
	return nil
}

// rewindReservedPoints moves each point that names a reserved event of events back to the last event that the reader receives.
// No chain has a reserved event, so a lagging node would take it for lost. The parameter received has the points before events.
func (r *priorityReplay) rewindReservedPoints(received history.Token, events []api.Event) {
	endsWithReserved := map[string]bool{}
	for index := range events {
		point := history.NewPoint(&events[index])
		endsWithReserved[point.Realm] = priority.IsReserved(events[index].Stream)
		if !endsWithReserved[point.Realm] {
			received.AdvanceTo(point)
		}
	}
	for index, point := range r.points.Points {
		// The position of a point with a holder is not that of its event, and a filtered copy has no chain.
		if endsWithReserved[point.Realm] && point.Holder == 0 {
			r.points.Points[index] = received.FindPoint(point.Realm)
		}
	}
	r.points.Points = slices.DeleteFunc(r.points.Points, func(point history.Point) bool { return point.Position == 0 })
}

func (r *priorityReplay) isPointInChain(origin string) bool {
	point := r.points.FindPoint(origin)
	return point.Position <= r.view.FindPriorityEnd(origin) && point.History == r.view.state.priorityMarks.Find(origin).History
}

func (r *priorityReplay) addEvent(added api.Event) {
	added.Cursor = 0
	r.page.Events = append(r.page.Events, added)
	r.remainingBytes -= len(added.Data) + len(added.Metadata)
}

func (r *priorityReplay) isFull() bool {
	return len(r.page.Events) >= r.request.Limit || r.remainingBytes <= 0
}

// readChains adds the events of each chain that continues the token. With hasReadMirrors, the token covers every watermark.
func (r *priorityReplay) readChains(hasReadMirrors bool) error {
	for mark := range r.view.state.priorityMarks.All() {
		if r.isFull() {
			r.page.End = false
			return nil
		}
		isOfBuilds := mark.Key != priority.ExtractOrigin(mark.Key)
		if isOfBuilds || r.points.FindPoint(mark.Key).Position >= mark.End.Position || !r.request.Filter.SelectsRealm(mark.Key) {
			continue
		}
		switch err := r.readChain(mark.Key, hasReadMirrors); {
		case err == nil:
		case api.CodeOf(err) == api.CodeFailedPrecondition:
			return err
		case errors.Is(err, ErrMirrorBehind) && !errors.Is(err, ErrPriorityUnreachable):
			r.fetchErr = err
		case hasReadMirrors:
			// One origin must not stop the events of the others.
			r.page.UnverifiedOrigins = append(r.page.UnverifiedOrigins, mark.Key)
		}
	}
	return nil
}

func (r *priorityReplay) readChain(origin string, hasReadMirrors bool) error {
	prefixes := r.token.Current.Rules.ListPrefixes(origin).Restrict(r.request.Filter.Grants)
	if len(prefixes) == 0 || r.view.FindPriorityEnd(origin) == 0 {
		return nil
	}
	mirror, err := r.view.DescribePriorityMirror(origin)
	mark, isActive := mirror.FindMark()
	if err != nil || !isActive {
		return err
	}
	if !mark.Prefixes.Covers(prefixes) {
		return errChainLacksPrefixes
	}
	// The reader must not get other events at the positions that it has received under earlier rules.
	for index, earlier := range r.token.Earlier {
		point := r.earlierPoints[index].FindPoint(origin)
		if point.Position <= mirror.Watermark.Position {
			continue
		}
		if point.Position > mark.End.Position || !mark.Prefixes.Covers(earlier.Rules.ListPrefixes(origin)) {
			return errChainLacksPrefixes
		}
		if _, isContinued, err := r.openChain(&mirror, point, false); !isContinued {
			return err
		}
	}
	point := r.points.FindPoint(origin)
	chain, isContinued, err := r.openChain(&mirror, point, hasReadMirrors)
	if !isContinued {
		return err
	}
	filter := r.request.Filter.ResolveFor(origin)
	count := len(r.page.Events)
	for early := range chain.ReadEvents(point.Position, prefixes, &filter) {
		if r.isFull() {
			r.page.End = false
			break
		}
		r.addEvent(early)
	}
	if len(r.page.Events) > count {
		last := &r.page.Events[len(r.page.Events)-1]
		r.points.SetPoint(history.Point{Realm: origin, History: last.History, Position: last.Position, Checksum: history.ComputeChecksum(last)})
	}
	return nil
}

// openChain returns the active chain of mirror from point on, and whether it is known to have the next events of a reader at that point.
func (r *priorityReplay) openChain(mirror *priority.Mirror, point history.Point, hasReadMirrors bool) (_ priority.Chain, isContinued bool, _ error) {
	watermark := mirror.Watermark.Position
	chain, err := r.loadChain(mirror.Stored, max(point.Position, watermark+1)-1)
	followsMirror := hasReadMirrors && point.Position <= watermark
	followsPoint := (point.Position == 0 || point.History == mirror.History) && chain.StartsAtOrBefore(point.Position)
	switch {
	case err != nil || !followsMirror && !followsPoint:
	case point.Position <= watermark:
		isContinued, err = r.view.verifyChain(mirror.Key, chain, point.Position)
	case chain.HasEvent(point):
		isContinued = true
	default:
		err = newRolledBackError(point)
	}
	return chain, isContinued, err
}

// verifyMirroredPoints compares each point that was taken from a chain with the mirror, once that has reached it.
// An origin whose disks were all rolled back keeps its history, and causes no fork if it has lost only events beyond the watermark.
func (r *priorityReplay) verifyMirroredPoints(points *history.Token) (err error) {
	defer r.view.startRead().finishRead(&err)
	for index, point := range points.Points {
		if point.Checksum == 0 {
			continue
		}
		if origin, _ := r.view.Origin(point.Realm); point.Position > origin.Watermark.Position || !r.view.HasReplacedArchive(point.Realm) {
			continue
		}
		found, err := r.view.openSource(point.Realm)
		if err == nil && point.Position > found.readable {
			err = found.newBehindError()
		}
		if err == nil {
			err = r.view.checkPoint(&found, point, r.request.Stale)
		}
		if err != nil {
			return err
		}
		stored, err := readEvent(found.log, point.Position)
		if err != nil {
			return err
		}
		if history.ComputeChecksum(&stored) != point.Checksum {
			return newRolledBackError(point)
		}
		if history.RemoveBranch(point.History) == point.History {
			points.Points[index].Checksum = 0
		}
	}
	return nil
}

func newRolledBackError(point history.Point) error {
	return newLostError("the token follows a priority event that its origin no longer has", api.LostRange{Realm: point.Realm, First: 1, Last: point.Position})
}

// omitReceivedEvents removes the events that the reader has received under earlier rules, and forgets those rules once the token covers them.
func (r *priorityReplay) omitReceivedEvents() error {
	var remaining []priority.Selection
	for index, earlier := range r.token.Earlier {
		points := r.earlierPoints[index]
		if err := r.verifyMirroredPoints(&points); err != nil {
			return err
		}
		// This fails if the reader has received an event that is lost.
		probe := api.ReadEventsRequest{Token: earlier.Token, Stale: r.request.Stale, Filter: api.Filter{Origins: []string{"no-origin"}, Until: time.Unix(-1, 0)}}
		if _, err := r.view.ReadEvents(probe); err != nil {
			return err
		}
		r.page.Events = slices.DeleteFunc(r.page.Events, func(candidate api.Event) bool {
			origin, _ := api.SplitStream(candidate.Stream)
			return candidate.Position <= points.FindPoint(origin).Position && earlier.Rules.ListPrefixes(origin).Selects(candidate.Stream)
		})
		if slices.ContainsFunc(points.Points, func(point history.Point) bool {
			return r.points.FindPoint(point.Realm).Position < point.Position || !r.token.Current.Rules.ListPrefixes(point.Realm).Covers(earlier.Rules.ListPrefixes(point.Realm))
		}) {
			remaining = append(remaining, priority.Selection{Rules: earlier.Rules, Token: points.Encode()})
		}
	}
	r.token.Earlier = remaining
	return nil
}
