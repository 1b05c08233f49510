package importer

import (
	"cmp"
	"context"
	"hash/maphash"
	"sync"

	"github.com/kolvana/realmlog/api"
)

// streamScans finds lines among the events of their streams, including those that only the archive has.
type streamScans struct {
	// mutex permits one read at a time, because a link serves only a few reads of deleted events.
	mutex sync.Mutex
	scans map[string]*streamScan
	// outageError has ended all scans, because each further read would wait for its retry timeout too.
	outageError error
}

// streamScan has read the prefix of a stream that precedes request.
type streamScan struct {
	request api.ReadStreamRequest
	// eventHashes has the hashEvent of each event of that prefix.
	eventHashes map[uint64]struct{}
	// readError has ended the scan.
	readError error
}

var eventHashSeed = maphash.MakeSeed()

// hashEvent covers the fields that a retry must repeat.
func hashEvent(hashed *api.NewEvent) uint64 {
	type identity struct {
		id, eventType string
		dataHash      uint64
		seal          bool
	}
	return maphash.Comparable(eventHashSeed, identity{api.CanonicalEventID(hashed.ID), hashed.Type, maphash.Bytes(eventHashSeed, hashed.Data), hashed.Seal})
}

// findLine reports whether the stream of line has its event. It reads each event once, and only as far as it must.
func (s *streamScans) findLine(ctx context.Context, store Store, line *record) (found bool, _ error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.scans == nil {
		s.scans = map[string]*streamScan{}
	}
	scan := s.scans[line.stream]
	if scan == nil {
		scan = &streamScan{request: api.ReadStreamRequest{Stream: line.stream}, eventHashes: map[uint64]struct{}{}}
		s.scans[line.stream] = scan
	}
	hash := hashEvent(&line.event)
	for isAtEnd := false; ; isAtEnd = scan.readPage(ctx, store) {
		if _, found := scan.eventHashes[hash]; found {
			return true, nil
		}
		if api.IsTransient(scan.readError) {
			s.outageError = scan.readError
		}
		if err := cmp.Or(scan.readError, s.outageError); isAtEnd || err != nil {
			return false, err
		}
	}
}

func (s *streamScan) readPage(ctx context.Context, store Store) (isAtEnd bool) {
	page, err := store.ReadStream(ctx, s.request)
	if s.readError = err; err != nil {
		return false
	}
	for index := range page.Events {
		s.eventHashes[hashEvent(&page.Events[index].NewEvent)] = struct{}{}
	}
	isAtEnd = !s.request.Advance(page)
	if isAtEnd && page.Mirror != nil {
		s.readError = api.Errorf(api.CodeFailedPrecondition, "the connected realm has only a mirror of stream %q, which may lack the event", s.request.Stream)
	}
	return isAtEnd
}
