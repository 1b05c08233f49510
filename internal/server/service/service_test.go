package service_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/replay"
	"github.com/kolvana/realmlog/internal/server/service"
)

// isolatedStore is a node of site-01 without a majority until availableAt.
type isolatedStore struct {
	service.Store
	availableAt time.Time
}

func (isolatedStore) Status() api.Status { return api.Status{Realm: "site-01"} }

func (isolatedStore) AppendAll([]event.AppendRequest, event.OutcomeHandler) {}

func (s isolatedStore) ReadEvents(context.Context, api.ReadEventsRequest) (api.EventPage, error) {
	if time.Now().Before(s.availableAt) {
		return api.EventPage{}, api.Errorf(api.CodeUnavailable, "no leader")
	}
	return api.EventPage{}, nil
}

// failingShipper passes each append to forwarded and then fails without a code.
type failingShipper struct {
	service.Shipper
	forwarded chan []api.StreamAppend
}

func (s failingShipper) Forward(ctx context.Context, appends []api.StreamAppend) ([]api.AppendResult, error) {
	select {
	case s.forwarded <- appends:
	case <-ctx.Done():
	}
	return nil, errors.New("connection reset")
}

func (failingShipper) Mirror(realm string) (api.MirrorStatus, bool) {
	return api.MirrorStatus{Realm: realm}, realm == "hq"
}

func TestOnlyThePageOfAMirrorHasAMirrorStatus(t *testing.T) {
	backend := service.New(service.Config{Store: isolatedStore{}, Shipper: failingShipper{}})
	for realm, expected := range map[string]*api.MirrorStatus{"": nil, "site-01": nil, "hq-fork-1": nil, "hq": {Realm: "hq"}} {
		page, err := backend.ReadEvents(t.Context(), api.ReadEventsRequest{Realm: realm})
		require.NoError(t, err)
		require.Equal(t, expected, page.Mirror, realm)
	}
}

// peerReadingStore returns events up to position 21 of hq, as a full node does that reads a mirror through its peers.
type peerReadingStore struct{ isolatedStore }

func (peerReadingStore) ReadEvents(context.Context, api.ReadEventsRequest) (api.EventPage, error) {
	return api.EventPage{Events: []api.Event{{Position: 20}, {Position: 21}}}, nil
}

func (peerReadingStore) ReadStream(context.Context, api.ReadStreamRequest) (api.StreamPage, error) {
	return api.StreamPage{Events: []api.Event{{Position: 21}, {Position: 20}}}, nil
}

func (peerReadingStore) PlanReplay(context.Context, replay.PlanRequest) (replay.Plan, error) {
	return replay.Plan{Runs: []replay.Run{{First: 1, Last: 10}, {First: 11, Last: 21}}}, nil
}

func TestMirrorPositionCoversTheEventsOfItsPage(t *testing.T) {
	backend := service.New(service.Config{Store: peerReadingStore{}, Shipper: failingShipper{}})
	expected := &api.MirrorStatus{Realm: "hq", Position: 21, SourcePosition: 21}
	eventPage, err := backend.ReadEvents(t.Context(), api.ReadEventsRequest{Realm: "hq"})
	require.NoError(t, err)
	require.Equal(t, expected, eventPage.Mirror)
	streamPage, err := backend.ReadStream(t.Context(), api.ReadStreamRequest{Stream: "hq/a", Backward: true})
	require.NoError(t, err)
	require.Equal(t, expected, streamPage.Mirror)
	plan, err := backend.PlanReplay(t.Context(), replay.PlanRequest{Replay: api.ReadEventsRequest{Realm: "hq"}})
	require.NoError(t, err)
	require.Equal(t, expected, plan.Mirror)
}

func newAppend(stream string, data []byte) []api.StreamAppend {
	return []api.StreamAppend{{Stream: stream, Events: []api.NewEvent{{ID: "1", Type: "T", Data: data}}}}
}

