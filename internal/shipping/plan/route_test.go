package plan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

func makeRequest(stream string, path ...string) *ForwardRequest {
	return &ForwardRequest{Path: path, Appends: []api.StreamAppend{{Stream: stream, Events: []api.NewEvent{{ID: "1", Type: "T"}}}}}
}

func TestRoutesAreTheOwnerAndThenUnvisitedUplinks(t *testing.T) {
	policy := &Policy{Realm: "local", Uplinks: []Uplink{{Realm: "hq"}, {Realm: "down"}}}
	reports := makeReports(0, 0)
	addLink(reports[0], LinkID{Realm: "hq", Dialed: true})
	addLink(reports[0], LinkID{Realm: "bystander"})
	direct := addLink(reports[1], LinkID{Realm: "site"})
	requireRoutes := func(request *ForwardRequest, expectedComplete bool, expected ...string) {
		t.Helper()
		routes, complete := makeView(reports, 0).ChooseRoutes(policy, request)
		var names []string
		for _, route := range routes {
			names = append(names, route.Node+">"+route.Realm)
		}
		require.Equal(t, expected, names)
		require.Equal(t, expectedComplete, complete)
	}
	requireRoutes(makeRequest("site/x"), false, "b>site", "a>hq")
	requireRoutes(makeRequest("site/x", "down", "hq"), true, "b>site")
	direct.Suspect = true
	requireRoutes(makeRequest("site/x"), false, "a>hq", "b>site")
	direct.Degraded = true
	requireRoutes(makeRequest("site/x"), false, "a>hq")
}

func TestUnknownOutcomeEndsTheSearchForARoute(t *testing.T) {
	var refusals Refusals
	require.True(t, refusals.Add(&api.Error{Code: api.CodeOwnerUnreachable}))
	require.True(t, refusals.Add(&api.Error{Code: api.CodeUnknownRealm}))
	require.Equal(t, api.CodeOwnerUnreachable, refusals.Err().Code)
	require.False(t, refusals.Add(&api.Error{Code: api.CodeOutcomeUnknown}))
	require.Equal(t, api.CodeOutcomeUnknown, refusals.Err().Code)
}

func TestForwardRequestRefusesSystemStreamsAndLongPaths(t *testing.T) {
	require.NoError(t, makeRequest("site/x", "a", "b", "c").Validate())
	require.Equal(t, api.CodeOwnerUnreachable, api.CodeOf(makeRequest("site/x", "a", "b", "c", "d").Validate()))
	require.Equal(t, api.CodeInvalidArgument, api.CodeOf(makeRequest("site/$realm").Validate()))
	require.Equal(t, api.CodeInvalidArgument, api.CodeOf(makeRequest("site/x", "").Validate()))
	require.Equal(t, api.CodeInvalidArgument, api.CodeOf(new(ForwardRequest).Validate()))
}
