// Package node configures one node and connects its components.
package node

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth"
	"github.com/kolvana/realmlog/internal/auth/certs"
	"github.com/kolvana/realmlog/internal/base/yamlfile"
	"github.com/kolvana/realmlog/internal/enrollment"
	"github.com/kolvana/realmlog/internal/priority"
	"github.com/kolvana/realmlog/internal/server/access"
	"github.com/kolvana/realmlog/internal/server/kafkaapi"
	"github.com/kolvana/realmlog/internal/server/mqttapi"
	"github.com/kolvana/realmlog/internal/shipping"
	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/transport"
)

// maxCommitInterval stays far below the timeouts of consensus.
const maxCommitInterval = 20 * time.Millisecond

// Config is the content of a node's YAML configuration file.
type Config struct {
	Realm         string `yaml:"realm"`
	Node          string `yaml:"node"`
	DataDirectory string `yaml:"data_dir"`
	// Members lists the nodes of the realm, including this one. It is the
	// membership that `realmlog init` bootstraps, and how an empty node finds its peers.
	Members []api.Member `yaml:"members"`
	Listen  Listen       `yaml:"listen,omitempty"`
	// PeerRoutes replaces, by node name, the address that this node dials for a peer.
	PeerRoutes map[string]string `yaml:"peer_routes,omitempty"`
	// Uplinks are the realms that this realm dials and mirrors.
	Uplinks []Uplink `yaml:"uplinks,omitempty"`
	// Failover pairs the realm with another data centre. The other fields then describe the primary; see ForRealm.
	Failover *Failover `yaml:"failover,omitempty"`
	// Enrollment lets machines join sites through Listen.Link. It requires TLS.
	Enrollment *enrollment.Settings `yaml:"enrollment,omitempty"`
	// Relays allows connected realms to read and append to third realms through this one.
	Relays []Relay `yaml:"relays,omitempty"`
	// RemoteAppends allows other realms to append to streams of this one. The default is none with TLS, and all without.
	RemoteAppends api.PrefixRules `yaml:"remote_appends,omitempty"`
	// Exports are the streams that the realms that dial this one receive, besides what their builds need. The default is none.
	Exports   api.PrefixRules `yaml:"exports,omitempty"`
	Builds    Builds          `yaml:"builds,omitempty"`
	Archive   Archive         `yaml:"archive,omitempty"`
	Retention Retention       `yaml:"retention,omitempty"`
	// Kafka configures the port Listen.Kafka.
	Kafka kafkaapi.Settings `yaml:"kafka,omitempty"`
	// MQTT has the rules of the port Listen.MQTT.
	MQTT mqttapi.Settings `yaml:"mqtt,omitempty"`
	// Priority selects the streams of the realms that dial this one which it receives ahead of a backlog.
	Priority priority.Rules `yaml:"priority,omitempty"`
	// CommitInterval is core.Config.CommitInterval.
	CommitInterval time.Duration `yaml:"commit_interval,omitempty"`
	// ClockStepDelay is how long a step of the system clocks must last if no linked realm confirms it. 0 selects the default.
	ClockStepDelay time.Duration `yaml:"clock_step_delay,omitempty"`
	// MinPlacedEvents is the length from which a mirror is kept on three nodes instead of all. 0 selects the default.
	MinPlacedEvents api.Position `yaml:"min_placed_events,omitempty"`
	// TLS enables TLS and authentication on every port.
	TLS *auth.TLSFiles `yaml:"tls,omitempty"`
	// ManagedBy is the realm whose revocations, users and link settings apply. See resolveAuthority for the default.
	ManagedBy string `yaml:"managed_by,omitempty"`
	// UsersFile lists the clients and their grants. It requires TLS. Without it, only the realm's node certificates authenticate.
	UsersFile string `yaml:"users_file,omitempty"`
	// Supervisor is nil unless the node is enrolled.
	Supervisor Supervisor `yaml:"-"`
}

// Listen has the addresses to bind. HTTP, GRPC and Peer default to the node's entry in Members.
type Listen struct {
	HTTP string `yaml:"http,omitempty"`
	GRPC string `yaml:"grpc,omitempty"`
	Peer string `yaml:"peer,omitempty"`
	// Link accepts the uplinks of other realms, which are then mirrored. A site leaves it empty.
	Link string `yaml:"link,omitempty"`
	// MQTT and Kafka serve the clients of those protocols. They are off if empty.
	MQTT  string `yaml:"mqtt,omitempty"`
	Kafka string `yaml:"kafka,omitempty"`
}

// Uplink is a realm to dial.
type Uplink = shipping.Uplink

// Relay grants connected realms access to third realms.
type Relay = shipping.Relay

// Builds configures the embedded scheduler. A zero duration selects the default.
type Builds struct {
	HeartbeatInterval time.Duration `yaml:"heartbeat_interval,omitempty"`
	LeaseTimeout      time.Duration `yaml:"lease_timeout,omitempty"`
	// TrustedRealms are the other realms whose job definitions this realm runs.
	TrustedRealms []string `yaml:"trusted_realms,omitempty"`
}

