package e2e

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/test/checker/traffic"
)

// modelStreamPrefix follows the realm in the name of each stream of an eventModel.
const modelStreamPrefix = "/model/"

var errWrongAnswer = errors.New("wrong answer")

// eventModel has, by origin, the events that every read must include. It is never modified.
type eventModel map[string][]api.Event

func (m eventModel) includes(stored *api.Event) bool {
	realm, _ := api.SplitStream(stored.Stream)
	return strings.Contains(stored.Stream, modelStreamPrefix) && len(m[realm]) > 0 && stored.Position <= m[realm][len(m[realm])-1].Position
}

// checkRandomRead returns errWrongAnswer, or the error of a request.
// With hasLateEvents, a replay may have the events of headquarters in any order.
func (m eventModel) checkRandomRead(ctx context.Context, random *rand.Rand, store *client.Client, hasLateEvents bool) error {
	origin := traffic.ChooseItem(random, slices.Sorted(maps.Keys(m))...)
	if random.IntN(2) == 0 {
		return m.checkReplay(ctx, random, store, origin, hasLateEvents)
	}
	return traffic.ChooseItem(random, m.checkStream, m.checkListing)(ctx, random, store, origin)
}

func (m eventModel) drawFilter(random *rand.Rand, origin string) (filter api.Filter) {
	sample := traffic.ChooseItem(random, m[origin]...)
	prefix := sample.Stream[:len(sample.Stream)-random.IntN(4)]
	filter.StreamPrefix = traffic.ChooseItem(random, "", prefix, prefix, "*"+strings.TrimPrefix(prefix, origin))
	filter.Types = traffic.ChooseItem(random, nil, nil, []string{sample.Type})
	filter.Origins = traffic.ChooseItem(random, nil, nil, []string{origin})
	if random.IntN(3) == 0 {
		filter.Since = sample.Time
	}
	if until := traffic.ChooseItem(random, m[origin]...).Time; random.IntN(3) == 0 && until.After(filter.Since) {
		filter.Until = until
	}
	return filter
}

func sortByPosition(events []api.Event, isBackward bool) {
	slices.SortFunc(events, func(a, b api.Event) int { return cmp.Compare(a.Position, b.Position) })
	if isBackward {
		slices.Reverse(events)
	}
}

func (m eventModel) checkReplay(ctx context.Context, random *rand.Rand, store *client.Client, origin string, hasLateEvents bool) error {
	request := api.ReadEventsRequest{
		Realm: traffic.ChooseItem(random, "", origin), Backward: random.IntN(2) == 0, Limit: traffic.ChooseItem(random, 0, 333, api.MaxPageEvents), Filter: m.drawFilter(random, origin),
	}
	received := eventModel{}
	for stored, err := range api.ReplayEvents(ctx, store, request) {
		if err != nil {
			return fmt.Errorf("%+v: %w", request, err)
		}
		if realm, _ := api.SplitStream(stored.Stream); m.includes(&stored) {
			received[realm] = append(received[realm], stored)
		}
	}
	for realm, events := range m {
		if hasLateEvents && realm == fleet.HQ {
			sortByPosition(received[realm], request.Backward)
		}
		filter, isSelected := request.Filter.ResolveFor(realm), request.Filter.SelectsRealm(realm) && (request.Realm == "" || request.Realm == realm)
		if err := compareEvents(events, func(stored *api.Event) bool { return isSelected && filter.Matches(stored) }, received[realm], request.Backward); err != nil {
			return fmt.Errorf("%+v, origin %s: %w", request, realm, err)
		}
	}
	return nil
}

func (m eventModel) checkStream(ctx context.Context, random *rand.Rand, store *client.Client, origin string) error {
	request := api.ReadStreamRequest{Stream: traffic.ChooseItem(random, m[origin]...).Stream, Backward: random.IntN(2) == 0, Limit: 20 + random.IntN(200)}
	var received []api.Event
	for request.ResolveFrom() >= 0 {
		page, err := store.ReadStream(ctx, request)
		if err != nil {
			return fmt.Errorf("%+v: %w", request, err)
		}
		if len(page.Events) == 0 {
			break
		}
		received = append(received, page.Events...)
		request.From = new(received[len(received)-1].Version + 1)
		if request.Backward {
			*request.From -= 2
		}
	}
	received = slices.DeleteFunc(received, func(stored api.Event) bool { return !m.includes(&stored) })
	if err := compareEvents(m[origin], func(stored *api.Event) bool { return stored.Stream == request.Stream }, received, request.Backward); err != nil {
		return fmt.Errorf("%+v: %w", request, err)
	}
	return nil
}

func (m eventModel) checkListing(ctx context.Context, random *rand.Rand, store *client.Client, origin string) error {
	stream := traffic.ChooseItem(random, m[origin]...).Stream
	request, versions := api.ListStreamsRequest{Prefix: stream[:len(stream)-random.IntN(4)], Limit: 30 + random.IntN(200)}, map[string]api.Version{}
	for isEnd := false; !isEnd; {
		list, err := store.ListStreams(ctx, request)
		if err != nil {
			return fmt.Errorf("%+v: %w", request, err)
		}
		for _, listed := range list.Streams {
			if listed.Stream <= request.After || !strings.HasPrefix(listed.Stream, request.Prefix) {
				return fmt.Errorf("%w: %+v lists %s", errWrongAnswer, request, listed.Stream)
			}
			request.After, versions[listed.Stream] = listed.Stream, listed.LastVersion
		}
		isEnd = list.End
	}
	for _, stored := range m[origin] {
		if version, isListed := versions[stored.Stream]; strings.HasPrefix(stored.Stream, request.Prefix) && (!isListed || version < stored.Version) {
			return fmt.Errorf("%w: the listing of %s lacks version %d of %s", errWrongAnswer, request.Prefix, stored.Version, stored.Stream)
		}
	}
	return nil
}

// compareEvents requires that received has exactly those of events that isSelected accepts. It may reverse received.
func compareEvents(events []api.Event, isSelected func(*api.Event) bool, received []api.Event, isBackward bool) error {
	if isBackward {
		slices.Reverse(received)
	}
	for index := range events {
		expected := &events[index]
		if !isSelected(expected) {
			continue
		}
		if len(received) == 0 {
			return fmt.Errorf("%w: the events from position %d on are missing", errWrongAnswer, expected.Position)
		}
		actual := &received[0]
		if actual.Position != expected.Position || actual.Version != expected.Version || actual.Type != expected.Type || !actual.Time.Equal(expected.Time) ||
			digestEvent(actual.Stream, &actual.NewEvent) != digestEvent(expected.Stream, &expected.NewEvent) {
			return fmt.Errorf("%w: received event %s at position %d, expected %s at %d", errWrongAnswer, actual.ID, actual.Position, expected.ID, expected.Position)
		}
		received = received[1:]
	}
	if len(received) > 0 {
		return fmt.Errorf("%w: position %d is unexpected", errWrongAnswer, received[0].Position)
	}
	return nil
}
