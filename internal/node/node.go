package node

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/audit"
	"github.com/kolvana/realmlog/internal/auth"
	"github.com/kolvana/realmlog/internal/base/memory"
	"github.com/kolvana/realmlog/internal/budget"
	"github.com/kolvana/realmlog/internal/chunkstore"
	"github.com/kolvana/realmlog/internal/consensus"
	"github.com/kolvana/realmlog/internal/directory"
	"github.com/kolvana/realmlog/internal/enrollment"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/orchestrator"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/server/metrics"
	"github.com/kolvana/realmlog/internal/server/service"
	"github.com/kolvana/realmlog/internal/shipping"
	"github.com/kolvana/realmlog/internal/shipping/link"
	"github.com/kolvana/realmlog/internal/store"
	"github.com/kolvana/realmlog/internal/transport"
)

const leadershipTransferTimeout = 3 * time.Second

// Options are the settings of a node that come from the command line.
type Options struct {
	Release string
	// Insecure allows listening and shipping beyond loopback without TLS.
	Insecure bool
	// FaultInjection adds HTTP routes that slow the disk, step the clock and take profiles.
	FaultInjection bool
}

type node struct {
	config      Config
	roles       store.Roles
	isContinued bool
	options     Options
	environment *environment
	// previousClock is that of the role that this process served before.
	previousClock consensus.SavedClock
	listeners     listeners
	authority     *auth.Authority
	directory     *directory.Directory
	audit         *audit.Trail
	memory        memory.Budget
	budget        *budget.Budget

	peers, links *transport.Endpoint
	store        *store.Store
	shipper      *shipping.Shipper
	service      *service.Service
	orchestrator *orchestrator.Orchestrator
	chunkStore   *chunkstore.Store
	enrollment   *enrollment.Service
	appendMeter  *metrics.AppendMeter
	replayMeter  *metrics.ReplayMeter
	// The APIs serve only these, which authorize each call.
	backend        service.Backend
	builds         api.Builds
	chunks         api.OutputChunks
	maintenance    api.Maintenance
	administration api.Administration

	// fileConfig is config before Config.ForRealm.
	fileConfig       Config
	certificateCheck certificateCheck
}

// Run serves until ctx is done, and then transfers leadership before it stops.
// It returns the error of the first component that fails.
func Run(ctx context.Context, config Config, options Options) error {
	environment := new(environment)
	var previousClock consensus.SavedClock
	for isContinued := false; ; {
		served, err := config.selectServedRealm()
		if err != nil {
			return err
		}
		n := &node{config: served, fileConfig: config, roles: config.describeRoles(), isContinued: isContinued, options: options, environment: environment, previousClock: previousClock}
		if err = n.serveRealm(ctx); !errors.Is(err, store.ErrRoleChanged) && !errors.Is(err, store.ErrRecovering) {
			return err
		}
		if ctx.Err() != nil {
			return nil
		}
		slog.Warn("restarting", "reason", err)
		isContinued = n.store != nil && n.store.CanContinue()
		if n.store != nil {
			previousClock = n.store.Consensus().SaveClock()
		}
	}
}

// serveRealm is Run until the role or the Raft group changes.
func (n *node) serveRealm(ctx context.Context) (err error) {
	config, options := n.config, n.options
	n.memory = memory.ComputeBudget(config.Archive.URL != "")
	n.budget = budget.New(n.memory[memory.Clients])
	n.authority, err = auth.Open(auth.Config{
		Local: config.identity(), OtherRealm: config.findOtherRealm(), TLS: config.TLS, UsersFile: config.UsersFile,
		SavedRevocations: filepath.Join(config.DataDirectory, "applied.crl"),
	})
	if err != nil {
		return err
	}
	allowsRemote := options.Insecure || config.TLS != nil
	if err := checkLoopbackUplinks(config); err != nil && !allowsRemote {
		return err
	}
	if n.listeners, err = openListeners(config.resolveListen(), allowsRemote); err != nil {
		return err
	}
	defer n.listeners.close()
	if err := n.openComponents(); err != nil {
		return err
	}
	slog.Info("node started", "release", options.Release, "tls", config.TLS != nil,
		"http_address", n.listeners.http.Addr().String(), "grpc_address", n.listeners.grpc.Addr().String())
	return n.runComponents(ctx)
}

