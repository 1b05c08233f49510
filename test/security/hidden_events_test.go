package security_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/test/harness"
)

// Each pair of filters selects the same readable events, and only the first also selects a hidden one.
func TestReplayDoesNotShowWhetherItsFilterMatchesAHiddenEvent(t *testing.T) {
	f := startFleet(t, harness.Options{})
	admin := f.NewClient("hq")
	for range 3 {
		for stream, eventType := range map[string]string{"hq/stock/1": "Reading", "hq/salary/alice": "Raised", "hq/order/1": "Reading"} {
			part := api.StreamAppend{Stream: stream, ExpectedVersion: api.AnyVersion, Events: []api.NewEvent{{ID: api.NewID(), Type: eventType}}}
			require.NoError(t, extractError(admin.Append(t.Context(), part)))
		}
	}
	filterPairs := [][2]api.Filter{
		{{StreamPrefix: "h*/salary/al"}, {StreamPrefix: "h*/salary/bo"}},
		{{StreamPrefix: "h*/salary/al", Strict: true}, {StreamPrefix: "h*/salary/bo", Strict: true}},
		{{Types: []string{"Raised"}}, {Types: []string{"Lowered"}}},
		{{Types: []string{"Reading", "Raised"}}, {Types: []string{"Reading", "Lowered"}}},
	}
	for index, grants := range [][]string{{stockGrant, orderGrant}, {stockGrant, "read:site-"}, {"read:hq/other/", "read:site-"}} {
		store := f.connectClient(f.addUser(fmt.Sprint("user-", index), grants...), "hq")
		readPages := func(request api.ReadEventsRequest) (pages []api.EventPage, _ api.Code) {
			for {
				page, err := store.ReadEvents(t.Context(), request)
				if err != nil || page.End {
					return append(pages, page), api.CodeOf(err)
				}
				pages = append(pages, page)
				request.Advance(page)
			}
		}
		for _, pair := range filterPairs {
			for _, request := range []api.ReadEventsRequest{{}, {Limit: 1}, {Limit: 1, Backward: true}, {Limit: 1, Realm: "hq"}} {
				request.Filter = pair[1]
				expectedPages, expectedCode := readPages(request)
				request.Filter = pair[0]
				pages, code := readPages(request)
				require.Equal(t, expectedCode, code, "grants %v, request %+v", grants, request)
				require.Equal(t, expectedPages, pages, "grants %v, request %+v", grants, request)
			}
		}
	}
}
