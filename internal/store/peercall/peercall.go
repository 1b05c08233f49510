// Package peercall sends read-only requests to the first of several peers that answers.
package peercall

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/transport"
	"github.com/kolvana/realmlog/internal/transport/mux"
)

const (
	kindCall    mux.Kind = 1
	windowBytes          = 4 << 20
	// A peer that answers neither a request nor a ping within idleTimeout is passed over. The
	// last one gets lastIdleTimeout. One that answers pings gets callTimeout, because it may be indexing.
	idleTimeout     = 400 * time.Millisecond
	lastIdleTimeout = 2 * time.Second
	pingInterval    = 100 * time.Millisecond
	callTimeout     = 10 * time.Second
	// hedgeDelay is how long a pending call postpones the call to the next peer. A peer with a stalled disk answers pings.
	hedgeDelay = time.Second
	// suspicionTime is how long a peer that did not answer is tried last.
	suspicionTime = 5 * time.Second
)

// A response is its payload or an error text, followed by its outcome.
const (
	outcomeSuccess byte = iota
	outcomeFailure
	outcomeTransient
)

var errUnresponsive = errors.New("the peer does not answer")

// ErrTransient marks a failure that a retry may not have. It is the only error that keeps its identity in a response.
var ErrTransient = errors.New("transient failure")

type transientError string

func (e transientError) Error() string        { return string(e) }
func (e transientError) Is(target error) bool { return target == ErrTransient }

// MarkTransient returns an ErrTransient with the text of err.
func MarkTransient(err error) error { return transientError(err.Error()) }

// Serve answers the calls that arrive on conn, concurrently, until it fails or ctx is done.
func Serve(ctx context.Context, conn *transport.Conn, maxMessageBytes int, answer func(request []byte) ([]byte, error)) {
	_ = mux.NewSession(conn, mux.Options{WindowBytes: windowBytes}).Serve(ctx, map[mux.Kind]mux.Handler{
		kindCall: func(_ context.Context, stream *mux.Stream) { AnswerCall(stream, maxMessageBytes, answer) },
	})
}

// AnswerCall answers the one request of stream.
func AnswerCall(stream *mux.Stream, maxRequestBytes int, answer func(request []byte) ([]byte, error)) {
	request, err := stream.ReadMessage(maxRequestBytes)
	if err != nil {
		return
	}
	response, err := answer(request)
	switch {
	case err == nil:
		response = append(response, outcomeSuccess)
	case errors.Is(err, ErrTransient):
		response = append([]byte(err.Error()), outcomeTransient)
	default:
		response = append([]byte(err.Error()), outcomeFailure)
	}
	_ = stream.WriteMessage(response)
}

// DecodeResponse returns the results of the function that AnswerCall has called.
func DecodeResponse(response []byte) ([]byte, error) {
	if text, isTransient := bytes.CutSuffix(response, []byte{outcomeTransient}); isTransient {
		return nil, transientError(text)
	}
	payload, isSuccess := bytes.CutSuffix(response, []byte{outcomeSuccess})
	if !isSuccess {
		return nil, errors.New(string(bytes.TrimSuffix(response, []byte{outcomeFailure})))
	}
	return payload, nil
}

// DialFunc connects to a peer that runs Serve.
type DialFunc func(ctx context.Context, peer api.Member) (*transport.Conn, error)

// Client keeps one connection to each peer that it has called. It is safe for concurrent use.
type Client struct {
	lifetime        context.Context
	maxMessageBytes int
	dial            DialFunc
	dials           singleflight.Group
	// peers maps each name to its *peerState.
	peers sync.Map
}

type peerState struct {
	session atomic.Pointer[mux.Session]
	// timedOutAt is when the peer last failed to answer.
	timedOutAt atomic.Pointer[time.Time]
}

// NewClient returns a Client whose calls and connections end with lifetime.
func NewClient(lifetime context.Context, maxMessageBytes int, dial DialFunc) *Client {
	return &Client{lifetime: lifetime, maxMessageBytes: maxMessageBytes, dial: dial}
}

func (c *Client) findState(peer api.Member) *peerState {
	state, _ := c.peers.LoadOrStore(peer.Name, new(peerState))
	return state.(*peerState)
}

func (c *Client) isSuspect(peer api.Member) bool {
	timedOutAt := c.findState(peer).timedOutAt.Load()
	return timedOutAt != nil && time.Since(*timedOutAt) < suspicionTime
}

// CallAny returns the first successful response of peers, which it calls in order, each after a failure or hedgeDelay.
func (c *Client) CallAny(peers []api.Member, request []byte) ([]byte, error) {
	return c.CallRelays(peers, request, func(string) bool { return false })
}

