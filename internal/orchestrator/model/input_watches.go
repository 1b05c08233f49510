package model

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kolvana/realmlog/api"
)

// maxInputWatches bounds State.InputWatches. Above it, the older half is evicted.
const maxInputWatches = 8192

// InputWatch is a partition that is to be built once one of Inputs is: either the run RunID
// has built it without these optional inputs, or RunID is empty and its want has failed because of one.
type InputWatch struct {
	RunID    string
	Inputs   []string
	Position api.Position
}

func (s *State) addInputWatch(partition string, watch InputWatch) {
	watch.Position = s.Position
	s.InputWatches[partition] = &watch
	if len(s.InputWatches) > maxInputWatches {
		evictOlderHalf(s.InputWatches, func(watch *InputWatch) api.Position { return watch.Position })
	}
}

func evictOlderHalf[T any](items map[string]T, readPosition func(T) api.Position) {
	names := slices.SortedFunc(maps.Keys(items), func(first, second string) int {
		return cmp.Or(cmp.Compare(readPosition(items[first]), readPosition(items[second])), cmp.Compare(first, second))
	})
	for _, name := range names[:len(names)/2] {
		delete(items, name)
	}
}

// endResumptionWatch deletes the watch that would repeat a failed want for partition. Only that repetition and a run do so: another want can end without a run.
func (s *State) endResumptionWatch(partition string) {
	if watch := s.InputWatches[partition]; watch != nil && watch.RunID == "" {
		delete(s.InputWatches, partition)
	}
}
