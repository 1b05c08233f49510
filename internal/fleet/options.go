package fleet

import (
	"cmp"
	"fmt"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/memory"
	"github.com/kolvana/realmlog/internal/enrollment"
	"github.com/kolvana/realmlog/internal/node"
	"github.com/kolvana/realmlog/internal/priority"
)

// HQ is the name of the headquarters realm.
const HQ = "hq"

// Limits of a fleet.
const (
	MaxSiteCount        = 999
	MaxRealmNodeCount   = 9
	MaxStorageNodeCount = 20
	MaxWorkerCount      = 1000
	DefaultWorkerSlots  = 10
)

// Shape is the size of a fleet.
type Shape struct {
	// Sites is the count of site realms, and Nodes the count of nodes that each is bootstrapped with.
	Sites int `json:"sites"`
	Nodes int `json:"nodes"`
	// HQNodes is 0 for a fleet without headquarters.
	HQNodes int `json:"hq_nodes"`
	// HQStorageNodes is the count of further nodes of headquarters that do not vote.
	HQStorageNodes int `json:"hq_storage_nodes,omitempty"`
	// HasStandby adds the realm Standby, of the size of headquarters.
	HasStandby bool `json:"standby,omitempty"`
	// Workers is the count of workers per realm.
	Workers int `json:"workers"`
}

// Options describes a fleet.
type Options struct {
	Shape
	// Executable is the path of the realmlog binary.
	Executable string
	// Directory holds the fleet's layout, configurations, logs and data. An existing fleet resumes.
	Directory string
	// WorkerSlots, HeartbeatInterval and LeaseTimeout select their defaults if 0.
	WorkerSlots       int
	HeartbeatInterval time.Duration
	LeaseTimeout      time.Duration
	// CommitInterval is the commit_interval of the nodes of sites.
	CommitInterval time.Duration
	// ClockStepDelay is the nodes' clock_step_delay.
	ClockStepDelay time.Duration
	// ArchiveURL is the archive of headquarters, and RetentionBytes the budget of every node.
	ArchiveURL     string
	RetentionBytes int64
	// OmitsHQWorkers applies Shape.Workers to the sites only.
	OmitsHQWorkers bool
	// ProxyPeers gives each node and worker proxies of its own, so that it can
	// be separated from its peers, its realm or the uplink.
	ProxyPeers bool
	// SpareNodes is the count of further nodes per realm that are configured
	// but not started, for membership changes.
	SpareNodes int
	// Mirrors lists, by site, the other sites that it mirrors through headquarters.
	Mirrors     map[string][]string
	DirectLinks []DirectLink
	// WorkerDirectory has the files of the workers' runs. It is Directory if empty.
	WorkerDirectory string
	// HQExports are the stream prefixes that every site receives. Nil selects those of a resumed fleet, or else all of headquarters.
	HQExports []string
	// PriorityPrefixes are those of the priority streams of every site. Nil selects those of a resumed fleet.
	PriorityPrefixes []string
	// NodeCores and HQNodeCores are the GOMAXPROCS of site and headquarters
	// nodes; 0 derives it from the size of the fleet.
	NodeCores, HQNodeCores int
	// SharesMemory gives each site node an equal share of half of the host's memory as its GOMEMLIMIT, unless that is set.
	SharesMemory bool
	// Environment has additional NAME=VALUE entries for all processes.
	Environment []string
	// MQTT and Kafka give each node a listener for the protocol.
	MQTT, Kafka bool
	// TLS enables TLS and authentication, with a certificate authority below Directory.
	TLS bool
	// CertificateDirectory enables them with a prepared directory, which fleets on several machines can share.
	CertificateDirectory CertificateDirectory
	// Enrollment, if set, lets machines join a fleet with TLS, once headquarters has intermediate CAs. The fleet sets its Addresses.
	Enrollment *enrollment.Settings
	// ConfigureNode, if set, edits each node's configuration before it is written.
	ConfigureNode func(config *node.Config)
	// ExternalHQ are the link addresses of a headquarters outside the fleet. It requires HQNodes to be 0.
	ExternalHQ []string
	// SiteNumberOffset is added to the numbers in site names, for fleets that share an ExternalHQ.
	SiteNumberOffset int
}

