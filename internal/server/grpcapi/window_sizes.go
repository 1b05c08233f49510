package grpcapi

import (
	"net"
	"sync"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/kolvana/realmlog/internal/budget"
)

// Server is a gRPC server whose calls count against the budget of its listener. The budget gives each
// connection one of two flow control windows. gRPC has one per server, so there is a server for each.
type Server struct{ byWindow map[int]*grpc.Server }

func newWindowedServer(options []grpc.ServerOption) Server {
	s := Server{byWindow: map[int]*grpc.Server{}}
	for windowBytes, readBufferBytes := range map[int]int{budget.SmallWindowBytes: 4 << 10, budget.LargeWindowBytes: 32 << 10} {
		sizes := []grpc.ServerOption{grpc.StaticStreamWindowSize(int32(windowBytes)), grpc.ReadBufferSize(readBufferBytes)}
		s.byWindow[windowBytes] = grpc.NewServer(append(sizes, options...)...)
	}
	return s
}

// RegisterService implements grpc.ServiceRegistrar.
func (s Server) RegisterService(description *grpc.ServiceDesc, implementation any) {
	for _, server := range s.byWindow {
		server.RegisterService(chargeUnaryRequests(description), implementation)
	}
}

// Serve is as in grpc.Server.
func (s Server) Serve(listener net.Listener) error {
	var group errgroup.Group
	closed := make(chan struct{})
	closeOnce := sync.OnceValue(func() error {
		close(closed)
		return listener.Close()
	})
	results := map[int]chan acceptResult{}
	for windowBytes, server := range s.byWindow {
		part := partialListener{Listener: listener, results: make(chan acceptResult), closed: closed, close: closeOnce}
		results[windowBytes] = part.results
		group.Go(func() error { return server.Serve(part) })
	}
	for {
		// One of the servers gets each error, and decides whether it is temporary.
		connection, err := listener.Accept()
		windowBytes := budget.SmallWindowBytes
		if err == nil {
			windowBytes = budget.FindClient(connection.LocalAddr()).WindowBytes()
		}
		select {
		case results[windowBytes] <- acceptResult{connection, err}:
		case <-closed:
			if err == nil {
				_ = connection.Close()
			}
			return group.Wait()
		}
	}
}

// Stop is as in grpc.Server.
func (s Server) Stop() {
	for _, server := range s.byWindow {
		server.Stop()
	}
}

type acceptResult struct {
	connection net.Conn
	err        error
}

// partialListener yields the connections of a Listener that have one window. Closing it closes the others too.
type partialListener struct {
	net.Listener
	results chan acceptResult
	closed  <-chan struct{}
	close   func() error
}

func (l partialListener) Accept() (net.Conn, error) {
	select {
	case result := <-l.results:
		return result.connection, result.err
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l partialListener) Close() error { return l.close() }
