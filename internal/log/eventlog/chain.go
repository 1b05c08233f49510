package eventlog

import (
	"hash"

	"github.com/kolvana/realmlog/internal/event"
)

// tailHasher computes the marks of one growing tail, and hashes each row once. The zero value is ready to use.
type tailHasher struct {
	// hasher is nil, or has consumed the first hashedBytes of the rows.
	hasher      hash.Hash
	hashedBytes int
}

// computeMark requires that tail has only grown since the previous call.
func (h *tailHasher) computeMark(tail *Block) event.Mark {
	if h.hasher == nil {
		h.hasher = tail.newHasher()
	} else {
		h.hasher.Write(tail.rows[h.hashedBytes:])
	}
	h.hashedBytes = len(tail.rows)
	return tail.sumMark(h.hasher)
}

// addContinuation follows computeMark. It consumes the non-empty rows that will be appended to the tail, and returns their last mark.
func (h *tailHasher) addContinuation(continuation *Block) event.Mark {
	h.hasher.Write(continuation.rows)
	h.hashedBytes += len(continuation.rows)
	return continuation.sumMark(h.hasher)
}
