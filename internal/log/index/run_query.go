package index

import (
	"slices"
	"strings"

	"github.com/kolvana/realmlog/api"
)

func (r *run) findHead(stream string, limit api.Position) (Head, error) {
	key, cursor := makeKey(streamKind, stream), r.newCursor()
	cursor.seek(key, limit, api.StreamEnd)
	found := &cursor.chunk
	if !cursor.isAtKey(key) || found.first > limit {
		return absentHead, r.wrapError(cursor.err)
	}
	if found.last <= limit {
		return Head{Version: found.firstVersion + api.Version(found.count-1), Sealed: found.sealed}, nil
	}
	var buffer chunkPositions
	positions, err := found.decodePositions(&buffer)
	visibleCount, _ := slices.BinarySearch(positions, limit+1)
	return Head{Version: found.firstVersion + api.Version(visibleCount-1)}, r.wrapError(err)
}

func (r *run) readPositions(stream string, firstVersion api.Version, positions []api.Position) error {
	key, cursor := makeKey(streamKind, stream), r.newCursor()
	var buffer chunkPositions
	for cursor.seekForward(key, maxPosition, firstVersion); cursor.isAtKey(key); cursor.next() {
		offset := int(cursor.chunk.firstVersion - firstVersion)
		if offset >= len(positions) {
			break
		}
		decoded, err := cursor.chunk.decodePositions(&buffer)
		if err != nil {
			return r.wrapError(err)
		}
		if offset > -len(decoded) {
			copy(positions[max(0, offset):], decoded[max(0, -offset):])
		}
	}
	return r.wrapError(cursor.err)
}

func (r *run) listStreams(query listQuery) ([]string, error) {
	prefix, cursor := makeKey(streamKind, query.prefix), r.newCursor()
	key := makeKey(streamKind, max(query.prefix, query.after))
	var names []string
	for cursor.seekForward(key, 0, 0); len(names) < query.count && cursor.isAtPrefix(prefix); {
		key = append(key[:0], cursor.entry.key...)
		if cursor.chunk.first <= query.limit && string(key[1:]) > query.after {
			names = append(names, string(key[1:]))
		}
		cursor.next()
		if cursor.isAtKey(key) {
			cursor.skipKey(key)
		}
	}
	return names, r.wrapError(cursor.err)
}

// findCandidates uses the posting lists of the types or those of the streams.
// Given both, it returns the sparser set and leaves the other test to the caller.
func (r *run) findCandidates(query Query) (Candidates, error) {
	hasPrefix, hasTypes := !strings.HasPrefix(r.commonPrefix, query.StreamPrefix), len(query.Types) > 0
	cursor := r.newCursor()
	var best *collector
	if hasTypes {
		best = &collector{query: query}
		for _, eventType := range query.Types {
			best.addList(cursor, makeKey(typeKind, eventType), r.first)
		}
		best.trim()
	}
	isComplete := !hasPrefix
	if hasPrefix && (best == nil || len(best.positions) > 0) {
		byPrefix := &collector{query: query}
		isComplete = byPrefix.addPrefix(cursor)
		byPrefix.trim()
		if isComplete && (best == nil || byPrefix.isSparserThan(best)) {
			best = byPrefix
		}
	}
	var result Candidates
	if best == nil {
		result = query.SelectAll()
	} else {
		result = best.makeCandidates()
	}
	result.Exact, result.IgnoresPrefix = isComplete && (!hasPrefix || !hasTypes), !isComplete
	return result, r.wrapError(cursor.err)
}
