// Package node configures one node and connects its components.
package node

import (
	"time"

	"github.com/kolvana/realmlog/api"
)

// Config is the content of a node's YAML configuration file.
type Config struct {
	Realm         string `yaml:"realm"`
	Node          string `yaml:"node"`
	DataDirectory string `yaml:"data_dir"`
	// Members lists the nodes of the realm, including this one. It is the
	// membership that `realmlog init` founds, and how an empty node finds its peers.
	Members []api.Member `yaml:"members"`
	Listen  Listen       `yaml:"listen,omitempty"`
	// PeerRoutes replaces, by node name, the address that this node dials for a peer.
	PeerRoutes map[string]string `yaml:"peer_routes,omitempty"`
	// Uplinks are the realms that this realm dials and mirrors.
	Uplinks []Uplink `yaml:"uplinks,omitempty"`
	// Relays allows connected realms to read and append to third realms through this one.
	Relays []Relay `yaml:"relays,omitempty"`
	Builds Builds  `yaml:"builds,omitempty"`
}

// Listen has the addresses to bind. HTTP, GRPC and Peer default to the node's entry in Members.
type Listen struct {
	HTTP string `yaml:"http,omitempty"`
	GRPC string `yaml:"grpc,omitempty"`
	Peer string `yaml:"peer,omitempty"`
	// Link accepts the uplinks of other realms, which are then mirrored. A site leaves it empty.
	Link string `yaml:"link,omitempty"`
}

// Uplink is a realm to dial.
type Uplink struct {
	Realm string `yaml:"realm"`
	// Addresses are the link addresses of the nodes of Realm.
	Addresses []string `yaml:"addresses"`
	// Mirrors are further realms to mirror through Realm.
	Mirrors []string `yaml:"mirrors,omitempty"`
	// UploadMbitPerSecond and DownloadMbitPerSecond cap log transfer; 0 is no cap.
	UploadMbitPerSecond   float64 `yaml:"upload_mbit_s,omitempty"`
	DownloadMbitPerSecond float64 `yaml:"download_mbit_s,omitempty"`
}

// Relay grants connected realms access to third realms. Every value is a path.Match pattern of realm names.
type Relay struct {
	// Realms are the connected realms that the rule applies to.
	Realms []string `yaml:"realms"`
	// Read are the origins that they may mirror from this realm.
	Read []string `yaml:"read,omitempty"`
	// Append are the owners to which this realm forwards their appends.
	Append []string `yaml:"append,omitempty"`
}

// Builds configures the embedded scheduler. A zero duration selects the default.
type Builds struct {
	HeartbeatInterval time.Duration `yaml:"heartbeat_interval,omitempty"`
	LeaseTimeout      time.Duration `yaml:"lease_timeout,omitempty"`
	// TrustedRealms are the other realms whose job definitions this realm runs.
	TrustedRealms []string `yaml:"trusted_realms,omitempty"`
}