func (n *node) openComponents() (err error) {
	config := n.config
	n.peers = &transport.Endpoint{Local: config.identity(), Security: n.authority.NodeSecurity(), MaxHandshakes: selectHandshakeLimit()}
	n.peers.OtherName = config.findOtherRealm()
	n.links = &transport.Endpoint{Local: config.identity(), Security: n.authority.NodeSecurity(), MaxHandshakes: selectHandshakeLimit(), AcceptsOtherRealms: true, AnyRealmChannel: link.ClaimChannel}
	peers := routedNetwork{Network: n.peers, routes: config.PeerRoutes}
	archive, err := config.Archive.open()
	if err != nil {
		return err
	}
	n.store, err = store.Open(store.Config{
		RetentionPolicy: model.RetentionPolicy{}, Priority: config.Priority, CheckAppend: n.checkVoters,
		Archive: archive, Retention: config.Retention, HasNoUplink: len(config.Uplinks) == 0,
		FS: &n.environment.disk, Directory: config.DataDirectory, Now: n.environment.now,
		Realm: config.Realm, Node: config.Node, Members: config.Members, Roles: n.roles, Network: peers,
		Consensus: consensus.Config{
			IsContinued: n.isContinued, PreviousClock: n.previousClock, CommitInterval: config.CommitInterval, ClockStepDelay: config.ClockStepDelay,
			HasLinks: n.listeners.link != nil || len(config.Uplinks) > 0,
		},
		Resources: indexedlog.ResourceOptions{Memory: n.memory},
	})
	if err != nil {
		return err
	}
	n.peers.MinFormat = func() format.Version { return n.store.Consensus().Status().FormatVersion }
	n.openDirectory()
	n.shipper, err = shipping.New(shipping.Config{
		Health: healthSource{node: n, startedAt: time.Now().UTC().Truncate(time.Second)},
		Realm:  config.Realm, Node: config.Node, Store: n.store, Budget: n.budget, Peers: peers, Links: n.links,
		FS: &n.environment.disk, Directory: config.DataDirectory,
		AcceptsLinks: n.listeners.link != nil, Uplinks: config.Uplinks, Relays: config.Relays, Exports: config.Exports,
		Failover: config.describeFailover(), FindCurrentUplink: n.findCurrentUplink, Notary: n.authority, Records: n.directory,
		MinPlacedEvents: config.MinPlacedEvents, AuthorizeForwarded: config.resolveRemoteAppends().Authorize,
		ServeChunk: func(ctx context.Context, remote string, request []byte) []byte {
			return n.chunkStore.ServeLink(ctx, remote, request)
		},
		AwaitsResults: func(ctx context.Context, realm string) bool { return n.orchestrator.AwaitsResults(ctx, realm) },
	})
	if err != nil {
		return errors.Join(err, n.store.Close())
	}
	n.store.SetCopySearch(n.shipper.SearchCopies)
	n.service = service.New(service.Config{Store: n.store, Consensus: n.store.Consensus(), Shipper: n.shipper, Release: n.options.Release, ListProblems: n.listProblems})
	n.openChunkStore(peers)
	n.orchestrator = orchestrator.New(orchestrator.Config{
		Store: service.AssumeCurrentHistory(n.service), Realm: config.Realm, Node: config.Node,
		Leadership: n.readLeadership, Now: n.store.Consensus().Now,
		HeartbeatInterval: config.Builds.HeartbeatInterval, LeaseTimeout: config.Builds.LeaseTimeout,
		TrustedRealms: config.Builds.TrustedRealms, AreExported: n.shipper.ArePartitionsExported, ReadBuildState: n.store.ReadBuildState, ReadListStart: n.store.ReadListStart,
		HidesLineage: n.shipper.HidesLineage, AwaitsOutput: n.chunkStore.AwaitsOutput, LacksOutput: n.chunkStore.LacksOutput, VerifyOutput: n.chunkStore.VerifyOutput,
		FS: &n.environment.disk, Directory: filepath.Join(config.DataDirectory, "builds"), DeclareOrigin: n.shipper.DeclareOrigin,
		ReadView:            func() orchestrator.StoreView { return n.store.View() },
		ListAbandonedRanges: n.store.ListAbandonedRanges, Upstreams: n.chunkStore.ListUpstreams(),
	})
	n.connectDirectory()
	if err := n.openEnrollment(); err != nil {
		return errors.Join(err, n.store.Close())
	}
	n.connectAPIs()
	return nil
}

func (n *node) readLeadership() (isLeader bool, changed <-chan struct{}) {
	if n.store.IsSuperseded() {
		// The cancel of a planned switch changes no state of Raft.
		expired := make(chan struct{})
		time.AfterFunc(time.Second, func() { close(expired) })
		return false, expired
	}
	changed = n.store.Consensus().Changed()
	return n.store.Consensus().Status().State == api.StateLeader, changed
}

func (n *node) releaseMemoryWhenIdle(ctx context.Context) error {
	memory.ReleaseWhenIdle(ctx, n.store.ClearCaches)
	return nil
}

func (n *node) limitSocketBuffers(ctx context.Context) error {
	n.budget.LimitSocketBuffers(ctx, n.memory[memory.SocketBuffers])
	return nil
}

func (n *node) listComponents() []func(context.Context) error {
	components := []func(context.Context) error{
		n.authority.Run, n.directory.Run, n.audit.Run, n.store.Run, n.shipper.Run, n.orchestrator.Run, n.chunkStore.Run, n.serveGRPC, n.serveHTTP, n.releaseMemoryWhenIdle, n.limitSocketBuffers,
		n.serveMQTT, func(ctx context.Context) error { return n.peers.Serve(ctx, n.listeners.peer) },
	}
	if n.authority.RequiresCredentials() {
		components = append(components, n.stopRevokedWorkers)
	}
	if n.listeners.link != nil {
		components = append(components, func(ctx context.Context) error { return n.links.Serve(ctx, n.listeners.link) })
	}
	if n.listeners.kafka != nil {
		components = append(components, n.serveKafka)
	}
	return components
}

func (n *node) runComponents(ctx context.Context) error {
	running, stopComponents := context.WithCancel(context.WithoutCancel(ctx))
	defer stopComponents()
	group, running := errgroup.WithContext(running)
	for _, runComponent := range n.listComponents() {
		group.Go(func() error {
			if err := runComponent(running); running.Err() == nil {
				return err
			}
			return nil
		})
	}
	select {
	case <-running.Done():
	case <-ctx.Done():
		transfer, cancel := context.WithTimeout(running, leadershipTransferTimeout)
		defer cancel()
		if err := n.store.Consensus().TransferLeadership(transfer); err != nil {
			slog.Warn("leadership was not transferred before shutdown", "error", err)
		}
		stopComponents()
	}
	return group.Wait()
}

// routedNetwork dials the address in routes for the nodes that it names.
type routedNetwork struct {
	transport.Network
	routes map[string]string
}

func (r routedNetwork) Dial(ctx context.Context, address string, expected transport.Identity, channel transport.Channel) (*transport.Conn, error) {
	return r.Network.Dial(ctx, cmp.Or(r.routes[expected.Node], address), expected, channel)
}
