package mqttapi

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/server/mqttapi/packet"
	"github.com/kolvana/realmlog/internal/server/service"
)

// deletingBackend has deleted the positions of hq below 31. Its reads of a stream fail with readErrors, and then return one record.
type deletingBackend struct {
	service.Backend
	readErrors []error
}

func (*deletingBackend) ReadStatus(context.Context, api.StatusRequest) (api.Status, error) {
	return api.Status{Storage: api.StorageStatus{Logs: []api.StoredLog{{Name: "hq", FirstLocalPosition: 31}}}}, nil
}

func (b *deletingBackend) ReadStream(context.Context, api.ReadStreamRequest) (page api.StreamPage, err error) {
	if len(b.readErrors) > 0 {
		err, b.readErrors = b.readErrors[0], b.readErrors[1:]
		return page, err
	}
	return api.StreamPage{Events: []api.Event{{NewEvent: api.NewEvent{Type: sessionSavedType, Data: []byte("{}")}}}}, nil
}

func (*deletingBackend) Append(_ context.Context, appends ...api.StreamAppend) ([]api.AppendResult, error) {
	return make([]api.AppendResult, len(appends)), nil
}

func TestSubscriptionResumesAtTheFirstReadableEvent(t *testing.T) {
	c := &connection{server: &server{Config: Config{Backend: new(deletingBackend)}}}
	request := &api.ReadEventsRequest{Realm: "hq", After: 10}
	for expected, cause := range map[api.Cursor]error{
		0:  &api.Error{Code: api.CodeFailedPrecondition, Lost: &api.LostRange{First: 1}},
		6:  &api.Error{Code: api.CodeFailedPrecondition, Lost: &api.LostRange{First: 7, Last: 10}},
		20: &api.Error{Code: api.CodeEventsLost, Gap: &api.Gap{First: 11, Last: 20, ResumeAfter: 20}},
		30: event.NewDeletedError("hq", 30, errors.New(event.FilteredCopyMessage), false),
	} {
		cursor, skipped := c.findResumeCursor(t.Context(), request, cause)
		require.NotNil(t, skipped)
		require.Equal(t, expected, cursor)
	}
	for _, isTransient := range []bool{true, false} {
		_, skipped := c.findResumeCursor(t.Context(), request, event.NewDeletedError("hq", 30, errors.New("no working uplink"), isTransient))
		require.Nil(t, skipped, "the uplink can supply these events later")
	}
}

func TestBusyUplinkDoesNotEndASession(t *testing.T) {
	backend := &deletingBackend{readErrors: []error{event.NewDeletedError("hq", 30, errors.New("the link is busy"), true)}}
	opened := newSession(backend, "hq", "", "device", time.Now())
	isPresent, err := opened.open(t.Context(), &packet.Connect{Version: packet.V311, ClientID: "device"}, func(*sessionRecord) error { return nil })
	require.NoError(t, err)
	require.True(t, isPresent)
}

func TestSubscriptionsThatHaveNotStartedStayInTheSession(t *testing.T) {
	saved := []subscriptionState{
		{Filter: "a", QoS: 1, Token: "first", Sent: eventMark{Cursor: 9}, Unacknowledged: []sentMessage{{eventMark{Cursor: 7}, 3}}},
		{Filter: "b/#", NoLocal: true, Token: "second", Acknowledged: eventMark{Cursor: 4}},
	}
	subscriptions := newSubscriptionSet(&connection{server: &server{Config: Config{Realm: "hq"}}}, 0)
	subscriptions.resume(deliveryState{Subscriptions: saved}, true)
	require.Equal(t, saved, subscriptions.listStates())
}

func TestNoLocalComparesTheUser(t *testing.T) {
	metadata := decodeMetadata(&api.Event{NewEvent: api.NewEvent{Metadata: encodeMetadata(new(packet.Publish), "alice", "gateway")}})
	require.True(t, metadata.isPublishedBy(&session{user: "alice", clientID: "gateway"}))
	require.False(t, metadata.isPublishedBy(&session{user: "bob", clientID: "gateway"}))
}

func TestMessageExpiryCountsFromTheCommit(t *testing.T) {
	commitTime := time.Now().Add(-24 * time.Hour)
	for _, test := range []struct {
		interval, remaining uint32
		elapsed             time.Duration
		isExpired           bool
	}{{7200, 3600, time.Hour, false}, {7200, 0, 2 * time.Hour, true}, {7200, 0, 3 * time.Hour, true}, {0, 0, 999 * time.Millisecond, false}, {0, 0, time.Second, true}} {
		metadata := messageMetadata{ExpirySeconds: &test.interval}
		remaining, isExpired := metadata.computeRemainingExpiry(&api.Event{Time: commitTime}, func() time.Time { return commitTime.Add(test.elapsed) })
		require.Equal(t, test.remaining, *remaining, test)
		require.Equal(t, test.isExpired, isExpired, test)
	}
}
