package mqttapi

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/server/mqttapi/packet"
)

const (
	willPollInterval   = time.Second
	maxConcurrentWills = 32
	// orphanedWillDelay lets the clients of a failed or restarted node reconnect before their wills are stored.
	orphanedWillDelay = 10 * time.Second
)

// recordedWill is the part of a sessionRecord with which any node can store the will of a connection of Node.
type recordedWill struct {
	Node string `json:"node"`
	// BootID tells the runs of Node apart.
	BootID string `json:"boot_id,omitempty"`
	Stream string `json:"stream"`
	// ID is empty unless the message has one.
	ID       string `json:"id,omitempty"`
	Type     string `json:"type"`
	Data     []byte `json:"data,omitempty"`
	Metadata []byte `json:"metadata,omitempty"`
}

// newRecordedWill returns nil if will is nil, or cannot be stored in its stream by the user of ctx.
func (s *server) newRecordedWill(ctx context.Context, nodeName string, will *packet.Publish) *recordedWill {
	if will == nil {
		return nil
	}
	stream, mapped, refusal := s.mapMessage(s.Realm, will)
	if refusal != nil || s.Authority.RequiresCredentials() && !auth.PrincipalFrom(ctx).Allows(auth.RoleAppend, stream) {
		return nil
	}
	recorded := &recordedWill{Node: nodeName, BootID: s.bootID, Stream: stream, Type: mapped.Type, Data: mapped.Data, Metadata: encodeMetadata(will, "", "")}
	_, hasID := findUserProperty(will, idProperty)
	if rule, _ := s.findRule(will.Topic); hasID || len(rule.IDFields) > 0 {
		recorded.ID = mapped.ID
	}
	return recorded
}

// startWillRecords makes the connections from before format version 4 record their wills.
func (s *server) startWillRecords() {
	s.recordsWills.Store(true)
	for _, c := range s.listConnections() {
		if c.unrecordedWill.Load() != nil {
			c.queue.wake()
		}
	}
}

// recordDueWill is a step of the committer.
func (c *connection) recordDueWill() error {
	if !c.server.recordsWills.Load() {
		return nil
	}
	if will := c.unrecordedWill.Swap(nil); will != nil {
		return c.commitSession(nil, c.session.pending, c.subscriptions.listStates(), will)
	}
	return nil
}

// isWillSuperseded reports whether the client has connected to this node again. If that CONNECT fails, the willCollector stores the recorded will.
func (c *connection) isWillSuperseded() bool {
	return c.session.will != nil && c.server.findConnection(c.session.stream) != c
}

// withdrawWill removes the will from the record if the client has sent a DISCONNECT, or its credentials are revoked.
func (c *connection) withdrawWill() {
	if c.session.will == nil || c.will != nil && c.userContext.Err() == nil {
		return
	}
	// After a failure the willCollector completes the withdrawal.
	c.isWillWithdrawn = true
	_ = c.session.commit(c.server.grantSessionStreams(c.server.lifetime), nil, c.session.pending, c.buildDeliveryState(c.subscriptions.listStates()), nil)
}

// willCollector stores the wills of connections that have ended without doing so, because their node has failed or could not commit.
// Its append replaces the connection, so a client that is still connected reconnects, and publishes its state after its will.
type willCollector struct {
	*server
	// presentAt has the time at which each node was last a reachable member.
	presentAt map[string]time.Time
	// scannedNodes are the nodes that counted as alive in the last complete scan, and nil before it.
	scannedNodes []string
}

// collectWills runs until ctx is done.
func (s *server) collectWills(ctx context.Context) {
	collector := willCollector{server: s, presentAt: map[string]time.Time{}}
	ctx = s.grantSessionStreams(ctx)
	for delay := orphanedWillDelay; notify.Sleep(ctx, delay) == nil; {
		delay = willPollInterval
		if err := collector.collect(ctx); err != nil && ctx.Err() == nil {
			s.logWarning("cannot store the wills of ended MQTT connections yet", "error", err)
			delay = orphanedWillDelay
		}
	}
}

