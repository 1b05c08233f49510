package fleet

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth/login"
	"github.com/kolvana/realmlog/internal/fleet/linkproxy"
	"github.com/kolvana/realmlog/internal/node"
)

const workerCoreCount = 2

// uplink is a link that a realm dials.
type uplink struct {
	name    string
	link    *linkproxy.Link
	realm   string
	targets []string
	// standbyTargets are the link addresses of the standby of realm.
	standbyTargets []string
	mirrors        []string
	// routes has the proxy addresses for targets and then standbyTargets by node name, or under "" if all nodes share them.
	routes map[string][]string
}

// provisioner creates the ports, proxies, configuration files and process
// definitions of realms. It starts no process. Fleet.mutex guards it.
type provisioner struct {
	options  *Options
	layout   layout
	reserver *portReserver
	// credentials never change, so reading them needs no lock.
	credentials login.Credentials
	// namedLinks has the uplinks by site, the direct links by FROM:TO and the workers' links by worker.
	namedLinks map[string]*linkproxy.Link
	allLinks   []*linkproxy.Link
}

func (p *provisioner) createLink() *linkproxy.Link {
	link := linkproxy.New()
	p.allLinks = append(p.allLinks, link)
	return link
}

// provisionRealms assigns all ports first, because realms refer to each other's link addresses.
func (p *provisioner) provisionRealms(names []string) ([]*Realm, error) {
	if p.options.HQExports == nil {
		p.options.HQExports = p.layout.HQExports
	}
	if p.options.PriorityPrefixes == nil {
		p.options.PriorityPrefixes = p.layout.PriorityPrefixes
	}
	p.layout.PriorityPrefixes = p.options.PriorityPrefixes
	p.options.ArchiveURL = cmp.Or(p.options.ArchiveURL, p.layout.ArchiveURL)
	p.layout.HQExports, p.layout.ArchiveURL = p.options.HQExports, p.options.ArchiveURL
	var realms []*Realm
	for _, name := range names {
		realm := &Realm{Name: name, certificates: p.options.CertificateDirectory, initialMemberCount: p.options.Nodes}
		realm.acceptsLinks = slices.ContainsFunc(p.options.DirectLinks, func(link DirectLink) bool { return link.To == name })
		if isDataCentre(name) {
			realm.initialMemberCount, realm.acceptsLinks = p.options.HQNodes+p.options.HQStorageNodes, true
		}
		if p.options.ProxyPeers {
			realm.peerLinks = map[NodePair]*linkproxy.Link{}
		}
		if err := p.layout.assignPorts(name, realm.initialMemberCount+p.options.SpareNodes, realm.acceptsLinks, p.options, p.reserver); err != nil {
			return nil, err
		}
		realms = append(realms, realm)
	}
	for _, realm := range realms {
		p.provisionUplinks(realm)
		if err := p.provisionNodes(realm); err != nil {
			return nil, err
		}
		if err := p.provisionWorkers(realm); err != nil {
			return nil, err
		}
	}
	return realms, p.layout.write(p.options.Directory)
}

func (p *provisioner) provisionUplinks(realm *Realm) {
	addUplink := func(linkName, remoteRealm string, mirrors []string) {
		targets := p.layout.listLinkAddresses(remoteRealm)
		if len(targets) == 0 {
			targets = p.options.ExternalHQ
		}
		link := p.createLink()
		p.namedLinks[linkName] = link
		realm.uplinks = append(realm.uplinks, &uplink{name: linkName, link: link, realm: remoteRealm, targets: targets, mirrors: mirrors, routes: map[string][]string{}})
	}
	if !isDataCentre(realm.Name) && p.options.hasHQ() {
		addUplink(realm.Name, HQ, p.options.Mirrors[realm.Name])
		realm.uplinks[0].standbyTargets = p.layout.listLinkAddresses(Standby)
	}
	for _, link := range p.options.DirectLinks {
		if link.From == realm.Name {
			addUplink(link.Name(), link.To, link.Mirrors)
		}
	}
}

func (p *provisioner) provisionNodes(realm *Realm) error {
	members := p.layout.listMembers(realm.Name)
	for index := range members {
		config, err := p.buildNodeConfig(realm, members, index)
		if err != nil {
			return err
		}
		newNode, err := p.defineNode(config, p.options.selectCoreCount(realm.Name), "--fault-injection")
		if err != nil {
			return err
		}
		if index < realm.initialMemberCount {
			realm.Nodes = append(realm.Nodes, newNode)
		} else {
			realm.SpareNodes = append(realm.SpareNodes, newNode)
		}
	}
	return nil
}

