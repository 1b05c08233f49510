package priority

import (
	"encoding/binary"
	"iter"
	"maps"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/event"
)

// Mark is the replicated end of one chain. The zero value has no events.
type Mark struct {
	// Key is the origin, or BuildKey of it.
	Key string
	// Generation and History are those of the mirror that the chain continues. History is the ID that readers see.
	Generation uint64
	History    api.HistoryID
	Prefixes   Prefixes
	// Start is a watermark of the mirror that the log of End is known to have.
	Start api.Position
	// Head is the last batch, and End its last event.
	Head BatchID
	End  event.Mark
	// Node has received Head, so it is asked first.
	Node string
}

// Update replaces the mark of Key if its Head is Previous. A Mark without a Head removes it.
type Update struct {
	Mark
	Previous BatchID
	// IsPreviousLost adds the replaced mark to the Losses. It is false only if the origin or the mirror has the End of that mark.
	IsPreviousLost bool
}

// Marks is an immutable table of marks by origin. Nil is the empty table.
type Marks struct {
	byKey  map[string]Mark
	losses map[string]Losses
}

func (m *Marks) clone() *Marks {
	cloned := &Marks{byKey: map[string]Mark{}, losses: map[string]Losses{}}
	if m != nil {
		maps.Copy(cloned.byKey, m.byKey)
		maps.Copy(cloned.losses, m.losses)
	}
	return cloned
}

// Find returns the mark of key, or the zero Mark. The mirror may have passed it.
func (m *Marks) Find(key string) Mark {
	if m == nil {
		return Mark{}
	}
	return m.byKey[key]
}

// All iterates over the marks in random order.
func (m *Marks) All() iter.Seq[Mark] {
	if m == nil {
		m = &Marks{}
	}
	return maps.Values(m.byKey)
}

// Apply returns the table after each of updates whose condition holds.
func (m *Marks) Apply(updates []Update) *Marks {
	next := m.clone()
	for _, update := range updates {
		previous, hasPrevious := next.byKey[update.Key]
		if previous.Head != update.Previous {
			continue
		}
		// No reader continues the results of wants at a version.
		if hasPrevious && update.IsPreviousLost && update.Key == ExtractOrigin(update.Key) {
			next.addLoss(previous)
		}
		if update.Head == (BatchID{}) {
			delete(next.byKey, update.Key)
		} else {
			next.byKey[update.Key] = update.Mark
		}
	}
	if len(next.byKey) == 0 && len(next.losses) == 0 {
		return nil
	}
	return next
}

// Encode returns the input of ReadMarks, which is empty for the empty table.
func (m *Marks) Encode() []byte {
	if m == nil {
		return nil
	}
	var updates []Update
	for _, key := range slices.Sorted(maps.Keys(m.byKey)) {
		updates = append(updates, Update{Mark: m.byKey[key]})
	}
	var losses []Update
	for _, origin := range slices.Sorted(maps.Keys(m.losses)) {
		for _, lost := range m.losses[origin] {
			losses = append(losses, Update{Mark: lost})
		}
	}
	return AppendUpdates(AppendUpdates(nil, updates), losses)
}

// ReadMarks reads what Marks.Encode returned.
func ReadMarks(reader *bincodec.Reader) *Marks {
	marks := (*Marks)(nil).Apply(ReadUpdates(reader))
	return readLosses(reader, marks)
}

// AppendUpdates appends the encoding of updates to buffer.
func AppendUpdates(buffer []byte, updates []Update) []byte {
	return bincodec.AppendList(buffer, updates, func(buffer []byte, update Update) []byte {
		buffer = bincodec.AppendBytes(buffer, update.Key)
		buffer = binary.AppendUvarint(buffer, update.Generation)
		buffer = binary.AppendUvarint(buffer, uint64(update.History))
		buffer = bincodec.AppendList(buffer, update.Prefixes, bincodec.AppendBytes[string])
		buffer = binary.AppendUvarint(buffer, uint64(update.Start))
		buffer = bincodec.AppendBytes(buffer, update.Head[:])
		buffer = event.AppendMark(buffer, update.End)
		buffer = bincodec.AppendBytes(buffer, update.Node)
		buffer = bincodec.AppendBytes(buffer, update.Previous[:])
		return bincodec.AppendBool(buffer, update.IsPreviousLost)
	})
}

// ReadUpdates reads what AppendUpdates wrote.
func ReadUpdates(reader *bincodec.Reader) []Update {
	return bincodec.ReadList(reader, func(reader *bincodec.Reader) Update {
		mark := Mark{
			Key: reader.Text(), Generation: reader.Uvarint(), History: api.HistoryID(reader.Uvarint()),
			Prefixes: bincodec.ReadList(reader, (*bincodec.Reader).Text), Start: api.Position(reader.Uvarint()),
			Head: ParseBatchID(reader.Bytes()), End: event.ReadMark(reader), Node: reader.Text(),
		}
		return Update{Mark: mark, Previous: ParseBatchID(reader.Bytes()), IsPreviousLost: reader.Bool()}
	})
}
