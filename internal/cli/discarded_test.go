package cli

import (
	"context"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

// versionedStore checks expected versions, and keeps the event IDs of each stream.
type versionedStore struct {
	api.Store
	ids map[string][]string
}

func (s versionedStore) Append(_ context.Context, parts ...api.StreamAppend) ([]api.AppendResult, error) {
	for _, part := range parts {
		if part.ExpectedVersion != api.AnyVersion && int(part.ExpectedVersion) != len(s.ids[part.Stream])-1 {
			return nil, api.Errorf(api.CodeWrongExpectedVersion, "stream %s", part.Stream)
		}
	}
	for _, part := range parts {
		s.ids[part.Stream] = append(s.ids[part.Stream], part.Events[0].ID)
	}
	return make([]api.AppendResult, len(parts)), nil
}

func TestDiscardedAppendsNeverOvertakeARefusedAppendOfTheirStream(t *testing.T) {
	newPart := func(stream string, expected api.Version, id string) api.StreamAppend {
		return api.StreamAppend{Stream: stream, ExpectedVersion: expected, Events: []api.NewEvent{{ID: id}}}
	}
	store := versionedStore{ids: map[string][]string{"hq/order": {"placed", "canceled"}}}
	repeatAll := func(repeater appendRepeater, appends ...[]api.StreamAppend) {
		for _, parts := range appends {
			require.NoError(t, repeater.repeatAppend(t.Context(), store, parts, io.Discard))
		}
	}
	refused := [][]api.StreamAppend{
		{newPart("hq/order", 0, "reserved")},
		{newPart("hq/order", 1, "shipped"), newPart("hq/stock", api.NoStream, "taken")},
		{newPart("hq/stock", api.AnyVersion, "counted")},
	}
	repeatAll(appendRepeater{}, append(refused, []api.StreamAppend{newPart("hq/door", api.NoStream, "opened")})...)
	require.Equal(t, map[string][]string{"hq/order": {"placed", "canceled"}, "hq/door": {"opened"}}, store.ids)

	repeatAll(appendRepeater{acceptsAnyVersion: true}, refused...)
	require.Equal(t, []string{"placed", "canceled", "reserved", "shipped"}, store.ids["hq/order"])
	require.Equal(t, []string{"taken", "counted"}, store.ids["hq/stock"])
}

func TestDiscardedMQTTMessagesAreAppendedWithoutTheirSessionRecords(t *testing.T) {
	const session = "hq/" + api.MQTTSessionPrefix + "1"
	store := versionedStore{ids: map[string][]string{session: {"connected", "subscribed"}}}
	repeater := appendRepeater{acceptsAnyVersion: true}
	for _, parts := range [][]api.StreamAppend{
		{
			{Stream: "hq/reading", ExpectedVersion: api.AnyVersion, Events: []api.NewEvent{{ID: "reading"}}},
			{Stream: session, ExpectedVersion: 0, Events: []api.NewEvent{{ID: "pending"}}},
		},
		{{Stream: session, ExpectedVersion: 1, Events: []api.NewEvent{{ID: "released"}}}},
	} {
		require.NoError(t, repeater.repeatAppend(t.Context(), store, parts, io.Discard))
	}
	require.Equal(t, map[string][]string{session: {"connected", "subscribed"}, "hq/reading": {"reading"}}, store.ids)
	require.Equal(t, []int{1, 1}, []int{repeater.AppendedCount, repeater.RefusedCount})
}
