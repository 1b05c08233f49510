// Package enrollment lets headquarters issue and renew the certificates of the sites' machines.
//
// Invariants:
//  1. A machine gets a first certificate only through a committed change of its site's record, which uses up
//     one place of an unexpired invitation to that realm. A repeated request with the same key uses no further one.
//  2. A renewed certificate has the key, subject, hosts, grants and issue time of a valid one. So a renewal grants
//     nothing new, needs no stored state, and is covered by every revocation of its name.
//  3. No private key leaves the machine that has created it.
//  4. No name is given to two machines, even if a restore or promotion has lost the record of the first.
//  5. No invitation outlasts a restore or promotion that may have lost its use or its cancellation.
//  6. What the intermediate of a revoked node has signed is renewed, and links with headquarters, only for a recorded key.
package enrollment

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth"
	"github.com/kolvana/realmlog/internal/enrollment/enrollmentpb"
)

// Defaults of Settings.
const (
	DefaultValidity      = 2 * 365 * 24 * time.Hour
	DefaultCheckInterval = time.Hour
)

// renewalDivisor is the share of its validity after which a certificate is renewed: a month of the default.
const renewalDivisor = 24

// Settings is the key `enrollment` of a node's configuration.
type Settings struct {
	// Addresses are the link addresses of this realm's nodes, as the sites dial them.
	Addresses []string `yaml:"addresses"`
	// Validity is that of the machines' certificates. CheckInterval is the time between two of their requests.
	Validity      time.Duration `yaml:"validity,omitempty"`
	CheckInterval time.Duration `yaml:"check_interval,omitempty"`
	// Site has keys for the configuration of every enrolled node. In its texts, {site} is the node's realm.
	Site map[string]any `yaml:"site,omitempty"`
}

// Validate checks all fields except Site.
func (s Settings) Validate() error {
	if len(s.Addresses) == 0 {
		return errors.New("addresses must list the link addresses that the sites dial")
	}
	validity, interval := s.resolveValidity(), s.resolveCheckInterval()
	if interval < time.Second || validity < renewalDivisor*interval {
		return fmt.Errorf("check_interval %v must be at least 1s, and validity %v at least %d times that", interval, validity, renewalDivisor)
	}
	return validateAddresses(s.Addresses)
}

func (s Settings) resolveValidity() time.Duration { return cmp.Or(s.Validity, DefaultValidity) }

func (s Settings) resolveCheckInterval() time.Duration {
	return cmp.Or(s.CheckInterval, DefaultCheckInterval)
}

func validateAddresses(addresses []string) error {
	for _, address := range addresses {
		if host, port, err := net.SplitHostPort(address); err != nil || host == "" || port == "" || net.ParseIP(host).IsUnspecified() {
			return fmt.Errorf("address %.255q must be a HOST:PORT that other machines can dial", address)
		}
	}
	return nil
}

// Log is the log of the local realm.
type Log interface {
	api.LatestReader
	ReadStream(ctx context.Context, request api.ReadStreamRequest) (api.StreamPage, error)
	// Commit is api.Store.Append for system streams.
	Commit(ctx context.Context, appends ...api.StreamAppend) error
}

// Config has the dependencies of a Service.
type Config struct {
	Realm, Node string
	// ExcludedRealms are Realm and the names of its failover pair. They are never sites.
	ExcludedRealms []string
	Settings       Settings
	// MachineSettings is sent to each machine.
	MachineSettings *enrollmentpb.Settings
	// Directory keeps the node's intermediate CA.
	Directory string
	Log       Log
	Authority *auth.Authority
	// Now is the realm clock, by which invitations expire.
	Now func() time.Time
	// ListMembers returns the nodes of the local realm.
	ListMembers func() []api.Member
	// IsMirrored reports whether the local realm has a mirror of realm.
	IsMirrored func(realm string) bool
	// ListHistories returns the histories of the local realm's log, oldest first.
	ListHistories func() ([]api.HistoryID, error)
	// FindLossPosition returns the position after which the latest restore or unplanned promotion may have lost events, or 0.
	FindLossPosition func() (api.Position, error)
	// ReadCommitTime returns the time of the event at a position of the local realm's log.
	ReadCommitTime func(api.Position) (time.Time, error)
	// LoadRevocations returns once Authority enforces the revocations in the log, which a restored node has nowhere else.
	LoadRevocations func(context.Context) error
	// Revoke revokes the certificates of a replaced machine throughout the fleet.
	Revoke func(ctx context.Context, realm, name string) error
}

// Service implements api.Enrollment without authorization, and answers the machines' requests.
type Service struct {
	config Config
	issuer issuerHolder
}

// New returns a Service. It issues nothing until it has an intermediate CA.
func New(config Config) *Service { return &Service{config: config} }

// DescribeForMachines returns Config.MachineSettings for the settings of the realm headquarters.
func (s Settings) DescribeForMachines(headquarters string, standbyAddresses []string) (*enrollmentpb.Settings, error) {
	template, err := yaml.Marshal(s.Site)
	return &enrollmentpb.Settings{
		Headquarters: headquarters, Addresses: s.Addresses, StandbyAddresses: standbyAddresses,
		NodeTemplate: string(template), CheckIntervalMs: s.resolveCheckInterval().Milliseconds(),
	}, err
}

// ListAddresses returns the link addresses of headquarters and of its standby.
func ListAddresses(settings *enrollmentpb.Settings) []string {
	return slices.Concat(settings.GetAddresses(), settings.GetStandbyAddresses())
}
