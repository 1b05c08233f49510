package mqttapi

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth"
	"github.com/kolvana/realmlog/internal/budget"
	"github.com/kolvana/realmlog/internal/server/mqttapi/packet"
)

const (
	// transferTimeout bounds the transfer of transferChunkBytes, in either direction.
	transferTimeout    = time.Minute
	transferChunkBytes = 32 << 10
	// disconnectTimeout bounds the attempt to tell a client why its connection ends.
	disconnectTimeout = time.Second
	plainBufferBytes  = 4 << 10
	// TLS has an input buffer of its own.
	tlsBufferBytes = 128
)

// connection serves one client. Its reader decodes packets into queue. The committer, a goroutine
// that exists only while queue has work, alone uses session. Each subscription has another goroutine.
type connection struct {
	server  *server
	conn    net.Conn
	client  *budget.Client
	input   *bufio.Reader
	encoder packet.Encoder
	// ended is closed after the last append.
	ended chan struct{}
	// cleanups run in reverse order.
	cleanups []func()

	// userContext has the user's principal, and appendContext that of server.grantAdapterStreams.
	userContext, appendContext context.Context
	isBridge                   bool
	// silenceTimeout is 0 for a client without a keep-alive.
	silenceTimeout time.Duration
	// will, endsSession and isWillWithdrawn belong to the reader.
	will                         *packet.Publish
	endsSession, isWillWithdrawn bool
	// unrecordedWill is the will of an open session until format version 4 permits its record.
	unrecordedWill atomic.Pointer[recordedWill]
	// awaitedConnectionID is that of the connection at another node for which the CONNECT has waited, or empty.
	awaitedConnectionID string
	// openedVersion is that of the record which has opened the session, and nil until then.
	openedVersion atomic.Pointer[api.Version]
	// sealedDeadLetterStreamCount belongs to the committer.
	sealedDeadLetterStreamCount int

	queue         *requestQueue
	session       *session
	subscriptions *subscriptionSet

	writeMutex sync.Mutex
}

func newConnection(s *server, conn net.Conn) *connection {
	bufferBytes := plainBufferBytes
	if _, isTLS := conn.(*tls.Conn); isTLS {
		bufferBytes = tlsBufferBytes
	}
	return &connection{server: s, conn: conn, client: budget.FindClient(conn.LocalAddr()), input: bufio.NewReaderSize(conn, bufferBytes), ended: make(chan struct{})}
}

func (c *connection) cleanUp() {
	for _, cleanup := range slices.Backward(c.cleanups) {
		cleanup()
	}
}

// configure applies an authenticated CONNECT.
func (c *connection) configure(ctx context.Context, connect *packet.Connect, connectTime time.Time) packet.Acceptance {
	acceptance := packet.Acceptance{ReceiveMaximum: maxQueuedRequests, MaxPacketBytes: maxPacketBytes}
	if connect.ClientID == "" {
		acceptance.AssignedClientID = api.NewID()
	}
	c.session = newSession(c.server.Backend, c.server.Realm, auth.PrincipalFrom(ctx).Name, cmp.Or(connect.ClientID, acceptance.AssignedClientID), connectTime)
	c.userContext = ctx
	c.appendContext = c.server.grantAdapterStreams(ctx, c.session.stream)
	c.isBridge = connect.IsBridge
	c.silenceTimeout = time.Duration(connect.KeepAliveSeconds) * time.Second * 3 / 2
	c.will = connect.Will
	c.queue = newRequestQueue(c.client, c.commitRequests)
	c.subscriptions = newSubscriptionSet(c, connect.Properties.ReceiveMaximum)
	return acceptance
}

// closeSocket skips the TLS close alert, whose write can block.
func (c *connection) closeSocket() {
	conn := c.conn
	if secured, isTLS := conn.(*tls.Conn); isTLS {
		conn = secured.NetConn()
	}
	_ = conn.Close()
}

// writePackets closes the socket if the client does not read. What was received is still stored.
func (c *connection) writePackets(packets []byte) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	for chunk := range slices.Chunk(packets, transferChunkBytes) {
		_ = c.conn.SetWriteDeadline(time.Now().Add(transferTimeout))
		if _, err := c.conn.Write(chunk); err != nil {
			c.closeSocket()
			return
		}
	}
}

func (c *connection) refuseConnect(err error) {
	if refusal, hasReason := errors.AsType[*packet.Error](err); hasReason {
		c.server.logWarning("refusing an MQTT client", "address", c.conn.RemoteAddr().String(), "error", refusal)
		c.writePackets(c.encoder.AppendRefusal(nil, refusal))
	}
}

