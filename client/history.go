package client

import (
	"errors"
	"hash/maphash"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/history"
)

// seenHistories supplies the history for a version that the caller passes without one: the
// history in which this client last saw that stream, or else the first that it saw of the realm.
//
// So after a restore, a version that the application still holds is checked against the old
// history until the application has read that stream again. Only then are streams tracked one by one.
type seenHistories struct {
	// realms maps each name to its *realmHistories.
	realms sync.Map
	// firstRealm spares most lookups in realms.
	firstRealm atomic.Pointer[realmHistories]
}

type realmHistories struct {
	name string
	// first is the earliest answer about the realm's latest history.
	first atomic.Uint64
	// replayed describes the events that were replayed before hasChanged.
	replayed atomic.Pointer[replayedStreams]
	// hasChanged is true once an answer or an event has shown another history, or a lost event.
	hasChanged atomic.Bool

	mutex sync.Mutex
	// streams is keyed by the hash of the name.
	streams map[uint64]streamHistory
}

// replayedStreams says that events of history have been replayed for streams whose name within the realm has namePrefix.
type replayedStreams struct {
	history    api.HistoryID
	namePrefix string
}

// streamHistory has the history of the last answer about a stream, and the newest event that was replayed since.
type streamHistory struct {
	isAnswered         bool
	answered, replayed api.HistoryID
	replayedVersion    api.Version
	replayedMicros     int64
}

var streamHashSeed = maphash.MakeSeed()

// findRealm accepts a realm or one of its streams.
func (s *seenHistories) findRealm(stream string) *realmHistories {
	realm, _ := api.SplitStream(stream)
	if first := s.firstRealm.Load(); first != nil && first.name == realm {
		return first
	}
	found, exists := s.realms.Load(realm)
	if !exists {
		name := strings.Clone(realm)
		found, _ = s.realms.LoadOrStore(name, &realmHistories{name: name, streams: map[uint64]streamHistory{}})
		s.firstRealm.CompareAndSwap(nil, found.(*realmHistories))
	}
	return found.(*realmHistories)
}

func (s *seenHistories) findHistory(stream string, version api.Version) api.HistoryID {
	realm := s.findRealm(stream)
	if realm.hasChanged.Load() {
		realm.mutex.Lock()
		defer realm.mutex.Unlock()
		switch seen := realm.streams[maphash.String(streamHashSeed, stream)]; {
		case seen.replayed != 0 && version <= seen.replayedVersion:
			return seen.replayed
		case seen.isAnswered:
			return seen.answered
		}
	}
	_, name := api.SplitStream(stream)
	if replayed := realm.replayed.Load(); replayed != nil && strings.HasPrefix(name, replayed.namePrefix) {
		return replayed.history
	}
	return api.HistoryID(realm.first.Load())
}

// isInitial reports whether everything that the client has seen of the realm is of history id.
func (r *realmHistories) isInitial(id api.HistoryID) bool {
	first, replayed := api.HistoryID(r.first.Load()), r.replayed.Load()
	return !r.hasChanged.Load() && (first == 0 || first == id) && (replayed == nil || replayed.history == id)
}

// recordStream notes that the caller has received versions of stream in history id.
func (s *seenHistories) recordStream(stream string, id api.HistoryID) {
	if !history.IsSpecific(id) {
		return
	}
	realm := s.findRealm(stream)
	if realm.first.Load() == 0 {
		realm.first.CompareAndSwap(0, uint64(id))
	}
	if !realm.isInitial(id) {
		realm.trackAnswer(stream, id)
	}
}

func (r *realmHistories) trackAnswer(stream string, id api.HistoryID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.streams[maphash.String(streamHashSeed, stream)] = streamHistory{isAnswered: true, answered: id}
	r.hasChanged.Store(true)
}

// recordEvents notes the events of a replay with filter. Each has the history in which it was written, which need not be the latest.
func (s *seenHistories) recordEvents(events []api.Event, filter *api.Filter) {
	_, namePrefix := api.SplitStream(filter.StreamPrefix)
	for run := range history.SplitRuns(events) {
		realm, id := s.findRealm(run[0].Stream), run[0].History
		if history.IsSpecific(id) && !realm.extendReplayed(id, namePrefix) {
			realm.trackEvents(run)
		}
	}
}

// extendReplayed makes replayed cover namePrefix, unless id is not the initial history.
func (r *realmHistories) extendReplayed(id api.HistoryID, namePrefix string) (isCovered bool) {
	for current := r.replayed.Load(); r.isInitial(id); current = r.replayed.Load() {
		if current != nil && strings.HasPrefix(namePrefix, current.namePrefix) {
			return true
		}
		for current != nil && !strings.HasPrefix(current.namePrefix, namePrefix) {
			namePrefix = namePrefix[:len(namePrefix)-1]
		}
		r.replayed.CompareAndSwap(current, &replayedStreams{id, namePrefix})
	}
	return false
}

// trackEvents keeps the newest event of each stream, so that a backward or repeated replay does not replace it.
func (r *realmHistories) trackEvents(events []api.Event) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index := range events {
		event, key := &events[index], maphash.String(streamHashSeed, events[index].Stream)
		if seen, micros := r.streams[key], event.Time.UnixMicro(); seen.replayed == 0 || event.Version > seen.replayedVersion || micros > seen.replayedMicros {
			seen.replayed, seen.replayedVersion, seen.replayedMicros = event.History, event.Version, micros
			r.streams[key] = seen
		}
	}
	r.hasChanged.Store(true)
}

// recordList allows for versions that are of a later history than the replayed events. A list names no history.
func (s *seenHistories) recordList(streams []api.StreamInfo) {
	for _, info := range streams {
		realm := s.findRealm(info.Stream)
		if first, replayed := api.HistoryID(realm.first.Load()), realm.replayed.Load(); replayed != nil && replayed.history != first {
			realm.trackAnswer(info.Stream, first)
		}
	}
}

func (s *seenHistories) recordError(err error) {
	if refusal, isAPIError := errors.AsType[*api.Error](err); isAPIError {
		s.recordStream(refusal.Stream, refusal.History)
		if refusal.Lost != nil {
			s.findRealm(refusal.Lost.Realm).hasChanged.Store(true)
		}
	}
}

// completeRead gives a history to a forward read that follows a version.
func (s *seenHistories) completeRead(request *api.ReadStreamRequest) {
	if request.History == 0 && !request.Backward && request.ResolveFrom() > 0 {
		request.History = s.findHistory(request.Stream, request.ResolveFrom()-1)
	}
}

// completeAppends returns appends with a history for each expected version. It
// does not modify appends, and uses the memory of scratch for a copy.
func (s *seenHistories) completeAppends(appends, scratch []api.StreamAppend) []api.StreamAppend {
	lacksHistory := func(part api.StreamAppend) bool { return part.ExpectedVersion >= 0 && part.ExpectedHistory == 0 }
	if !slices.ContainsFunc(appends, lacksHistory) {
		return appends
	}
	for _, part := range appends {
		if lacksHistory(part) {
			part.ExpectedHistory = s.findHistory(part.Stream, part.ExpectedVersion)
		}
		scratch = append(scratch, part)
	}
	return scratch
}
