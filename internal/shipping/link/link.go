// Package link runs the connections between two realms.
package link

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/transport"
	"github.com/kolvana/realmlog/internal/transport/mux"
)

const (
	// bulkWindowBytes exceeds every credit window, so that log transfer alone controls the flow.
	bulkWindowBytes       = 32 << 20
	maxAdvertisementBytes = 1 << 20
	maxNodeNameBytes      = 1024
	// drainTimeout is how long a replaced link waits for its forwarded appends.
	drainTimeout = 3 * time.Second
	// permanentStreamCount counts the advertisement streams, one in each direction.
	permanentStreamCount = 2
	// maxPendingDeletedReads calls of ReadDeleted may wait without a timeout. Their pages fit the smallest memory budget for reads.
	maxPendingDeletedReads = 4
	// deletedReadAdmissionTimeout is how long a further call waits to become one of those.
	deletedReadAdmissionTimeout = 500 * time.Millisecond
)

const (
	kindAdvertisements mux.Kind = iota + 1
	kindForward
	kindMove
	kindTransfer
	kindHealth
	kindDeleted
	kindPriority
	kindFailover
	kindDirectory
	kindChunk
)

var (
	errUnresponsive = errors.New("no answer to keepalives")
	// ErrRetired ends a link on which Retire was called.
	ErrRetired = errors.New("link was retired by this node")
)

// Handler is the node's side of a Link.
type Handler interface {
	// Advertise returns what to tell the other end now.
	Advertise(link *Link) plan.Advertisement
	// HandleChange is called when the link's Advertisement or IsSuspect has changed.
	HandleChange(link *Link)
	// HandleMove is called when the other end asks for a link to its node instead.
	HandleMove(link *Link, node string)
	// ServeForward and ServeTransfer serve the other end's Forward and OpenTransfer.
	ServeForward(ctx context.Context, link *Link, stream *mux.Stream)
	ServeTransfer(ctx context.Context, link *Link, stream *mux.Stream)
	// ServeDeleted serves the other end's ReadDeleted and RequestPermit.
	ServeDeleted(link *Link, stream *mux.Stream)
}

// Link is two connections that one realm dialed and both use alike. The control
// connection carries advertisements and forwarded appends, which therefore never
// wait behind the log transfers on the bulk connection. If one fails, both end.
type Link struct {
	ID     plan.LinkID
	Remote transport.Identity
	// Mirrors are the third realms that the other end asked for. They are not yet authorized.
	Mirrors []string
	// ExchangeDirectory may be set before Run.
	ExchangeDirectory DirectoryExchange
	negotiation

	conns    [plan.ConnectionCount]*transport.Conn
	greeting greeting
	// bytesPerSecond is the configured value of sendLimit.
	bytesPerSecond float64
	sendLimit      mux.SendLimit
	// control and bulk are set before the first advertisement is.
	control, bulk *mux.Session
	advertisement atomic.Pointer[plan.Advertisement]
	receivedAt    atomic.Pointer[time.Time]
	health        atomic.Pointer[api.RealmHealth]
	suspect       atomic.Bool
	// directoryStreamCount is 1 during the directory exchange.
	directoryStreamCount atomic.Int32
	// requestedInterval is the Interval of the last advertisement of this end.
	requestedInterval atomic.Int64
	retire            func()
	retired           chan struct{}
	// deletedReadMutex is held from a request for deleted events until its response has arrived.
	deletedReadMutex sync.Mutex
	// deletedReadSlots has an item for each call that holds or awaits deletedReadMutex.
	deletedReadSlots chan struct{}
	chunkWindow      chunkWindow
}

func newLink(conns [plan.ConnectionCount]*transport.Conn, negotiated negotiation, dialed bool, serial uint64) *Link {
	remote := conns[plan.ControlConnection].Remote
	link := &Link{ID: plan.LinkID{Realm: remote.Realm, Dialed: dialed, Serial: serial}, Remote: remote, negotiation: negotiated, conns: conns, deletedReadSlots: make(chan struct{}, maxPendingDeletedReads), retired: make(chan struct{})}
	link.retire = sync.OnceFunc(func() { close(link.retired) })
	link.receivedAt.Store(new(time.Now()))
	return link
}

// Advertisement returns the other end's last advertisement. While it is nil,
// Forward, OpenTransfer and RequestMove fail.
func (l *Link) Advertisement() *plan.Advertisement { return l.advertisement.Load() }

// IdleTime returns the time since the other end was last heard.
func (l *Link) IdleTime() time.Duration { return time.Since(*l.receivedAt.Load()) }

// IsSuspect reports whether the other end is late in answering.
func (l *Link) IsSuspect() bool { return l.suspect.Load() }

// Retire ends the link's transfers now, and the link once its forwarded appends are answered.
func (l *Link) Retire() { l.retire() }