// NewStandaloneNode writes config below options.Directory and returns its node,
// not yet started, for a realm whose other members run elsewhere.
func NewStandaloneNode(options Options, config node.Config, serveFlags ...string) (*Node, error) {
	if err := createSubdirectories(options.Directory); err != nil {
		return nil, err
	}
	config.DataDirectory = filepath.Join(options.Directory, dataDirectoryName, config.Node)
	p, err := newProvisioner(&options)
	if err != nil {
		return nil, err
	}
	if err := options.CertificateDirectory.secureNode(&config); err != nil {
		return nil, err
	}
	return p.defineNode(config, cmp.Or(options.HQNodeCores, runtime.GOMAXPROCS(0)), serveFlags...)
}

// NewStandaloneWorker returns a worker, not yet started, for the realm at endpoints. Its files are below options.Directory.
func NewStandaloneWorker(options Options, realm string, endpoints []string) (*Process, error) {
	if err := createSubdirectories(options.Directory); err != nil {
		return nil, err
	}
	p, err := newProvisioner(&options)
	if err != nil {
		return nil, err
	}
	credentialFlags, err := options.CertificateDirectory.secureWorkers(realm)
	worker := p.defineWorker(realm, realm+"-worker-standalone")
	worker.arguments = slices.Concat(worker.arguments, credentialFlags, []string{"--endpoint", strings.Join(endpoints, ",")})
	return worker, err
}

func (p *provisioner) defineNode(config node.Config, coreCount int, serveFlags ...string) (*Node, error) {
	data, err := yaml.Marshal(config)
	if err != nil {
		return nil, err
	}
	member := config.Members[slices.IndexFunc(config.Members, func(member api.Member) bool { return member.Name == config.Node })]
	configPath := filepath.Join(p.options.Directory, configDirectoryName, member.Name+".yaml")
	newNode := &Node{
		Process:       p.defineProcess(config.Realm, member.Name, coreCount, append([]string{"serve", "--config", configPath}, serveFlags...)...),
		IsStorage:     member.Storage,
		HTTPAddress:   member.HTTPAddress,
		GRPCAddress:   member.GRPCAddress,
		PeerAddress:   member.PeerAddress,
		MQTTAddress:   config.Listen.MQTT,
		KafkaAddress:  config.Listen.Kafka,
		LinkAddress:   config.Listen.Link,
		DataDirectory: config.DataDirectory,
		ConfigPath:    configPath,
		httpClient:    newDirectHTTPClient(p.credentials),
		credentials:   p.credentials,
		faults:        map[string]any{},
	}
	// Later entries take precedence.
	newNode.environment = append(p.options.listMemoryEnvironment(config.Realm), newNode.environment...)
	// applyFaults fails only if the process exits, and its next start applies them.
	newNode.onRunning = func(ctx context.Context) { _ = newNode.applyFaults(ctx) }
	return newNode, os.WriteFile(configPath, data, 0o600)
}

func (p *provisioner) buildNodeConfig(realm *Realm, members []api.Member, index int) (config node.Config, err error) {
	name := members[index].Name
	// A standby is configured as headquarters.
	role := realm.Name
	if role == Standby {
		role = HQ
	}
	config = node.Config{
		Realm:          realm.Name,
		Node:           name,
		DataDirectory:  filepath.Join(p.options.Directory, dataDirectoryName, name),
		Members:        slices.Clone(members[:max(realm.initialMemberCount, index+1)]),
		RemoteAppends:  api.NewOpenRules(role),
		Builds:         node.Builds{HeartbeatInterval: p.options.HeartbeatInterval, LeaseTimeout: p.options.LeaseTimeout},
		ClockStepDelay: p.options.ClockStepDelay,
		Retention:      node.Retention{MaxBytes: p.options.RetentionBytes},
	}
	if role != HQ {
		config.CommitInterval = p.options.CommitInterval
	}
	if role == HQ && p.options.ArchiveURL != "" {
		config.Archive = node.Archive{URL: p.options.ArchiveURL, Interval: time.Second}
	}
	if role != HQ && p.options.hasHQ() {
		config.Builds.TrustedRealms = []string{HQ}
	}
	if realm.acceptsLinks {
		config.Listen.Link = p.layout.listLinkAddresses(realm.Name)[index]
		config.Exports = p.options.ListExports(role)
	}
	if role == HQ {
		config.Priority = p.options.listPriorityRules()
	}
	if p.options.MQTT {
		config.Listen.MQTT = formatLoopbackAddress(p.layout.Ports[realm.Name][index].MQTT)
	}
	if p.options.Kafka {
		config.Listen.Kafka = formatLoopbackAddress(p.layout.Ports[realm.Name][index].Kafka)
	}
	if realm.acceptsLinks || len(realm.uplinks) > 1 {
		config.Relays = NewOpenRelays()
	}
	if config.Uplinks, err = p.routeUplinks(realm, name); err != nil {
		return config, err
	}
	if config.PeerRoutes, err = p.routePeers(realm, name, members); err != nil {
		return config, err
	}
	if err := p.options.CertificateDirectory.secureNode(&config); err != nil {
		return config, err
	}
	if role == HQ && config.TLS != nil && p.options.Enrollment != nil {
		config.Enrollment = new(*p.options.Enrollment)
		config.Enrollment.Addresses = p.layout.listLinkAddresses(realm.Name)
	}
	if role == HQ && p.options.HasStandby {
		if err := p.configureFailover(realm, &config); err != nil {
			return config, err
		}
	}
	if p.options.ConfigureNode != nil {
		p.options.ConfigureNode(&config)
	}
	return config, nil
}

