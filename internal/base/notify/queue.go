package notify

import "sync"

// Queue has the items that need attention, each once, in the order of their first Add. The zero value is ready for concurrent use.
type Queue[Item comparable] struct {
	mutex    sync.Mutex
	items    []Item
	isQueued map[Item]bool
}

// Add queues those of items that are not queued.
func (q *Queue[Item]) Add(items ...Item) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isQueued == nil {
		q.isQueued = map[Item]bool{}
	}
	for _, item := range items {
		if !q.isQueued[item] {
			q.isQueued[item] = true
			q.items = append(q.items, item)
		}
	}
}

// TakeAll empties the queue.
func (q *Queue[Item]) TakeAll() (items []Item) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	items = q.items
	q.items = nil
	for _, item := range items {
		delete(q.isQueued, item)
	}
	return items
}
