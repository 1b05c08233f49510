package plan

import (
	"cmp"
	"time"
)

const (
	// The ping intervals keep an idle link under 10 MB a day, counting TCP, IP and TLS headers.
	controlPingInterval = 3 * time.Second
	bulkPingInterval    = 15 * time.Second
	// acceptorPingDelay leaves the pings of an idle link to the dialing end.
	acceptorPingDelay = time.Second

	// linkTimeout is under half of 15 s: if one direction fails, the end that still
	// receives starts its own timeout only when the other has given up.
	linkTimeout    = 6500 * time.Millisecond
	controlTimeout = 14 * time.Second
	bulkTimeout    = 30 * time.Second
	// queuedControlTimeout replaces controlTimeout while the control connection may wait in a modem behind the initial
	// credit of the transfers: the bulk connection has since delivered minQueueBytesPerSecond, and less than maxQueueBytes.
	queuedControlTimeout   = 2 * time.Minute
	minQueueBytesPerSecond = 1500
	maxQueueBytes          = 1 << 20

	// LivenessInterval is how often Liveness.Step expects to be called.
	LivenessInterval = 250 * time.Millisecond
	probeDelay       = 400 * time.Millisecond
	suspicionDelay   = 700 * time.Millisecond
	assumedRoundTrip = time.Second
	pingBytes        = 12
	// acknowledgedBytes is more than a ping and its answer, which must not be acknowledged in turn.
	acknowledgedBytes = 1024
)

// Indexes of the two connections of a link.
const (
	ControlConnection = iota
	BulkConnection
	ConnectionCount
)

// Traffic has the cumulative byte counts of one connection.
type Traffic struct{ Sent, Received uint64 }

// LivenessResult is the result of Liveness.Step.
type LivenessResult struct {
	// Ping says on which connections to send a ping.
	Ping [ConnectionCount]bool
	// Suspect asks for a replacement link, and Failed for closing this one.
	Suspect, Failed bool
}

// Liveness detects a silent failure at one end of a link.
//
// A timeout that is safe on a congested link is too long to resume quickly after
// a NAT has dropped the connections. So the dialing end also suspects the link
// when it has sent something and neither connection has answered a probe
// in time. Suspicion only starts new dials. If one completes while the link is
// still idle, the path works and the old connections do not. To keep a slow
// upload from looking idle, the accepting end acknowledges data with a ping.
type Liveness struct {
	dialed      bool
	connections [ConnectionCount]connectionLiveness
	// unansweredSince is the first send, and probedAt the first probe, since anything was received.
	unansweredSince, probedAt time.Time
	unacknowledgedBytes       uint64
	// bulkBytesAtControl is what the bulk connection had received when the control connection last did.
	bulkBytesAtControl uint64
}

type connectionLiveness struct {
	Traffic
	sentAt, receivedAt time.Time
}

// NewLiveness returns the detector for a link that opened at now.
func NewLiveness(now time.Time, dialed bool) *Liveness {
	opened := connectionLiveness{sentAt: now, receivedAt: now}
	return &Liveness{dialed: dialed, connections: [ConnectionCount]connectionLiveness{opened, opened}}
}

// IdleTime returns how long neither connection has received anything.
func (l *Liveness) IdleTime(now time.Time) time.Duration {
	return min(now.Sub(l.connections[ControlConnection].receivedAt), now.Sub(l.connections[BulkConnection].receivedAt))
}

// Step takes the current byte counts, and the round trip of the idle link or 0 if it is unknown.
func (l *Liveness) Step(now time.Time, traffic [ConnectionCount]Traffic, roundTrip time.Duration) (result LivenessResult) {
	l.recordTraffic(now, traffic)
	control, bulk := &l.connections[ControlConnection], &l.connections[BulkConnection]
	result.Failed = l.IdleTime(now) > linkTimeout || l.hasControlTimedOut(now) || now.Sub(bulk.receivedAt) > bulkTimeout
	for index, interval := range [ConnectionCount]time.Duration{controlPingInterval, bulkPingInterval} {
		if !l.dialed {
			interval += acceptorPingDelay
		}
		result.Ping[index] = now.Sub(l.connections[index].sentAt) >= interval-LivenessInterval
	}
	switch {
	case !l.dialed:
		idle := min(now.Sub(control.sentAt), now.Sub(bulk.sentAt))
		if l.unacknowledgedBytes >= acknowledgedBytes && idle >= probeDelay {
			result.Ping[ControlConnection] = true
		}
	case !l.probedAt.IsZero():
		result.Suspect = now.Sub(l.probedAt) >= max(suspicionDelay, cmp.Or(roundTrip, assumedRoundTrip)*3/2)
	case !l.unansweredSince.IsZero() && now.Sub(l.unansweredSince) >= probeDelay:
		l.probedAt, result.Ping = now, [ConnectionCount]bool{true, true}
	}
	return result
}

func (l *Liveness) hasControlTimedOut(now time.Time) bool {
	idle, bulkBytes := now.Sub(l.connections[ControlConnection].receivedAt), l.connections[BulkConnection].Received-l.bulkBytesAtControl
	if bulkBytes < maxQueueBytes && float64(bulkBytes) >= minQueueBytesPerSecond*idle.Seconds() {
		return idle > queuedControlTimeout
	}
	return idle > controlTimeout
}

func (l *Liveness) recordTraffic(now time.Time, traffic [ConnectionCount]Traffic) {
	if traffic[ControlConnection].Received != l.connections[ControlConnection].Received {
		l.bulkBytesAtControl = traffic[BulkConnection].Received
	}
	var sentBytes uint64
	var received bool
	for index, counts := range traffic {
		connection := &l.connections[index]
		if counts.Sent != connection.Sent {
			connection.sentAt = now
			sentBytes += counts.Sent - connection.Sent
		}
		if counts.Received != connection.Received {
			connection.receivedAt, received = now, true
			l.unacknowledgedBytes += counts.Received - connection.Received
		}
		connection.Traffic = counts
	}
	if sentBytes > 0 {
		l.unacknowledgedBytes = 0
	}
	if received {
		l.unansweredSince, l.probedAt = time.Time{}, time.Time{}
	}
	// Data may have been sent after what was received in the same interval.
	if l.unansweredSince.IsZero() && (sentBytes > ConnectionCount*pingBytes || sentBytes > 0 && !received) {
		l.unansweredSince = now
	}
}
