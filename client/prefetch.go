package client

import (
	"context"
	"iter"
)

// prefetchItems runs the sequence that open returns on another goroutine, one item
// ahead of the consumer. That sequence must end when its context is canceled.
func prefetchItems[T any](ctx context.Context, open func(context.Context) iter.Seq2[T, error]) iter.Seq2[T, error] {
	type item struct {
		value T
		err   error
	}
	return func(yield func(T, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		items, abandoned := make(chan item), make(chan struct{})
		defer close(abandoned)
		go func() {
			defer close(items)
			for value, err := range open(ctx) {
				select {
				case items <- item{value, err}:
				case <-abandoned:
					return
				}
			}
		}()
		for next := range items {
			if !yield(next.value, next.err) {
				return
			}
		}
	}
}
