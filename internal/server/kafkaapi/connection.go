package kafkaapi

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/kolvana/realmlog/internal/base/bufferpool"
	"github.com/kolvana/realmlog/internal/budget"
)

const (
	// loginTimeout bounds the time from the start of a connection to its authentication.
	loginTimeout = 10 * time.Second
	// idleTimeout exceeds the 9 minutes after which Java clients close a connection.
	idleTimeout = 10 * time.Minute
	// transferTimeout bounds the body of a request, and a response.
	transferTimeout = 2 * time.Minute
	// maxRequestBytes covers the default limit of producers, so that they get their refusal.
	maxRequestBytes = 2 << 20
	// maxLoginBytes is the limit of a request before authentication.
	maxLoginBytes = budget.FreeRequestBytes
	// decodeFactor is the memory of a request while it is decoded, in multiples of its reservation.
	// The decoder allocates the items that an array announces, up to one per remaining byte.
	decodeFactor = 32
	// decodedFactor is the same for the call that follows, and its response.
	decodedFactor = 8
)

// connection serves the requests of one client in order. Only its goroutine modifies it.
type connection struct {
	*Server
	// hidesControlRecords is true for a client that has sent version 3 of ApiVersions, as librdkafka does. Clients
	// that never do include kafka-go and kafka-python 2.0, which return a control record to the application.
	hidesControlRecords atomic.Bool
	conn                net.Conn
	reader              *bufio.Reader
	// client is nil for a connection without a budget.
	client *budget.Client
	login  loginState
	// clientID is that of the current request.
	clientID string
	// views has the topics that the user can read, by name. It is set by the login.
	views   map[string]*topicView
	fetcher fetcher
	// releases run after the current response is written.
	releases []func()
}

func (s *Server) serveConnection(ctx context.Context, conn net.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	c := &connection{Server: s, conn: conn, reader: bufio.NewReader(conn), client: budget.FindClient(conn.LocalAddr())}
	c.login = loginState{deadline: time.Now().Add(loginTimeout), release: func() {}}
	defer func() { c.login.release() }()
	defer c.fetcher.closeSession()
	var err error
	for err == nil {
		err = c.serveRequest(ctx)
	}
	if errors.Is(err, errProtocol) {
		s.logWarning("closing a Kafka connection", "address", conn.RemoteAddr().String(), "error", err)
	} else if !errors.Is(err, io.EOF) {
		slog.Debug("a Kafka connection has ended", "address", conn.RemoteAddr().String(), "error", err)
	}
}

// serveRequest returns an error if the connection must be closed.
func (c *connection) serveRequest(ctx context.Context) error {
	defer c.runReleases()
	if c.login.expectsRawToken {
		return c.serveRawToken(ctx)
	}
	header, request, err := c.receiveRequest(ctx)
	if err != nil {
		return err
	}
	c.clientID = header.clientID
	response, err := c.dispatchRequest(ctx, request)
	if response == nil {
		return err
	}
	return errors.Join(err, c.writeResponse(header.correlationID, response))
}

func (c *connection) runReleases() {
	for _, release := range c.releases {
		release()
	}
	c.releases = nil
}

// receiveRequest authenticates the connection before it reserves or decodes anything but a login.
func (c *connection) receiveRequest(ctx context.Context) (header requestHeader, _ kmsg.Request, _ error) {
	if err := c.conn.SetDeadline(c.selectDeadline(idleTimeout)); err != nil {
		return header, nil, err
	}
	size, key, err := peekRequest(c.reader)
	if err != nil {
		return header, nil, err
	}
	limit := maxLoginBytes
	if !isLoginKey(key) {
		limit = maxRequestBytes
		if err := c.requireLogin(ctx); err != nil {
			return header, nil, err
		}
	}
	if size > limit {
		return header, nil, fmt.Errorf("%w: request %s has %d bytes; the limit is %d", errProtocol, key.Name(), size, limit)
	}
	memory := budget.Request{Client: c.client, Timeout: budget.MaxRequestWait}
	defer memory.Release()
	if err := memory.Grow(ctx, 0, size); err != nil {
		return header, nil, err
	}
	frame, err := c.readFrame(size)
	if err == nil && !isLoginKey(key) {
		err = memory.Grow(ctx, size, size*decodeFactor)
	}
	if err != nil {
		return header, nil, err
	}
	header, request, err := decodeRequest(frame)
	if err != nil {
		return header, nil, err
	}
	// A call can wait for minutes, so it must not hold memory that appends need.
	call := c.client.NewReservation(budget.Call)
	c.releases = append(c.releases, call.Release)
	return header, request, call.TryReserve(size * decodedFactor)
}

