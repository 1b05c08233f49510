package traffic

import (
	"context"
	"errors"
	"math/rand/v2"
	"regexp"
	"slices"
	"sync"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth/login"
	"github.com/kolvana/realmlog/test/checker"
)

// ExtendedWorkload adds listings, backward replays, time filters, filters of the
// merged order and long pages. It sends them and the other requests through HTTP, unary
// gRPC, the KurrentDB client and the command line, and replays as Arrow too. With builds, it also queries
// their state. It requires TLS, users with passwords, and all realms in Config.HTTPAddresses.
type ExtendedWorkload struct {
	// OperationsPerSecond is per realm.
	OperationsPerSecond float64
	// Executable is the path of the realmlog binary.
	Executable string
	// RestrictedUser makes half of the requests. It may read and append to the streams with GrantedPrefixes only.
	RestrictedUser  login.Settings
	GrantedPrefixes []string
}

const (
	extendedSubscriberCount = 8
	// concurrentPageCount pages of longPageEvents exceed the flow control window of one connection.
	concurrentPageCount = 6
	longPageEvents      = 3000
)

func (s *Session) connectExtendedEndpoints(local *realm, status api.Status) error {
	if s.extended.OperationsPerSecond <= 0 {
		return nil
	}
	member := status.Members[slices.IndexFunc(status.Members, func(member api.Member) bool { return member.Name == status.Node })]
	for _, user := range []login.Settings{s.admin, s.extended.RestrictedUser} {
		credentials, loadError := login.Load(user)
		unary, unaryError := newUnaryStore(member.GRPCAddress, user, credentials)
		if err := errors.Join(loadError, unaryError); err != nil {
			return err
		}
		for _, target := range []endpoint{
			{name: "http", store: newHTTPStore(member.HTTPAddress, credentials)},
			{name: "unary", store: unary},
			newKurrentEndpoint(local.Name, member.GRPCAddress, user),
			newCommandEndpoint(s.extended.Executable, "", member.GRPCAddress, user),
		} {
			target.name, target.traits.IsRestricted = target.name+" "+member.Name, user != s.admin
			local.extendedEndpoints = append(local.extendedEndpoints, target)
		}
		local.arrowEndpoints = append(local.arrowEndpoints, newArrowEndpoints(newHTTPStore(member.HTTPAddress, credentials), member.Name, user != s.admin)...)
	}
	return nil
}

func (r *realm) chooseExtendedEndpoint(random *rand.Rand) endpoint {
	return ChooseItem(random, r.extendedEndpoints...)
}

func (s *Session) startExtendedLoad(ctx context.Context, seeds *rand.Rand) {
	if s.extended.OperationsPerSecond <= 0 {
		return
	}
	for _, local := range s.realms {
		s.startOpenLoop(ctx, DeriveRandom(seeds), local, s.extended.OperationsPerSecond, s.sendExtendedRequest)
		for range extendedSubscriberCount {
			s.startSubscriber(ctx, DeriveRandom(seeds), local, local.chooseExtendedEndpoint, checker.Replay{})
		}
	}
	s.startArrowReplays(ctx)
	if !s.hasBuilds() {
		return
	}
	for _, local := range s.realms {
		s.startOpenLoop(ctx, DeriveRandom(seeds), local, s.extended.OperationsPerSecond, s.sendBuildQueries)
	}
}

func (s *Session) sendExtendedRequest(ctx context.Context, random *rand.Rand, local *realm) {
	ctx, cancel := withRandomTimeout(ctx, random)
	defer cancel()
	switch target, choice := local.chooseExtendedEndpoint(random), random.IntN(100); {
	case choice < 2:
		s.readLongPages(ctx, random, local, target)
	case choice < 30:
		s.sendAppend(ctx, random, local, local.chooseOrigin(random), target)
	case choice < 45:
		s.readStream(ctx, random, local, target)
	case choice < 60 && !target.traits.IsKurrentDB:
		s.listStreams(ctx, random, local, target)
	default:
		s.readFilteredEvents(ctx, random, local, target)
	}
}

func (s *Session) listStreams(ctx context.Context, random *rand.Rand, local *realm, target endpoint) {
	origin := local.chooseOrigin(random)
	request := api.ListStreamsRequest{
		Prefix: ChooseItem(random, origin.Name+"/", origin.groups.prefix, origin.groups.chooseStreamPrefix(random)),
		After:  ChooseItem(random, "", origin.groups.chooseStreamPrefix(random)), Limit: 1 + random.IntN(40), Stale: random.IntN(5) == 0,
	}
	operation := s.beginCall(local, target)
	list, err := target.ListStreams(ctx, request)
	operation.Listing = &checker.Listing{Prefix: request.Prefix, After: request.After, Limit: request.Limit, Stale: request.Stale, StreamList: list}
	s.endOperation(ctx, operation, origin.Name, err)
}