// CallRelays is CallAny for a request that the peers which satisfy isRelay pass on to another realm.
// Such a peer may take any time while it answers pings, and its silence is an ErrTransient.
func (c *Client) CallRelays(peers []api.Member, request []byte, isRelay func(name string) bool) ([]byte, error) {
	var trusted, suspects []api.Member
	for _, peer := range peers {
		if c.isSuspect(peer) {
			suspects = append(suspects, peer)
		} else {
			trusted = append(trusted, peer)
		}
	}
	return c.callInOrder(slices.Concat(trusted, suspects), request, isRelay)
}

type callResult struct {
	peerName string
	response []byte
	err      error
}

// callInOrder cancels the pending calls once one has succeeded. A call to a relay is not hedged.
func (c *Client) callInOrder(peers []api.Member, request []byte, isRelay func(name string) bool) ([]byte, error) {
	ctx, cancel := context.WithCancel(c.lifetime)
	defer cancel()
	results, failures := make(chan callResult, len(peers)), fmt.Errorf("none of %d peers answered", len(peers))
	for startedCount, failedCount := 0, 0; failedCount < len(peers); {
		var hedgeDue <-chan time.Time
		if startedCount < len(peers) {
			peer, timeout := peers[startedCount], idleTimeout
			isRelayCall := isRelay(peer.Name)
			if startedCount++; startedCount == len(peers) {
				timeout = lastIdleTimeout
			} else if !isRelayCall {
				hedgeDue = time.After(hedgeDelay)
			}
			go func() {
				response, err := c.callPeer(ctx, peer, request, timeout, isRelayCall)
				results <- callResult{peer.Name, response, err}
			}()
		}
		select {
		case <-hedgeDue:
			c.findState(peers[startedCount-1]).timedOutAt.Store(new(time.Now()))
		case result := <-results:
			if result.err == nil {
				return result.response, nil
			}
			failures, failedCount = fmt.Errorf("%w; %s: %w", failures, result.peerName, result.err), failedCount+1
		}
	}
	return nil, failures
}

func (c *Client) callPeer(ctx context.Context, peer api.Member, request []byte, timeout time.Duration, isRelay bool) ([]byte, error) {
	var response []byte
	session, err := c.connect(peer, timeout)
	if err == nil {
		response, err = c.exchangeMessages(ctx, session, request, timeout, isRelay)
	}
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	if err != nil || len(response) == 0 {
		c.findState(peer).timedOutAt.Store(new(time.Now()))
		err = errors.Join(errUnresponsive, err)
		if isRelay {
			err = MarkTransient(err)
		}
		return nil, err
	}
	return DecodeResponse(response)
}

// connect waits up to timeout for a session. The dial continues after that, for a later call.
func (c *Client) connect(peer api.Member, timeout time.Duration) (*mux.Session, error) {
	state := c.findState(peer)
	if session := state.session.Load(); session != nil && !session.IsClosed() {
		return session, nil
	}
	dialed := c.dials.DoChan(peer.Name, func() (any, error) {
		if session := state.session.Load(); session != nil && !session.IsClosed() {
			return nil, nil
		}
		conn, err := c.dial(c.lifetime, peer)
		if err != nil {
			return nil, err
		}
		session := mux.NewSession(conn, mux.Options{Dialed: true, WindowBytes: windowBytes})
		go func() { _ = session.Serve(c.lifetime, nil) }()
		state.session.Store(session)
		return nil, nil
	})
	select {
	case result := <-dialed:
		return state.session.Load(), result.Err
	case <-time.After(timeout):
		return nil, context.DeadlineExceeded
	}
}

// exchangeMessages closes session if it receives nothing for timeout, because a new connection recovers sooner after a partition.
func (c *Client) exchangeMessages(ctx context.Context, session *mux.Session, request []byte, timeout time.Duration, isRelay bool) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if !isRelay {
		ctx, cancel = context.WithTimeout(ctx, callTimeout)
		defer cancel()
	}
	monitor := time.AfterFunc(pingInterval, func() {
		if waitForIdleTimeout(ctx, session, timeout) {
			session.Close()
		}
	})
	defer monitor.Stop()
	return session.Call(ctx, kindCall, request, c.maxMessageBytes)
}

// waitForIdleTimeout counts intervals rather than time, so that a pause of this process does not count.
func waitForIdleTimeout(ctx context.Context, session *mux.Session, timeout time.Duration) (hasTimedOut bool) {
	for idleTime := pingInterval; idleTime < timeout; idleTime += pingInterval {
		_, previousBytes := session.Traffic()
		session.Ping()
		select {
		case <-time.After(pingInterval):
		case <-ctx.Done():
			return false
		}
		if _, receivedBytes := session.Traffic(); receivedBytes != previousBytes {
			idleTime = 0
		}
	}
	return true
}
