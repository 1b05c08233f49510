package transfer

import (
	"encoding/binary"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/eventlog"
)

// hiddenTailDelay is the minimum interval between batches that have only hidden events.
// Each costs the receiving realm a sync on every node and a watermark.
const hiddenTailDelay = 2 * time.Second

const (
	// maxLiveScanPositions bounds the scan that bypasses ServeOptions.ScheduleScan. Every link scans the same events, so
	// the cost of such scans is at most this many positions per link and tail delay, whatever the rate of appends.
	maxLiveScanPositions = 256
	// scanStepPositions keeps a step of ServeOptions.ScheduleScan to a few milliseconds.
	scanStepPositions = 8192
)

// Subscriber describes a receiver that accepts a filtered log.
type Subscriber struct {
	// ID changes whenever the receiving realm is bootstrapped or restored.
	ID string
	// Fingerprint is that of the end of the sink.
	Fingerprint event.Mark
	// IsFiltered is true if the sink lacks an event, so that its chain hash is not the source's.
	IsFiltered bool
	// IsCurrent is true if the sink has all that its realm has committed.
	IsCurrent bool
}

func (s *Subscriber) appendTo(buffer []byte) []byte {
	buffer = event.AppendMark(bincodec.AppendBytes(buffer, s.ID), s.Fingerprint)
	return bincodec.AppendBool(bincodec.AppendBool(buffer, s.IsFiltered), s.IsCurrent)
}

func readSubscriber(body *bincodec.Reader) *Subscriber {
	return &Subscriber{ID: body.Text(), Fingerprint: event.ReadMark(body), IsFiltered: body.Bool(), IsCurrent: body.Bool()}
}

// Fingerprinter identifies a history by marks that a log and its filtered copies can compare.
type Fingerprinter interface {
	ReadFingerprint(position api.Position) (event.Mark, error)
	// MatchesFingerprint compares a fingerprint of the other end, whose position is not 0.
	MatchesFingerprint(remote event.Mark) (bool, error)
}

// newFingerprintReader returns log.ReadFingerprint, except that a result which matches remote is replaced by it.
func newFingerprintReader(log Fingerprinter, remote event.Mark) func(api.Position) (event.Mark, error) {
	return func(position api.Position) (event.Mark, error) {
		if position > 0 && position == remote.Position {
			if isMatch, err := log.MatchesFingerprint(remote); isMatch || err != nil {
				return remote, err
			}
		}
		return log.ReadFingerprint(position)
	}
}

// FilteredSink is the part of a receiver's log that a filtered transfer needs.
type FilteredSink interface {
	Fingerprinter
	// AppendFiltered receives the result of one Filter.Flush.
	AppendFiltered(raw []byte) error
}

// Filter decides what one transfer may send. An error ends the transfer.
type Filter interface {
	Fingerprinter
	// FindVerbatimEnd returns the position, at most end, up to which the receiver gets the log's
	// own blocks and marks. It is called with the source's end before each use of the other methods.
	FindVerbatimEnd(end api.Position) (api.Position, error)
	// Scan adds a prefix of positions, which may be empty, to the next batch.
	Scan(positions eventlog.Range) (ScanResult, error)
	// Flush appends the batch to buffer, in the encoding of an eventlog.Batch, and starts the next.
	Flush(buffer []byte) ([]byte, error)
}

// ScanResult describes the next batch of a Filter.
type ScanResult struct {
	// Next is the first position that has not been scanned.
	Next api.Position
	// IsEmpty is true if the batch covers no position, and HasEvents if not all of them are hidden.
	IsEmpty, HasEvents bool
}

// queueFiltered is queueBatch beyond the verbatim end.
func (s *Sender) queueFiltered(now time.Time, end api.Position) error {
	result, err := s.scanBatch(eventlog.Range{First: s.request.first, Last: min(end, s.request.until)})
	if err != nil || result.IsEmpty {
		return err
	}
	s.request.first, s.isBulk = result.Next, result.Next <= end
	if !s.isBulk {
		s.nextBatchAt = now.Add(s.tailDelay)
		if !result.HasEvents && s.tailDelay > 0 && now.Before(s.nextHiddenBatchAt) {
			return nil
		}
	}
	message := appendBatchMessage(s.buffer, kindFilteredBatch, end)
	batch, err := s.filter.Flush(message)
	if err != nil {
		return err
	}
	s.setBatch(batch, len(message))
	if !s.isBulk {
		s.nextHiddenBatchAt = now.Add(hiddenTailDelay)
	}
	if !s.shouldPackNext() {
		return nil
	}
	header, err := eventlog.ParseHeader(batch[len(message):])
	if err != nil {
		return err
	}
	return s.packBatch(kindPackedFilteredBatch, end, header)
}

// scanBatch is Filter.Scan, in steps of scheduleScan unless positions is a short live tail.
func (s *Sender) scanBatch(positions eventlog.Range) (result ScanResult, err error) {
	if s.scheduleScan == nil || positions.Last < positions.First+maxLiveScanPositions {
		return s.filter.Scan(positions)
	}
	for {
		step := eventlog.Range{First: positions.First, Last: min(positions.Last, positions.First+scanStepPositions-1)}
		err = s.scheduleScan(func() (_ int, err error) {
			result, err = s.filter.Scan(step)
			return 0, err
		})
		if err != nil || result.Next <= step.Last || step.Last == positions.Last {
			return result, err
		}
		positions.First = result.Next
	}
}

// setBatch queues batch, which is a batch message of messageBytes and its blocks.
func (s *Sender) setBatch(batch []byte, messageBytes int) {
	binary.LittleEndian.PutUint32(batch[messageBytes-batchLengthBytes:], uint32(len(batch)-messageBytes))
	s.buffer = batch
}
