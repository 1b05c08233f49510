// Package budget bounds the memory that a node spends on its clients.
package budget

import (
	"container/list"
	"context"
	"iter"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/kolvana/realmlog/api"
)

const (
	// DefaultCapacity is that of a node with 2 GiB of memory.
	DefaultCapacity = 512 << 20
	// stallTimeout is the age from which unsent bytes may be evicted.
	stallTimeout = time.Second
)

// Budget divides a capacity among classes, and each class among its owners, which are clients or realms.
// Memory is reserved before it is allocated. Methods are safe for concurrent use.
//
//  1. The sum over the classes of their use or their guarantee, whichever is higher, stays within the
//     capacity. So no class can exclude another. An unused class grants one reservation of any size,
//     which exceeds its guarantee only below DefaultCapacity.
//  2. TryReserve refuses an owner that holds as much as is still free, so n such owners leave 1/(n+1) to the others.
//  3. Reserve waits. Owners take turns, and the reservations of one owner are granted in order.
//  4. If reservations wait while three quarters of their class are bytes that clients do not read, the
//     connection with the oldest is closed, once those are stallTimeout old, unless they wait for a slow link within the older half
//     of the class. So slow clients finish in turn, and the other half keeps serving the queue. Ending only
//     the call would free nothing: gRPC queues a call's status behind its unsent messages.
type Budget struct {
	livePages                          *rate.Limiter
	outputReads, listReads, trialReads *semaphore.Weighted
	// clients has each open *Client as a key.
	clients sync.Map

	mutex sync.Mutex
	// sharedBytes is the capacity that is neither guaranteed nor borrowed.
	sharedBytes int64
	classes     [classCount]classState
}

type classState struct {
	guaranteedBytes, maxBytes int64
	usedBytes, unsentBytes    int64
	// withheldBytes lowers maxBytes. See Reservation.ReleaseAnswered.
	withheldBytes int64
	// overdraftBytes is the part of usedBytes that was added without waiting for room. See ReadRepeatablePage.
	overdraftBytes int64
	// largePageBytes is the part of overdraftBytes for single reads whose pages are not small.
	largePageBytes int64
	refusal        *api.Error
	// accounts has the owners that hold or await bytes.
	accounts map[any]*account
	// turns has each *account with waiters, the next one first.
	turns list.List
	// unsent has each *Reservation after MarkUnsent, oldest first.
	unsent            list.List
	isEvictionPlanned bool
}

// account is one owner's use of one class.
type account struct {
	owner     any
	usedBytes int64
	// waiters has a *waiter for each call of Reserve, oldest first. If there is one, turn is the account's element of turns.
	waiters list.List
	turn    *list.Element
}

type waiter struct {
	reservation *Reservation
	byteCount   int64
	granted     chan struct{}
}

// New returns a Budget of capacity bytes.
func New(capacity int64) *Budget {
	b := &Budget{sharedBytes: capacity, livePages: rate.NewLimiter(livePagesPerSecond, livePageBurst), outputReads: semaphore.NewWeighted(maxOutputReads)}
	b.listReads, b.trialReads = semaphore.NewWeighted(maxListReads), semaphore.NewWeighted(maxTrialReads)
	for class, limit := range classLimits {
		state := &b.classes[class]
		state.maxBytes = min(capacity/shareCount*limit.maxShares, limit.maxBytes)
		state.guaranteedBytes = min(capacity/shareCount*limit.guaranteedShares, state.maxBytes)
		state.accounts = map[any]*account{}
		state.refusal = api.Errorf(api.CodeOverloaded, "the node's memory budget has no room in class %q; retry later", limit.name)
		b.sharedBytes -= state.guaranteedBytes
	}
	return b
}

// ListUsage yields the bytes in use of each class.
func (b *Budget) ListUsage() iter.Seq2[Class, int64] {
	return func(yield func(Class, int64) bool) {
		for class := range classCount {
			usedBytes, _, _ := b.measureClass(class)
			if !yield(class, usedBytes) {
				return
			}
		}
	}
}

// measureClass returns as limitBytes what the class could use now, given the use of the others.
func (b *Budget) measureClass(class Class) (usedBytes, unsentBytes, limitBytes int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	state := &b.classes[class]
	return state.usedBytes, state.unsentBytes, state.usedBytes + b.countFreeBytes(state)
}

// The remaining methods, except evictStalledClient, require the mutex.

func (b *Budget) countFreeBytes(state *classState) int64 {
	return min(state.maxBytes-state.withheldBytes-state.usedBytes, max(state.guaranteedBytes-state.usedBytes, 0)+max(b.sharedBytes, 0))
}

func (b *Budget) hasRoom(state *classState, byteCount int64) bool {
	return state.usedBytes == 0 || byteCount <= b.countFreeBytes(state)
}

