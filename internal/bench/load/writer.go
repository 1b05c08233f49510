package load

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
)

const (
	// resolveTimeout bounds the retries of an append whose outcome must become known.
	resolveTimeout = 3 * time.Minute
	retryDelay     = 10 * time.Millisecond
	// maxStreamDraws bounds the search for a stream without a conditional append in flight.
	maxStreamDraws = 8
)

// Writer appends generated events and records the acknowledgements in its
// Ledger. Set its exported fields before first use; methods are then safe for concurrent use.
type Writer struct {
	Ledger *Ledger
	// Unconditional appends with AnyVersion instead of the stream's last version.
	Unconditional bool

	workload     Workload
	drivers      []Driver
	sessionCount atomic.Uint64
	usedRowCount atomic.Int64
}

// NewWriter returns a writer to new streams, named as by NewLedger, that spreads its appends over drivers.
func NewWriter(realm, scope string, description Workload, drivers ...Driver) *Writer {
	if description.keepsCorpusStreams() {
		description.StreamCount = description.Corpus.streamCount
	}
	return &Writer{Ledger: NewLedger(realm, scope, description.StreamCount), workload: description, drivers: drivers}
}

// WrapDrivers replaces each driver by its result of wrap. No append may be in progress.
func (w *Writer) WrapDrivers(wrap func(Driver) Driver) {
	w.drivers = slices.Clone(w.drivers)
	for index, driver := range w.drivers {
		w.drivers[index] = wrap(driver)
	}
}

// session is the state of one goroutine that appends.
type session struct {
	*generator
	writer *Writer
	driver Driver
	// appends is the request in progress, and streamIndexes is parallel to it.
	appends       []api.StreamAppend
	streamIndexes []int
	// recorded is the row that selectNextEvent took last.
	recorded *corpusRow
}

func (w *Writer) newSession() *session {
	number := w.sessionCount.Add(1)
	sequence := xxh3.HashStringSeed(w.Ledger.namePrefix, number)
	return &session{generator: newGenerator(w.workload, sequence), writer: w, driver: w.drivers[number%uint64(len(w.drivers))]}
}

func (s *session) resetRequest() { s.appends, s.streamIndexes = s.appends[:0], s.streamIndexes[:0] }

// addStream extends the request, reusing the event slice of an earlier one, and returns the new part's index.
func (s *session) addStream(streamIndex int, expectedVersion api.Version) int {
	partIndex := len(s.appends)
	s.appends = slices.Grow(s.appends, 1)[:partIndex+1]
	part := &s.appends[partIndex]
	*part = api.StreamAppend{Stream: s.writer.Ledger.StreamName(streamIndex), ExpectedVersion: expectedVersion, Events: part.Events[:0]}
	s.streamIndexes = append(s.streamIndexes, streamIndex)
	return partIndex
}

func (s *session) addEvent(partIndex int, measuredAt time.Time) {
	part := &s.appends[partIndex]
	part.Events = append(part.Events, s.generateEvent(s.recorded, s.streamIndexes[partIndex], measuredAt))
}

// appendEvent appends one event. A refusal for lack of availability or capacity is not an error.
func (s *session) appendEvent(ctx context.Context, measuredAt time.Time) (refusal *api.Error, err error) {
	streamIndex, expectedVersion := s.selectNextEvent(), api.AnyVersion
	if !s.writer.Unconditional {
		streamIndex = s.lockIdleStream(streamIndex)
		record := &s.writer.Ledger.streams[streamIndex]
		defer record.writer.Unlock()
		expectedVersion = api.Version(record.count.Load()) - 1
	}
	s.resetRequest()
	s.addEvent(s.addStream(streamIndex, expectedVersion), measuredAt)
	return s.sendRequest(ctx, false)
}

// lockIdleStream locks streamIndex or, if that stream's next version is not yet known, a uniformly random other one.
func (s *session) lockIdleStream(streamIndex int) int {
	streams := s.writer.Ledger.streams
	for range maxStreamDraws {
		if streams[streamIndex].writer.TryLock() {
			return streamIndex
		}
		if !s.keepsCorpusStreams() {
			streamIndex = s.random.IntN(len(streams))
		}
	}
	streams[streamIndex].writer.Lock()
	return streamIndex
}

// sendRequest retries until the request is acknowledged if mustCommit is set or an attempt has had an unknown outcome.
func (s *session) sendRequest(ctx context.Context, mustCommit bool) (refusal *api.Error, err error) {
	var deadline time.Time
	for {
		results, err := s.driver.Append(ctx, s.appends...)
		switch api.CodeOf(err) {
		case "":
			return nil, s.recordResults(results)
		case api.CodeOutcomeUnknown:
			mustCommit = true
		case api.CodeOverloaded, api.CodeUnavailable, api.CodeOwnerUnreachable:
			if !mustCommit {
				return api.AsError(err, api.CodeInternal), ctx.Err()
			}
		case api.CodeWrongExpectedVersion, api.CodeEventIDConflict, api.CodeStreamSealed:
			return nil, fmt.Errorf("%w: the only writer of its streams got %w", ErrWrongAnswer, err)
		default:
			return nil, fmt.Errorf("append to %s: %w", s.appends[0].Stream, err)
		}
		if deadline.IsZero() {
			deadline = time.Now().Add(resolveTimeout)
		}
		if notify.Sleep(ctx, retryDelay) != nil || time.Now().After(deadline) {
			return nil, fmt.Errorf("append to %s was not acknowledged after retries: %w", s.appends[0].Stream, err)
		}
	}
}

func (s *session) recordResults(results []api.AppendResult) error {
	if len(results) != len(s.appends) {
		return fmt.Errorf("%w: an append to %d streams has %d results", ErrWrongAnswer, len(s.appends), len(results))
	}
	for index, result := range results {
		if err := s.writer.Ledger.recordAppend(s.streamIndexes[index], &s.appends[index], result); err != nil {
			return err
		}
	}
	return nil
}
