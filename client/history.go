package client

import (
	"cmp"
	"errors"
	"hash/maphash"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/history"
	"github.com/kolvana/realmlog/internal/replay"
)

// seenHistories supplies the history for a version that the caller passes without one: the history in which this client
// last saw that stream. A version of any other stream stays bare, because the application may have it from before a restore.
//
// So after a restore, a version that the application still holds is checked against the old
// history until the application has read that stream again. Only then has each stream a history of its own.
type seenHistories struct {
	// answered has the streams of the answers in the first history of their realm.
	answered streamSet
	// replayed has the streams of the replayed events in the history of realmHistories.replayed, unless that is the founding one.
	replayed streamSet
	// trustsBareVersions is set by Client.TrustBareVersions.
	trustsBareVersions atomic.Bool
	// realms maps each name to its *realmHistories.
	realms sync.Map
	// firstRealm spares most lookups in realms.
	firstRealm atomic.Pointer[realmHistories]
}

type realmHistories struct {
	name string
	// first is the earliest answer about the realm's latest history.
	first atomic.Uint64
	// founding is the history that precedes every restore, or 0 until a plan has named it.
	founding atomic.Uint64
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
	replayed := realm.replayed.Load()
	if replayed != nil {
		_, name := api.SplitStream(stream)
		coversPrefix := realm.isFounding(replayed.history) || s.trustsBareVersions.Load()
		if coversPrefix && strings.HasPrefix(name, replayed.namePrefix) || s.replayed.contains(stream) {
			return replayed.history
		}
	}
	first := api.HistoryID(realm.first.Load())
	switch {
	case s.trustsBareVersions.Load():
		return cmp.Or(first, api.CurrentHistory)
	case s.answered.contains(stream):
		return first
	case !realm.hasChanged.Load():
	// The stream may have been seen before the change. A bare version would be unchecked once an operator accepts those.
	case replayed != nil && s.replayed.mayHaveForgotten(stream):
		return replayed.history
	case s.answered.mayHaveForgotten(stream):
		return first
	}
	return 0
}

// TrustBareVersions gives a version of a stream that the client has not seen the first history that it has seen of that realm.
// It suits a program that has read all its versions from the store since its start, such as within the data of events.
func (c *Client) TrustBareVersions() { c.histories.trustsBareVersions.Store(true) }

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
	if realm.isInitial(id) {
		s.answered.add(stream)
	} else {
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
		switch {
		case !history.IsSpecific(id):
		case !realm.extendReplayed(id, namePrefix):
			realm.trackEvents(run)
		case !realm.isFounding(id):
			for index := range run {
				s.replayed.add(run[index].Stream)
			}
		}
	}
}

// isFounding reports whether id is known to precede every restore. A node refuses each version in that history that it would
// refuse without one. So a stream that the client has not seen may get it, and a long replay need not record its streams.
func (r *realmHistories) isFounding(id api.HistoryID) bool { return r.founding.Load() == uint64(id) }

// recordPlan notes the founding history of each log. A later one would be of another init, and is ignored.
func (s *seenHistories) recordPlan(plan *replay.Plan) {
	for _, log := range plan.Logs {
		if len(log.Lineage) > 0 {
			s.findRealm(log.Realm).founding.CompareAndSwap(0, uint64(log.Lineage[0].ID))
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
		} else if first != 0 {
			s.answered.add(info.Stream)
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
