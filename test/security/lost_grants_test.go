package security_test

import (
	"context"
	"iter"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/api/realmlogv1"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/auth"
	"github.com/kolvana/realmlog/internal/auth/login"
	"github.com/kolvana/realmlog/internal/consumergroup"
	"github.com/kolvana/realmlog/internal/protoconv"
	"github.com/kolvana/realmlog/internal/replay"
	"github.com/kolvana/realmlog/test/harness"
)

const stockGrant, orderGrant = "read:hq/stock/", "read:hq/order/"

var progressGrants = []string{"read:hq/consumer/", "append:hq/consumer/"}

// setOrderGrant returns once the node has reloaded the users file.
func (f fixture) setOrderGrant(name string, credentials login.Credentials, isGranted bool) {
	f.t.Helper()
	file, err := auth.ReadUsersFile(f.Certificates().UsersPath())
	require.NoError(f.t, err)
	user, grant, expectedCode := file.FindUser(name), auth.Grant{Role: auth.RoleRead, Prefix: "hq/order/"}, api.CodePermissionDenied
	user.Grants = slices.DeleteFunc(user.Grants, func(other auth.Grant) bool { return other == grant })
	if isGranted {
		user.Grants, expectedCode = append(user.Grants, grant), ""
	}
	require.NoError(f.t, file.Write(f.Certificates().UsersPath()))
	f.waitForCode(expectedCode, func() error { return f.callHTTP(credentials, "hq", "GET /v1/events?stream_prefix=hq/order/", nil) })
}

// orderGrantStore reports the order grant from its first appearance on, as if every status request missed its absence.
// It reads one page at a time, so no page precedes a change of the grants.
type orderGrantStore struct {
	api.Store
	readPrefixes chan []string
}

func newOrderGrantStore(store api.Store) orderGrantStore {
	created := orderGrantStore{store, make(chan []string, 1)}
	created.readPrefixes <- nil
	return created
}

func (s orderGrantStore) Status(ctx context.Context) (api.Status, error) {
	status, err := s.Store.Status(ctx)
	if known := <-s.readPrefixes; len(known) > len(status.ReadPrefixes) {
		status.ReadPrefixes = known
	}
	s.readPrefixes <- status.ReadPrefixes
	return status, err
}

// pullEvents returns a function that returns the first event of the next page that has one.
func pullEvents[Page any](t *testing.T, pages iter.Seq2[Page, error], extractEvents func(Page) []api.Event) func() (api.Event, error) {
	readPage, stop := iter.Pull2(pages)
	t.Cleanup(stop)
	return func() (api.Event, error) {
		for {
			page, err, hasPage := readPage()
			require.True(t, hasPage)
			if err != nil {
				return api.Event{}, err
			}
			if events := extractEvents(page); len(events) > 0 {
				return events[0], nil
			}
		}
	}
}

func TestReaderPassesNoEventOfAGrantThatIsMissingBetweenTwoStatusRequests(t *testing.T) {
	for _, kind := range []string{"consumer", "consumer with a new grant", "group"} {
		t.Run(kind, func(t *testing.T) {
			f := startFleet(t, harness.Options{})
			ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
			defer cancel()
			user, admin := f.addUser("warehouse", append(progressGrants, stockGrant)...), f.NewClient("hq")
			store, hasNewGrant := newOrderGrantStore(f.connectClient(user, "hq")), kind == "consumer with a new grant"
			if !hasNewGrant {
				f.setOrderGrant("warehouse", user, true)
			}
			var readEvent func() (api.Event, error)
			if kind == "group" {
				member, err := client.JoinGroup(ctx, store, "stock", client.GroupOptions{Wait: true})
				require.NoError(t, err)
				defer member.Close()
				readEvent = pullEvents(t, member.ReadPages(ctx), func(page client.GroupPage) []api.Event { return page.Events })
			} else {
				consumer, err := client.OpenConsumer(ctx, store, "stock", api.ReadEventsRequest{Wait: true})
				require.NoError(t, err)
				defer consumer.Close()
				readEvent = pullEvents(t, consumer.ReadPages(ctx), func(page api.EventPage) []api.Event { return page.Events })
			}
			f.setOrderGrant("warehouse", user, true)
			require.NoError(t, f.appendEvent(admin, "hq/order/1"))
			event, err := readEvent()
			require.NoError(t, err)
			require.Equal(t, "hq/order/1", event.Stream)

			f.setOrderGrant("warehouse", user, false)
			require.NoError(t, f.appendEvent(admin, "hq/order/1"))
			require.NoError(t, f.appendEvent(admin, "hq/stock/1"))
			_, err = readEvent()
			requireDenied(t, err)
			require.ErrorContains(t, err, "hq/order/")
		})
	}
}

