package node

import (
	"errors"
	"fmt"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/shipping/plan"
)

// Failover pairs two data centres, of which one serves the realm Primary and the other the realm Standby.
// Both are configured as the primary, so that no file changes when they exchange the names.
type Failover struct {
	Primary string `yaml:"primary"`
	Standby string `yaml:"standby"`
	// Addresses are the link addresses of the other data centre. An empty list gives that up. A promoted
	// standby cannot remove Failover instead, because its Raft group and its empty nodes keep the standby's name.
	Addresses []string `yaml:"addresses"`
	// Certificate and Key are this node's for the one of the two names that is not Config.Realm.
	Certificate string `yaml:"certificate,omitempty"`
	Key         string `yaml:"key,omitempty"`
}

// ForRealm returns the configuration with which the node of the file c serves realm.
// The parameter realm must be c.Realm, or one of the two names in c.Failover.
func (c Config) ForRealm(realm string) Config {
	failover := c.Failover
	if failover == nil {
		return c
	}
	if realm != c.Realm && c.TLS != nil {
		files := *c.TLS
		files.Certificate, files.Key = failover.Certificate, failover.Key
		c.TLS = &files
	}
	c.Realm = realm
	if realm == failover.Primary {
		standby := []string{failover.Standby}
		c.Exports = append(slices.Clip(c.Exports), api.PrefixRule{Realms: standby, Prefixes: []string{realm + "/"}})
		c.Relays = append(slices.Clip(c.Relays), Relay{Realms: standby, Read: []string{"*"}})
		return c
	}
	c.Uplinks = nil
	if len(failover.Addresses) > 0 {
		c.Uplinks = []Uplink{{Realm: failover.Primary, Addresses: failover.Addresses, Mirrors: []string{"*"}}}
	}
	c.Listen.Link, c.Listen.MQTT, c.Listen.Kafka = "", "", ""
	c.Exports, c.Relays, c.RemoteAppends, c.Priority = nil, nil, nil, nil
	c.Archive, c.Retention, c.Builds.TrustedRealms = Archive{}, Retention{}, nil
	return c
}

// describeFailover returns the zero value for a realm without Failover.
func (c Config) describeFailover() plan.Failover {
	if c.Failover == nil {
		return plan.Failover{}
	}
	return plan.Failover{Primary: c.Failover.Primary, Standby: c.Failover.Standby, Addresses: c.Failover.Addresses}
}

// validateFailover also validates the configuration of the primary, in which the prefixes of the file apply.
func (c Config) validateFailover() error {
	failover := c.Failover
	if err := errors.Join(api.ValidateRealm(failover.Primary), api.ValidateRealm(failover.Standby)); err != nil {
		return fmt.Errorf("failover needs the realm names primary and standby: %w", err)
	}
	switch {
	case failover.Primary == failover.Standby || c.Realm != failover.Primary && c.Realm != failover.Standby:
		return fmt.Errorf("failover.primary %q and failover.standby %q must differ, and one of them must be realm %q", failover.Primary, failover.Standby, c.Realm)
	case c.Listen.Link == "":
		return errors.New("failover requires listen.link, also at the standby, which opens it when it is promoted")
	case failover.Addresses == nil:
		return errors.New("failover.addresses must list the link addresses of the other data centre, or be [] to give that up")
	case c.TLS != nil && (failover.Certificate == "" || failover.Key == ""):
		return errors.New("with tls, failover needs the certificate and key of this node for the other realm name")
	}
	if err := c.ForRealm(failover.Primary).validateRole(); err != nil {
		return err
	}
	standby := c.ForRealm(failover.Standby).buildPolicy()
	return standby.Validate()
}
