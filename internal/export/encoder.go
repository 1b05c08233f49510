package export

import (
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/timeslice"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/transfer"
)

// maxBatchPositions bounds the work of one batch, at both ends.
const maxBatchPositions = 1 << 16

// encoder turns consecutive positions of a log into batches for Log.AppendFiltered.
//
// A batch has the selected events, and a gap for each run of hidden ones: an event without a stream,
// whose Version is their count and whose Time is their rounded commit time, or an earlier one.
// EndsAppend in a gap says that an append has ended since the last selected event of the batch.
type encoder struct {
	// current applies at the next position, and selectionStream has its successors.
	current                         *selection
	selectionStream, reservedStream string
	// resent is the result of current.listResent, once hasResent is set.
	resent    []api.Position
	hasResent bool
	// candidates is nil until openCandidateSearch.
	candidates *candidateSearch
	// loadedGap is the last gap whose selected events are known to be in Log.keptEvents.
	loadedGap eventlog.Range
	// lastEventMicros is 0 or the commit time of the last selected event.
	lastEventMicros int64
	// hasAppendEnded is true once the append of the last selected event is known to have ended.
	hasAppendEnded bool

	batch     eventlog.Batch
	gap       api.Event
	hasEvents bool
	// positionCount counts the positions in batch and gap.
	positionCount int
}

func (e *encoder) setSelection(next *selection) {
	e.current, e.resent, e.hasResent = next, nil, false
	e.selectionStream, e.reservedStream = next.log.formatSelectionStream(next.subscriber), next.log.realm+reservedName
}

func (e *encoder) hasRoom() bool {
	// A position can add the open gap, and then an event or another gap.
	return e.batch.HasRoom(2) && e.positionCount < maxBatchPositions
}

func (e *encoder) scanRange(positions eventlog.Range) (transfer.ScanResult, error) {
	for positions.First <= positions.Last && e.hasRoom() {
		next, err := e.skipHidden(positions)
		if err == nil && next == positions.First {
			next, err = e.scanBlock(positions)
		}
		if err != nil {
			return transfer.ScanResult{}, err
		}
		positions.First = next
	}
	if positions.First <= positions.Last {
		timeslice.Yield()
	}
	return transfer.ScanResult{Next: positions.First, IsEmpty: e.positionCount == 0, HasEvents: e.hasEvents}, nil
}

// inheritsTime reports whether a placeholder at position has the time of the previous row.
func (e *encoder) inheritsTime(position api.Position) bool {
	return position <= e.current.UntimedEnd
}

// skipHidden adds the leading positions whose placeholders do not depend on their events, and returns the next position.
func (e *encoder) skipHidden(positions eventlog.Range) (next api.Position, err error) {
	if !e.hasAppendEnded || !e.inheritsTime(positions.First) {
		return positions.First, nil
	}
	if err = e.openCandidateSearch(); err == nil {
		next, err = e.candidates.findNext(positions.First)
	}
	if err != nil || next == positions.First {
		return next, err
	}
	next = min(next, positions.Last+1, positions.First+api.Position(maxBatchPositions-e.positionCount))
	return next, e.addHidden(&api.Event{Position: positions.First, EndsAppend: true}, int(next-positions.First))
}

func (e *encoder) openCandidateSearch() (err error) {
	if e.candidates == nil {
		e.candidates, err = e.current.newCandidateSearch()
	}
	return err
}

// scanBlock adds the leading positions that are in one block, and returns the next position.
func (e *encoder) scanBlock(positions eventlog.Range) (api.Position, error) {
	block, err := e.current.log.events.ReadBlock(positions.First, eventlog.Headers)
	if gap, isGap := findGap(err); isGap && e.inheritsTime(positions.First) {
		return positions.First + 1, e.scanLostPosition(positions.First, gap)
	}
	for ; err == nil && positions.First <= min(block.Last(), positions.Last) && e.hasRoom(); positions.First++ {
		header := block.Event(int(positions.First - block.First()))
		err = e.addPosition(&header)
	}
	return positions.First, err
}