// IsRetired reports whether the link has been retired or has failed.
func (l *Link) IsRetired() bool {
	select {
	case <-l.retired:
		return true
	default:
		return false
	}
}

func (l *Link) checkOpen() error {
	if l.Advertisement() == nil || l.IsRetired() {
		return fmt.Errorf("%w: the link to realm %q is not open", mux.ErrNotSent, l.ID.Realm)
	}
	return nil
}

// Forward calls the other end's ServeForward, with the errors of mux.Session.Call.
func (l *Link) Forward(ctx context.Context, request []byte, maxResponseBytes int) ([]byte, error) {
	if err := l.checkOpen(); err != nil {
		return nil, err
	}
	return l.control.Call(ctx, kindForward, request, maxResponseBytes)
}

// ReadDeleted asks the other end about events of this realm that are deleted here.
// Calls are serial, because a response has no credit window and the log transfers of both directions queue behind it.
// The queue of calls is bounded, because each holds the memory of a page, even after its client has left.
func (l *Link) ReadDeleted(ctx context.Context, request []byte, maxResponseBytes int) ([]byte, error) {
	select {
	case l.deletedReadSlots <- struct{}{}:
		defer func() { <-l.deletedReadSlots }()
	case <-time.After(deletedReadAdmissionTimeout):
		return nil, fmt.Errorf("%w: %d earlier requests for deleted events are pending on the link", mux.ErrNotSent, maxPendingDeletedReads)
	}
	l.deletedReadMutex.Lock()
	defer l.deletedReadMutex.Unlock()
	return l.RequestPermit(ctx, request, maxResponseBytes)
}

// RequestPermit is ReadDeleted for a small response, and waits for no other call. The other end may forward
// the request through realms that dial each other, so that it crosses this link again before it is answered.
func (l *Link) RequestPermit(ctx context.Context, request []byte, maxResponseBytes int) ([]byte, error) {
	if err := l.checkOpen(); err != nil {
		return nil, err
	}
	return l.bulk.Call(ctx, kindDeleted, request, maxResponseBytes)
}

// OpenTransfer returns a stream to the other end's ServeTransfer.
func (l *Link) OpenTransfer() (*mux.Stream, error) {
	if err := l.checkOpen(); err != nil {
		return nil, err
	}
	return l.bulk.Open(kindTransfer)
}

// RequestMove asks the dialing end to replace this link with one to node, or to any node that accepts it if node is empty.
func (l *Link) RequestMove(node string) error {
	if err := l.checkOpen(); err != nil {
		return err
	}
	stream, err := l.control.Open(kindMove)
	if err != nil {
		return err
	}
	defer stream.Close()
	return stream.WriteMessage([]byte(node))
}

// Run serves the link until it fails, it is retired or ctx is done, and returns the cause.
func (l *Link) Run(ctx context.Context, handler Handler) error {
	l.selectCongestionControl()
	greetingErr := l.sendGreetings()
	l.control = mux.NewSession(l.conns[plan.ControlConnection], mux.Options{Dialed: l.ID.Dialed})
	l.bulk = mux.NewSession(l.conns[plan.BulkConnection], mux.Options{Dialed: l.ID.Dialed, WindowBytes: bulkWindowBytes, SendLimit: &l.sendLimit})

	var running sync.WaitGroup
	defer running.Wait()
	controlCtx, closeControl := context.WithCancel(ctx)
	defer closeControl()
	activeCtx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	if greetingErr != nil {
		fail(greetingErr)
	}
	gate := l.startDirectory(controlCtx, &running, fail)
	running.Go(func() {
		fail(l.control.Serve(controlCtx, gate.delayHandlers(map[mux.Kind]mux.Handler{
			kindDirectory:      l.newDirectoryServer(gate, fail),
			kindAdvertisements: func(_ context.Context, stream *mux.Stream) { fail(l.receiveAdvertisements(stream, handler)) },
			kindForward:        func(ctx context.Context, stream *mux.Stream) { handler.ServeForward(ctx, l, stream) },
			kindPriority:       l.newPriorityServer(handler),
			kindFailover:       l.newFailoverServer(handler),
			kindHealth:         l.receiveHealth,
			kindMove:           func(_ context.Context, stream *mux.Stream) { l.receiveMove(stream, handler) },
		})))
	})
	running.Go(func() {
		fail(l.bulk.Serve(activeCtx, gate.delayHandlers(map[mux.Kind]mux.Handler{
			kindTransfer: func(ctx context.Context, stream *mux.Stream) { handler.ServeTransfer(ctx, l, stream) },
			kindChunk:    l.newChunkServer(handler),
			kindDeleted:  func(_ context.Context, stream *mux.Stream) { handler.ServeDeleted(l, stream) },
		})))
	})
	advertisementDue := make(chan struct{}, 1)
	running.Go(func() { fail(l.sendAdvertisements(controlCtx, advertisementDue, handler)) })

	fail(l.monitor(activeCtx, advertisementDue, handler))
	l.Retire()
	handler.HandleChange(l)
	if !errors.Is(context.Cause(activeCtx), errUnresponsive) && !l.IsSuspect() {
		l.drainForwards(ctx)
	}
	return context.Cause(activeCtx)
}

