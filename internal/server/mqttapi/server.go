// Package mqttapi stores the messages of MQTT clients as events, and delivers events to their subscriptions.
//
// A connection has one append in progress, with all messages that arrived during the previous one. It repeats that
// append with the same IDs until its outcome is known, and acknowledges afterwards. So each topic keeps its order,
// and no message is acknowledged that is neither in its stream nor a dead letter, unless the acknowledgement refuses it.
// Nodes share nothing but the log, which names the latest connection of each session, and has the state of a persistent one.
package mqttapi

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/server/access"
	"github.com/kolvana/realmlog/internal/server/mqttapi/packet"
	"github.com/kolvana/realmlog/internal/server/service"
)

const (
	// maxPacketBytes exceeds the limit of an event, so that a somewhat longer message gets a refusal or a dead letter.
	maxPacketBytes = 4 << 20
	// maxConnectBytes is within the budget's reservation for a connection, because the client has not authenticated.
	maxConnectBytes  = 16 << 10
	maxClientIDBytes = 255
	connectTimeout   = 30 * time.Second
	// acceptRetryDelay follows a failed accept, as when the process has no free descriptor.
	acceptRetryDelay = 100 * time.Millisecond
)

// Config has what a server needs from its node.
type Config struct {
	Settings
	Realm string
	// Backend authorizes each call if Authority requires credentials.
	Backend   service.Backend
	Authority *auth.Authority
}

type server struct {
	Config
	lifetime context.Context
	bootID   string
	warnings *rate.Limiter

	clockSample clockSample
	// recordsWills is true once the willCollector has seen format version 4.
	recordsWills atomic.Bool

	mutex sync.Mutex
	// connections has the latest connection of each session stream.
	connections map[string]*connection
	// endedSessions has the session streams whose record may have the will of an ended connection.
	// The values are the IDs of those connections that could not commit the withdrawal of their will.
	endedSessions map[string][]string
}

func newServer(ctx context.Context, config Config) *server {
	return &server{
		Config: config, lifetime: ctx, bootID: api.NewID(), warnings: rate.NewLimiter(1, 10),
		connections: map[string]*connection{}, endedSessions: map[string][]string{},
	}
}

// CollectWills replaces Serve on a node without a listener, which must store the wills of failed nodes while it leads. It runs until ctx is done.
func CollectWills(ctx context.Context, config Config) { newServer(ctx, config).collectWills(ctx) }

// Serve accepts clients until ctx is done, and returns when their connections have ended.
func Serve(ctx context.Context, listener net.Listener, config Config) error {
	ctx, cancel := context.WithCancel(ctx)
	s := newServer(ctx, config)
	var handlers sync.WaitGroup
	defer handlers.Wait()
	defer cancel()
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	handlers.Go(func() { s.watchTakeovers(ctx) })
	handlers.Go(func() { s.watchDeletions(ctx) })
	handlers.Go(func() { s.collectWills(ctx) })
	for {
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return err
		}
		if err != nil {
			s.logWarning("cannot accept an MQTT connection", "error", err)
			_ = notify.Sleep(ctx, acceptRetryDelay)
			continue
		}
		handlers.Go(func() {
			c := newConnection(s, conn)
			if err := s.acceptClient(ctx, c); err != nil {
				c.refuseConnect(err)
				c.cleanUp()
				return
			}
			// A new goroutine does not keep the stack that the TLS handshake has grown.
			handlers.Go(c.run)
		})
	}
}

func (s *server) logWarning(message string, arguments ...any) {
	if s.warnings.Allow() {
		slog.Warn(message, arguments...)
	}
}

// acceptClient reads the CONNECT of c, and answers it unless it returns an error.
func (s *server) acceptClient(ctx context.Context, c *connection) error {
	ctx, cancel := context.WithCancel(ctx)
	c.cleanups = append(c.cleanups, cancel, c.closeSocket)
	stopClosing := context.AfterFunc(ctx, c.closeSocket)
	timeout := time.AfterFunc(connectTimeout, cancel)
	defer timeout.Stop()
	connect, err := readConnect(c.input)
	c.encoder = packet.Encoder{Version: connect.Version, MaxPacketBytes: connect.Properties.MaxPacketBytes, OmitsProblems: connect.Properties.OmitsProblems}
	if err != nil {
		return err
	}
	connectTime := c.measureConnectTime()
	ctx, release, err := access.AuthenticateLogin(ctx, s.Authority, c.conn, connect.User, connect.Password)
	if err != nil {
		return convertError(err)
	}
	c.cleanups = append(c.cleanups, release)
	// This context also ends when the credentials are revoked.
	stopClosing()
	context.AfterFunc(ctx, c.closeSocket)
	status, err := s.checkConnect(ctx, &connect)
	if err != nil {
		return err
	}
	acceptance := c.configure(ctx, &connect, connectTime)
	c.session.nodeName = status.Node
	will := s.newRecordedWill(ctx, status.Node, connect.Will)
	// A node of an earlier version can replace a clean session without a record.
	if status.FormatVersion >= int(format.V4) {
		c.session.will = will
	}
	if c.isAbandoned() {
		return errAbandoned
	}
	c.cleanups = append(c.cleanups, s.registerConnection(c))
	acceptance.IsSessionPresent, err = c.session.open(c.appendContext, &connect, c.checkTakeover)
	if err != nil {
		return packet.Errorf(packet.ServerUnavailable, "cannot open the session: %v", err)
	}
	c.openedVersion.Store(new(c.session.version))
	c.subscriptions.resume(c.session.resumed, c.session.isPersistent)
	acceptance.IsPersistent = c.session.isPersistent
	c.writePackets(c.encoder.AppendAcceptance(nil, acceptance))
	if c.session.will == nil {
		c.unrecordedWill.Store(will)
	}
	return nil
}