func (s *classState) findOrAddAccount(owner any) *account {
	found := s.accounts[owner]
	if found == nil {
		found = &account{owner: owner}
		s.accounts[owner] = found
	}
	return found
}

func (s *classState) removeIfUnused(unused *account) {
	if unused.usedBytes == 0 && unused.turn == nil {
		delete(s.accounts, unused.owner)
	}
}

// addBytes changes the size of reservation by delta, which may be negative.
func (b *Budget) addBytes(reservation *Reservation, delta int64) {
	state := reservation.state
	b.sharedBytes -= max(state.usedBytes+delta, state.guaranteedBytes) - max(state.usedBytes, state.guaranteedBytes)
	state.usedBytes += delta
	reservation.byteCount += delta
	if reservation.unsentElement != nil {
		state.unsentBytes += delta
	}
	if reservation.isLargePage {
		state.largePageBytes += delta
	}
	if reservation.isOverdraft {
		state.overdraftBytes += delta
	}
	holder := state.findOrAddAccount(reservation.owner)
	holder.usedBytes += delta
	state.removeIfUnused(holder)
}

func (s *classState) removeWaiter(holder *account, element *list.Element) {
	holder.waiters.Remove(element)
	if holder.waiters.Len() == 0 {
		s.turns.Remove(holder.turn)
		holder.turn = nil
		s.removeIfUnused(holder)
	}
	if s.turns.Len() == 0 {
		s.withheldBytes = 0
	}
}

// grantWaiters visits every class, because bytes that one has returned can be borrowed by another.
func (b *Budget) grantWaiters() {
	for class := range b.classes {
		for state := &b.classes[class]; state.turns.Len() > 0; {
			holder := state.turns.Front().Value.(*account)
			next := holder.waiters.Front().Value.(*waiter)
			if !b.hasRoom(state, next.byteCount) {
				break
			}
			if !next.reservation.isReleased {
				b.addBytes(next.reservation, next.byteCount)
			}
			state.turns.MoveToBack(holder.turn)
			state.removeWaiter(holder, holder.waiters.Front())
			close(next.granted)
		}
	}
}

// awaitGrant releases the mutex while it waits. It returns false if ctx has ended first.
func (b *Budget) awaitGrant(ctx context.Context, reservation *Reservation, byteCount int64) bool {
	state := reservation.state
	holder, added := state.findOrAddAccount(reservation.owner), &waiter{reservation, byteCount, make(chan struct{})}
	element := holder.waiters.PushBack(added)
	if holder.turn == nil {
		holder.turn = state.turns.PushBack(holder)
	}
	b.planEviction(state, 0)
	b.mutex.Unlock()
	select {
	case <-added.granted:
	case <-ctx.Done():
	}
	b.mutex.Lock()
	select {
	case <-added.granted:
		return true
	default:
		state.removeWaiter(holder, element)
		b.grantWaiters()
		return false
	}
}

func (b *Budget) planEviction(state *classState, delay time.Duration) {
	if !state.isEvictionPlanned && state.turns.Len() > 0 {
		state.isEvictionPlanned = true
		time.AfterFunc(delay, func() {
			for b.evictStalledClient(state) {
				continue
			}
		})
	}
}

// evictStalledClient reports whether it has closed a connection. Otherwise it plans the next attempt.
func (b *Budget) evictStalledClient(state *classState) bool {
	b.mutex.Lock()
	stalled := b.findStalledClient(state)
	if stalled == nil {
		state.isEvictionPlanned = false
		b.planEviction(state, stallTimeout/10)
	}
	b.mutex.Unlock()
	if stalled != nil {
		slog.Warn("closing a client connection that does not read its answers, because other calls wait for memory", "address", stalled.RemoteAddr().String())
		_ = stalled.Close()
	}
	return stalled != nil
}

func (b *Budget) findStalledClient(state *classState) *Client {
	limitBytes := state.usedBytes + b.countFreeBytes(state)
	if state.turns.Len() == 0 || state.unsentBytes <= limitBytes/4*3 && state.unsentBytes < state.usedBytes {
		return nil
	}
	isSpared, sparedBytes := map[*Client]bool{}, int64(0)
	for element := state.unsent.Front(); element != nil; element = element.Next() {
		unsent := element.Value.(*Reservation)
		if time.Since(unsent.unsentSince) < stallTimeout {
			break
		}
		client := unsent.owner.(*Client)
		if isSpared[client] {
			continue
		}
		holder := state.findOrAddAccount(client)
		sparedBytes += holder.usedBytes
		delaysOnlyItself := state.turns.Len() == 1 && holder.turn != nil
		state.removeIfUnused(holder)
		if sparedBytes > limitBytes/2 && !delaysOnlyItself || !client.isDraining() {
			return client
		}
		isSpared[client] = true
	}
	return nil
}
