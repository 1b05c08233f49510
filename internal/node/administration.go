package node

import (
	"cmp"
	"path/filepath"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/audit"
	"github.com/kolvana/realmlog/internal/directory"
	"github.com/kolvana/realmlog/internal/server/service"
)

// resolveAuthority returns the realm whose revocations, users and link settings this one applies.
func (c Config) resolveAuthority() string {
	if named := cmp.Or(c.ManagedBy, c.describeFailover().Primary); named != "" {
		return named
	}
	// A realm that may define jobs here can already run any program on the workers.
	for _, uplink := range c.Uplinks {
		for _, origin := range uplink.ListOrigins() {
			if api.ValidateRealm(origin) == nil && api.MatchRealm(c.Builds.TrustedRealms, origin) {
				return origin
			}
		}
	}
	// A realm that enrolls sites may dial one, as a relay.
	if len(c.Uplinks) == 1 && c.Enrollment == nil {
		return c.Uplinks[0].Realm
	}
	return c.Realm
}

// openDirectory requires the store, which locks the data directory.
func (n *node) openDirectory() {
	config := n.config
	relayedRealms := map[string][]string{}
	for _, uplink := range config.Uplinks {
		relayedRealms[uplink.Realm] = uplink.Mirrors
	}
	n.directory = directory.Open(directory.Config{
		Realm: config.Realm, Node: config.Node, Authority: config.resolveAuthority(), Standby: config.describeFailover().Standby,
		RelayedRealms: relayedRealms, Credentials: n.authority, FS: &n.environment.disk, Path: filepath.Join(config.DataDirectory, directory.FileName),
	})
	if n.authority.RequiresCredentials() {
		n.audit = audit.NewTrail(config.Realm, config.Node, n.store.CommitExportRecords)
	}
}

// connectDirectory requires the service.
func (n *node) connectDirectory() {
	n.directory.SetRealm(directory.Realm{
		ReadStream: service.AssumeCurrentHistory(n.service).ReadStream, Commit: n.store.CommitExportRecords,
		Status: n.store.Consensus().Status, StatusChanged: n.store.Consensus().Changed, Now: n.store.Consensus().Now, FindEnrolledTarget: n.findEnrolledTarget,
		IsMirrored: func(realm string) bool {
			_, isMirrored := n.store.Origin(realm)
			return isMirrored
		},
	})
}
