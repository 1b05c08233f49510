// Package transport connects nodes: to peers within a realm, and to other realms.
package transport

import (
	"context"
	"net"

	"github.com/kolvana/realmlog/internal/base/socket"
	"github.com/kolvana/realmlog/internal/format"
)

// Channel names the protocol of a connection. Each connection has its own
// socket, so bulk data never delays Raft traffic.
type Channel string

// Identity names the node at one end of a connection.
type Identity struct {
	Realm string
	Node  string
}

// Conn is a connection whose handshake is complete.
type Conn struct {
	net.Conn
	// Remote is proven by its certificate if the transport uses TLS.
	Remote Identity
	// Format is the highest version that both processes support.
	Format format.Version
	// Socket is the TCP socket below the connection, or nil.
	Socket *socket.Conn
}

// Handler serves one accepted connection. The transport closes conn when the
// handler returns, and cancels ctx and closes conn when it shuts down.
type Handler func(ctx context.Context, conn *Conn)

// Network dials and accepts connections. Methods are safe for concurrent use.
type Network interface {
	// Dial connects to channel at address. It fails unless the other end has
	// the expected identity; an empty expected.Node accepts any node of the realm.
	// The parameter ctx covers the handshake only.
	Dial(ctx context.Context, address string, expected Identity, channel Channel) (*Conn, error)
	// Handle registers handler for channel. Connections for other channels are refused.
	Handle(channel Channel, handler Handler)
}