// readFrame consumes the size prefix and returns the size bytes after it.
func (c *connection) readFrame(size int) ([]byte, error) {
	if err := c.conn.SetDeadline(c.selectDeadline(transferTimeout)); err != nil {
		return nil, err
	}
	frame := make([]byte, sizeBytes+size)
	_, err := io.ReadFull(c.reader, frame)
	return frame[sizeBytes:], err
}

func (c *connection) selectDeadline(timeout time.Duration) time.Time {
	if c.login.session == nil && c.config.Login != nil {
		return c.login.deadline
	}
	return time.Now().Add(timeout)
}

func (c *connection) writeResponse(correlationID int32, response kmsg.Response) error {
	buffer := bufferpool.Get(estimateResponseBytes(response))
	defer bufferpool.Put(buffer)
	*buffer = appendResponse((*buffer)[:0], correlationID, response)
	return c.writeFrame(*buffer)
}

func (c *connection) writeFrame(frame []byte) error {
	unsent := c.client.NewReservation(budget.Replay)
	defer unsent.Release()
	unsent.SetSize(len(frame))
	unsent.MarkUnsent()
	if err := c.conn.SetDeadline(c.selectDeadline(transferTimeout)); err != nil {
		return err
	}
	_, err := c.conn.Write(frame)
	return err
}

// dispatchRequest can return a last response together with the error that closes the connection.
func (c *connection) dispatchRequest(ctx context.Context, request kmsg.Request) (kmsg.Response, error) {
	switch request := request.(type) {
	case *kmsg.ApiVersionsRequest:
		c.hidesControlRecords.Store(c.hidesControlRecords.Load() || request.Version >= 3)
		return listVersions(request), nil
	case *kmsg.SASLHandshakeRequest:
		return c.startSASL(request)
	case *kmsg.SASLAuthenticateRequest:
		return c.authenticateSASL(ctx, request)
	}
	ctx = c.login.session
	switch request := request.(type) {
	case *kmsg.ProduceRequest:
		return refuseProduce(request)
	case *kmsg.MetadataRequest:
		return c.readMetadata(ctx, request)
	case *kmsg.ListOffsetsRequest:
		return c.listOffsets(ctx, request)
	case *kmsg.FetchRequest:
		return c.fetchRecords(ctx, request)
	case *kmsg.FindCoordinatorRequest:
		return c.findCoordinator(ctx, request), nil
	case *kmsg.JoinGroupRequest:
		return c.joinGroup(ctx, request)
	case *kmsg.SyncGroupRequest:
		return c.syncGroup(ctx, request)
	case *kmsg.HeartbeatRequest:
		return c.renewSession(ctx, request), nil
	case *kmsg.LeaveGroupRequest:
		return c.leaveGroup(ctx, request), nil
	case *kmsg.OffsetCommitRequest:
		return c.commitOffsets(ctx, request), nil
	case *kmsg.OffsetFetchRequest:
		return c.fetchOffsets(ctx, request), nil
	case *kmsg.DescribeGroupsRequest:
		return c.describeGroups(ctx, request), nil
	case *kmsg.ListGroupsRequest:
		return c.listGroups(ctx, request), nil
	}
	panic(fmt.Sprintf("kafkaapi: request %T is in supportedVersions but has no handler", request))
}