func TestForwardedAppendIsCopiedAndItsUnclassifiedErrorIsUnknown(t *testing.T) {
	shipper := failingShipper{forwarded: make(chan []api.StreamAppend)}
	backend := service.New(service.Config{Store: isolatedStore{}, Shipper: shipper})
	data, outcomes := []byte("original"), make(chan error, 1)
	backend.AppendAsync(t.Context(), []event.AppendRequest{{Appends: newAppend("hq/a", data)}}, func(_ uint64, _ []api.AppendResult, err error) { outcomes <- err })
	clear(data)
	require.Equal(t, "original", string((<-shipper.forwarded)[0].Events[0].Data))
	require.Equal(t, api.CodeOutcomeUnknown, api.CodeOf(<-outcomes))
}

func TestCanceledAppendIsUnknownOnlyIfItWasStarted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backend := service.New(service.Config{Store: isolatedStore{}})
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		for _, expected := range []api.Code{api.CodeOutcomeUnknown, api.CodeUnavailable} {
			_, err := backend.Append(ctx, newAppend("site-01/a", nil)...)
			require.Equal(t, expected, api.CodeOf(err))
		}
	})
}

func TestSubscriptionSurvivesAnElectionButNotALastingOutage(t *testing.T) {
	for outage, expected := range map[time.Duration]api.Code{3 * time.Second: "", time.Minute: api.CodeUnavailable} {
		synctest.Test(t, func(t *testing.T) {
			backend := service.New(service.Config{Store: isolatedStore{availableAt: time.Now().Add(outage)}})
			var codes []api.Code
			for _, err := range service.ReplayPages(t.Context(), backend, api.ReadEventsRequest{Wait: true}) {
				codes = append(codes, api.CodeOf(err))
				break
			}
			require.Equal(t, []api.Code{expected}, codes)
		})
	}
}

// laggingStore has 100,000 events, of which a stale read sees 90,000.
type laggingStore struct {
	api.Store
	linearizableReadCount int
}

func (s *laggingStore) ReadEvents(_ context.Context, request api.ReadEventsRequest) (api.EventPage, error) {
	end := max(request.After, 90_000)
	if !request.Stale {
		end, s.linearizableReadCount = 100_000, s.linearizableReadCount+1
	}
	if request.Filter.EndsBeforeEveryEvent() {
		return api.EventPage{Cursor: end, End: true}, nil
	}
	cursor := min(request.After+api.Cursor(request.Limit), end)
	return api.EventPage{Events: make([]api.Event, cursor-request.After), Cursor: cursor, End: cursor == end}, nil
}

func TestReplayNeedsAMajorityOnlyAtItsStartAndEnd(t *testing.T) {
	store, eventCount := &laggingStore{}, 0
	for page, err := range service.ReplayPages(t.Context(), store, api.ReadEventsRequest{Limit: api.MaxPageEvents}) {
		require.NoError(t, err)
		eventCount += len(page.Events)
	}
	require.Equal(t, 100_000, eventCount)
	require.Equal(t, 3, store.linearizableReadCount, "the first page, the head, and the first page that a stale read lacks")
}

// liveStore has a new event every 10 ms, until it loses its majority at cutAt.
type liveStore struct {
	api.Store
	cutAt                 time.Time
	linearizableReadCount int
}

func (s *liveStore) ReadEvents(ctx context.Context, request api.ReadEventsRequest) (api.EventPage, error) {
	if time.Sleep(10 * time.Millisecond); time.Now().After(s.cutAt) {
		if request.Stale {
			<-ctx.Done()
		}
		return api.EventPage{}, api.Errorf(api.CodeUnavailable, "no leader")
	}
	if !request.Stale {
		s.linearizableReadCount++
	}
	return api.EventPage{Events: make([]api.Event, 1), Cursor: request.After + 1, End: true}, nil
}

func TestLiveSubscriptionChecksTheMajorityEachSecondAndEndsWithoutIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, codeCounts := &liveStore{cutAt: time.Now().Add(10 * time.Second)}, map[api.Code]int{}
		for _, err := range service.ReplayPages(t.Context(), store, api.ReadEventsRequest{Wait: true}) {
			codeCounts[api.CodeOf(err)]++
		}
		require.Equal(t, map[api.Code]int{"": 1000, api.CodeUnavailable: 1}, codeCounts)
		require.Equal(t, 10, store.linearizableReadCount)
	})
}