func readConnect(input *bufio.Reader) (packet.Connect, error) {
	header, err := packet.ReadHeader(input)
	if err != nil {
		return packet.Connect{}, err
	}
	if header.Type != packet.TypeConnect || header.Length > maxConnectBytes {
		return packet.Connect{}, packet.Errorf(packet.ProtocolError, "the first packet has type %d and %d bytes, but must be a CONNECT of at most %d", header.Type, header.Length, maxConnectBytes)
	}
	body := make([]byte, header.Length)
	if _, err := io.ReadFull(input, body); err != nil {
		return packet.Connect{}, err
	}
	return packet.DecodeConnect(body)
}

func (s *server) checkConnect(ctx context.Context, connect *packet.Connect) (status api.Status, _ error) {
	if len(connect.ClientID) > maxClientIDBytes || connect.ClientID == "" && !connect.CleanStart && connect.Version == packet.V311 {
		return status, packet.Errorf(packet.InvalidClientID, "the client identifier has %d bytes; the limit is %d, and a persistent session needs one", len(connect.ClientID), maxClientIDBytes)
	}
	if principal := auth.PrincipalFrom(ctx); s.Authority.RequiresCredentials() && len(principal.Grants) == 0 {
		return status, packet.Errorf(packet.NotAuthorized, "user %q has no grant", principal.Name)
	}
	status, err := s.Backend.BriefStatus(ctx)
	switch {
	case err != nil || !status.Ready:
		return status, packet.Errorf(packet.ServerUnavailable, "this node of realm %q is not ready; connect to another", s.Realm)
	case status.FormatVersion < int(format.V3):
		return status, packet.Errorf(packet.ServerUnavailable, "MQTT needs format version %d, but realm %q has version %d; upgrade every node", format.V3, s.Realm, status.FormatVersion)
	}
	return status, nil
}

// grantAdapterStreams returns a context whose user can also write the dead letters, and read and write sessionStream.
// No topic maps to those streams.
func (s *server) grantAdapterStreams(ctx context.Context, sessionStream string) context.Context {
	principal := auth.PrincipalFrom(ctx)
	grants := []auth.Grant{{Role: auth.RoleRead, Prefix: sessionStream}, {Role: auth.RoleAppend, Prefix: sessionStream}}
	// A user who can append nothing must not fill the disk with dead letters.
	if len(principal.ListPrefixes(auth.RoleAppend, s.Realm+"/")) > 0 {
		grants = append(grants, auth.Grant{Role: auth.RoleAppend, Prefix: s.Realm + "/" + deadLetterName})
	}
	return auth.WithPrincipal(ctx, &auth.Principal{Name: principal.Name, Grants: slices.Concat(principal.Grants, grants)})
}

// grantSessionStreams returns a context for the server's own reads and appends of the session streams.
func (s *server) grantSessionStreams(ctx context.Context) context.Context {
	prefix := s.Realm + "/" + sessionNamePrefix
	return auth.WithPrincipal(ctx, &auth.Principal{Name: "$mqtt", Grants: []auth.Grant{{Role: auth.RoleRead, Prefix: prefix}, {Role: auth.RoleAppend, Prefix: prefix}}})
}

// findConnection returns nil if this node has no connection with the session of stream.
func (s *server) findConnection(stream string) *connection {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.connections[stream]
}

func (s *server) listConnections() []*connection {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Values(s.connections))
}

var reasonsByCode = map[api.Code]packet.Reason{
	api.CodeUnauthenticated:  packet.BadCredentials,
	api.CodePermissionDenied: packet.NotAuthorized,
	api.CodeTooLarge:         packet.QuotaExceeded,
	api.CodeDiskFull:         packet.QuotaExceeded,
	api.CodeOverloaded:       packet.ServerBusy,
	api.CodeUnavailable:      packet.ServerBusy,
	api.CodeOutcomeUnknown:   packet.ServerBusy,
}

// convertError gives err a reason code.
func convertError(err error) *packet.Error {
	if converted, hasReason := errors.AsType[*packet.Error](err); hasReason {
		return converted
	}
	return &packet.Error{Reason: cmp.Or(reasonsByCode[api.CodeOf(err)], packet.ImplementationError), Message: err.Error()}
}