// chooseTimeBound returns no bound, or one at or near the commit time of an event.
func chooseTimeBound(random *rand.Rand, local *realm) time.Time {
	recent, isKnown := local.recentCommitTime.Load().(time.Time)
	if !isKnown || random.IntN(4) > 0 {
		return time.Time{}
	}
	return recent.Add(ChooseItem(random, 0, 0, time.Nanosecond, -time.Nanosecond, -time.Second, time.Second))
}

func generateFilteredReplay(random *rand.Rand, local *realm, target endpoint) checker.Replay {
	replay := generateReplay(random, local)
	for target.traits.IsKurrentDB && replay.Origin != "" {
		replay = generateReplay(random, local)
	}
	if replay.Backward = random.IntN(2) == 0; random.IntN(3) == 0 {
		replay.After = 0
	}
	if target.traits.IsKurrentDB {
		replay.Stale = false
		return replay
	}
	if replay.Origin == "" {
		origin := local.chooseOrigin(random)
		replay.StreamPrefix = ChooseItem(random, "", origin.Name, origin.groups.prefix, origin.groups.chooseStreamPrefix(random))
		replay.Types = ChooseItem(random, nil, nil, []string{rareEventType, "RunFailed"})
	}
	replay.Since, replay.Until = chooseTimeBound(random, local), chooseTimeBound(random, local)
	return replay
}

func (s *Session) readFilteredEvents(ctx context.Context, random *rand.Rand, local *realm, target endpoint) {
	replay := generateFilteredReplay(random, local, target)
	s.readPage(ctx, random, local, target, replay, 1+random.IntN(ChooseItem(random, 3, 20, 20, 200, 200, 200, 1000, api.MaxPageEvents)))
}

// readLongPages makes a node encode pages in pooled buffers while earlier ones still wait to be sent.
func (s *Session) readLongPages(ctx context.Context, seeds *rand.Rand, local *realm, target endpoint) {
	var reads sync.WaitGroup
	for index := range concurrentPageCount {
		random := DeriveRandom(seeds)
		reads.Go(func() { s.readPage(ctx, random, local, target, checker.Replay{Backward: index%2 == 0}, longPageEvents) })
	}
	reads.Wait()
}

func (s *Session) readPage(ctx context.Context, random *rand.Rand, local *realm, target endpoint, replay checker.Replay, limit int) {
	request := buildReplayRequest(replay)
	request.Limit, request.Backward, request.Filter.Since, request.Filter.Until = limit, replay.Backward, replay.Since, replay.Until
	operation := s.beginCall(local, target)
	page, err := target.ReadEvents(ctx, request)
	if len(page.Events) > 0 {
		local.recentCommitTime.Store(ChooseItem(random, page.Events...).Time)
	}
	s.endReplay(ctx, operation, replay, page, err)
}

// buildEventPage returns the page that events imply, for a client that reads until the limit or the end.
func buildEventPage(request api.ReadEventsRequest, events []api.Event) api.EventPage {
	page := api.EventPage{Events: events, Cursor: request.After, End: len(events) < request.Limit}
	if len(events) > 0 {
		page.Cursor = events[len(events)-1].Cursor
	} else if request.Backward {
		page.Cursor = 1
	}
	return page
}

// buildStreamPage returns the page that events imply, for a backward read from the end of a stream.
func buildStreamPage(events []api.Event) api.StreamPage {
	if len(events) == 0 {
		return api.StreamPage{LastVersion: api.NoStream}
	}
	return api.StreamPage{Events: events, LastVersion: events[0].Version, Sealed: events[0].Seal}
}

// collectEvents returns the events of sequence up to its first error.
func collectEvents(sequence func(func(api.Event, error) bool)) (events []api.Event, _ error) {
	for event, err := range sequence {
		if err != nil {
			return nil, err
		}
		events = append(events, event)
	}
	return events, nil
}

var errorCodePattern = regexp.MustCompile(`\b(invalid_argument|too_large|unauthenticated|permission_denied|not_found|unknown_realm|wrong_expected_version|` +
	`event_id_conflict|event_id_expired|events_deleted|stream_sealed|failed_precondition|overloaded|unavailable|owner_unreachable|disk_full|outcome_unknown|internal): `)

// parseErrorText returns an error with the first code that text names, or else with fallback.
func parseErrorText(text string, fallback api.Code) error {
	if match := errorCodePattern.FindStringSubmatch(text); match != nil {
		fallback = api.Code(match[1])
	}
	return &api.Error{Code: fallback, Message: text}
}
