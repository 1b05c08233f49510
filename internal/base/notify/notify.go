// Package notify wakes goroutines that wait for a change of shared state.
package notify

import (
	"context"
	"sync"
	"time"
)

// Broadcaster wakes all current waiters. The zero value is ready to use.
type Broadcaster struct {
	mutex   sync.Mutex
	channel chan struct{}
}

// Changed returns a channel that the next Broadcast closes. Call it before reading the state.
func (b *Broadcaster) Changed() <-chan struct{} {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.channel == nil {
		b.channel = make(chan struct{})
	}
	return b.channel
}

// Broadcast wakes the waiters. Call it after changing the state.
func (b *Broadcaster) Broadcast() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.channel != nil {
		close(b.channel)
		b.channel = nil
	}
}

// WaitUntil blocks until condition returns true, or returns the error of ctx.
// It evaluates condition at once and after each Broadcast.
func (b *Broadcaster) WaitUntil(ctx context.Context, condition func() bool) error {
	for {
		changed := b.Changed()
		if condition() {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// Sleep blocks for duration, or returns the error of ctx.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
