package mqttapi

import (
	"context"
	"encoding/json"
	"errors"
	"sync"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/server/mqttapi/packet"
	"github.com/kolvana/realmlog/internal/server/service"
)

const (
	// takeoverDelay is how long a replaced connection may read what its client had sent before it reconnected.
	takeoverDelay = 250 * time.Millisecond
	// remoteTakeoverDelay is how long a replaced connection at another node may read and commit that.
	remoteTakeoverDelay = 2 * takeoverDelay
	// maxPromptDelay is how long a CONNECT may wait at a node and still count as the client's latest, whatever the clocks of the nodes say.
	maxPromptDelay = time.Second
)

var (
	errTakenOver      = packet.Errorf(packet.SessionTakenOver, "another connection has the same user and client identifier")
	errAbandoned      = packet.Errorf(packet.ServerUnavailable, "the CONNECT has waited until the client closed its connection or opened another")
	errRecordOutdated = errors.New("the last record of the session must be read again")
)

// measureConnectTime returns when the last bytes reached the kernel, which is long before their read if the node was paused.
func (c *connection) measureConnectTime() time.Time {
	idleTime, _ := c.client.ReadInputState()
	return time.Now().Add(-idleTime).UTC()
}

// isAbandoned reports whether the client has closed the connection without a packet after its CONNECT.
func (c *connection) isAbandoned() bool {
	if _, isClosed := c.client.ReadInputState(); !isClosed {
		return false
	}
	_, err := c.input.Peek(1)
	return err != nil
}

// checkTakeover refuses a CONNECT that precedes the one of the last record. It must follow the read of that record:
// a client that gives up later opens its next connection later too, and that replaces this one.
func (c *connection) checkTakeover(last *sessionRecord) error {
	connectTime := c.session.connectTime
	hasWaited := c.awaitedConnectionID != ""
	switch {
	case c.isAbandoned():
		return errAbandoned
	case hasWaited && last.ConnectionID == c.awaitedConnectionID:
		return nil
	case (hasWaited || time.Since(connectTime) > maxPromptDelay) && last.ConnectTime.After(connectTime) && last.ConnectTime.Before(time.Now()):
		return errAbandoned
	case !hasWaited && last.ConnectionID != "" && last.Node != "" && last.Node != c.session.nodeName:
		c.awaitedConnectionID = last.ConnectionID
		c.waitForRemotePredecessor()
		return errRecordOutdated
	}
	return nil
}

// waitForRemotePredecessor lets the previous connection store its last QoS 0 messages, which the client does not resend.
// Any input ends the wait: a client that does not await its CONNACK may open its next connection at once, which must not overtake this one.
func (c *connection) waitForRemotePredecessor() {
	c.setReadTimeout(remoteTakeoverDelay)
	_, _ = c.input.Peek(1)
	c.setReadTimeout(0)
}

// registerConnection ends this node's earlier connection with the session of c, and waits until that has stored what it had received.
func (s *server) registerConnection(c *connection) (unregister func()) {
	s.mutex.Lock()
	previous := s.connections[c.session.stream]
	s.connections[c.session.stream] = c
	s.mutex.Unlock()
	if previous != nil {
		timer := time.AfterFunc(takeoverDelay, func() { previous.disconnect(errTakenOver) })
		<-previous.ended
		timer.Stop()
	}
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.connections[c.session.stream] == c {
			delete(s.connections, c.session.stream)
		}
		if c.session.will != nil {
			withdrawnIDs := s.endedSessions[c.session.stream]
			if c.isWillWithdrawn {
				withdrawnIDs = append(withdrawnIDs, c.session.connectionID)
			}
			s.endedSessions[c.session.stream] = withdrawnIDs
		}
		close(c.ended)
	}
}

// watchTakeovers closes each connection whose session has moved to another node, until ctx is done.
// That only ends its deliveries sooner: the store already refuses its appends.
func (s *server) watchTakeovers(ctx context.Context) {
	ctx = s.grantSessionStreams(ctx)
	var disconnects sync.WaitGroup
	defer disconnects.Wait()
	sessions := selection{realm: s.Realm, nameFilter: sessionNamePrefix + "+"}
	for delay := minRetryDelay; notify.Sleep(ctx, delay) == nil; delay = min(2*delay, maxRetryDelay) {
		head, err := sessions.readHead(ctx, s.Backend)
		if err != nil {
			continue
		}
		// These connections may have been replaced before head.
		for _, checked := range s.listConnections() {
			page, err := s.Backend.ReadStream(ctx, api.ReadStreamRequest{Stream: checked.session.stream, Backward: true, Limit: 1, Stale: true})
			if err == nil {
				s.disconnectReplaced(page.Events, &disconnects)
			}
		}
		request := sessions.buildRequest()
		request.Token, request.Wait = head.Token, true
		for page, err := range service.ReplayPages(ctx, s.Backend, request) {
			if err != nil {
				break
			}
			s.disconnectReplaced(page.Events, &disconnects)
		}
	}
}

// disconnectReplaced starts to close each connection that one of records has replaced.
func (s *server) disconnectReplaced(records []api.Event, disconnects *sync.WaitGroup) {
	for index := range records {
		if c := s.findConnection(records[index].Stream); c != nil && c.isReplacedBy(&records[index]) {
			disconnects.Go(func() { c.disconnect(errTakenOver) })
		}
	}
}

func (c *connection) isReplacedBy(stored *api.Event) bool {
	if opened := c.openedVersion.Load(); opened == nil || stored.Version <= *opened {
		return false
	}
	var record sessionRecord
	return json.Unmarshal(stored.Data, &record) != nil || record.ConnectionID != c.session.connectionID
}
