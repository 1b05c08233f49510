package index

import "github.com/kolvana/realmlog/internal/base/prefetch"

// MaxLookupCount bounds one call of LookUp, so that its prefetched memory fits in the CPU cache.
const MaxLookupCount = prefetchCount

// Lookup asks for the head of a stream and the presence of an event ID in it.
type Lookup struct {
	Stream     string
	StreamHash uint64
	// IDHash is from Options.IDKey.
	IDHash uint64

	// Head is valid if HasHead is set. Otherwise the caller needs Index.Head.
	Head    Head
	HasHead bool
	// IsIDAbsent proves that the ID is not stored. Otherwise the caller needs Index.FindID.
	IsIDAbsent bool
}

// NewLookup returns an unanswered Lookup.
func NewLookup(stream string, idHash uint64) Lookup {
	return Lookup{Stream: stream, StreamHash: hashName(stream), IDHash: idHash}
}

// LookUp answers up to MaxLookupCount lookups as of End, as far as memory allows.
// It is faster than Head and FindID because the cache misses of all lookups overlap.
func (x *Index) LookUp(lookups []Lookup) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if !x.indexIDs || x.closed.Load() {
		return
	}
	for index := range lookups {
		x.heads.prefetch(lookups[index].StreamHash)
		prefetchID(x.spans, lookups[index].IDHash&^idOffsetMask)
	}
	for index := range lookups {
		x.heads.prefetchRecord(lookups[index].StreamHash)
	}
	for index := range lookups {
		lookup := &lookups[index]
		lookup.Head, lookup.HasHead = x.heads.getHashed(lookup.Stream, lookup.StreamHash)
		lookup.IsIDAbsent = isIDAbsent(x.spans, lookup)
	}
}

// prefetchID requires Index.mutex.
func prefetchID(spans []span, hash uint64) {
	for _, candidate := range spans {
		switch candidate := candidate.(type) {
		case *run:
			if candidate.idFilter.isResident() {
				prefetch.Line(candidate.idFilter.selectBlock(hash))
			}
		case *memtable:
			prefetch.Line(candidate.ids.findFirstSlot(hash))
		}
	}
}

// isIDAbsent reports whether memory alone proves that no span has the ID of lookup. It requires Index.mutex.
func isIDAbsent(spans []span, lookup *Lookup) bool {
	hash := lookup.IDHash &^ idOffsetMask
	var p probe
	p.setHash(hash)
	for _, candidate := range spans {
		switch candidate := candidate.(type) {
		case *run:
			if candidate.idFilter.mayContain(&p) && candidate.mayHaveStream(lookup.StreamHash) {
				return false
			}
		case *memtable:
			if candidate.appendIDMatches(nil, hash) != nil {
				return false
			}
		case *gap:
			return false
		}
	}
	return true
}

// mayHaveStream spares a stream the page reads in unfiltered runs that precede it. It requires Index.mutex.
func (r *run) mayHaveStream(streamHash uint64) bool {
	var p probe
	p.setHash(streamHash)
	return r.streamFilter.mayContain(&p)
}