func TestEveryKindOfReplayRequiresTheRequiredPrefixes(t *testing.T) {
	f := startFleet(t, harness.Options{})
	connection, err := f.addUser("warehouse", stockGrant).DialGRPC(f.Node("hq-1").GRPCAddress)
	require.NoError(t, err)
	defer connection.Close()
	require.NoError(t, f.appendEvent(f.NewClient("hq"), "hq/stock/1"))
	first, err := f.NewClient("hq").ReadEvents(t.Context(), api.ReadEventsRequest{Limit: 1})
	require.NoError(t, err)
	for prefix, expected := range map[string]codes.Code{"hq/stock/1": codes.OK, "hq/order/": codes.PermissionDenied, "": codes.PermissionDenied} {
		request := api.ReadEventsRequest{Token: first.Token, Filter: api.Filter{RequiredPrefixes: []string{"hq/stock/", prefix}}}
		fetch := replay.FetchRequest{Log: "hq", First: 1, Last: 1, History: first.History, Filter: request.Filter.ResolveFor("hq"), Encodings: []replay.Encoding{replay.EncodingSelection}}
		for _, err := range []error{
			extractError(pb.NewStoreClient(connection).ReadEvents(t.Context(), protoconv.ToReadEventsRequest(request))),
			extractError(pb.NewReplayClient(connection).PlanReplay(t.Context(), protoconv.ToPlanRequest(replay.PlanRequest{Replay: request}))),
			extractError(pb.NewReplayClient(connection).FetchGroup(t.Context(), protoconv.ToFetchRequest(fetch))),
		} {
			require.Equal(t, expected, status.Code(err), "prefix %q: %v", prefix, err)
		}
	}
}

// runGroupMember appends to an order and a stock stream, and returns the streams of the events that a member of user then receives.
func (f fixture) runGroupMember(user login.Credentials) (streams []string, _ error) {
	for _, stream := range []string{"hq/order/1", "hq/stock/1"} {
		require.NoError(f.t, f.appendEvent(f.NewClient("hq"), stream))
	}
	member, err := client.JoinGroup(f.t.Context(), f.connectClient(user, "hq"), "stock", client.GroupOptions{})
	require.NoError(f.t, err)
	defer func() { require.NoError(f.t, member.Close()) }()
	for page, err := range member.ReadPages(f.t.Context()) {
		if err != nil {
			return streams, err
		}
		for _, event := range page.Events {
			streams = append(streams, event.Stream)
			member.Acknowledge(event)
		}
	}
	return streams, nil
}

func (f fixture) requireGroupStreams(user login.Credentials, expected ...string) {
	f.t.Helper()
	streams, err := f.runGroupMember(user)
	require.NoError(f.t, err)
	require.Equal(f.t, expected, streams)
}

func TestMemberWithWiderGrantsReceivesOnlyTheStreamsOfItsGroup(t *testing.T) {
	f := startFleet(t, harness.Options{})
	first, wider := f.addUser("first", append(progressGrants, stockGrant)...), f.addUser("wider", append(progressGrants, stockGrant, orderGrant)...)
	f.requireGroupStreams(first, "hq/stock/1")
	streams, err := f.runGroupMember(wider)
	requireDenied(t, err)
	require.Empty(t, streams)
	poller, _, err := consumergroup.JoinPoller(t.Context(), f.connectClient(wider, "hq"), "stock", "", api.GroupSettings{}, 0)
	require.NoError(t, err)
	requireDenied(t, f.callHTTP(wider, "hq", "POST /v1/groups/stock/members/"+poller.MemberID+"/poll", nil))
	require.Equal(t, api.CodeNotFound, api.CodeOf(poller.Renew(t.Context(), "")), "the refused member must not keep its shards")
	f.requireGroupStreams(first, "hq/stock/1", "hq/stock/1")

	// A new grant of a user of the group extends it.
	f.setOrderGrant("first", first, true)
	f.requireGroupStreams(first, "hq/order/1", "hq/stock/1")
	f.requireGroupStreams(wider, "hq/order/1", "hq/stock/1")
}

func TestGroupPassesNoEventOfANewGrantThatOnlySomeOfItsUsersHave(t *testing.T) {
	f := startFleet(t, harness.Options{})
	first, second := f.addUser("first", append(progressGrants, stockGrant)...), f.addUser("second", append(progressGrants, stockGrant)...)
	f.requireGroupStreams(first, "hq/stock/1")
	f.setOrderGrant("first", first, true)
	f.requireGroupStreams(first, "hq/order/1", "hq/stock/1")
	require.NoError(t, f.appendEvent(f.NewClient("hq"), "hq/order/1"))
	_, err := client.JoinGroup(t.Context(), f.connectClient(second, "hq"), "stock", client.GroupOptions{})
	require.ErrorContains(t, err, `"hq/order/", for which this user lacks a read grant`)
	require.Equal(t, api.CodeUnavailable, api.CodeOf(err), "the grant may still reach this node")
	f.setOrderGrant("second", second, true)
	f.requireGroupStreams(second, "hq/order/1", "hq/order/1", "hq/stock/1")
}