// disconnect tells an MQTT 5 client the cause, and closes the socket.
func (c *connection) disconnect(cause *packet.Error) {
	c.server.logWarning("closing an MQTT connection", "client_id", c.session.clientID, "address", c.conn.RemoteAddr().String(), "error", cause)
	timer := time.AfterFunc(disconnectTimeout, c.closeSocket)
	defer timer.Stop()
	c.writePackets(c.encoder.AppendDisconnect(nil, cause))
	c.closeSocket()
}

// run is the reader. It returns when the input has ended and is committed, or when a commit has failed.
func (c *connection) run() {
	defer c.cleanUp()
	err := c.subscriptions.startMissing()
	if err == nil {
		err = c.readPackets()
	}
	c.finish(err)
}

func (c *connection) finish(readErr error) {
	if c.will != nil {
		c.queue.push(&request{packetType: packet.TypePublish, publish: *c.will, isWill: true})
	}
	c.subscriptions.requestSave()
	isCommitted := c.queue.close()
	if c.endsSession && isCommitted {
		if err := c.session.end(c.appendContext); err != nil {
			c.disconnect(convertError(err))
		}
	}
	c.withdrawWill()
	if violation, hasReason := errors.AsType[*packet.Error](readErr); hasReason && isCommitted {
		c.disconnect(violation)
	}
	c.closeSocket()
	c.subscriptions.stopWhere(func(*subscription) bool { return true })
}

// readPackets returns nil after a DISCONNECT.
func (c *connection) readPackets() error {
	for {
		if c.input.Buffered() < packet.MaxHeaderBytes {
			c.setReadTimeout(c.silenceTimeout)
		}
		header, err := packet.ReadHeader(c.input)
		if err != nil {
			return err
		}
		if header.Length > maxPacketBytes {
			if err := c.readOversizedPacket(header); err != nil {
				return err
			}
			continue
		}
		body, reservation, err := c.readBody(header.Length)
		if err != nil {
			return err
		}
		received, err := c.decodePacket(header, body)
		if err != nil || received == nil {
			reservation.Release()
		} else {
			received.byteCount = len(body)
			received.reservation = reservation
			c.queue.push(received)
		}
		if err != nil || header.Type == packet.TypeDisconnect {
			return err
		}
	}
}

func (c *connection) setReadTimeout(timeout time.Duration) {
	var deadline time.Time
	if timeout > 0 {
		deadline = time.Now().Add(timeout)
	}
	_ = c.conn.SetReadDeadline(deadline)
}

// readBody reserves and allocates a long packet as its bytes arrive, so a declared length costs nothing.
func (c *connection) readBody(length int) (body []byte, _ *budget.Reservation, _ error) {
	memory := budget.Request{Client: c.client, Timeout: budget.MaxRequestWait}
	defer memory.Release()
	for len(body) < length {
		if len(body) == cap(body) {
			capacity := min(length, max(4*len(body), budget.FreeRequestBytes))
			if err := memory.Grow(c.userContext, len(body), capacity); err != nil {
				return nil, nil, convertError(err)
			}
			body = append(make([]byte, 0, capacity), body...)
		}
		chunk := body[len(body):min(cap(body), len(body)+transferChunkBytes)]
		if c.input.Buffered() < len(chunk) {
			c.setReadTimeout(transferTimeout)
		}
		if _, err := io.ReadFull(c.input, chunk); err != nil {
			return nil, nil, err
		}
		body = body[:len(body)+len(chunk)]
	}
	return body, memory.TakeReservation(), nil
}

// decodePacket handles a packet that needs no commit, and then returns nil.
func (c *connection) decodePacket(header packet.Header, body []byte) (_ *request, err error) {
	version := c.encoder.Version
	decoded := &request{packetType: header.Type}
	switch header.Type {
	case packet.TypePublish:
		decoded.publish, err = packet.DecodePublish(version, header.Flags, body)
	case packet.TypePubrel:
		decoded.publish.PacketID, err = packet.DecodeAcknowledgement(version, body)
	case packet.TypeSubscribe, packet.TypeUnsubscribe:
		decoded.subscribe, err = packet.DecodeSubscribe(version, header.Type, body)
	case packet.TypePuback:
		packetID, err := packet.DecodeAcknowledgement(version, body)
		if err == nil {
			c.subscriptions.acknowledge(packetID)
		}
		return nil, err
	case packet.TypePingreq:
		c.writePackets(c.encoder.AppendPingResponse(nil))
		return nil, nil
	case packet.TypeDisconnect:
		disconnect, err := packet.DecodeDisconnect(version, body)
		if err == nil && disconnect.Reason == packet.Success {
			c.will = nil
		}
		c.endsSession = err == nil && disconnect.EndsSession
		return nil, err
	default:
		err = packet.Errorf(packet.ProtocolError, "a packet of type %d is not expected", header.Type)
	}
	return decoded, err
}
