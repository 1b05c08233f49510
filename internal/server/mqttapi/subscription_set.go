package mqttapi

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/server/mqttapi/packet"
)

const (
	maxSubscriptions = 64
	// maxUnacknowledged bounds the QoS 1 messages on their way to one client.
	maxUnacknowledged = 64
	// packetIDLease is the count of packet IDs that a record reserves. A save starts when half of them are used.
	packetIDLease = 1024
	// progressSaveDelay is how long acknowledged deliveries may be missing from the session's record.
	progressSaveDelay = time.Second
)

// deliveryState is what a persistent session keeps of the messages to its client.
type deliveryState struct {
	Subscriptions []subscriptionState `json:"subscriptions,omitempty"`
	// PacketSequenceLimit exceeds the sequence number of every packet ID that a connection has sent. The next connection continues
	// there, so that a PUBACK for a message of an earlier connection does not acknowledge another message.
	PacketSequenceLimit uint64 `json:"packet_sequence_limit,omitempty"`
}

// subscription is a replay for one topic filter.
type subscription struct {
	selection
	filter  string
	qos     byte
	noLocal bool
	// stop returns once the goroutine has ended. It is nil until that has started.
	stop func()
	// The mutex of subscriptionSet guards progress.
	progress subscriptionProgress
}

// subscriptionSet has the subscriptions of a connection, and tracks what its client has acknowledged.
type subscriptionSet struct {
	connection *connection
	window     *semaphore.Weighted
	// subscriptions has all those of the session, even if they could not be started. It belongs to the committer.
	subscriptions []*subscription

	mutex          sync.Mutex
	isPersistent   bool
	unacknowledged map[uint16]*subscription
	// nextSequence gives the next packet ID. In a persistent session, a packet is sent only once the committed sequenceLimit exceeds its number.
	nextSequence, sequenceLimit uint64
	sequenceLimitChanged        notify.Broadcaster
	// hasAdvanced is true if a state has changed since the last save. A save is planned only for a delivered event.
	hasAdvanced, isSavePlanned, isSaveDue bool
}

func newSubscriptionSet(c *connection, receiveMaximum uint16) *subscriptionSet {
	windowSize := min(cmp.Or(receiveMaximum, maxUnacknowledged), maxUnacknowledged)
	return &subscriptionSet{connection: c, window: semaphore.NewWeighted(int64(windowSize)), unacknowledged: map[uint16]*subscription{}}
}

// resume takes over the state that session.open has found, whose limit that has raised by packetIDLease.
func (s *subscriptionSet) resume(resumed deliveryState, isPersistent bool) {
	s.addMissing(resumed.Subscriptions)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isPersistent = isPersistent
	s.nextSequence = resumed.PacketSequenceLimit
	s.sequenceLimit = s.nextSequence + packetIDLease
}

// changeSubscriptions answers a SUBSCRIBE or an UNSUBSCRIBE once the session has the change.
func (c *connection) changeSubscriptions(change *request) error {
	states := c.subscriptions.listStates()
	previous := slices.Clone(states)
	answerType := packet.TypeSuback
	reasons := make([]packet.Reason, len(change.subscribe.Filters))
	for index, filter := range change.subscribe.Filters {
		var err error
		if change.packetType == packet.TypeUnsubscribe {
			answerType = packet.TypeUnsuback
			states, reasons[index] = removeState(states, filter.Topic)
		} else if states, reasons[index], err = c.addState(states, filter); err != nil {
			return err
		}
	}
	if !slices.EqualFunc(states, previous, hasEqualOptions) {
		if err := c.saveSession(states); err != nil {
			return err
		}
	}
	// A repeated SUBSCRIBE with the same options does not interrupt the delivery.
	c.subscriptions.stopWhere(func(running *subscription) bool {
		index := findState(states, running.filter)
		return index < 0 || states[index].QoS != running.qos || states[index].NoLocal != running.noLocal
	})
	c.subscriptions.addMissing(states)
	c.writePackets(c.encoder.AppendSubscriptionResults(nil, answerType, change.subscribe.PacketID, reasons))
	return c.subscriptions.startMissing()
}

func hasEqualOptions(a, b subscriptionState) bool {
	return a.Filter == b.Filter && a.QoS == b.QoS && a.NoLocal == b.NoLocal
}

func findState(states []subscriptionState, filter string) int {
	return slices.IndexFunc(states, func(state subscriptionState) bool { return state.Filter == filter })
}

func removeState(states []subscriptionState, filter string) ([]subscriptionState, packet.Reason) {
	index := findState(states, filter)
	if index < 0 {
		return states, packet.NoSubscriptionExisted
	}
	return slices.Delete(states, index, index+1), packet.Success
}

// addState starts a new subscription at the end of the log. One that exists keeps its position.
func (c *connection) addState(states []subscriptionState, filter packet.Filter) (_ []subscriptionState, granted packet.Reason, _ error) {
	selected, refusal := parseSelection(c.server.Realm, filter.Topic)
	index := findState(states, filter.Topic)
	if refusal == nil && index < 0 && len(states) >= maxSubscriptions {
		refusal = packet.Errorf(packet.QuotaExceeded, "a session has at most %d subscriptions", maxSubscriptions)
	}
	if refusal == nil && index < 0 {
		var head api.EventPage
		err := retryDuringOutage(c.userContext, func(ctx context.Context) (err error) {
			head, err = selected.readHead(ctx, c.server.Backend)
			return err
		})
		switch {
		case api.IsTransient(err):
			return nil, 0, err
		case err != nil:
			refusal = convertError(err)
		default:
			index = len(states)
			states = append(states, subscriptionState{Filter: filter.Topic, Token: head.Token})
		}
	}
	if refusal != nil {
		c.server.logWarning("refusing an MQTT subscription", "client_id", c.session.clientID, "error", refusal)
		return states, refusal.Reason, nil
	}
	states[index].QoS = min(filter.QoS, 1)
	states[index].NoLocal = filter.NoLocal || c.isBridge
	return states, packet.Reason(states[index].QoS), nil
}

