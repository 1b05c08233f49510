package node

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/kolvana/realmlog/internal/auth/httpguard"
	"github.com/kolvana/realmlog/internal/base/socket"
	"github.com/kolvana/realmlog/internal/server/access"
	"github.com/kolvana/realmlog/internal/server/auditing"
	"github.com/kolvana/realmlog/internal/server/console"
	"github.com/kolvana/realmlog/internal/server/grpcapi"
	"github.com/kolvana/realmlog/internal/server/httpapi"
	"github.com/kolvana/realmlog/internal/server/kurrentapi"
	"github.com/kolvana/realmlog/internal/server/metrics"
	"github.com/kolvana/realmlog/internal/server/service"
)

const (
	httpHeaderTimeout = 30 * time.Second
	httpIdleTimeout   = 5 * time.Minute
	// httpMaxHeaderBytes replaces the default of 1 MiB, which every connection could allocate without credentials.
	httpMaxHeaderBytes = 64 << 10
)

func (n *node) connectAPIs() {
	n.backend, n.builds, n.maintenance = n.service, n.orchestrator, service.NewMaintenance(n.store, n.shipper, n.newPrimary)
	n.administration, n.chunks = n.directory, n.chunkStore
	if newRefusal := n.config.buildStandbyRefusal(); newRefusal != nil {
		n.backend, n.builds = standbyBackend{n.backend, n.config.Realm, newRefusal}, standbyBuilds{n.builds, newRefusal}
	}
	if n.authority.RequiresCredentials() {
		n.maintenance = checkedPromotion{n.maintenance, n}
		n.backend, n.builds, n.maintenance = auditing.NewBackend(n.backend, n.audit), auditing.NewBuilds(n.builds, n.audit), auditing.NewMaintenance(n.maintenance, n.audit)
		n.chunks = access.NewOutputChunks(n.chunks, n.service, n.config.Realm)
		n.administration = access.NewAdministration(auditing.NewAdministration(n.administration, n.audit))
		n.backend, n.builds, n.maintenance = access.NewBackend(n.backend), access.NewBuilds(n.builds, n.config.Realm), access.NewMaintenance(n.maintenance)
	}
	n.replayMeter = metrics.NewReplayMeter(n.backend)
	n.appendMeter = metrics.NewAppendMeter(n.replayMeter)
	n.backend = n.appendMeter
}

func (n *node) newAdmission() service.Admission {
	return service.Admission{CheckNode: n.store.Consensus().CheckAdmission, CountRefusals: n.appendMeter.CountRefusals}
}

func (n *node) serveGRPC(ctx context.Context) error {
	options := access.NewServerOptions(n.authority, kurrentapi.ListDiscoveryMethods()...)
	if n.config.Failover != nil {
		options = append(options, grpcapi.RequireRealm(n.config.Realm)...)
	}
	if newRefusal := n.config.buildStandbyRefusal(); newRefusal != nil {
		options = append(options, kurrentapi.RefuseCalls(newRefusal())...)
	}
	server := grpcapi.NewServer(grpcapi.Config{
		Backend: n.backend, StatusChanged: n.store.Consensus().Changed, Admission: n.newAdmission(), Builds: n.builds, Maintenance: n.maintenance,
	}, options...)
	grpcapi.RegisterAdministration(server, n.administration)
	grpcapi.RegisterOutputChunks(server, n.chunks)
	grpcapi.RegisterEnrollment(server, n.connectEnrollment())
	kurrentapi.Register(server, n.backend, n.config.Realm)
	context.AfterFunc(ctx, server.Stop)
	return server.Serve(n.budget.WrapListener(socket.WrapListener(n.listeners.grpc), n.listeners.selectConnectionLimit()))
}

func (n *node) serveHTTP(ctx context.Context) error {
	routes := console.ListRoutes(console.Config{
		Realm: n.config.Realm, RequiresCredentials: n.authority.RequiresCredentials(), Store: n.backend, Builds: n.builds, ReadLocalHealth: n.shipper.ReadLocalHealth,
	})
	routes["GET /metrics"] = metrics.NewHandler(metrics.Sources{
		Store: n.store, Budget: n.budget, Service: n.service, Orchestrator: n.orchestrator, Appends: n.appendMeter, Replays: n.replayMeter, CertificateExpiry: n.findCertificateExpiry,
		CountLinkEvents: n.shipper.CountLinkEvents,
	})
	if n.options.FaultInjection {
		n.environment.addDebugRoutes(routes)
	}
	handler := httpapi.NewHandler(httpapi.Config{
		Backend: n.backend, Scheduler: n.store.Scheduler(), Admission: n.newAdmission(), Builds: n.builds, Maintenance: n.maintenance, Routes: routes,
		Administration: n.administration, Enrollment: n.connectEnrollment(), Chunks: n.chunks,
	})
	limited := n.budget.WrapListener(n.listeners.http, n.listeners.selectConnectionLimit())
	listener := headerListener{Listener: limited, tlsConfig: n.authority.ClientPortTLS()}
	if listener.tlsConfig != nil {
		handler = access.AuthenticateHTTP(n.authority, handler)
	}
	server := &http.Server{
		Handler:           limitKeepAlives(limited, httpguard.ProtectNames(handler, n.authority.HasHostName, n.config.LocalMember().HTTPAddress)),
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ReadHeaderTimeout: httpHeaderTimeout,
		IdleTimeout:       httpIdleTimeout,
		MaxHeaderBytes:    httpMaxHeaderBytes,
		ErrorLog:          slog.NewLogLogger(slog.Default().Handler(), slog.LevelWarn),
		ConnState:         trackHeaderState,
	}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	return server.Serve(listener)
}
