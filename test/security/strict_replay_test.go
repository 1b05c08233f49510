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
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/protoconv"
	"github.com/kolvana/realmlog/internal/replay"
	"github.com/kolvana/realmlog/test/harness"
)

const stockGrant, orderGrant = "read:hq/stock/", "read:hq/order/"

var (
	progressGrants  = []string{"read:hq/consumer/", "append:hq/consumer/"}
	readingSettings = api.GroupSettings{Types: []string{"Reading"}}
)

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

func TestRunningReaderStopsAtAnEventWhoseGrantItHasLost(t *testing.T) {
	for _, kind := range []string{"consumer", "group"} {
		t.Run(kind, func(t *testing.T) {
			f := startFleet(t, harness.Options{})
			ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
			defer cancel()
			user, admin := f.addUser("warehouse", append(progressGrants, stockGrant, orderGrant)...), f.NewClient("hq")
			store := f.connectClient(user, "hq")
			var readEvent func() (api.Event, error)
			if kind == "group" {
				member, err := client.JoinGroup(ctx, store, "stock", client.GroupOptions{GroupSettings: readingSettings, Wait: true})
				require.NoError(t, err)
				defer member.Close()
				readEvent = pullEvents(t, member.ReadPages(ctx), func(page client.GroupPage) []api.Event { return page.Events })
			} else {
				consumer, err := client.OpenConsumer(ctx, store, "stock", api.ReadEventsRequest{Filter: readingSettings.Filter(), Wait: true})
				require.NoError(t, err)
				defer consumer.Close()
				readEvent = pullEvents(t, consumer.ReadPages(ctx), func(page api.EventPage) []api.Event { return page.Events })
			}
			require.NoError(t, f.appendEvent(admin, "hq/order/1"))
			event, err := readEvent()
			require.NoError(t, err)
			require.Equal(t, "hq/order/1", event.Stream)

			f.setOrderGrant("warehouse", user, false)
			require.NoError(t, f.appendEvent(admin, "hq/order/1"))
			require.NoError(t, f.appendEvent(admin, "hq/stock/1"))
			_, err = readEvent()
			requireDenied(t, err)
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

func TestReaderReceivesEveryEventOfAWidenedGrant(t *testing.T) {
	f := startFleet(t, harness.Options{})
	user := f.addUser("warehouse", append(progressGrants, stockGrant)...)
	for _, stream := range []string{"hq/stock/1", "hq/order/1", "hq/stock/2"} {
		require.NoError(t, f.appendEvent(f.NewClient("hq"), stream))
	}
	store := f.connectClient(user, "hq")
	readers := map[string]func(receive func(api.Event)) error{
		"consumer": func(receive func(api.Event)) error {
			consumer, err := client.OpenConsumer(t.Context(), store, "stock", api.ReadEventsRequest{Filter: readingSettings.Filter()})
			require.NoError(t, err)
			defer func() { require.NoError(t, consumer.Close()) }()
			for page, err := range consumer.ReadPages(t.Context()) {
				if err != nil {
					return err
				}
				for _, event := range page.Events {
					receive(event)
					consumer.Acknowledge(event)
				}
			}
			return nil
		},
		"group": func(receive func(api.Event)) error {
			member, err := client.JoinGroup(t.Context(), store, "stock", client.GroupOptions{GroupSettings: readingSettings})
			require.NoError(t, err)
			defer func() { require.NoError(t, member.Close()) }()
			for page, err := range member.ReadPages(t.Context()) {
				if err != nil {
					return err
				}
				for _, event := range page.Events {
					receive(event)
					member.Acknowledge(event)
				}
			}
			return nil
		},
		"poller": func(receive func(api.Event)) error {
			poller, _, err := consumergroup.JoinPoller(t.Context(), store, "polled", client.GroupOptions{GroupSettings: readingSettings})
			require.NoError(t, err)
			for request := (consumergroup.PollRequest{}); ; {
				result, err := poller.Poll(t.Context(), request)
				if err != nil {
					require.Equal(t, api.CodeNotFound, api.CodeOf(poller.Renew(t.Context(), "")), "the refused member must not keep its shards")
				}
				if len(result.Events) == 0 {
					return err
				}
				for _, event := range result.Events {
					receive(event)
				}
				request.Receipt = result.Receipt
			}
		},
	}
	for _, isGranted := range []bool{false, true} {
		f.setOrderGrant("warehouse", user, isGranted)
		for name, read := range readers {
			var streams []string
			err := read(func(event api.Event) { streams = append(streams, event.Stream) })
			if isGranted {
				require.NoError(t, err, name)
				require.Equal(t, []string{"hq/order/1", "hq/stock/2"}, streams, name)
			} else {
				requireDenied(t, err)
				require.NotContains(t, err.Error(), "hq/order", "the refusal must not name the stream")
				require.Equal(t, []string{"hq/stock/1"}, streams, name)
			}
		}
	}
}

func TestLongStrictReplayOmitsNoEvent(t *testing.T) {
	const readableCount = 60_000
	f := startFleet(t, harness.Options{})
	user, admin := f.addUser("warehouse", stockGrant), f.NewClient("hq")
	appendStock := func(count int) {
		for range count / 1000 {
			part := api.StreamAppend{Stream: "hq/stock/1", ExpectedVersion: api.AnyVersion}
			for range 1000 {
				part.Events = append(part.Events, api.NewEvent{ID: api.NewID(), Type: "Reading"})
			}
			require.NoError(t, extractError(admin.Append(t.Context(), part)))
		}
	}
	appendStock(readableCount)
	require.NoError(t, f.appendEvent(admin, "hq/order/1"))
	appendStock(readableCount)
	eventCount, request := 0, api.ReadEventsRequest{Filter: api.Filter{Types: []string{"Reading"}, Strict: true}}
	var err error
	for page, pageErr := range api.ReplayPages(t.Context(), f.connectClient(user, "hq"), request) {
		eventCount, err = eventCount+len(page.Events), pageErr
	}
	requireDenied(t, err, f.callHTTP(user, "hq", "GET /v1/events?strict=true", nil))
	require.Equal(t, readableCount, eventCount)
}

func TestNodeOfTheReleaseRefusesAStrictReplayFromWhichItMightOmitAnEvent(t *testing.T) {
	f := startFleet(t, harness.Options{Executable: harness.FindReleaseBinary(t, format.V2)})
	store := f.connectClient(f.addUser("warehouse", stockGrant), "hq")
	require.NoError(t, f.appendEvent(f.NewClient("hq"), "hq/order/1"))
	for prefix, expected := range map[string]api.Code{"hq/": api.CodePermissionDenied, "hq/stock/": ""} {
		for _, err := range api.ReplayPages(t.Context(), store, api.ReadEventsRequest{Filter: api.Filter{StreamPrefix: prefix, Strict: true}}) {
			require.Equal(t, expected, api.CodeOf(err), prefix)
		}
	}
}