// collect scans all sessions after the start of the node, and at the leader also whenever the set of reachable members has changed.
func (w *willCollector) collect(ctx context.Context) error {
	status, err := w.Backend.BriefStatus(ctx)
	if err != nil || !status.Ready {
		return err
	}
	if status.FormatVersion >= int(format.V4) {
		w.startWillRecords()
	}
	liveNodes := w.listLiveNodes(&status)
	isLeader := status.Leader == status.Node
	isOrphaned := func(last *sessionWill) bool {
		if last.record.Will.Node == status.Node {
			return w.findConnection(last.stored.Stream) == nil
		}
		return isLeader && !slices.Contains(liveNodes, last.record.Will.Node)
	}
	if !isLeader {
		liveNodes = []string{}
	}
	if w.scannedNodes == nil || isLeader && !slices.Equal(liveNodes, w.scannedNodes) {
		if err := w.scanSessions(ctx, status.Clock.Time, isOrphaned); err != nil {
			return err
		}
	}
	w.scannedNodes = liveNodes
	for stream, withdrawnIDs := w.takeEndedSession(); stream != ""; stream, withdrawnIDs = w.takeEndedSession() {
		last, err := w.readRecordWill(ctx, newLastRecordRequest(stream))
		if last != nil && isOrphaned(last) {
			if last.isDiscarded = slices.Contains(withdrawnIDs, last.record.ConnectionID); !last.isDiscarded && last.canReturnWithAnotherID() {
				err = w.scanSessions(ctx, status.Clock.Time, isOrphaned)
			} else {
				err = w.storeWill(ctx, last)
			}
		}
		if err != nil {
			w.addEndedSession(stream, withdrawnIDs)
			return err
		}
	}
	return nil
}

// listLiveNodes returns the sorted names of the members that were reachable within orphanedWillDelay.
func (w *willCollector) listLiveNodes(status *api.Status) []string {
	for _, member := range status.Members {
		if _, isKnown := w.presentAt[member.Name]; !isKnown || member.Reachable || member.Name == status.Node || status.Leader != status.Node {
			w.presentAt[member.Name] = time.Now()
		}
	}
	var names []string
	for name, presentAt := range w.presentAt {
		if time.Since(presentAt) < orphanedWillDelay {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

func (w *willCollector) storeWills(ctx context.Context, orphans []*sessionWill) error {
	var stores errgroup.Group
	stores.SetLimit(maxConcurrentWills)
	for _, orphan := range orphans {
		stores.Go(func() error { return w.storeWill(ctx, orphan) })
	}
	return stores.Wait()
}

// storeWill removes the will from the record, and appends it unless it is discarded. It does nothing if another connection has opened the session since.
func (w *willCollector) storeWill(ctx context.Context, orphan *sessionWill) error {
	stored, record, will := &orphan.stored, &orphan.record, orphan.record.Will
	isDiscarded := orphan.isDiscarded || w.isWillWithdrawn(stored.Stream, record.ConnectionID)
	successor := newSession(w.Backend, w.Realm, record.User, record.ClientID, record.ConnectTime)
	successor.stream, successor.version, successor.isPersistent = stored.Stream, stored.Version, stored.Type == sessionSavedType
	var messages []api.StreamAppend
	if realm, name := api.SplitStream(will.Stream); !isDiscarded && realm == w.Realm && validateName(realm, name) == nil {
		principal := *auth.PrincipalFrom(ctx)
		principal.Grants = append(slices.Clip(principal.Grants), auth.Grant{Role: auth.RoleAppend, Prefix: will.Stream})
		ctx = auth.WithPrincipal(ctx, &principal)
		added := api.NewEvent{ID: cmp.Or(will.ID, api.NewID()), Type: will.Type, Data: will.Data, Metadata: will.Metadata}
		messages = []api.StreamAppend{{Stream: will.Stream, ExpectedVersion: api.AnyVersion, SkipDuplicates: true, Events: []api.NewEvent{added}}}
	}
	pending := decodePending(record.Pending)
	err := successor.appendRecord(ctx, messages, pending, record.deliveryState, nil)
	if isContentRefusal(err) {
		w.logWarning("the will of an MQTT client cannot be stored in its stream", "client_id", record.ClientID, "stream", will.Stream, "error", err)
		err = successor.appendRecord(ctx, nil, pending, record.deliveryState, nil)
	}
	if errors.Is(err, errTakenOver) || isContentRefusal(err) {
		return nil
	}
	return err
}

// addEndedSession notes that the record of stream may have the will of a connection of this node that has ended.
func (s *server) addEndedSession(stream string, withdrawnIDs []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.endedSessions[stream] = append(s.endedSessions[stream], withdrawnIDs...)
}

func (s *server) isWillWithdrawn(stream, connectionID string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Contains(s.endedSessions[stream], connectionID)
}

// takeEndedSession returns "" if there is none.
func (s *server) takeEndedSession() (stream string, withdrawnIDs []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for stream, withdrawnIDs := range s.endedSessions {
		// The next connection is still opening the session, and may fail.
		if successor := s.connections[stream]; successor == nil || successor.openedVersion.Load() != nil {
			delete(s.endedSessions, stream)
			return stream, withdrawnIDs
		}
	}
	return "", nil
}
