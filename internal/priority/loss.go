package priority

import (
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/log/history"
)

// Losses lists the marks of one origin that were replaced or removed although their End was not confirmed, oldest first.
//
// A rollback of all disks starts no history, so a version above the Start of such a mark can name two events of its History.
// Each loss therefore gives that history an alias in the stream reads that follow it. The alias shows that its reader has no event of the mark.
type Losses []Mark

// FindLosses returns the losses of origin.
func (m *Marks) FindLosses(origin string) Losses {
	if m == nil {
		return nil
	}
	return m.losses[origin]
}

// RemoveMarks returns a table with only the losses of m.
func (m *Marks) RemoveMarks() *Marks {
	if m == nil || len(m.losses) == 0 {
		return nil
	}
	return &Marks{byKey: map[string]Mark{}, losses: m.losses}
}

func (m *Marks) addLoss(lost Mark) {
	m.losses[lost.Key] = append(slices.Clip(m.losses[lost.Key]), lost)
}

func readLosses(reader *bincodec.Reader, marks *Marks) *Marks {
	updates := ReadUpdates(reader)
	if len(updates) > 0 {
		marks = marks.clone()
	}
	for _, update := range updates {
		marks.addLoss(update.Mark)
	}
	return marks
}

// ResolveAlias returns the history that id names, and the losses whose events a reader with id may have.
func (l Losses) ResolveAlias(id api.HistoryID) (_ api.HistoryID, later Losses) {
	for index, lost := range l {
		if id == history.DeriveAliasID(lost.History, index) {
			return lost.History, l[index+1:]
		}
	}
	return id, l
}

// FindAlias returns the ID that a read of stream gives to history id.
func (l Losses) FindAlias(stream string, id api.HistoryID) api.HistoryID {
	for index, lost := range slices.Backward(l) {
		if lost.History == id && lost.Prefixes.Selects(stream) {
			return history.DeriveAliasID(id, index)
		}
	}
	return id
}
