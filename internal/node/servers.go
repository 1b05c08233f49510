package node

import (
	"context"
	"net"
	"net/http"
	"time"

	"github.com/kolvana/realmlog/internal/httpguard"
	"github.com/kolvana/realmlog/internal/server/grpcapi"
	"github.com/kolvana/realmlog/internal/server/httpapi"
)

const (
	httpHeaderTimeout = 30 * time.Second
	httpIdleTimeout   = 5 * time.Minute
)

func (n *node) serveGRPC(ctx context.Context) error {
	server := grpcapi.NewServer(grpcapi.Config{Backend: n.service, Builds: n.orchestrator, Maintenance: n.maintenance})
	context.AfterFunc(ctx, server.Stop)
	return server.Serve(n.listeners.grpc)
}

func (n *node) serveHTTP(ctx context.Context) error {
	routes := map[string]http.Handler{}
	if n.options.FaultInjection {
		n.environment.addDebugRoutes(routes)
	}
	handler := httpapi.NewHandler(httpapi.Config{Backend: n.service, Builds: n.orchestrator, Maintenance: n.maintenance, Routes: routes})
	server := &http.Server{
		Handler:           httpguard.Protect(handler, n.config.LocalMember().HTTPAddress),
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ReadHeaderTimeout: httpHeaderTimeout,
		IdleTimeout:       httpIdleTimeout,
	}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	return server.Serve(n.listeners.http)
}
