package access

import (
	"slices"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth"
)

// authorizeSessionRecord refuses an append to the stream of an MQTT session by a grant such as REALM/mqtt/. A record has a will,
// which a node may store in any stream. So it needs a grant for the whole realm, or one that names the session streams.
func authorizeSessionRecord(principal *auth.Principal, stream string) error {
	realm, name := api.SplitStream(stream)
	if !strings.HasPrefix(name, api.MQTTSessionPrefix) {
		return nil
	}
	sessionPrefix := realm + "/" + api.MQTTSessionPrefix
	isNamed := slices.ContainsFunc(principal.Grants, func(grant auth.Grant) bool {
		return grant.Role == auth.RoleAppend && strings.HasPrefix(grant.Prefix, sessionPrefix) && strings.HasPrefix(stream, grant.Prefix)
	})
	if isNamed {
		return nil
	}
	return principal.Require(auth.RoleAppend, realm+"/")
}