// LoadConfig reads and validates the file at path. Paths in it are relative to its directory.
func LoadConfig(path string) (config Config, err error) {
	if err := yamlfile.Read(path, &config); err != nil {
		return Config{}, err
	}
	if err := config.validate(); err != nil {
		return Config{}, fmt.Errorf("%s: %w", path, err)
	}
	config.resolvePaths(filepath.Dir(path))
	return config, nil
}

func (c *Config) resolvePaths(directory string) {
	paths := []*string{&c.DataDirectory, &c.UsersFile}
	if c.TLS != nil {
		paths = append(paths, &c.TLS.CA, &c.TLS.Certificate, &c.TLS.Key, &c.TLS.Revocations)
	}
	if c.Failover != nil {
		paths = append(paths, &c.Failover.Certificate, &c.Failover.Key)
	}
	for _, path := range paths {
		if *path != "" && !filepath.IsAbs(*path) {
			*path = filepath.Join(directory, *path)
		}
	}
}

// LocalMember returns this node's entry in Members, or the zero Member.
func (c Config) LocalMember() api.Member {
	if index := slices.IndexFunc(c.Members, func(member api.Member) bool { return member.Name == c.Node }); index >= 0 {
		return c.Members[index]
	}
	return api.Member{}
}

func (c Config) identity() transport.Identity {
	return transport.Identity{Realm: c.Realm, Node: c.Node}
}

// resolveListen returns Listen with its defaults.
func (c Config) resolveListen() Listen {
	member := c.LocalMember()
	listen := c.Listen
	listen.HTTP = cmp.Or(listen.HTTP, member.HTTPAddress)
	listen.GRPC = cmp.Or(listen.GRPC, member.GRPCAddress)
	listen.Peer = cmp.Or(listen.Peer, member.PeerAddress)
	return listen
}

func (c Config) resolveRemoteAppends() access.RemoteAppendRules {
	if c.RemoteAppends == nil && c.TLS == nil {
		return access.RemoteAppendRules(api.NewOpenRules(c.Realm))
	}
	return access.RemoteAppendRules(c.RemoteAppends)
}

func (c Config) buildPolicy() plan.Policy {
	return plan.Policy{Realm: c.Realm, Uplinks: c.Uplinks, Relays: c.Relays, Exports: c.Exports}
}

func (c Config) validate() error {
	if c.Failover != nil {
		return c.validateFailover()
	}
	return c.validateRole()
}

// validateRole validates a result of ForRealm.
func (c Config) validateRole() error {
	if err := api.ValidateRealm(c.Realm); err != nil {
		return err
	}
	if err := api.ValidateRealm(c.resolveAuthority()); err != nil && c.ManagedBy != "" {
		return fmt.Errorf("managed_by: %w", err)
	}
	if c.DataDirectory == "" {
		return errors.New("data_dir is required")
	}
	if c.CommitInterval < 0 || c.CommitInterval > maxCommitInterval {
		return fmt.Errorf("commit_interval %s must be between 0s and %s", c.CommitInterval, maxCommitInterval)
	}
	if c.ClockStepDelay < 0 {
		return fmt.Errorf("clock_step_delay %s is negative", c.ClockStepDelay)
	}
	if c.TLS == nil && c.UsersFile != "" {
		return errors.New("users_file requires tls, because tokens and passwords must not be sent in clear text")
	}
	if c.TLS != nil && (c.TLS.CA == "" || c.TLS.Certificate == "" || c.TLS.Key == "") {
		return errors.New("tls needs ca, certificate and key")
	}
	if err := api.ValidateRealmPatterns(c.Builds.TrustedRealms); err != nil {
		return fmt.Errorf("trusted_realms: %w", err)
	}
	if err := c.Kafka.Validate(); err != nil {
		return err
	}
	if err := c.MQTT.Validate(c.Realm); err != nil {
		return err
	}
	if err := c.RemoteAppends.Validate(c.Realm); err != nil {
		return fmt.Errorf("remote_appends: %w", err)
	}
	if err := c.Priority.Validate(); err != nil {
		return fmt.Errorf("priority: %w", err)
	}
	policy := c.buildPolicy()
	return cmp.Or(c.validateMembers(), policy.Validate(), ValidateStorage(c.Archive, c.Retention), c.validateEnrollment())
}

func (c Config) validateMembers() error {
	seen := map[string]bool{}
	for _, member := range c.Members {
		if err := certs.ValidateName(member.Name); err != nil {
			return fmt.Errorf("members: %w", err)
		}
		addresses := []string{member.PeerAddress, member.GRPCAddress, member.HTTPAddress}
		for _, address := range addresses {
			if _, _, err := net.SplitHostPort(address); err != nil {
				return fmt.Errorf("member %q needs peer_address, grpc_address and http_address as HOST:PORT, but has %q", member.Name, address)
			}
		}
		for _, value := range append(addresses, member.Name) {
			if seen[value] {
				return fmt.Errorf("%q appears twice in members", value)
			}
			seen[value] = true
		}
	}
	if len(c.Members) > 0 && !slices.ContainsFunc(c.Members, func(member api.Member) bool { return !member.Storage }) {
		return fmt.Errorf("all %d members have storage: true, but a realm needs a voter", len(c.Members))
	}
	if c.LocalMember().Name == "" {
		return fmt.Errorf("node %q is not in members", c.Node)
	}
	return nil
}
