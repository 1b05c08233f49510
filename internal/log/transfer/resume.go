package transfer

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/log/eventlog"
)

// PartialBlock keeps the start of the block at which a transfer ended, so that a link whose connections
// are all shorter than one block still makes progress. One Receiver at a time may use it.
//
// The next Receiver announces the length and the hash of those bytes. The Sender omits them if its first batch
// starts with exactly them, and otherwise sends that batch whole. So neither end needs to know whether the source,
// its encoding or the sink have changed. A first batch depends on no earlier one, and is the same in each attempt.
type PartialBlock struct{ Data []byte }

// blockPrefix is the body of a kindResume.
type blockPrefix struct {
	length uint64
	hash   [sha256.Size]byte
}

func (p *PartialBlock) appendAnnouncement(buffer []byte) []byte {
	if p == nil || len(p.Data) == 0 {
		return buffer
	}
	hash := sha256.Sum256(p.Data)
	return appendMessage(buffer, kindResume, append(binary.AppendUvarint(nil, uint64(len(p.Data))), hash[:]...))
}

func readBlockPrefix(body *bincodec.Reader) *blockPrefix {
	prefix := &blockPrefix{length: body.Uvarint()}
	copy(prefix.hash[:], body.Raw(sha256.Size))
	return prefix
}

// omitReceivedPrefix is called with the first batch that has blocks in buffer.
func (s *Sender) omitReceivedPrefix() {
	prefix, start := s.receivedPrefix, peekMessageLength(s.buffer)
	s.receivedPrefix = nil
	blocks := s.buffer[start:]
	if prefix.length >= uint64(len(blocks)) || sha256.Sum256(blocks[:prefix.length]) != prefix.hash {
		return
	}
	s.buffer = slices.Delete(s.buffer, start, start+int(prefix.length))
	s.buffer = slices.Insert(s.buffer, 0, appendMessage(nil, kindResumed, nil)...)
}

// restorePartialBlock is called after the message of a batch.
func (r *Receiver) restorePartialBlock() error {
	if !r.isResumed {
		return nil
	}
	r.isResumed = false
	saved := r.options.PartialBlock.Data
	if len(saved) >= r.batchBytes || !isPackedKind(r.batchKind) && len(saved) >= eventlog.PeekLength(saved) {
		return fmt.Errorf("%w: a batch of %d bytes does not continue a partial block of %d", bincodec.ErrMalformed, r.batchBytes, len(saved))
	}
	r.input.partial = saved
	return nil
}

// savePartialBlock is called after each input. Until a batch with blocks starts, the earlier bytes stay useful.
func (r *Receiver) savePartialBlock() {
	switch saved := r.options.PartialBlock; {
	case saved == nil || !r.hasStartedBlock:
	case r.batchBytes > 0:
		saved.Data = r.input.partial
	default:
		saved.Data = nil
	}
}
