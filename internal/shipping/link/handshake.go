package link

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/transport"
)

const (
	// protocolVersion covers only the exchange of greetings, in which the ends negotiate everything else.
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
	// Formats ends at the version that the sender's realm has committed, because its other nodes handle what the link carries.
	Formats format.Range `json:"formats,omitzero"`
	// Refusal says why the accepting node takes no links.
	Refusal string `json:"refusal,omitempty"`
	Serial  uint64 `json:"serial,omitempty"`
	// HistoryClaim is set by the accepting end.
	HistoryClaim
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
	negotiation
}

// negotiation is the outcome of the greetings.
type negotiation struct {
	// Format is the highest version that both realms had committed when the link was opened.
	Format format.Version
	// Offered is what this end offered.
	Offered format.Range
	// Claim is set at the dialing end.
	Claim HistoryClaim
}

func newNegotiation(realmFormat format.Version) negotiation {
	return negotiation{Offered: format.Range{Min: format.Oldest, Max: realmFormat}}
}

// receiveGreeting reads the other end's greeting and sets Format.
func (n *negotiation) receiveGreeting(reader io.Reader) (greeting, error) {
	message, err := readGreeting(reader)
	if err == nil {
		n.Claim = message.HistoryClaim
		n.Format, err = n.Offered.Negotiate(message.Formats)
	}
	return message, err
}

// Dial opens both connections to address at the same time. The parameter realmFormat is the local realm's format version.
func Dial(ctx context.Context, network transport.Network, address string, expected transport.Identity, realmFormat format.Version) (*Attempt, error) {
	attempt := &Attempt{negotiation: newNegotiation(realmFormat)}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	for index, channel := range channels {
		group.Go(func() error {
			conn, err := network.Dial(ctx, address, expected, channel)
			attempt.conns[index] = conn
			if err != nil || index != plan.ControlConnection {
				return err
			}
			defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
			_, err = attempt.receiveGreeting(conn)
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
	link := newLink(a.conns, a.negotiation, true, serial)
	link.bytesPerSecond = uplink.UploadMbitPerSecond * bytesPerMbit
	link.sendLimit.Set(link.bytesPerSecond)
	link.greeting = greeting{Formats: a.Offered, Serial: serial, Mirrors: uplink.Mirrors, DownloadMbitPerSecond: uplink.DownloadMbitPerSecond}
	return link
}

// Acceptor pairs the incoming connections of links.
type Acceptor struct {
	// Admit returns the reason why this node takes no link of realm at present, or nil.
	Admit func(realm string) error
	// RealmFormat returns the local realm's format version.
	RealmFormat func() format.Version
	// BuildClaim, if set, describes the local realm's history.
	BuildClaim func() (HistoryClaim, error)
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
	conn        *transport.Conn
	index       int
	released    chan struct{}
	negotiation negotiation
}

// Register makes network accept links.
func (a *Acceptor) Register(network transport.Network) {
	for index, channel := range channels {
		network.Handle(channel, func(ctx context.Context, conn *transport.Conn) {
			arrived := &pendingConn{conn: conn, index: index, released: make(chan struct{}), negotiation: newNegotiation(a.RealmFormat())}
			if message, err := a.exchangeGreetings(arrived); err == nil {
				a.pairConn(ctx, arrived, message)
			}
		})
	}
}

func (a *Acceptor) exchangeGreetings(arrived *pendingConn) (greeting, error) {
	conn := arrived.conn
	_ = conn.SetDeadline(time.Now().Add(handshakeTimeout))
	if arrived.index == plan.ControlConnection {
		reply := greeting{Formats: arrived.negotiation.Offered}
		refusal := a.Admit(conn.Remote.Realm)
		if refusal == nil && a.BuildClaim != nil {
			reply.HistoryClaim, refusal = a.BuildClaim()
		}
		if refusal != nil {
			reply.Refusal = refusal.Error()
		}
		if err := errors.Join(refusal, writeGreeting(conn, reply)); err != nil {
			return greeting{}, err
		}
	}
	message, err := arrived.negotiation.receiveGreeting(conn)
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
	// The dialing end has seen only the offer on the control connection.
	control := first
	if arrived.index == plan.ControlConnection {
		control = arrived
	}
	link := newLink(conns, control.negotiation, false, message.Serial)
	link.Mirrors, link.bytesPerSecond = message.Mirrors, message.DownloadMbitPerSecond*bytesPerMbit
	link.sendLimit.Set(link.bytesPerSecond)
	a.Serve(ctx, link)
}