// DirectLink is a link between two sites that does not pass through headquarters.
type DirectLink struct {
	// From dials To, and each mirrors the other.
	From, To string
	// Mirrors are further realms that From mirrors through To.
	Mirrors []string
}

// Name returns the name of the link in the control API.
func (d DirectLink) Name() string { return d.From + ":" + d.To }

// FormatSiteName returns the name of the site with the given number, from 1.
func FormatSiteName(siteNumber int) string { return fmt.Sprintf("site-%02d", siteNumber) }

// FormatNodeName returns the name of the node of realm with the given number, from 1.
func FormatNodeName(realm string, nodeNumber int) string {
	return fmt.Sprintf("%s-%d", realm, nodeNumber)
}

// NewMember returns, without addresses, the member of realm with the given index: first the voters, then the storage nodes, then spare voters.
func NewMember(realm string, index, voterCount, storageCount int) api.Member {
	switch {
	case index < voterCount:
		return api.Member{Name: FormatNodeName(realm, index+1)}
	case index < voterCount+storageCount:
		return api.Member{Name: FormatNodeName(realm+"-storage", index-voterCount+1), Storage: true}
	}
	return api.Member{Name: FormatNodeName(realm, index-storageCount+1)}
}

var realmPrefixPattern = regexp.MustCompile(`^(` + HQ + `|` + Standby + `|site-\d+)-`)

// ExtractRealmName returns the realm in the name of a fleet's node or worker, or "" for another name.
func ExtractRealmName(processName string) string {
	return strings.TrimSuffix(realmPrefixPattern.FindString(processName), "-")
}

func (o *Options) listSiteNames() (names []string) {
	for index := range o.Sites {
		names = append(names, FormatSiteName(o.SiteNumberOffset+index+1))
	}
	return names
}

func (o *Options) hasHQ() bool { return o.HQNodes > 0 || len(o.ExternalHQ) > 0 }

// ListExports returns the exports of a realm that accepts links.
func (o *Options) ListExports(realm string) api.PrefixRules {
	switch {
	case realm != HQ || o.HQExports == nil:
		return api.NewOpenRules(realm)
	case len(o.HQExports) == 0:
		return nil
	}
	return api.PrefixRules{{Realms: []string{"*"}, Prefixes: o.HQExports}}
}

// listPriorityRules returns the priority rules of headquarters.
func (o *Options) listPriorityRules() priority.Rules {
	if len(o.PriorityPrefixes) == 0 {
		return nil
	}
	return priority.Rules{{Realms: []string{"*"}, Prefixes: o.PriorityPrefixes}}
}

func (o *Options) countDataCentres() int {
	if o.HasStandby {
		return 2
	}
	return 1
}

func (o *Options) countNodes() int {
	return o.Sites*o.Nodes + o.countDataCentres()*(o.HQNodes+o.HQStorageNodes)
}

// Above maxNodesPerCore, the CPU time of waking a second thread matters more than the latency that it saves.
const maxNodesPerCore = 16

// selectCoreCount returns the GOMAXPROCS of a node of realm. With the Go
// default, each of many processes would keep threads and caches for every core.
func (o *Options) selectCoreCount(realm string) int {
	hostCores := runtime.GOMAXPROCS(0)
	share := min(max(2*hostCores/o.countNodes(), 2), 8)
	if isDataCentre(realm) {
		return cmp.Or(o.HQNodeCores, max(share, min(hostCores/4, 8)))
	}
	if o.countNodes() > maxNodesPerCore*hostCores {
		share = 1
	}
	return cmp.Or(o.NodeCores, share)
}

// listMemoryEnvironment returns the NAME=VALUE entries that limit the memory of a node of realm.
func (o *Options) listMemoryEnvironment(realm string) []string {
	hostHeapBytes, err := readHostHeapBytes()
	if !o.SharesMemory || isDataCentre(realm) || err != nil {
		return nil
	}
	return []string{fmt.Sprint("GOMEMLIMIT=", max(hostHeapBytes/uint64(max(o.countNodes(), 1)), memory.MinHeapBytes))}
}

var readHostHeapBytes = sync.OnceValues(memory.ReadAvailableHeapBytes)