func (e *encoder) addPosition(header *api.Event) error {
	source, err := e.selectSource(header)
	if err != nil {
		return err
	}
	e.hasAppendEnded = header.EndsAppend || e.hasAppendEnded && source == 0
	if source == 0 {
		return e.addHidden(header, 1)
	}
	stored, err := e.readRow(header, source)
	if err == nil {
		err = e.closeGap()
	}
	if err != nil {
		return err
	}
	if source != header.Position {
		event.MoveToSlot(&stored, header)
	}
	e.gap.EndsAppend, e.hasEvents, e.lastEventMicros = false, true, header.Time.UnixMicro()
	e.positionCount++
	return e.batch.Add(&stored)
}

// readRow returns the redacted event for a result of selectSource.
func (e *encoder) readRow(header *api.Event, source api.Position) (stored api.Event, err error) {
	if header.Stream != e.reservedStream || e.current.Backfill.Gap == nil {
		stored, err = e.current.readSource(source)
	} else if stored, err = e.current.readGapSlot(header); stored.Type == event.TombstoneType {
		return stored, err
	}
	if err == nil {
		err = e.current.redactEvent(&stored)
	}
	return stored, err
}

// selectSource returns the position of the event to send at the position of header, or 0.
func (e *encoder) selectSource(header *api.Event) (api.Position, error) {
	switch header.Stream {
	case e.reservedStream:
		return e.resolveSlot(header.Version)
	case e.selectionStream:
		next, err := e.current.log.readSelection(e.current.subscriber, header.Version, header.Position)
		e.setSelection(next)
		return header.Position, err
	}
	if isSelected, err := e.current.selects(header.Stream); !isSelected || err != nil {
		return 0, err
	}
	return header.Position, nil
}

func (e *encoder) resolveSlot(slot api.Version) (_ api.Position, err error) {
	round := e.current.Backfill
	if round == nil || slot < round.FirstSlot || slot >= round.FirstSlot+api.Version(round.SlotCount) {
		return 0, nil
	}
	if round.Gap != nil {
		return round.Gap.First, nil
	}
	if !e.hasResent {
		e.resent, _, err = e.current.listResent()
		e.hasResent = err == nil
	}
	if index := int(slot - round.FirstSlot); err == nil && index < len(e.resent) {
		return e.resent[index], nil
	}
	return 0, err
}

// addHidden adds count positions, from that of header on.
func (e *encoder) addHidden(header *api.Event, count int) error {
	if e.inheritsTime(header.Position) {
		header.Time = time.UnixMicro(e.lastEventMicros)
	}
	hasEnded := e.gap.EndsAppend || header.EndsAppend
	if elapsed := header.Time.UnixMicro() - e.gap.Time.UnixMicro(); elapsed < 0 || elapsed >= hiddenTimePrecision.Microseconds() || hasEnded != e.gap.EndsAppend {
		if err := e.closeGap(); err != nil {
			return err
		}
		e.gap.Time, e.gap.EndsAppend = header.Time.Truncate(hiddenTimePrecision), hasEnded
	}
	e.gap.Version += api.Version(count)
	e.positionCount += count
	return nil
}

func (e *encoder) closeGap() error {
	if e.gap.Version == 0 {
		return nil
	}
	err := e.batch.Add(&e.gap)
	e.gap.Version = 0
	return err
}

// Flush implements transfer.Filter.
func (e *encoder) Flush(buffer []byte) ([]byte, error) {
	if err := e.closeGap(); err != nil {
		return buffer, err
	}
	buffer = e.batch.Encode(buffer)
	e.batch, e.gap, e.hasEvents, e.positionCount = eventlog.Batch{}, api.Event{}, false, 0
	return buffer, nil
}
