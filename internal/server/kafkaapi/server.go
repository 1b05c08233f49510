// Package kafkaapi serves the consumer side of the Kafka protocol. docs/kafka.md describes the mapping.
//
// A topic is a filter, a partition is an origin, and a fetch is a replay of that origin. Any node
// serves any partition, so nodes need not agree on leaders. Only the members of groups are kept in memory.
package kafkaapi

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/kolvana/realmlog/internal/budget"
	"github.com/kolvana/realmlog/internal/server/service"
	"github.com/kolvana/realmlog/internal/transport"
)

const (
	// callTimeout bounds a call of the backend. It covers an election, and a read from the archive.
	callTimeout = 10 * time.Second
	// staleReadTimeout keeps a page from waiting twice for an unreachable archive. Some clients send heartbeats
	// on the connection of their fetches, and their default session timeout is as long as two such waits.
	staleReadTimeout = 500 * time.Millisecond
	// acceptRetryDelay follows a failure of Accept, such as a shortage of file descriptors.
	acceptRetryDelay = 100 * time.Millisecond
)

// LoginFunc returns the context of a connection's calls, which ends when its credentials are revoked.
// The parameters user and password are empty without SASL.
type LoginFunc func(ctx context.Context, conn net.Conn, user, password string) (_ context.Context, release func(), _ error)

// Config configures a Server.
type Config struct {
	// Settings must be valid, and have an AdvertisedAddress.
	Settings
	Realm, Node string
	Backend     service.Backend
	Budget      *budget.Budget
	// Login is nil if clients need no credentials. Otherwise its context has an auth.Principal.
	Login LoginFunc
	// Peers reaches the other nodes of the realm.
	Peers transport.Network
}

// Server is the Kafka endpoint of one node.
type Server struct {
	config   Config
	topics   []Topic
	brokers  *brokerDirectory
	groups   *groupTable
	commits  commitStore
	ownEnds  ownEndCache
	warnings rate.Sometimes
}

// NewServer returns a Server, whose address the peers can ask for from now on.
func NewServer(config Config) *Server {
	return &Server{
		config:   config,
		topics:   config.resolveTopics(),
		brokers:  newBrokerDirectory(config),
		groups:   newGroupTable(config.Budget),
		commits:  newCommitStore(config.Backend),
		warnings: rate.Sometimes{First: 10, Interval: 10 * time.Second},
	}
}

// Serve accepts connections until ctx is done. It then closes them and listener.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	var connections sync.WaitGroup
	defer connections.Wait()
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	for {
		conn, err := listener.Accept()
		switch {
		case err == nil:
			connections.Go(func() { s.serveConnection(ctx, conn) })
		case ctx.Err() != nil:
			return ctx.Err()
		default:
			s.logWarning("accepting a Kafka connection failed", "error", err)
			time.Sleep(acceptRetryDelay)
		}
	}
}

// logWarning is rate-limited. Most responses have no room for a message, so the log has the cause of their error codes.
func (s *Server) logWarning(message string, attributes ...any) {
	s.warnings.Do(func() { slog.Warn(message, attributes...) })
}
