package orchestrator

import (
	"context"
	"sync"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

const (
	// stallTimeout leaves a store the time to return at schedulerReadTimeout.
	stallTimeout = schedulerReadTimeout + 50*time.Millisecond
	// After its first stalled read, a round waits repeatedStallTimeout for each, and after maxRoundStalls it starts none.
	repeatedStallTimeout = 10 * time.Millisecond
	maxRoundStalls       = 50
	// guardDuration exceeds the time for which the store waits for its archive.
	guardDuration = 30 * time.Second
)

// slowKeyLifetime is how long reads with a key are awaited without a limit, after one has stalled and then had a final answer.
const slowKeyLifetime = time.Minute

// readGuard keeps a read that ignores its deadline, as one from an archive that does not answer, from blocking
// a round and the lock of the fold. Such a read continues in the background. Keys are streams or prefixes.
type readGuard struct {
	group sync.WaitGroup
	// runningKeys has the key of each read that has not returned.
	runningKeys sync.Map
	// slowKeys has, by key, the time of the last late answer that was not a transient error. Without it, a read that is always slow would never be used.
	slowKeys sync.Map
	// The lock of the fold guards the remaining fields. After activeUntil, reads run on the caller's goroutine, which is cheaper.
	roundStallCount int
	activeUntil     time.Time
}

// activate is called after a stall, and for a new scheduler, whose node may have empty caches.
func (g *readGuard) activate() { g.activeUntil = time.Now().Add(guardDuration) }

func (g *readGuard) recordStall() {
	g.roundStallCount++
	g.activate()
}

func (g *readGuard) startRound() {
	g.roundStallCount = 0
	g.slowKeys.Range(func(key, answeredAt any) bool {
		if time.Since(answeredAt.(time.Time)) > slowKeyLifetime {
			g.slowKeys.Delete(key)
		}
		return true
	})
}

// guardRead returns the result of read, or api.CodeUnavailable if that or an earlier read with key has stalled.
func guardRead[Page any](guard *readGuard, key string, read func() (Page, error)) (Page, error) {
	start := time.Now()
	if start.After(guard.activeUntil) {
		page, err := read()
		if api.IsTransient(err) && time.Since(start) > stallTimeout {
			guard.recordStall()
		}
		return page, err
	}
	var page, emptyPage Page
	if _, isRunning := guard.runningKeys.Load(key); isRunning || guard.roundStallCount >= maxRoundStalls {
		return emptyPage, newStallError(key)
	}
	timeout := stallTimeout
	if guard.roundStallCount > 0 {
		timeout = repeatedStallTimeout
	}
	var expired <-chan time.Time
	if _, isSlow := guard.slowKeys.Load(key); !isSlow {
		expired = time.After(timeout)
	}
	guard.runningKeys.Store(key, true)
	done := make(chan error, 1)
	guard.group.Go(func() {
		var err error
		defer func() {
			if api.IsTransient(err) {
				guard.slowKeys.Delete(key)
			} else if time.Since(start) >= timeout {
				guard.slowKeys.Store(key, time.Now())
			}
			guard.runningKeys.Delete(key)
			done <- err
		}()
		defer model.RecoverPanic(&err)
		page, err = read()
	})
	select {
	case err := <-done:
		return page, err
	case <-expired:
		guard.recordStall()
		return emptyPage, newStallError(key)
	}
}

func readWithTimeout[Request, Page any](ctx context.Context, read func(context.Context, Request) (Page, error), request Request) (Page, error) {
	ctx, cancel := context.WithTimeout(ctx, schedulerReadTimeout)
	defer cancel()
	return read(ctx, request)
}

func newStallError(key string) error {
	return api.Errorf(api.CodeUnavailable, "a read of %.255q, or too many others, took longer than %s", key, stallTimeout)
}
