package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth"
)

func newStandbyConfig() Config {
	return Config{
		Realm: "standby", Node: "node", DataDirectory: "data", Listen: Listen{Link: "127.0.0.1:4"},
		Members:  []api.Member{{Name: "node", PeerAddress: "127.0.0.1:1", GRPCAddress: "127.0.0.1:2", HTTPAddress: "127.0.0.1:3"}},
		Exports:  api.PrefixRules{{Realms: []string{"site-*"}, Prefixes: []string{"hq/prices/"}}},
		TLS:      &auth.TLSFiles{CA: "ca.crt", Certificate: "standby.crt", Key: "standby.key"},
		Failover: &Failover{Primary: "hq", Standby: "standby", Addresses: []string{"127.0.0.1:5"}, Certificate: "hq.crt", Key: "hq.key"},
	}
}

func TestOneFileConfiguresBothRoles(t *testing.T) {
	config := newStandbyConfig()
	require.NoError(t, config.validate())
	primary, standby := config.ForRealm("hq"), config.ForRealm("standby")
	require.Equal(t, []string{"hq.crt", "standby.crt"}, []string{primary.TLS.Certificate, standby.TLS.Certificate})
	require.True(t, primary.Exports.Allows("standby", "hq/private"))
	require.False(t, primary.Exports.Allows("site-01", "hq/private"))
	require.Empty(t, primary.Uplinks)
	require.Empty(t, standby.Listen.Link)
	config.Listen.Kafka = "127.0.0.1:6"
	require.Equal(t, []string{config.Listen.Kafka, ""}, []string{config.ForRealm("hq").Listen.Kafka, config.ForRealm("standby").Listen.Kafka})
	require.Equal(t, config.Failover.Addresses, standby.Uplinks[0].Addresses)
}

func TestInvalidFailoverIsRefused(t *testing.T) {
	for expected, edit := range map[string]func(*Config){
		"must differ":         func(config *Config) { config.Failover.Primary = "standby" },
		`be realm "other"`:    func(config *Config) { config.Realm = "other" },
		"needs the realm":     func(config *Config) { config.Failover.Primary = "" },
		"listen.link":         func(config *Config) { config.Listen.Link = "" },
		"failover.addresses":  func(config *Config) { config.Failover.Addresses = nil },
		"missing port":        func(config *Config) { config.Failover.Addresses = []string{"host"} },
		"certificate and key": func(config *Config) { config.Failover.Key = "" },
		"exports":             func(config *Config) { config.Exports[0].Prefixes = []string{"standby/"} },
	} {
		config := newStandbyConfig()
		edit(&config)
		require.ErrorContains(t, config.validate(), expected)
	}
}