func (l *Link) sendGreetings() (err error) {
	if l.ID.Dialed {
		for _, conn := range l.conns {
			err = errors.Join(err, writeGreeting(conn, l.greeting))
		}
	}
	return err
}

// monitor sends keepalives until the link must end.
func (l *Link) monitor(ctx context.Context, advertisementDue chan<- struct{}, handler Handler) error {
	liveness := plan.NewLiveness(time.Now(), l.ID.Dialed)
	l.control.Ping()
	sessions := [plan.ConnectionCount]*mux.Session{l.control, l.bulk}
	var advertisedAt time.Time
	for {
		select {
		case <-notify.AfterTick(plan.LivenessInterval):
		case <-l.retired:
			return ErrRetired
		case <-ctx.Done():
			return ctx.Err()
		}
		var traffic [plan.ConnectionCount]plan.Traffic
		for index, session := range sessions {
			traffic[index].Sent, traffic[index].Received = session.Traffic()
		}
		now := time.Now()
		result := liveness.Step(now, traffic, l.control.RoundTrip())
		if result.Failed {
			return errUnresponsive
		}
		l.receivedAt.Store(new(now.Add(-liveness.IdleTime(now))))
		if result.Ping[plan.ControlConnection] {
			l.control.PingAcknowledging(traffic[plan.BulkConnection].Received)
		}
		if result.Ping[plan.BulkConnection] {
			l.bulk.Ping()
		}
		if l.suspect.Swap(result.Suspect) != result.Suspect {
			handler.HandleChange(l)
		}
		if now.Sub(advertisedAt) >= l.selectAdvertisementInterval()-plan.LivenessInterval/2 {
			advertisedAt = now
			notify.Signal(advertisementDue)
		}
	}
}

func (l *Link) selectAdvertisementInterval() time.Duration {
	interval := time.Duration(l.requestedInterval.Load())
	if received := l.Advertisement(); received != nil && l.ID.Dialed {
		interval = received.Interval
	}
	return interval
}

func (l *Link) drainForwards(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, drainTimeout)
	defer cancel()
	// The answer of a closed stream may still be queued, so one more interval follows the last.
	for hasForwards := true; hasForwards && !l.control.IsClosed(); {
		hasForwards = l.countTemporaryStreams() > 0
		if notify.Sleep(ctx, plan.LivenessInterval+l.control.RoundTrip()) != nil {
			return
		}
		hasForwards = hasForwards || l.countTemporaryStreams() > 0
	}
}

func (l *Link) countTemporaryStreams() int {
	return l.control.StreamCount() - permanentStreamCount - int(l.directoryStreamCount.Load())
}

func (l *Link) sendAdvertisements(ctx context.Context, due <-chan struct{}, handler Handler) error {
	stream, err := l.control.Open(kindAdvertisements)
	if err != nil {
		return err
	}
	defer stream.Close()
	var sent []byte
	var sentIncarnation string
	for {
		advertisement := handler.Advertise(l)
		l.requestedInterval.Store(int64(advertisement.Interval))
		if advertisement.Incarnation == sentIncarnation {
			// It would be half of each message, of which a live link sends four per second.
			advertisement.Incarnation = ""
		}
		sentIncarnation = cmp.Or(advertisement.Incarnation, sentIncarnation)
		if message := advertisement.Encode(l.Format); !bytes.Equal(message, sent) {
			if err := stream.WriteMessage(message); err != nil {
				return err
			}
			sent = message
		}
		select {
		case <-due:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (l *Link) receiveAdvertisements(stream *mux.Stream, handler Handler) error {
	for {
		message, err := stream.ReadMessage(maxAdvertisementBytes)
		if err != nil {
			return err
		}
		advertisement, err := plan.DecodeAdvertisement(message)
		if err != nil {
			return fmt.Errorf("advertisement: %w", err)
		}
		if previous := l.Advertisement(); previous != nil {
			advertisement.Incarnation = cmp.Or(advertisement.Incarnation, previous.Incarnation)
		}
		l.receivedAt.Store(new(time.Now()))
		l.advertisement.Store(&advertisement)
		handler.HandleChange(l)
	}
}

func (l *Link) receiveMove(stream *mux.Stream, handler Handler) {
	if node, err := stream.ReadMessage(maxNodeNameBytes); err == nil && l.ID.Dialed {
		handler.HandleMove(l, string(node))
	}
}
