package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/fleet/linkproxy"
)

// ReadEvents returns one event whose ID is the node's name, if the node has the mirror.
func (n *fakeNode) ReadEvents(_ context.Context, request api.ReadEventsRequest) (api.EventPage, error) {
	if !n.hasMirror.Load() {
		return api.EventPage{}, api.Errorf(api.CodeUnavailable, "still copying the mirror")
	}
	return api.EventPage{Events: []api.Event{{NewEvent: api.NewEvent{ID: n.realm.members[n.index].Name}, Cursor: request.After + 1}}, Cursor: request.After + 1, End: true}, nil
}

func TestReadThatTheLeaderRefusesIsServedByAnotherNode(t *testing.T) {
	t.Parallel()
	for _, secondNodeLink := range []linkproxy.State{linkproxy.StateUp, linkproxy.StateBlackhole} {
		realm := startFakeRealm(t, "hq", nil)
		connection := realm.connectToLeader(t)
		require.NoError(t, realm.nodes[1].link.SetState(secondNodeLink))
		realm.nodes[2].hasMirror.Store(true)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()

		page, err := connection.ReadEvents(ctx, api.ReadEventsRequest{})
		require.NoError(t, err)
		eventIDs := []string{page.Events[0].ID}
		for event, err := range api.ReplayEvents(ctx, connection, api.ReadEventsRequest{}) {
			require.NoError(t, err)
			eventIDs = append(eventIDs, event.ID)
		}
		require.Equal(t, []string{"node-2", "node-2"}, eventIDs)
		waitForNode(t, connection, "node-0")
	}
}

func TestRefusedReadIsNotSentToAnExcludedNodeOrAnotherRealm(t *testing.T) {
	t.Parallel()
	realm, other := startFakeRealm(t, "hq", nil), startFakeRealm(t, "site-01", nil)
	realm.nodes[1].hasMirror.Store(true)
	other.nodes[1].hasMirror.Store(true)
	require.NoError(t, other.nodes[1].link.SetState(linkproxy.StateCut))
	connection := openClient(t, client.Config{
		Endpoints: []string{realm.members[0].GRPCAddress, other.members[1].GRPCAddress}, DisableDiscovery: true, RetryTimeout: 2 * time.Second,
	})
	waitForNode(t, connection, "node-0")
	require.NoError(t, other.nodes[1].link.SetState(linkproxy.StateUp))
	_, err := connection.ReadEvents(t.Context(), api.ReadEventsRequest{})
	require.ErrorContains(t, err, "still copying")
}
