package compat_test

import (
	"math"
	"strings"
	"testing"

	"github.com/google/uuid"
	"github.com/kurrent-io/KurrentDB-Client-Go/kurrentdb"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/test/harness"
)

func TestAppendChecksRevisionAndEventIDs(t *testing.T) {
	_, c := startSingleNode(t)
	events := newEvents("A B")
	requireCode(t, kurrentdb.ErrorCodeWrongExpectedVersion, c.tryAppend("order", kurrentdb.StreamExists{}, events...))
	require.NoError(t, c.tryAppend("order", kurrentdb.NoStream{}, events...))
	require.NoError(t, c.tryAppend("order", kurrentdb.Revision(1), newEvents("C")...))
	original, err := c.readStream("order")
	require.NoError(t, err)
	require.Equal(t, original[1].Position, c.appendEvents("order", events...), "a retry returns the original position")
	require.ErrorContains(t, c.tryAppend("order", kurrentdb.NoStream{}, newEvents("D")...), "expecting 'no_stream' but got '2'")
	requireCode(t, kurrentdb.ErrorCodeWrongExpectedVersion, c.tryAppend("order", kurrentdb.Revision(math.MaxUint64-1), newEvents("D")...))
	requireCode(t, kurrentdb.ErrorCodeResourceAlreadyExists, c.tryAppend("order", kurrentdb.Any{}, append(newEvents("D"), events[0])...))
	large := newEvents(strings.Repeat("Large ", 16))
	for index := range large {
		large[index].Data = make([]byte, api.MaxEventBytes)
	}
	require.ErrorContains(t, c.tryAppend("order", kurrentdb.Any{}, large...), "too_large")
	require.Equal(t, "A B C", c.collectTypes(c.ReadStream(c.ctx, "order", kurrentdb.ReadStreamOptions{}, 100)))
}

func TestEventsAreTheSameThroughBothProtocols(t *testing.T) {
	local, c := startSingleNode(t)
	native := local.NewClient("hq")
	written := kurrentdb.EventData{EventID: uuid.New(), EventType: "Image", Data: []byte{0, 255}, Metadata: []byte(`{"a": 1}`)}
	position := c.appendEvents("@hq/@camera", written)
	_, err := native.Append(c.ctx, api.StreamAppend{Stream: "hq/@camera", Events: []api.NewEvent{{ID: "r-1", Type: "Note", Data: []byte("1")}}})
	require.NoError(t, err)

	page, err := native.ReadStream(c.ctx, api.ReadStreamRequest{Stream: "hq/@camera"})
	require.NoError(t, err)
	require.Equal(t, api.NewEvent{ID: written.EventID.String(), Type: "Image", Data: written.Data, Metadata: written.Metadata, Binary: true}, page.Events[0].NewEvent)
	events, err := c.readStream("@hq/@camera")
	require.NoError(t, err)
	require.Equal(t, &kurrentdb.RecordedEvent{
		EventID: written.EventID, EventType: "Image", ContentType: "application/octet-stream", StreamID: "@hq/@camera", Position: position,
		CreatedDate: page.Events[0].Time, Data: written.Data, UserMetadata: written.Metadata, SystemMetadata: events[0].SystemMetadata,
	}, events[0])
	require.Equal(t, uuid.NewSHA1(uuid.Nil, []byte("r-1")), events[1].EventID)
	require.Equal(t, "application/json", events[1].ContentType)
}

