package access

import (
	"strings"

	"github.com/kolvana/realmlog/api"
)

// RemoteAppendRules let other realms append to streams of this one.
type RemoteAppendRules api.PrefixRules

// Authorize checks an append that sourceRealm has sent or relayed. No rule covers
// build streams, consumer cursors or MQTT sessions: a realm requests builds in its own log, and
// a consumer or device has its state in the realm that it is connected to.
func (rules RemoteAppendRules) Authorize(sourceRealm string, appends []api.StreamAppend) error {
	for _, part := range appends {
		owner, name := api.SplitStream(part.Stream)
		switch {
		case isBuildStream(part.Stream) || strings.HasPrefix(name, api.ConsumerStreamPrefix) || strings.HasPrefix(name, api.MQTTSessionPrefix):
			return api.Errorf(api.CodePermissionDenied, "realm %q cannot append to %q: only the owner writes its build, consumer and MQTT session streams", sourceRealm, part.Stream)
		case !api.PrefixRules(rules).Allows(sourceRealm, part.Stream):
			return api.Errorf(api.CodePermissionDenied, "realm %q cannot append to %q: no remote_appends rule of realm %q allows it", sourceRealm, part.Stream, owner)
		}
	}
	return nil
}
