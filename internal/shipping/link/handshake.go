package link

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/transport"
)

const (
	protocolVersion  = 1
	handshakeTimeout = 10 * time.Second
	bytesPerMbit     = 125_000
)

var channels = [plan.ConnectionCount]transport.Channel{"link-control", "link-bulk"}

// greeting is the first message in each direction. The accepting end sends its
// own at once, on the control connection. The dialing end then decides whether
// it still needs the link, and only if so greets on both connections. So the
// losers of a race between a site's nodes never start a transfer.
type greeting struct {
	Version int `json:"version"`
	// Refusal says why the accepting node takes no links.
	Refusal string `json:"refusal,omitempty"`
	Serial  uint64 `json:"serial,omitempty"`
	// Mirrors and DownloadMbitPerSecond are as in the dialing end's plan.Uplink.
	Mirrors               []string `json:"mirrors,omitempty"`
	DownloadMbitPerSecond float64  `json:"download_mbit_s,omitempty"`
}

func writeGreeting(writer io.Writer, message greeting) error {
	message.Version = protocolVersion
	return transport.WriteJSONFrame(writer, nil, message)
}

func readGreeting(reader io.Reader) (message greeting, err error) {
	switch err := transport.ReadJSONFrame(reader, &message); {
	case err != nil:
		return message, err
	case message.Version != protocolVersion:
		return message, fmt.Errorf("the other end uses link protocol version %d; this release supports %d", message.Version, protocolVersion)
	case message.Refusal != "":
		return message, fmt.Errorf("link refused: %.200q", message.Refusal)
	}
	return message, nil
}

// Attempt is a pair of connections that may become a Link. Call Establish or Close on it.
type Attempt struct {
	conns [plan.ConnectionCount]*transport.Conn
}

// Dial opens both connections to address at the same time.
func Dial(ctx context.Context, network transport.Network, address string, expected transport.Identity) (*Attempt, error) {
	attempt := &Attempt{}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	for index, channel := range channels {
		group.Go(func() error {
			conn, err := network.Dial(ctx, address, expected, channel)
			if attempt.conns[index] = conn; err != nil || index != plan.ControlConnection {
				return err
			}
			defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
			_, err = readGreeting(conn)
			return err
		})
	}
	err := group.Wait()
	if control, bulk := attempt.conns[plan.ControlConnection], attempt.conns[plan.BulkConnection]; err == nil && control.Remote != bulk.Remote {
		err = fmt.Errorf("address %s leads to both %q and %q; each address of an uplink must name one node", address, control.Remote.Node, bulk.Remote.Node)
	}
	if err != nil {
		attempt.Close()
		return nil, err
	}
	return attempt, nil
}

// Close abandons the attempt.
func (a *Attempt) Close() {
	for _, conn := range a.conns {
		if conn != nil {
			_ = conn.Close()
		}
	}
}

// Establish returns the link with the given serial, without I/O. The caller must Run it.
func (a *Attempt) Establish(uplink *plan.Uplink, serial uint64) *Link {
	link := newLink(a.conns, true, serial)
	link.bytesPerSecond = uplink.UploadMbitPerSecond * bytesPerMbit
	link.greeting = greeting{Serial: serial, Mirrors: uplink.Mirrors, DownloadMbitPerSecond: uplink.DownloadMbitPerSecond}
	return link
}

// Acceptor pairs the incoming connections of links.
type Acceptor struct {
	// Admit returns the reason why this node takes no links at present, or nil.
	Admit func() error
	// Serve must Run the link, and return only when it has ended.
	Serve func(ctx context.Context, link *Link)

	// pending maps a pairKey to the *pendingConn that arrived first.
	pending sync.Map
}

type pairKey struct {
	remote transport.Identity
	serial uint64
}

type pendingConn struct {
	conn     *transport.Conn
	index    int
	released chan struct{}
}

// Register makes network accept links.
func (a *Acceptor) Register(network transport.Network) {
	for index, channel := range channels {
		network.Handle(channel, func(ctx context.Context, conn *transport.Conn) {
			if message, err := a.exchangeGreetings(conn, index); err == nil {
				a.pairConn(ctx, &pendingConn{conn: conn, index: index, released: make(chan struct{})}, message)
			}
		})
	}
}

func (a *Acceptor) exchangeGreetings(conn *transport.Conn, index int) (greeting, error) {
	_ = conn.SetDeadline(time.Now().Add(handshakeTimeout))
	if index == plan.ControlConnection {
		var reply greeting
		refusal := a.Admit()
		if refusal != nil {
			reply.Refusal = refusal.Error()
		}
		if err := errors.Join(refusal, writeGreeting(conn, reply)); err != nil {
			return greeting{}, err
		}
	}
	message, err := readGreeting(conn)
	return message, errors.Join(err, conn.SetDeadline(time.Time{}))
}

// pairConn runs the link if arrived is its second connection. If it is the
// first, pairConn keeps it open until the link has ended.
func (a *Acceptor) pairConn(ctx context.Context, arrived *pendingConn, message greeting) {
	key := pairKey{arrived.conn.Remote, message.Serial}
	value, isSecond := a.pending.LoadOrStore(key, arrived)
	first := value.(*pendingConn)
	if !isSecond {
		select {
		case <-first.released:
		case <-ctx.Done():
		case <-time.After(handshakeTimeout):
		}
		if !a.pending.CompareAndDelete(key, first) {
			<-first.released
		}
		return
	}
	if first.index == arrived.index || !a.pending.CompareAndDelete(key, first) {
		return
	}
	defer close(first.released)
	var conns [plan.ConnectionCount]*transport.Conn
	conns[first.index], conns[arrived.index] = first.conn, arrived.conn
	link := newLink(conns, false, message.Serial)
	link.Mirrors, link.bytesPerSecond = message.Mirrors, message.DownloadMbitPerSecond*bytesPerMbit
	a.Serve(ctx, link)
}