// addMissing adds a subscription for each of states that has none.
func (s *subscriptionSet) addMissing(states []subscriptionState) {
	for _, state := range states {
		selected, refusal := parseSelection(s.connection.server.Realm, state.Filter)
		exists := slices.ContainsFunc(s.subscriptions, func(existing *subscription) bool { return existing.filter == state.Filter })
		if refusal == nil && !exists && len(s.subscriptions) < maxSubscriptions {
			s.subscriptions = append(s.subscriptions, &subscription{
				selection: selected, filter: state.Filter, qos: min(state.QoS, 1), noLocal: state.NoLocal, progress: newSubscriptionProgress(&state),
			})
		}
	}
}

// startMissing starts each subscription that is not running.
func (s *subscriptionSet) startMissing() error {
	c := s.connection
	for _, started := range s.subscriptions {
		if started.stop != nil {
			continue
		}
		reservation, err := c.client.AdmitCall()
		if err != nil {
			return convertError(err)
		}
		ctx, cancel := context.WithCancel(c.userContext)
		var goroutine sync.WaitGroup
		started.stop = func() {
			cancel()
			goroutine.Wait()
			reservation.Release()
		}
		goroutine.Go(func() { c.deliverUntilStopped(ctx, started, started.progress.token) })
	}
	return nil
}

func (s *subscriptionSet) stopWhere(isSelected func(*subscription) bool) {
	for _, stopped := range s.subscriptions {
		if isSelected(stopped) && stopped.stop != nil {
			stopped.stop()
		}
	}
	s.subscriptions = slices.DeleteFunc(s.subscriptions, isSelected)
}

func (s *subscriptionSet) listStates() (states []subscriptionState) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, listed := range s.subscriptions {
		states = append(states, listed.progress.fillState(subscriptionState{Filter: listed.filter, QoS: listed.qos, NoLocal: listed.noLocal}))
	}
	return states
}

func (s *subscriptionSet) hasNoLocal() bool {
	return slices.ContainsFunc(s.subscriptions, func(candidate *subscription) bool { return candidate.noLocal })
}

func (s *subscriptionSet) isDelivered(delivered *subscription, stored *api.Event) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return delivered.progress.isDelivered(stored)
}

// addDelivery sets the packet ID of publish, and returns once that may be sent. At QoS 1 the caller has acquired one of window.
func (s *subscriptionSet) addDelivery(ctx context.Context, delivered *subscription, stored *api.Event, publish *packet.Publish) error {
	s.mutex.Lock()
	originalID := delivered.progress.takeResend(stored)
	if publish.QoS > 0 {
		publish.PacketID = originalID
		for publish.PacketID == 0 || s.unacknowledged[publish.PacketID] != nil {
			publish.PacketID = uint16(s.nextSequence%math.MaxUint16) + 1
			s.nextSequence++
		}
		publish.IsDuplicate = publish.PacketID == originalID
		s.unacknowledged[publish.PacketID] = delivered
	}
	delivered.progress.addDelivery(stored, publish.PacketID)
	s.planSave()
	requiredLimit := s.nextSequence
	needsLease := s.isPersistent && requiredLimit+packetIDLease/2 > s.sequenceLimit
	s.mutex.Unlock()
	if !needsLease {
		return nil
	}
	s.requestSave()
	return s.sequenceLimitChanged.WaitUntil(ctx, func() bool {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return s.sequenceLimit >= requiredLimit
	})
}

func (s *subscriptionSet) proposeSequenceLimit() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.nextSequence + packetIDLease
}

func (s *subscriptionSet) setSequenceLimit(committed uint64) {
	s.mutex.Lock()
	s.sequenceLimit = committed
	s.mutex.Unlock()
	s.sequenceLimitChanged.Broadcast()
}

func (s *subscriptionSet) passPage(delivered *subscription, page *api.EventPage) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hasAdvanced = s.hasAdvanced || delivered.progress.token != page.Token
	delivered.progress.passPage(page)
}

func (s *subscriptionSet) clearMarks(delivered *subscription) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delivered.progress.clearMarks()
	s.planSave()
}

// acknowledge ignores an unknown packetID, such as one of an earlier connection.
func (s *subscriptionSet) acknowledge(packetID uint16) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if delivered := s.unacknowledged[packetID]; delivered != nil {
		delete(s.unacknowledged, packetID)
		delivered.progress.acknowledge(packetID)
		s.window.Release(1)
		s.planSave()
	}
}

// planSave notes a change of a state. It requires the mutex.
func (s *subscriptionSet) planSave() {
	s.hasAdvanced = true
	if s.isSavePlanned || !s.isPersistent {
		return
	}
	s.isSavePlanned = true
	time.AfterFunc(progressSaveDelay, func() {
		s.mutex.Lock()
		s.isSavePlanned = false
		s.mutex.Unlock()
		s.requestSave()
	})
}

// requestSave saves any unsaved progress without a delay.
func (s *subscriptionSet) requestSave() {
	s.mutex.Lock()
	isDue := s.hasAdvanced && s.isPersistent
	s.isSaveDue = isDue
	s.mutex.Unlock()
	if isDue {
		s.connection.queue.wake()
	}
}

// takeDueSave reports whether the committer must save the states now.
func (s *subscriptionSet) takeDueSave() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isDue := s.isSaveDue && s.hasAdvanced
	s.hasAdvanced = s.hasAdvanced && !isDue
	s.isSaveDue = false
	return isDue
}