func (o *Options) validate() error {
	for _, field := range []struct {
		name                    string
		value, minimum, maximum int
	}{
		{"sites", o.Sites, 0, MaxSiteCount},
		{"nodes", o.Nodes, min(o.Sites, 1), MaxRealmNodeCount},
		{"hq-nodes", o.HQNodes, 1 - min(o.Sites, 1), MaxRealmNodeCount},
		{"hq-storage-nodes", o.HQStorageNodes, 0, min(o.HQNodes, 1) * MaxStorageNodeCount},
		{"spare-nodes", o.SpareNodes, 0, MaxRealmNodeCount},
		{"workers", o.Workers, 0, MaxWorkerCount},
		{"worker-slots", o.WorkerSlots, 0, 10_000},
	} {
		if field.value < field.minimum || field.value > field.maximum {
			return api.Errorf(api.CodeInvalidArgument, "%s %d must be between %d and %d", field.name, field.value, field.minimum, field.maximum)
		}
	}
	if o.HeartbeatInterval < 0 || o.LeaseTimeout != 0 && o.LeaseTimeout <= o.HeartbeatInterval {
		return api.Errorf(api.CodeInvalidArgument, "heartbeat-interval %v must be positive and shorter than lease-timeout %v", o.HeartbeatInterval, o.LeaseTimeout)
	}
	if err := o.listPriorityRules().Validate(); err != nil {
		return api.Errorf(api.CodeInvalidArgument, "priority-prefixes: %v", err)
	}
	if err := o.ListExports(HQ).Validate(HQ); err != nil {
		return api.Errorf(api.CodeInvalidArgument, "hq-exports: %v", err)
	}
	if err := node.ValidateStorage(node.Archive{URL: o.ArchiveURL}, node.Retention{MaxBytes: o.RetentionBytes}); err != nil {
		return api.Errorf(api.CodeInvalidArgument, "archive or retention-bytes: %v", err)
	}
	if err := o.validateTopology(); err != nil {
		return err
	}
	return o.checkOpenFileLimit()
}

func (o *Options) validateTopology() error {
	if o.HasStandby && o.HQNodes == 0 {
		return api.Errorf(api.CodeInvalidArgument, "a standby needs headquarters, but hq-nodes is 0")
	}
	var linkNames []string
	sites := o.listSiteNames()
	isSitePair := func(first, second string) bool {
		return first != second && slices.Contains(sites, first) && slices.Contains(sites, second)
	}
	for site, origins := range o.Mirrors {
		for _, origin := range origins {
			if !isSitePair(site, origin) || !o.hasHQ() {
				return api.Errorf(api.CodeInvalidArgument, "mirror %s:%s must name two of the %d sites of a fleet with headquarters", site, origin, o.Sites)
			}
		}
	}
	for _, link := range o.DirectLinks {
		if !isSitePair(link.From, link.To) || slices.Contains(linkNames, link.Name()) {
			return api.Errorf(api.CodeInvalidArgument, "direct link %s must name two of the %d sites and appear once", link.Name(), o.Sites)
		}
		linkNames = append(linkNames, link.Name())
	}
	return nil
}

// countOpenFiles estimates the port reservations, process handles and proxy sockets of the fleet.
func (o *Options) countOpenFiles() int {
	filesPerNode, filesPerWorker, routesPerAddress := 12, 1, 1
	if o.ProxyPeers {
		realmSize := max(o.Nodes, o.HQNodes+o.HQStorageNodes)
		filesPerNode += 6 * realmSize
		filesPerWorker += 3 * realmSize
		routesPerAddress = o.Nodes + o.SpareNodes
	}
	// The proxy of an uplink listens once for each address of the other realm.
	hqAddressCount := o.countDataCentres() * max(o.HQNodes+o.HQStorageNodes+o.SpareNodes, len(o.ExternalHQ))
	listenerCount := routesPerAddress * (o.Sites*hqAddressCount + len(o.DirectLinks)*(o.Nodes+o.SpareNodes))
	return o.countNodes()*filesPerNode + (o.Sites+1)*o.Workers*filesPerWorker + listenerCount
}

// checkOpenFileLimit refuses a fleet whose open files exceed the limit of the process.
func (o *Options) checkOpenFileLimit() error {
	required := o.countOpenFiles()
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return err
	}
	if uint64(required) > limit.Cur {
		return api.Errorf(api.CodeInvalidArgument, "a fleet of %d nodes needs about %d open files, but the limit is %d; raise it with ulimit -n or start fewer sites", o.countNodes(), required, limit.Cur)
	}
	return nil
}
