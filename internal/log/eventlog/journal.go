package eventlog

import (
	"github.com/kolvana/realmlog/api"
)

// A log with more unsynced events or bytes than these syncs its own files, because a journal would write them twice.
const (
	maxJournalEvents = 16 * blockEvents
	maxJournalBytes  = 512 << 10
)

// Journal keeps the newest events of a log in a file that it shares with other logs. A record is a result of Export.
type Journal interface {
	// ListRecovered returns the records that an earlier process has left, in order.
	ListRecovered() [][]byte
	// Add keeps data, which is durable after the journal's next commit. With isFirst it voids the earlier records.
	Add(data []byte, isFirst bool) (isAdded bool)
	// Reset durably voids all records.
	Reset() error
}

// AddToJournal is a cheaper Sync for a few events. The log is durable up to end once its Journal has
// been committed. If isAdded is false, the caller must use Sync, which also reports any error.
//
// The log must be synced before it is closed and opened again with the same Journal.
func (l *Log) AddToJournal() (end api.Position, isAdded bool) {
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	current := l.state.Load()
	positions := Range{max(l.synced.end, l.synced.journaledEnd) + 1, current.end.Position}
	// Records continue the synced files, so it must be known what those have.
	if l.journal == nil || l.synced.isUncertain || l.CheckWritable() != nil || positions.Last >= positions.First+maxJournalEvents {
		return 0, false
	}
	if positions.First > positions.Last {
		return positions.Last, true
	}
	data, isComplete := l.exportJournalRecord(current, positions)
	if !isComplete || !l.journal.Add(data, l.synced.journaledEnd == 0) {
		return 0, false
	}
	l.synced.journaledEnd = positions.Last
	return positions.Last, true
}

func (l *Log) exportJournalRecord(current *state, positions Range) (data []byte, isComplete bool) {
	l.layoutMutex.RLock()
	defer l.layoutMutex.RUnlock()
	for positions.First <= positions.Last {
		extended, last, err := l.exportLocal(current, Plain, data, positions, maxJournalBytes)
		if err != nil || len(extended) > maxJournalBytes {
			return nil, false
		}
		data = extended
		positions.First = last + 1
	}
	return data, true
}

// resetJournal must follow a sync and precede a removal of events, which the records would otherwise restore.
func (l *Log) resetJournal() error {
	if l.journal == nil {
		return nil
	}
	return l.journal.Reset()
}

// replayJournal appends the recovered events that continue the chain. It needs no disk
// space, because full blocks stay pending. The error is bincodec.ErrNewerFormat or ErrCorrupt.
func (l *Log) replayJournal() error {
	if l.journal == nil {
		return nil
	}
	t := &transaction{next: *l.state.Load()}
	block := scratchBlocks.get()
	defer scratchBlocks.put(block)
	for _, data := range l.journal.ListRecovered() {
		// The record may be only in the page cache.
		l.synced.isUncertain = true
		for len(data) > 0 {
			header, err := ParseHeader(data)
			if err == nil {
				err = t.appendContinuation(header, block)
			}
			if err != nil {
				return err
			}
			data = data[header.Length:]
		}
	}
	l.state.Store(&t.next)
	// After a failure the next Sync stores them.
	_ = l.storePending()
	return nil
}

// appendContinuation appends the events of header that follow the end of the log, if they lead from there to header.End.
func (t *transaction) appendContinuation(header Header, scratch *Block) error {
	before := t.next
	if header.Previous.Position > before.end.Position || header.End.Position <= before.end.Position {
		return nil
	}
	if err := header.decodeInto(scratch, AllColumns); err != nil {
		return err
	}
	var view row
	for index := int(before.end.Position - header.Previous.Position); index < scratch.Len(); index++ {
		scratch.readRow(index, &view)
		t.appendRow(&view)
	}
	if t.updateEnd(); t.next.end != header.End {
		t.next = before
		t.hasher = nil
	}
	return nil
}
