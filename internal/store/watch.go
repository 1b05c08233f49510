package store

import (
	"strings"
	"sync"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
)

// watchKey selects one stream, or all streams with a prefix.
type watchKey struct {
	name     string
	isPrefix bool
	// types, unless it is empty, restricts a prefix to the event types that it lists with typeSeparator.
	types string
}

const typeSeparator = "\x00"

// watch is shared by the readers that wait for one watchKey.
type watch struct {
	notify.Broadcaster
	key            watchKey
	referenceCount int
}

// watchers wakes a waiting reader only for the events that it selects. An event
// costs one lookup for its stream, one for its type and one for each distinct
// prefix length, whatever the count of readers. The zero value is ready to use.
type watchers struct {
	mutex   sync.Mutex
	watches map[watchKey]*watch
	// watchesByType has the keys with types. streamCount and prefixLengths count the other keys of each form.
	watchesByType map[string]map[*watch]bool
	streamCount   int
	prefixLengths map[int]int
	// selectiveCounts counts, by realm, the keys that select only some of its events. Those of the realm "" apply to all.
	selectiveCounts map[string]int
	// watchesByRealm has every key. Those of the realm "" end before the end of a realm name.
	watchesByRealm map[string]map[*watch]bool
}

// add returns the watch of key, which the caller must pass to remove.
func (w *watchers) add(key watchKey) *watch {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.watches == nil {
		w.watches, w.prefixLengths, w.selectiveCounts = map[watchKey]*watch{}, map[int]int{}, map[string]int{}
		w.watchesByType = map[string]map[*watch]bool{}
		w.watchesByRealm = map[string]map[*watch]bool{}
	}
	if w.watches[key] == nil {
		w.watches[key] = &watch{key: key}
		w.countWatch(w.watches[key], 1)
	}
	w.watches[key].referenceCount++
	return w.watches[key]
}

func (w *watchers) remove(removed *watch) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	removed.referenceCount--
	if removed.referenceCount == 0 {
		delete(w.watches, removed.key)
		w.countWatch(removed, -1)
	}
}

func (w *watchers) countWatch(counted *watch, delta int) {
	key := counted.key
	switch {
	case key.types != "":
		w.indexTypes(counted, delta > 0)
	case key.isPrefix:
		addCount(w.prefixLengths, len(key.name), delta)
	default:
		w.streamCount += delta
	}
	realm, name := api.SplitStream(key.name)
	if name != "" || key.types != "" {
		addCount(w.selectiveCounts, realm, delta)
	}
	if realm == key.name {
		realm = ""
	}
	indexWatch(w.watchesByRealm, realm, counted, delta > 0)
}

func (w *watchers) indexTypes(indexed *watch, isAdded bool) {
	for eventType := range strings.SplitSeq(indexed.key.types, typeSeparator) {
		indexWatch(w.watchesByType, eventType, indexed, isAdded)
	}
}

// indexWatch keeps no empty set in index.
func indexWatch(index map[string]map[*watch]bool, key string, indexed *watch, isAdded bool) {
	watches := index[key]
	switch {
	case isAdded && watches == nil:
		index[key] = map[*watch]bool{indexed: true}
	case isAdded:
		watches[indexed] = true
	default:
		delete(watches, indexed)
		if len(watches) == 0 {
			delete(index, key)
		}
	}
}

// addCount keeps no count of 0 in counts.
func addCount[Key comparable](counts map[Key]int, key Key, delta int) {
	counts[key] += delta
	if counts[key] == 0 {
		delete(counts, key)
	}
}

func (w *watchers) countSelectiveWatches(realm string) int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.selectiveCounts[realm] + w.selectiveCounts[""]
}

func (w *watchers) notifyEvents(events []api.Event) {
	w.notifyHeaders(len(events), func(index int) string { return events[index].Stream }, func(index int) string { return events[index].Type })
}

// notifyHeaders wakes the readers that select any of count events.
func (w *watchers) notifyHeaders(count int, getStream, getType func(index int) string) {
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
	for index := 0; index < count && len(w.watchesByType) > 0; index++ {
		for found := range w.watchesByType[getType(index)] {
			if strings.HasPrefix(getStream(index), found.key.name) {
				found.Broadcast()
			}
		}
	}
	for length := range w.prefixLengths {
		for index := range count {
			if stream := getStream(index); len(stream) >= length {
				notifyKey(watchKey{name: stream[:length], isPrefix: true})
			}
		}
	}
}

// notifyRealm wakes the readers that select any stream of realm.
func (w *watchers) notifyRealm(realm string) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for found := range w.watchesByRealm[realm] {
		found.Broadcast()
	}
	for found := range w.watchesByRealm[""] {
		if strings.HasPrefix(realm, found.key.name) {
			found.Broadcast()
		}
	}
}

// notifyAll wakes every reader.
func (w *watchers) notifyAll() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, found := range w.watches {
		found.Broadcast()
	}
}
