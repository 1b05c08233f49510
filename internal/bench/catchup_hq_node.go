package bench

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/node"
)

// Offsets of a node's ports from its first one.
const (
	grpcPortOffset = iota
	httpPortOffset
	peerPortOffset
	linkPortOffset
	portsPerNode
)

// HQLayout places the nodes of headquarters on machines. The node with index i
// runs on Hosts[i] and has the four ports from BasePort+4i, so hosts may repeat.
type HQLayout struct {
	Hosts    []string
	BasePort int
}

func (l HQLayout) formatAddress(host string, nodeIndex, portOffset int) string {
	return net.JoinHostPort(host, strconv.Itoa(l.BasePort+portsPerNode*nodeIndex+portOffset))
}

func (l HQLayout) listAddresses(portOffset int) (addresses []string) {
	for index, host := range l.Hosts {
		addresses = append(addresses, l.formatAddress(host, index, portOffset))
	}
	return addresses
}

// ListEndpoints returns the gRPC addresses of the nodes.
func (l HQLayout) ListEndpoints() []string { return l.listAddresses(grpcPortOffset) }

// ListLinkAddresses returns the addresses that uplinks dial.
func (l HQLayout) ListLinkAddresses() []string { return l.listAddresses(linkPortOffset) }

// HQNodeOptions configures ServeHQNode.
type HQNodeOptions struct {
	// CatchupOptions supplies the directory, the cores, and the faults with their timing.
	CatchupOptions
	Layout HQLayout
	// NodeNumber selects this machine's entry of Layout.Hosts, from 1.
	NodeNumber int
	// Insecure listens on all interfaces without TLS. Otherwise the host must be a loopback address, or TLS must be set.
	Insecure bool
}

func (o HQNodeOptions) validate() error {
	if len(o.Layout.Hosts) == 0 {
		return errors.New("pass --hq-hosts, the machines of headquarters")
	}
	return errors.Join(
		o.Scenario.validate(),
		checkRange("node-number", o.NodeNumber, 1, len(o.Layout.Hosts)),
		checkRange("hq-storage-nodes", o.Scenario.HQStorageNodes, 0, len(o.Layout.Hosts)-1),
		checkRange("hq-base-port", o.Layout.BasePort, 1, 65_536-portsPerNode*len(o.Layout.Hosts)),
	)
}

func (o HQNodeOptions) buildConfig() node.Config {
	config := node.Config{Realm: fleet.HQ, Relays: fleet.NewOpenRelays()}
	config.RemoteAppends, config.Exports = api.NewOpenRules(fleet.HQ), new(o.Scenario.newFleetOptions(0)).ListExports(fleet.HQ)
	o.Scenario.configureHQ(&config)
	for index, host := range o.Layout.Hosts {
		member := fleet.NewMember(fleet.HQ, index, len(o.Layout.Hosts)-o.Scenario.HQStorageNodes, o.Scenario.HQStorageNodes)
		member.GRPCAddress = o.Layout.formatAddress(host, index, grpcPortOffset)
		member.HTTPAddress = o.Layout.formatAddress(host, index, httpPortOffset)
		member.PeerAddress = o.Layout.formatAddress(host, index, peerPortOffset)
		config.Members = append(config.Members, member)
	}
	config.Node = config.Members[o.NodeNumber-1].Name
	index, listenHost := o.NodeNumber-1, o.Layout.Hosts[o.NodeNumber-1]
	if isLoopback := listenHost == "localhost" || net.ParseIP(listenHost).IsLoopback(); o.Insecure || o.TLS && !isLoopback {
		listenHost = ""
	}
	config.Listen = node.Listen{
		GRPC: o.Layout.formatAddress(listenHost, index, grpcPortOffset),
		HTTP: o.Layout.formatAddress(listenHost, index, httpPortOffset),
		Peer: o.Layout.formatAddress(listenHost, index, peerPortOffset),
		Link: o.Layout.formatAddress(listenHost, index, linkPortOffset),
	}
	return config
}

// HQNodeResult is what one node of headquarters has consumed since its start.
type HQNodeResult struct {
	Benchmark    string  `json:"benchmark"`
	Node         string  `json:"node"`
	CPUSeconds   float64 `json:"cpu_seconds"`
	PeakRSSBytes uint64  `json:"peak_rss_bytes"`
	DiskBytes    int64   `json:"disk_bytes"`
	// WasKilled is true if a fault has killed the node.
	WasKilled bool           `json:"killed"`
	Machine   MachineCatchup `json:"machine"`
	// HQNodes has the one history of this node, under the name that it has in a CatchupPart.
	HQNodes []NodeHistory `json:"hq_nodes"`
}

