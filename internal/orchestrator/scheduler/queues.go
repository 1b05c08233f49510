package scheduler

import (
	"cmp"
	"container/heap"

	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// keyQueue is a first-in, first-out set. The zero value is empty.
type keyQueue struct {
	order   []model.Key
	members map[model.Key]bool
}

func (q *keyQueue) Len() int { return len(q.order) }

func (q *keyQueue) push(key model.Key) {
	if q.members == nil {
		q.members = make(map[model.Key]bool)
	}
	if !q.members[key] {
		q.members[key] = true
		q.order = append(q.order, key)
	}
}

func (q *keyQueue) pop() model.Key {
	key := q.order[0]
	q.order = q.order[1:]
	delete(q.members, key)
	return key
}

// moveTo empties q into destination.
func (q *keyQueue) moveTo(destination *keyQueue) {
	for q.Len() > 0 {
		destination.push(q.pop())
	}
}

// keyedHeap is a min-heap with at most one priority per partition or want ID.
type keyedHeap[Priority any] struct {
	compare func(Priority, Priority) int
	entries []heapEntry[Priority]
	indexes map[string]int
}

type heapEntry[Priority any] struct {
	partition string
	priority  Priority
}

func (h *keyedHeap[Priority]) put(partition string, priority Priority) {
	h.remove(partition)
	heap.Push(h, heapEntry[Priority]{partition, priority})
}

// putUnlessLater is put, unless partition has a lower priority already.
func (h *keyedHeap[Priority]) putUnlessLater(partition string, priority Priority) {
	if index, found := h.indexes[partition]; !found || h.compare(priority, h.entries[index].priority) < 0 {
		h.put(partition, priority)
	}
}

func (h *keyedHeap[Priority]) remove(partition string) {
	if index, found := h.indexes[partition]; found {
		heap.Remove(h, index)
	}
}

func (h *keyedHeap[Priority]) contains(partition string) bool {
	_, found := h.indexes[partition]
	return found
}

// popName removes the minimum.
func (h *keyedHeap[Priority]) popName() string { return heap.Pop(h).(heapEntry[Priority]).partition }

func (h *keyedHeap[Priority]) compareEntries(first, second heapEntry[Priority]) int {
	return cmp.Or(h.compare(first.priority, second.priority), cmp.Compare(first.partition, second.partition))
}

func (h *keyedHeap[Priority]) Len() int { return len(h.entries) }

func (h *keyedHeap[Priority]) Less(i, j int) bool {
	return h.compareEntries(h.entries[i], h.entries[j]) < 0
}

func (h *keyedHeap[Priority]) Swap(i, j int) {
	h.entries[i], h.entries[j] = h.entries[j], h.entries[i]
	h.indexes[h.entries[i].partition], h.indexes[h.entries[j].partition] = i, j
}

func (h *keyedHeap[Priority]) Push(value any) {
	if h.indexes == nil {
		h.indexes = make(map[string]int)
	}
	entry := value.(heapEntry[Priority])
	h.indexes[entry.partition] = len(h.entries)
	h.entries = append(h.entries, entry)
}

func (h *keyedHeap[Priority]) Pop() any {
	last := h.entries[len(h.entries)-1]
	h.entries = h.entries[:len(h.entries)-1]
	delete(h.indexes, last.partition)
	return last
}

// runClass groups the partitions that the same slots can take, so that a
// class without a free slot is skipped as a whole.
type runClass struct {
	job        *model.Job
	background bool
	// failures is the key of a model.FailureHistory.
	failures string
}

// readyQueues holds the partitions that need only a slot. No heap is empty.
type readyQueues struct {
	heaps   map[runClass]*keyedHeap[*model.Rank]
	classes map[string]runClass
}

// add inserts a partition that is not in the queues.
func (q *readyQueues) add(partition string, job *model.Job, rank *model.Rank, failures model.FailureHistory) {
	if q.heaps == nil {
		q.heaps, q.classes = make(map[runClass]*keyedHeap[*model.Rank]), make(map[string]runClass)
	}
	class := runClass{job, rank.Background, failures.FormatKey()}
	if q.heaps[class] == nil {
		q.heaps[class] = &keyedHeap[*model.Rank]{compare: (*model.Rank).CompareRoots}
	}
	q.heaps[class].put(partition, rank)
	q.classes[partition] = class
}

func (q *readyQueues) remove(partition string) {
	class, found := q.classes[partition]
	if !found {
		return
	}
	delete(q.classes, partition)
	q.heaps[class].remove(partition)
	if q.heaps[class].Len() == 0 {
		delete(q.heaps, class)
	}
}

func (q *readyQueues) containsJob(name string) bool {
	for class := range q.heaps {
		if class.job.Info.Name == name {
			return true
		}
	}
	return false
}

// findBest returns the partition with the best rank outside the excluded classes.
func (q *readyQueues) findBest(excluded map[runClass]bool) (partition string, class runClass, found bool) {
	var best heapEntry[*model.Rank]
	for candidate, queue := range q.heaps {
		if !excluded[candidate] && (!found || queue.compareEntries(queue.entries[0], best) < 0) {
			best, class, found = queue.entries[0], candidate, true
		}
	}
	return best.partition, class, found
}
