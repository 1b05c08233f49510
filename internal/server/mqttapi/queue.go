package mqttapi

import (
	"sync"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/budget"
	"github.com/kolvana/realmlog/internal/server/mqttapi/packet"
)

const (
	maxQueuedRequests = 1024
	// A request counts twice its packet, for the copy in the append, and requestOverheadBytes.
	requestOverheadBytes = 512
	maxQueuedBytes       = 2 << 20
	// freeQueuedBytes is within the budget's reservation for a connection.
	freeQueuedBytes = 16 << 10
)

// request is a packet whose answer follows a commit.
type request struct {
	packetType packet.Type
	// publish has only the PacketID for a PUBREL.
	publish   packet.Publish
	subscribe packet.Subscribe
	// part is set if publish has one part of a message that exceeds maxPacketBytes.
	part   payloadPart
	isWill bool

	// byteCount is the length of the packet. Only a long one has a reservation.
	byteCount   int
	reservation *budget.Reservation
	// isCharged is true if the request counts against requestQueue.reservation.
	isCharged bool

	// The committer sets these for a PUBLISH. The message cannot be stored in stream if refusal is set.
	stream  string
	event   api.NewEvent
	refusal *packet.Error
	// omitsDeadLetter is true once the dead letter of a refusable message has been refused.
	omitsDeadLetter bool
}

func (r *request) countBytes() int { return 2*r.byteCount + requestOverheadBytes }

// requestQueue holds the requests of a connection from their decoding to their answer. When it
// is full or the budget has no room, the reader waits, and TCP flow control stops the client.
type requestQueue struct {
	reservation *budget.Reservation
	// commit is called by one goroutine at a time, until it returns false. It may get no request after wake.
	commit func([]*request) bool

	mutex    sync.Mutex
	changed  sync.Cond
	requests []*request
	// heldBytes includes the requests that commit has.
	heldBytes int
	// hasWork asks for a call of commit. After isEnded there is none, and requests are dropped without an acknowledgement.
	hasWork, isCommitting, isEnded bool
}

func newRequestQueue(client *budget.Client, commit func([]*request) bool) *requestQueue {
	q := &requestQueue{reservation: client.NewReservation(budget.SmallRequest), commit: commit}
	q.changed.L = &q.mutex
	return q
}

// push waits for room.
func (q *requestQueue) push(added *request) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for !q.isEnded && !q.tryAdmit(added) {
		q.changed.Wait()
	}
	if q.isEnded {
		added.reservation.Release()
		return
	}
	q.heldBytes += added.countBytes()
	q.requests = append(q.requests, added)
	q.startCommitter()
}

func (q *requestQueue) tryAdmit(added *request) bool {
	switch total := q.heldBytes + added.countBytes(); {
	case q.heldBytes == 0 || total <= freeQueuedBytes:
		return true
	case total > maxQueuedBytes || len(q.requests) == maxQueuedRequests:
		return false
	case added.reservation != nil:
		return true
	}
	added.isCharged = q.reservation.TryReserve(added.countBytes()) == nil
	return added.isCharged
}

func (q *requestQueue) wake() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.startCommitter()
}

// startCommitter requires the mutex.
func (q *requestQueue) startCommitter() {
	q.hasWork = true
	if !q.isCommitting {
		q.isCommitting = true
		go q.runCommitter()
	}
}

func (q *requestQueue) runCommitter() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for q.hasWork && !q.isEnded {
		taken := q.requests
		q.requests = nil
		q.hasWork = false
		q.changed.Broadcast()
		q.mutex.Unlock()
		isAnswered := q.commit(taken)
		q.mutex.Lock()
		q.isEnded = !isAnswered
		q.release(taken)
	}
	q.isCommitting = false
	q.changed.Broadcast()
}

// release requires the mutex.
func (q *requestQueue) release(requests []*request) {
	chargedBytes := 0
	for _, released := range requests {
		released.reservation.Release()
		q.heldBytes -= released.countBytes()
		if released.isCharged {
			chargedBytes += released.countBytes()
		}
	}
	if chargedBytes > 0 {
		q.reservation.Shrink(chargedBytes)
	}
}

// close waits for the committer, and reports whether it has answered every request.
func (q *requestQueue) close() (isAnswered bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for q.isCommitting {
		q.changed.Wait()
	}
	isAnswered = !q.isEnded
	q.isEnded = true
	q.release(q.requests)
	q.requests = nil
	return isAnswered
}