// recordUsage changes nothing once served has exited.
func (r *HQNodeResult) recordUsage(served *fleet.Node) {
	if usage, err := ReadProcessUsage(served.PID()); err == nil {
		r.CPUSeconds, r.PeakRSSBytes = usage.CPUSeconds, readPeakRSSBytes(served.PID())
	}
}

// ServeHQNode runs one node of a new headquarters until ctx ends or, if a fault
// kills it, the measurement ends. Node 1 bootstraps the realm once all nodes run.
func ServeHQNode(ctx context.Context, options HQNodeOptions) (HQNodeResult, error) {
	result, err := execute(ctx, options.Host, options.validate, func(r *run) (result HQNodeResult, err error) {
		served, err := startHQNode(r, options)
		if err != nil {
			return result, err
		}
		result = HQNodeResult{Benchmark: hqNodeResultName, Node: served.Name, HQNodes: make([]NodeHistory, 1)}
		stopObserving := r.observeHQNode(served, options.ProfileDirectory, &result.HQNodes[0])
		err = followCatchup(r, options, served, &result)
		stopObserving()
		if err == nil && !result.WasKilled {
			<-r.ctx.Done()
		}
		result.recordUsage(served)
		served.Kill()
		result.DiskBytes = SumFileSizes(served.DataDirectory)
		return result, err
	})
	if ctx.Err() != nil && result.Node != "" {
		return result, nil
	}
	return result, err
}

func startHQNode(r *run, options HQNodeOptions) (*fleet.Node, error) {
	directory, err := r.createFleetDirectory()
	if err != nil {
		return nil, err
	}
	fleetOptions := fleet.Options{Executable: r.Executable, Directory: directory, HQNodeCores: options.HQNodeCores, CertificateDirectory: r.CertificateDirectory}
	if fleetOptions.Environment, err = r.startArchiveMeter(options.Scenario.ArchiveURL); err != nil {
		return nil, err
	}
	needsDebugRoutes := options.ProfileDirectory != "" || slices.Contains(options.Scenario.Faults, FaultHQSlowDisk)
	served, err := fleet.NewStandaloneNode(fleetOptions, options.buildConfig(),
		fmt.Sprintf("--insecure=%t", options.Insecure), fmt.Sprintf("--fault-injection=%t", needsDebugRoutes))
	if err != nil {
		return nil, err
	}
	r.addCleanup(served.Kill)
	r.watchForCrashes(served.CheckCrash)
	r.ReportProgress("starting %s in %s", served.Name, directory)
	if err := served.Start(); err != nil || options.NodeNumber != 1 {
		return served, err
	}
	ctx, cancel := context.WithTimeout(r.ctx, startTimeout)
	defer cancel()
	return served, fleet.BootstrapRealm(ctx, served)
}

// followCatchup probes the machine and injects the fault of served, until all sites have ended their measurements.
func followCatchup(r *run, options HQNodeOptions, served *fleet.Node, result *HQNodeResult) error {
	hq, err := r.connectRealm(options.Layout.ListEndpoints(), startTimeout)
	if err != nil {
		return err
	}
	c := newCatchup(r, options.CatchupOptions, hq)
	defer c.barrier.stopFollowing()
	stopFault := r.startTask(func(ctx context.Context) error {
		fault, err := c.waitForHQFault(ctx, options)
		if err != nil || fault == "" {
			return err
		}
		result.recordUsage(served)
		result.WasKilled = fault != FaultHQSlow && fault != FaultHQSlowDisk
		return injectNodeFault(ctx, served, fault)
	})
	defer stopFault()
	err = c.measureMachine(&result.Machine)
	if err != nil {
		// The fault may still wait for the heal.
		r.abort(err)
	}
	return err
}

// waitForHQFault returns the fault of this node, or "", when it is due. All machines use the
// leader that was announced first, because a late one would see the successor of a killed leader and kill that too.
func (c *catchup) waitForHQFault(ctx context.Context, options HQNodeOptions) (fault string, _ error) {
	healAt, err := c.waitForHealTime()
	if err != nil {
		return "", err
	}
	c.sleepUntil(healAt.Add(-healPreparationTime))
	status, err := c.hq.waitForReadyStatus(startTimeout)
	if err != nil {
		return "", err
	}
	leader, err := c.barrier.agreeOnText(ctx, leaderObservedType, strconv.Itoa(options.NodeNumber), status.Leader)
	if err != nil {
		return "", err
	}
	leaderIndex := slices.IndexFunc(options.buildConfig().Members, func(member api.Member) bool { return member.Name == leader })
	fault = selectHQFault(c.scenario.Faults, options.NodeNumber-1, leaderIndex, len(options.Layout.Hosts))
	return fault, notify.Sleep(ctx, time.Until(healAt.Add(time.Duration(c.scenario.FaultDelay))))
}