func TestReadsHonorStartDirectionAndCount(t *testing.T) {
	_, c := startSingleNode(t)
	second := c.appendEvents("s", newEvents("A B")...)
	c.appendEvents("s", newEvents("C D E")...)
	for _, test := range []struct {
		revision                    kurrentdb.StreamPosition
		position                    kurrentdb.AllPosition
		direction                   kurrentdb.Direction
		expectedStream, expectedAll string
	}{
		{kurrentdb.Start{}, kurrentdb.Start{}, kurrentdb.Forwards, "A B C", "$RealmCreated A B"},
		{kurrentdb.Revision(1), second, kurrentdb.Forwards, "B C D", "B C D"},
		{kurrentdb.End{}, kurrentdb.End{}, kurrentdb.Forwards, "", ""},
		{kurrentdb.Start{}, kurrentdb.Start{}, kurrentdb.Backwards, "A", ""},
		{kurrentdb.Revision(1), second, kurrentdb.Backwards, "B A", "A $RealmCreated"},
		{kurrentdb.End{}, kurrentdb.End{}, kurrentdb.Backwards, "E D C", "E D C"},
	} {
		require.Equal(t, test.expectedStream, c.collectTypes(c.ReadStream(c.ctx, "s", kurrentdb.ReadStreamOptions{From: test.revision, Direction: test.direction}, 3)))
		require.Equal(t, test.expectedAll, c.collectTypes(c.ReadAll(c.ctx, kurrentdb.ReadAllOptions{From: test.position, Direction: test.direction}, 3)))
	}
	c.appendEvents("long", newEvents(strings.Repeat("A B C ", 1000))...)
	require.Equal(t, strings.Repeat("A B C ", 900)+"A", c.collectTypes(c.ReadStream(c.ctx, "long", kurrentdb.ReadStreamOptions{}, 2701)))
	requireCode(t, kurrentdb.ErrorCodeResourceNotFound, extractError(c.readStream("absent")))
}

func TestUnsupportedFeaturesAreRefused(t *testing.T) {
	_, c := startSingleNode(t)
	c.appendEvents("s", newEvents("A")...)
	requireCode(t, kurrentdb.ErrorCodeUnsupportedFeature,
		extractError(c.DeleteStream(c.ctx, "s", kurrentdb.DeleteStreamOptions{})),
		extractError(c.TombstoneStream(c.ctx, "s", kurrentdb.TombstoneStreamOptions{})),
		c.CreatePersistentSubscription(c.ctx, "s", "group", kurrentdb.PersistentStreamSubscriptionOptions{}),
		c.tryAppend("s", kurrentdb.Any{}, newEvents("$>")...),
		extractError(c.readStream("$streams")),
		c.tryAppend("$ce-order", kurrentdb.Any{}, newEvents("A")...),
		extractError(c.SubscribeToStream(c.ctx, "$bc-1", kurrentdb.SubscribeToStreamOptions{})),
	)
	projections := kurrentdb.NewProjectionClientFromExistingClient(c.Client)
	require.ErrorContains(t, projections.Create(c.ctx, "p", "fromAll()", kurrentdb.CreateProjectionOptions{}), "Unimplemented")
}

func TestOtherRealmsHaveQualifiedNamesAndMergedPositions(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1}})
	hq, site := connectClient(t, local, "hq", ""), connectClient(t, local, "site-01", "")
	site.appendEvents("valve", newEvents("Opened")...)
	hq.appendEvents("@site-01/valve", newEvents("Closed")...)
	local.WaitForMirror("hq", "site-01")
	position := hq.appendEvents("plan", newEvents("Planned")...)

	all, err := collectEvents(hq.ReadAll(hq.ctx, kurrentdb.ReadAllOptions{}, 100))
	require.NoError(t, err)
	mirrored, err := hq.readStream("@site-01/valve")
	require.NoError(t, err)
	require.Equal(t, all[2:4], mirrored)
	require.Equal(t, "@site-01/valve", mirrored[0].StreamID)
	require.Equal(t, position, all[4].Position)
	require.ErrorContains(t, extractError(hq.readStream("@site-99/valve")), "unknown_realm")

	local.Cut("site-01")
	local.WaitForStatus("hq-1", func(status api.Status) bool { return !status.Links[0].Connected })
	require.ErrorContains(t, hq.tryAppend("@site-01/valve", kurrentdb.Any{}, newEvents("Refused")...), "FailedPrecondition desc = owner_unreachable")
}
