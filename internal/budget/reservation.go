package budget

import (
	"container/list"
	"context"
	"time"
)

// Reservation is the bytes that one owner holds of one class for one purpose. Methods are safe
// for concurrent use. A nil Reservation, as for a call from within the node, grants everything.
type Reservation struct {
	budget      *Budget
	state       *classState
	owner       any
	isOverdraft bool
	isLargePage bool

	// The mutex of budget guards the other fields.
	byteCount  int64
	isReleased bool
	// unsentElement is nil unless the reservation is in classState.unsent.
	unsentElement *list.Element
	unsentSince   time.Time
}

// NewReservation returns an empty Reservation. The parameter owner is any comparable value.
func (b *Budget) NewReservation(class Class, owner any) *Reservation {
	return &Reservation{budget: b, state: &b.classes[class], owner: owner}
}

// TryReserve adds byteCount to the reservation, or returns api.CodeOverloaded.
func (r *Reservation) TryReserve(byteCount int) error {
	if r == nil {
		return nil
	}
	b, state := r.budget, r.state
	b.mutex.Lock()
	defer b.mutex.Unlock()
	holder := state.accounts[r.owner]
	exceedsShare := holder != nil && holder.usedBytes >= b.countFreeBytes(state)
	if r.isReleased || exceedsShare || state.turns.Len() > 0 || !b.hasRoom(state, int64(byteCount)) {
		return new(*state.refusal)
	}
	b.addBytes(r, int64(byteCount))
	return nil
}

// Reserve waits until it has added byteCount to the reservation. It returns api.CodeOverloaded if ctx ends first.
func (r *Reservation) Reserve(ctx context.Context, byteCount int) error {
	if r == nil {
		return nil
	}
	b := r.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !r.isReleased && r.state.turns.Len() == 0 && b.hasRoom(r.state, int64(byteCount)) {
		b.addBytes(r, int64(byteCount))
		return nil
	}
	if r.isReleased || !b.awaitGrant(ctx, r, int64(byteCount)) {
		return new(*r.state.refusal)
	}
	return nil
}

// update calls change with the mutex, unless r is nil or released.
func (r *Reservation) update(change func()) {
	if r == nil {
		return
	}
	r.budget.mutex.Lock()
	defer r.budget.mutex.Unlock()
	if !r.isReleased {
		change()
		r.budget.grantWaiters()
	}
}

// Shrink returns byteCount of the reserved bytes.
func (r *Reservation) Shrink(byteCount int) {
	r.update(func() { r.budget.addBytes(r, -int64(byteCount)) })
}

// SetSize replaces an estimate by the byteCount that has been allocated. It never waits.
func (r *Reservation) SetSize(byteCount int) {
	r.update(func() { r.budget.addBytes(r, int64(byteCount)-r.byteCount) })
}

// Release returns all bytes, and ends the reservation. It may be called repeatedly.
func (r *Reservation) Release() { r.update(r.releaseLocked) }

// targetAnswerTime is well below the 5 s after which consensus refuses a queued append.
const targetAnswerTime = 1500 * time.Millisecond

// ReleaseAnswered is Release for a request that the node answered answerTime after receiving it. While others wait, the class
// shrinks to what the node answers within targetAnswerTime. They then keep their turns, which a refusal would cost them.
func (r *Reservation) ReleaseAnswered(answerTime time.Duration) {
	r.update(func() {
		if state := r.state; answerTime > targetAnswerTime && state.turns.Len() > 0 {
			state.withheldBytes = min(state.withheldBytes+r.byteCount/2, state.maxBytes/8*7)
		} else {
			state.withheldBytes = max(state.withheldBytes-r.byteCount/4, 0)
		}
		r.releaseLocked()
	})
}

func (r *Reservation) releaseLocked() {
	r.markSentLocked()
	r.budget.addBytes(r, -r.byteCount)
	r.isReleased = true
}

// MarkUnsent declares that the bytes now only wait for the owner, which must be a *Client, to read them.
// That client may then be evicted, and the end of its connection releases the reservation.
func (r *Reservation) MarkUnsent() {
	r.update(func() {
		client := r.owner.(*Client)
		if client.isClosed {
			r.releaseLocked()
		} else if r.unsentElement == nil {
			r.unsentElement, r.unsentSince = r.state.unsent.PushBack(r), time.Now()
			r.state.unsentBytes += r.byteCount
			client.unsent[r] = struct{}{}
		}
	})
}

// MarkSent reverses MarkUnsent.
func (r *Reservation) MarkSent() { r.update(r.markSentLocked) }

func (r *Reservation) markSentLocked() {
	if r.unsentElement != nil {
		r.state.unsent.Remove(r.unsentElement)
		r.state.unsentBytes -= r.byteCount
		r.unsentElement = nil
		delete(r.owner.(*Client).unsent, r)
	}
}
