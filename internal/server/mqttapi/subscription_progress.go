package mqttapi

import (
	"slices"

	"github.com/kolvana/realmlog/api"
)

// subscriptionState is what a persistent session keeps of a subscription.
type subscriptionState struct {
	Filter  string `json:"filter"`
	QoS     byte   `json:"qos"`
	NoLocal bool   `json:"no_local,omitempty"`
	// Token resumes the replay. Those of its events that Acknowledged covers are delivered too.
	Token        api.Token `json:"token"`
	Acknowledged eventMark `json:"acknowledged,omitzero"`
	// The events that Sent covers are delivered as well, except Unacknowledged. A node that ignores both fields only repeats messages.
	Sent           eventMark     `json:"sent,omitzero"`
	Unacknowledged []sentMessage `json:"unacknowledged,omitempty"`
}

// eventMark identifies an event of a replay. Its cursor alone does not, because a restore uses cursors again.
type eventMark struct {
	Cursor  api.Cursor    `json:"cursor"`
	History api.HistoryID `json:"history"`
}

func newEventMark(stored *api.Event) eventMark {
	return eventMark{Cursor: stored.Cursor, History: stored.History}
}

// covers reports whether stored is known to be the marked event or to precede it.
func (m eventMark) covers(stored *api.Event) bool {
	return stored.History == m.History && stored.Cursor <= m.Cursor
}

type sentMessage struct {
	eventMark
	PacketID uint16 `json:"packet_id"`
}

// replayPoint is a point within a page: after token, and after the events that mark covers.
type replayPoint struct {
	token api.Token
	mark  eventMark
}

// outstandingMessage awaits its PUBACK. A replay from previous returns its event.
type outstandingMessage struct {
	sentMessage
	previous replayPoint
}

// subscriptionProgress tracks which events of a replay the client has, whatever the order of its acknowledgements.
type subscriptionProgress struct {
	// replayPoint follows the last event that this connection has sent or passed.
	replayPoint
	// sent is the last event that any connection has sent. Of those up to it, this connection has yet to send resends.
	sent    eventMark
	resends []sentMessage
	// outstanding is in the order of the replay.
	outstanding []outstandingMessage
}

func newSubscriptionProgress(state *subscriptionState) subscriptionProgress {
	return subscriptionProgress{replayPoint: replayPoint{state.Token, state.Acknowledged}, sent: state.Sent, resends: slices.Clone(state.Unacknowledged)}
}

// fillState adds the progress to the options in state.
func (p *subscriptionProgress) fillState(state subscriptionState) subscriptionState {
	start := p.replayPoint
	if len(p.outstanding) > 0 {
		start = p.outstanding[0].previous
	}
	state.Token, state.Acknowledged = start.token, start.mark
	if p.sent != start.mark {
		state.Sent = p.sent
	}
	for _, message := range p.outstanding {
		state.Unacknowledged = append(state.Unacknowledged, message.sentMessage)
	}
	state.Unacknowledged = append(state.Unacknowledged, p.resends...)
	return state
}

func (p *subscriptionProgress) findResend(stored *api.Event) (index int) {
	return slices.IndexFunc(p.resends, func(message sentMessage) bool { return message.eventMark == newEventMark(stored) })
}

// isDelivered reports whether stored must not be sent again.
func (p *subscriptionProgress) isDelivered(stored *api.Event) bool {
	return (p.mark.covers(stored) || p.sent.covers(stored)) && p.findResend(stored) < 0
}

// takeResend returns the packet ID with which an earlier connection has sent stored, or 0.
func (p *subscriptionProgress) takeResend(stored *api.Event) (packetID uint16) {
	if index := p.findResend(stored); index >= 0 {
		packetID = p.resends[index].PacketID
		p.resends = slices.Delete(p.resends, index, index+1)
	}
	return packetID
}

// addDelivery takes the packetID 0 for QoS 0.
func (p *subscriptionProgress) addDelivery(stored *api.Event, packetID uint16) {
	mark := newEventMark(stored)
	if packetID != 0 {
		p.outstanding = append(p.outstanding, outstandingMessage{sentMessage{mark, packetID}, p.replayPoint})
	}
	p.mark = mark
	if !p.sent.covers(stored) {
		p.sent = mark
	}
}

func (p *subscriptionProgress) acknowledge(packetID uint16) {
	p.outstanding = slices.DeleteFunc(p.outstanding, func(message outstandingMessage) bool { return message.PacketID == packetID })
}

// passPage follows the deliveries of the events of page.
func (p *subscriptionProgress) passPage(page *api.EventPage) {
	p.token = page.Token
	if page.Cursor >= p.mark.Cursor {
		p.mark = eventMark{}
	}
	if page.Cursor >= p.sent.Cursor {
		p.resends = nil
		if len(p.outstanding) == 0 {
			p.sent = eventMark{}
		}
	}
}

// clearMarks precedes a replay from another cursor, to which the marks need not apply.
func (p *subscriptionProgress) clearMarks() {
	p.mark, p.sent, p.resends = eventMark{}, eventMark{}, nil
}
