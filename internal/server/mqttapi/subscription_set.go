package mqttapi

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/server/mqttapi/packet"
)

const (
	maxSubscriptions = 64
	// maxUnacknowledged bounds the QoS 1 messages on their way to one client.
	maxUnacknowledged = 64
	// progressSaveDelay is how long acknowledged deliveries may be missing from the session's record.
	progressSaveDelay = time.Second
)

// subscriptionState is what a persistent session keeps of a subscription.
type subscriptionState struct {
	Filter  string `json:"filter"`
	QoS     byte   `json:"qos"`
	NoLocal bool   `json:"no_local,omitempty"`
	// Token resumes the replay. Those of its events that Acknowledged covers are delivered too.
	Token        api.Token `json:"token"`
	Acknowledged eventMark `json:"acknowledged,omitzero"`
}

// eventMark identifies an event of a replay. Its cursor alone does not, because a restore uses cursors again.
type eventMark struct {
	Cursor  api.Cursor    `json:"cursor"`
	History api.HistoryID `json:"history"`
}

// covers reports whether stored is known to be the marked event or to precede it.
func (m eventMark) covers(stored *api.Event) bool {
	return stored.History == m.History && stored.Cursor <= m.Cursor
}

// subscription is a running replay.
type subscription struct {
	selection
	filter  string
	qos     byte
	noLocal bool
	// stop returns once the goroutine has ended.
	stop func()

	// The mutex of subscriptionSet guards these. The field state moves past an item of outstanding only after all earlier ones.
	state       subscriptionState
	outstanding []*delivery
}

// delivery is an event that was sent or, with a token, the end of a page.
type delivery struct {
	subscription   *subscription
	mark           eventMark
	token          api.Token
	isAcknowledged bool
}

// subscriptionSet has the subscriptions of a connection, and tracks what its client has acknowledged.
type subscriptionSet struct {
	connection *connection
	window     *semaphore.Weighted
	// running belongs to the committer.
	running []*subscription

	mutex          sync.Mutex
	unacknowledged map[uint16]*delivery
	lastPacketID   uint16
	// hasAdvanced is true if a state has changed since the last save. A save is planned only for a delivered event.
	hasAdvanced, isSavePlanned, isSaveDue bool
}

func newSubscriptionSet(c *connection, receiveMaximum uint16) *subscriptionSet {
	windowSize := min(cmp.Or(receiveMaximum, maxUnacknowledged), maxUnacknowledged)
	return &subscriptionSet{connection: c, window: semaphore.NewWeighted(int64(windowSize)), unacknowledged: map[uint16]*delivery{}}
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
	if !slices.Equal(states, previous) {
		if err := c.session.save(c.appendContext, states); err != nil {
			return err
		}
	}
	// A repeated SUBSCRIBE with the same options does not interrupt the delivery.
	c.subscriptions.stopWhere(func(running *subscription) bool {
		index := findState(states, running.filter)
		return index < 0 || states[index].QoS != running.qos || states[index].NoLocal != running.noLocal
	})
	c.writePackets(c.encoder.AppendSubscriptionResults(nil, answerType, change.subscribe.PacketID, reasons))
	return c.subscriptions.startMissing(states)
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

// startMissing starts each of states that is not running.
func (s *subscriptionSet) startMissing(states []subscriptionState) error {
	c := s.connection
	running := s.listStates()
	for _, state := range states {
		selected, refusal := parseSelection(c.server.Realm, state.Filter)
		if refusal != nil || findState(running, state.Filter) >= 0 || len(s.running) == maxSubscriptions {
			continue
		}
		reservation, err := c.client.AdmitCall()
		if err != nil {
			return convertError(err)
		}
		ctx, cancel := context.WithCancel(c.userContext)
		var goroutine sync.WaitGroup
		started := &subscription{selection: selected, filter: state.Filter, qos: min(state.QoS, 1), noLocal: state.NoLocal, state: state}
		started.stop = func() {
			cancel()
			goroutine.Wait()
			reservation.Release()
		}
		s.running = append(s.running, started)
		goroutine.Go(func() { c.deliverUntilStopped(ctx, started, state) })
	}
	return nil
}

func (s *subscriptionSet) stopWhere(isSelected func(*subscription) bool) {
	for _, running := range s.running {
		if isSelected(running) {
			running.stop()
		}
	}
	s.running = slices.DeleteFunc(s.running, isSelected)
}

func (s *subscriptionSet) listStates() (states []subscriptionState) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, running := range s.running {
		states = append(states, running.state)
	}
	return states
}

func (s *subscriptionSet) hasNoLocal() bool {
	return slices.ContainsFunc(s.running, func(running *subscription) bool { return running.noLocal })
}

// addDelivery returns the packet ID. At QoS 1 the caller has acquired one of window.
func (s *subscriptionSet) addDelivery(delivered *subscription, mark eventMark) (packetID uint16) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	added := &delivery{subscription: delivered, mark: mark, isAcknowledged: delivered.qos == 0}
	delivered.outstanding = append(delivered.outstanding, added)
	if added.isAcknowledged {
		s.advanceState(delivered)
		return 0
	}
	for s.lastPacketID++; s.lastPacketID == 0 || s.unacknowledged[s.lastPacketID] != nil; {
		s.lastPacketID++
	}
	s.unacknowledged[s.lastPacketID] = added
	return s.lastPacketID
}

func (s *subscriptionSet) addPageEnd(delivered *subscription, token api.Token, acknowledged eventMark) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if count := len(delivered.outstanding); count > 0 && delivered.outstanding[count-1].token != "" {
		delivered.outstanding = delivered.outstanding[:count-1]
	}
	delivered.outstanding = append(delivered.outstanding, &delivery{mark: acknowledged, token: token, isAcknowledged: true})
	s.advanceState(delivered)
}

// acknowledge ignores an unknown packetID, such as one of an earlier connection.
func (s *subscriptionSet) acknowledge(packetID uint16) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if acknowledged := s.unacknowledged[packetID]; acknowledged != nil {
		delete(s.unacknowledged, packetID)
		acknowledged.isAcknowledged = true
		s.advanceState(acknowledged.subscription)
	}
}

// advanceState requires the mutex. It returns the window only for a prefix of the deliveries, which bounds outstanding.
func (s *subscriptionSet) advanceState(delivered *subscription) {
	for ; len(delivered.outstanding) > 0 && delivered.outstanding[0].isAcknowledged; delivered.outstanding = delivered.outstanding[1:] {
		first := delivered.outstanding[0]
		delivered.state.Acknowledged = first.mark
		if first.subscription == nil {
			s.hasAdvanced = s.hasAdvanced || delivered.state.Token != first.token
			delivered.state.Token = first.token
			continue
		}
		s.hasAdvanced = true
		s.planSave()
		if delivered.qos > 0 {
			s.window.Release(1)
		}
	}
}

func (s *subscriptionSet) planSave() {
	if s.isSavePlanned || !s.connection.session.isPersistent {
		return
	}
	s.isSavePlanned = true
	time.AfterFunc(progressSaveDelay, func() {
		s.mutex.Lock()
		s.isSavePlanned = false
		s.isSaveDue = true
		s.mutex.Unlock()
		s.connection.queue.wake()
	})
}

// requestFinalSave saves the progress without its delay.
func (s *subscriptionSet) requestFinalSave() {
	s.mutex.Lock()
	isDue := s.hasAdvanced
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
