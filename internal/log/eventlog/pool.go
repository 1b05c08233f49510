package eventlog

import (
	"sync"
)

// pool is a typed sync.Pool. All codec state is pooled, so an idle log or transfer holds none.
type pool[T any] struct{ values sync.Pool }

func (p *pool[T]) get() *T {
	if value, ok := p.values.Get().(*T); ok {
		return value
	}
	return new(T)
}

func (p *pool[T]) put(value *T) { p.values.Put(value) }
