package machine

import (
	"slices"
	"strconv"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/store/mergelog"
)

// A published History is never modified, and a batch replaces only those that it edits.
// So two states differ in a history only if its pointers differ.

const (
	maxHistoryCount = mergelog.MaxSources - 1
	// maxFormat2HistoryCount is what a node of format.V2 reads.
	maxFormat2HistoryCount = 4095
)

// checkHistoryLimit returns an error if the realm cannot have another mirror or archive.
func (s *state) checkHistoryLimit(realm string) error {
	limit := maxHistoryCount
	if s.format < format.V3 {
		limit = maxFormat2HistoryCount
	}
	if len(s.histories) >= limit {
		return api.Errorf(api.CodeFailedPrecondition, "realm %q has %d mirrors and archives, which is the limit in format version %d", realm, len(s.histories), s.format)
	}
	return nil
}

// CheckOriginLimit returns an error if origin has no mirror, and the realm cannot have another.
func (v *View) CheckOriginLimit(origin string) error {
	if v.state.findHistory(origin) >= 0 {
		return nil
	}
	return v.state.checkHistoryLimit(v.machine.realm)
}

// indexHistories makes historyIndexes cover all histories.
func (s *state) indexHistories() {
	if len(s.historyIndexes) == len(s.histories) {
		return
	}
	s.historyIndexes = make(map[string]int, len(s.histories))
	for index, history := range s.histories {
		s.historyIndexes[history.Name] = index
	}
}

// findHistory returns the index of the history that readers call name, or -1.
func (s *state) findHistory(name string) int {
	if index, found := s.historyIndexes[name]; found {
		return index
	}
	for index := len(s.historyIndexes); index < len(s.histories); index++ {
		if s.histories[index].Name == name {
			return index
		}
	}
	return -1
}

// findLogName returns the index of the history with the given LogName, or -1.
func (s *state) findLogName(logName string) int {
	separatorIndex := strings.LastIndexByte(logName, '.')
	if separatorIndex < 0 {
		return -1
	}
	realm, number := logName[:separatorIndex], logName[separatorIndex+1:]
	hasLogName := func(history *History) bool {
		return history.Realm == realm && strconv.FormatUint(history.Number, 10) == number
	}
	if index := s.findHistory(realm); index >= 0 && hasLogName(s.histories[index]) {
		return index
	}
	return slices.IndexFunc(s.histories, hasLogName)
}

// copyHistories returns copies that the caller may modify.
func copyHistories(histories []*History) (copies []*History) {
	for _, history := range histories {
		copies = append(copies, new(*history))
	}
	return copies
}

// editHistoryList makes state.histories the batch's own list.
func (b *batch) editHistoryList() {
	if !b.changedHistories {
		b.publishedHistories = b.state.histories
		b.state.histories = slices.Clone(b.state.histories)
		b.changedHistories = true
	}
}

// editHistoryAt returns the batch's own copy of the history at index.
func (b *batch) editHistoryAt(index int) *History {
	b.editHistoryList()
	if index < len(b.publishedHistories) && b.state.histories[index] == b.publishedHistories[index] {
		b.state.histories[index] = new(*b.state.histories[index])
	}
	return b.state.histories[index]
}

// VisitChangedHistories calls visit for each history that may differ from that in the view earlier.
// The parameter previous is nil for a new history, and for all if earlier is nil.
func (v *View) VisitChangedHistories(earlier *View, visit func(index int, previous, current *History)) {
	var known []*History
	if earlier != nil {
		known = earlier.state.histories
	}
	histories := v.state.histories
	if len(known) == len(histories) && (len(known) == 0 || &known[0] == &histories[0]) {
		return
	}
	for index, current := range histories {
		if index >= len(known) {
			visit(index, nil, current)
		} else if known[index] != current {
			visit(index, known[index], current)
		}
	}
}

// HasOnlyAdvanced reports whether nothing but the watermark of h differs from previous, which may be nil.
func (h *History) HasOnlyAdvanced(previous *History) bool {
	return previous != nil && h.Name == previous.Name && h.Generation == previous.Generation && h.Fork == previous.Fork &&
		h.SourceHistory == previous.SourceHistory && h.Deleted.Floor == previous.Deleted.Floor && h.Placement.IsIdentical(previous.Placement)
}