// NewOpenRelays returns relay rules that let every connected realm read and append to every other.
func NewOpenRelays() []node.Relay {
	return []node.Relay{{Realms: []string{"*"}, Read: []string{"*"}, Append: []string{"*"}}}
}

func (p *provisioner) routeUplinks(realm *Realm, nodeName string) (uplinks []node.Uplink, err error) {
	if !p.options.ProxyPeers {
		nodeName = ""
	}
	for _, uplink := range realm.uplinks {
		if uplink.routes[nodeName] == nil {
			if uplink.routes[nodeName], err = addRoutes(uplink.link, nodeName, slices.Concat(uplink.targets, uplink.standbyTargets)); err != nil {
				return nil, err
			}
		}
		routes, targetCount := uplink.routes[nodeName], len(uplink.targets)
		uplinks = append(uplinks, node.Uplink{
			Realm: uplink.realm, Addresses: slices.Clone(routes[:targetCount]), StandbyAddresses: slices.Clone(routes[targetCount:]), Mirrors: slices.Clone(uplink.mirrors),
		})
	}
	return uplinks, nil
}

func (p *provisioner) routePeers(realm *Realm, nodeName string, members []api.Member) (routes map[string]string, err error) {
	routes = map[string]string{}
	for _, peer := range members {
		if !p.options.ProxyPeers || peer.Name == nodeName {
			continue
		}
		link := p.createLink()
		realm.peerLinks[NodePair{nodeName, peer.Name}] = link
		if routes[peer.Name], err = link.AddRoute(nodeName, peer.PeerAddress); err != nil {
			return nil, err
		}
	}
	return routes, nil
}

func addRoutes(link *linkproxy.Link, nodeName string, targets []string) (addresses []string, err error) {
	addresses = make([]string, len(targets))
	for index, target := range targets {
		if addresses[index], err = link.AddRoute(nodeName, target); err != nil {
			return nil, err
		}
	}
	return addresses, nil
}

func (p *provisioner) provisionWorkers(realm *Realm) (err error) {
	if isDataCentre(realm.Name) && p.options.OmitsHQWorkers {
		return nil
	}
	credentialFlags, err := p.options.CertificateDirectory.secureWorkers(realm.Name)
	if err != nil {
		return err
	}
	for index := range p.options.Workers {
		name := fmt.Sprintf("%s-worker-%d", realm.Name, index+1)
		worker := &Worker{Process: p.defineWorker(realm.Name, name)}
		endpoints := realm.Endpoints()
		if p.options.ProxyPeers {
			worker.Link = p.createLink()
			p.namedLinks[name] = worker.Link
			// Discovery would return the nodes' own addresses, which bypass the link.
			worker.environment = append(worker.environment, "REALMLOG_NO_DISCOVERY=1")
			if endpoints, err = addRoutes(worker.Link, name, endpoints); err != nil {
				return err
			}
		}
		worker.arguments = slices.Concat(worker.arguments, credentialFlags, []string{"--endpoint", strings.Join(endpoints, ",")})
		realm.Workers = append(realm.Workers, worker)
	}
	return nil
}

// defineWorker returns a worker without credentials and endpoints.
func (p *provisioner) defineWorker(realm, name string) *Process {
	return p.defineProcess(realm, name, workerCoreCount, "worker", "--name", name,
		"--slots", strconv.Itoa(cmp.Or(p.options.WorkerSlots, DefaultWorkerSlots)),
		"--work-dir", filepath.Join(cmp.Or(p.options.WorkerDirectory, p.options.Directory), workDirectoryName, name))
}

// ListInheritedEnvironment returns the environment without the REALMLOG_ variables, which may refer to another fleet.
func ListInheritedEnvironment() []string {
	return slices.DeleteFunc(os.Environ(), func(entry string) bool { return strings.HasPrefix(entry, "REALMLOG_") })
}

func (p *provisioner) defineProcess(realm, name string, coreCount int, arguments ...string) *Process {
	return &Process{
		Name:        name,
		Realm:       realm,
		LogPath:     filepath.Join(p.options.Directory, logDirectoryName, name+".log"),
		executable:  p.options.Executable,
		arguments:   arguments,
		environment: slices.Concat(ListInheritedEnvironment(), []string{"GOMAXPROCS=" + strconv.Itoa(coreCount)}, p.options.Environment),
	}
}
