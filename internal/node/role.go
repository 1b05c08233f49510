package node

import (
	"fmt"

	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/store"
)

// selectServedRealm returns the configuration for the role that the data directory records.
func (c Config) selectServedRealm() (Config, error) {
	realm, err := store.ReadServedRealm(new(vfs.OS), c.DataDirectory, c.Realm)
	if err == nil && realm != c.Realm && realm != c.findOtherRealm() {
		err = fmt.Errorf("%s serves realm %q since a promotion, so failover must name that realm and %q; to give up the other data centre, set failover.addresses to []", c.DataDirectory, realm, c.Realm)
	}
	if err != nil {
		return Config{}, err
	}
	return c.ForRealm(realm), nil
}

// describeRoles requires the configuration of the file.
func (c Config) describeRoles() store.Roles {
	if c.Failover == nil {
		return store.Roles{}
	}
	return store.Roles{Primary: c.Failover.Primary, Standby: c.Failover.Standby, Initial: c.Realm}
}

// findOtherRealm returns the name in Failover that is not Realm, or "".
func (c Config) findOtherRealm() string {
	switch {
	case c.Failover == nil:
		return ""
	case c.Realm == c.Failover.Primary:
		return c.Failover.Standby
	}
	return c.Failover.Primary
}
