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
	// replayed is the history of the last replayed event, which is used only without first.
	replayed atomic.Uint64
	// hasChanged is true once an answer has shown another history, or a lost event.
	hasChanged atomic.Bool

	mutex sync.Mutex
	// streams is keyed by the hash of the name.
	streams map[uint64]api.HistoryID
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
		found, _ = s.realms.LoadOrStore(name, &realmHistories{name: name, streams: map[uint64]api.HistoryID{}})
		s.firstRealm.CompareAndSwap(nil, found.(*realmHistories))
	}
	return found.(*realmHistories)
}

func (s *seenHistories) findHistory(stream string) api.HistoryID {
	realm := s.findRealm(stream)
	if realm.hasChanged.Load() {
		realm.mutex.Lock()
		defer realm.mutex.Unlock()
		if id, exists := realm.streams[maphash.String(streamHashSeed, stream)]; exists {
			return id
		}
	}
	if first := realm.first.Load(); first != 0 {
		return api.HistoryID(first)
	}
	return api.HistoryID(realm.replayed.Load())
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
	if realm.hasChanged.Load() || realm.first.Load() != uint64(id) {
		realm.mutex.Lock()
		defer realm.mutex.Unlock()
		realm.streams[maphash.String(streamHashSeed, stream)] = id
		realm.hasChanged.Store(true)
	}
}

func (s *seenHistories) recordEvents(events []api.Event) {
	for run := range history.SplitRuns(events) {
		realm := s.findRealm(run[0].Stream)
		realm.replayed.Store(uint64(run[0].History))
		if realm.hasChanged.Load() {
			for index := range run {
				s.recordStream(run[index].Stream, run[index].History)
			}
		}
	}
}

// recordList allows for versions that are of a later history than the last replayed event.
func (s *seenHistories) recordList(streams []api.StreamInfo) {
	for _, info := range streams {
		s.findRealm(info.Stream).replayed.Store(0)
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
		request.History = s.findHistory(request.Stream)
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
			part.ExpectedHistory = s.findHistory(part.Stream)
		}
		scratch = append(scratch, part)
	}
	return scratch
}
