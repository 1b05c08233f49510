package objectstore

import (
	"context"
	"fmt"
)

// maxBlockingCalls bounds the threads that a stalled filesystem can hold.
const maxBlockingCalls = 128

// callLimiter has one item for each call of runBlockingCall that has not ended.
type callLimiter chan struct{}

// runBlockingCall returns the result of call, or an error once ctx is done. A system call on a stalled filesystem
// cannot be canceled, so call then continues, and must not write to memory of the caller.
func runBlockingCall[Result any](ctx context.Context, limiter callLimiter, call func() (Result, error)) (zero Result, _ error) {
	if err := ctx.Err(); err != nil {
		return zero, err
	}
	select {
	case limiter <- struct{}{}:
	case <-ctx.Done():
		return zero, fmt.Errorf("the filesystem has not answered %d earlier calls: %w", cap(limiter), context.Cause(ctx))
	}
	var result Result
	done := make(chan error, 1)
	go func() {
		defer func() { <-limiter }()
		var err error
		result, err = call()
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return zero, fmt.Errorf("the filesystem has not answered: %w", context.Cause(ctx))
	}
}
