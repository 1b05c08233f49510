package access

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth"
)

func TestOnlyAnExplicitOrRealmWideGrantWritesAnMQTTSession(t *testing.T) {
	appends := []api.StreamAppend{{Stream: "hq/mqtt/session/1", Events: []api.NewEvent{{}}}}
	for prefix, isAllowed := range map[string]bool{"": true, "hq/": true, "hq/mqtt/": false, "hq/mqtt/session/": true, "hq/mqtt/session/1": true, "hq/mqtt/session/2": false} {
		err := authorizeAppend(&auth.Principal{Grants: []auth.Grant{{Role: auth.RoleAppend, Prefix: prefix}}}, appends)
		require.Equal(t, isAllowed, err == nil, "prefix %q", prefix)
	}
}

func TestNoOtherRealmWritesAnMQTTSession(t *testing.T) {
	rules := RemoteAppendRules(api.NewOpenRules("hq"))
	require.NoError(t, rules.Authorize("site-01", []api.StreamAppend{{Stream: "hq/mqtt/dead-letter"}}))
	require.Equal(t, api.CodePermissionDenied, api.CodeOf(rules.Authorize("site-01", []api.StreamAppend{{Stream: "hq/mqtt/session/1"}})))
}
