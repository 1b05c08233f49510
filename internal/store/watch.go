package store

import (
	"strings"
	"sync"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/notify"
)

// watchKey selects one stream, or all streams with a prefix.
type watchKey struct {
	name     string
	isPrefix bool
}

// watch is shared by the readers that wait for one watchKey.
type watch struct {
	notify.Broadcaster
	key            watchKey
	referenceCount int
}

// watchers wakes a waiting reader only for events of the streams that it
// selects. An event costs one lookup for its stream and one for each distinct
// prefix length, whatever the count of readers. The zero value is ready to use.
type watchers struct {
	mutex   sync.Mutex
	watches map[watchKey]*watch
	// streamCount and prefixLengths count the keys of each form.
	streamCount   int
	prefixLengths map[int]int
	// selectiveCounts counts, by realm, the keys that select only some of its streams.
	selectiveCounts map[string]int
}

// add returns the watch of key, which the caller must pass to remove.
func (w *watchers) add(key watchKey) *watch {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.watches == nil {
		w.watches, w.prefixLengths, w.selectiveCounts = map[watchKey]*watch{}, map[int]int{}, map[string]int{}
	}
	if w.watches[key] == nil {
		w.watches[key] = &watch{key: key}
		w.countKey(key, 1)
	}
	w.watches[key].referenceCount++
	return w.watches[key]
}

func (w *watchers) remove(removed *watch) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if removed.referenceCount--; removed.referenceCount == 0 {
		delete(w.watches, removed.key)
		w.countKey(removed.key, -1)
	}
}

func (w *watchers) countKey(key watchKey, delta int) {
	if key.isPrefix {
		addCount(w.prefixLengths, len(key.name), delta)
	} else {
		w.streamCount += delta
	}
	if realm, name := api.SplitStream(key.name); name != "" {
		addCount(w.selectiveCounts, realm, delta)
	}
}

// addCount keeps no count of 0 in counts.
func addCount[Key comparable](counts map[Key]int, key Key, delta int) {
	if counts[key] += delta; counts[key] == 0 {
		delete(counts, key)
	}
}

func (w *watchers) countSelectiveWatches(realm string) int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.selectiveCounts[realm]
}

func (w *watchers) notifyEvents(events []api.Event) {
	w.notifyStreams(len(events), func(index int) string { return events[index].Stream })
}

// notifyStreams wakes the readers that select any of count streams.
func (w *watchers) notifyStreams(count int, getStream func(index int) string) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	// Consecutive events often share a key. The zero key selects nothing.
	var previous watchKey
	notifyKey := func(key watchKey) {
		if key == previous {
			return
		}
		previous = key
		if found := w.watches[key]; found != nil {
			found.Broadcast()
		}
	}
	for index := 0; index < count && w.streamCount > 0; index++ {
		notifyKey(watchKey{name: getStream(index)})
	}
	for length := range w.prefixLengths {
		for index := range count {
			if stream := getStream(index); len(stream) >= length {
				notifyKey(watchKey{name: stream[:length], isPrefix: true})
			}
		}
	}
}

// notifyPrefix wakes the readers that select any stream with prefix.
func (w *watchers) notifyPrefix(prefix string) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for key, found := range w.watches {
		if strings.HasPrefix(key.name, prefix) || key.isPrefix && strings.HasPrefix(prefix, key.name) {
			found.Broadcast()
		}
	}
}
