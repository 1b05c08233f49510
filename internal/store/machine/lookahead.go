package machine

import (
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/memory"
	"github.com/kolvana/realmlog/internal/storage"
)

const (
	// lookaheadCommandCount is the count of commands whose index lookups are done together.
	lookaheadCommandCount = 32
	// prefetchedCommandBytes covers a typical command.
	prefetchedCommandBytes = 512
)

// lookahead holds consecutive commands of an entry in decoded form, with the results of their index lookups.
type lookahead struct {
	// appends is parallel to the commands. It is empty for a command of another kind.
	appends [lookaheadCommandCount][]api.StreamAppend
	// lookups has countLookups items for each part of each append.
	lookups []storage.Lookup
	// usedCount is the count of leading appends that may refer to commands.
	usedCount int
}

// countLookups returns one for each event of part, or one for a condition.
func countLookups(part *api.StreamAppend) int { return max(1, len(part.Events)) }

// load decodes up to lookaheadCommandCount commands and looks up their streams and IDs in log as of position limit.
func (l *lookahead) load(commands [][]byte, log *storage.Log, limit api.Position) (err error) {
	for _, command := range commands {
		memory.PrefetchBytes(command, prefetchedCommandBytes)
	}
	clear(l.lookups)
	l.lookups, l.usedCount = l.lookups[:0], max(l.usedCount, len(commands))
	for index, command := range commands {
		if len(command) == 0 || command[0] != commandAppend {
			l.appends[index] = nil
		} else if l.appends[index], err = event.DecodeAppends(command[1:], l.appends[index]); err != nil {
			return err
		}
		for partIndex := range l.appends[index] {
			l.addLookups(&l.appends[index][partIndex], log)
		}
	}
	log.LookUp(l.lookups, limit)
	return nil
}

func (l *lookahead) addLookups(part *api.StreamAppend, log *storage.Log) {
	if len(part.Events) == 0 {
		l.lookups = append(l.lookups, log.NewLookup(part.Stream, ""))
	}
	for index := range part.Events {
		l.lookups = append(l.lookups, log.NewLookup(part.Stream, part.Events[index].ID))
	}
}

// reset drops the references to commands. It keeps the memory of single-event appends only.
func (l *lookahead) reset() {
	for index, parts := range l.appends[:l.usedCount] {
		if len(parts) != 1 || cap(parts) > 1 || cap(parts[0].Events) > 1 {
			l.appends[index] = nil
			continue
		}
		parts[0].Stream = ""
		clear(parts[0].Events[:cap(parts[0].Events)])
	}
	if l.lookups, l.usedCount = slices.Delete(l.lookups, 0, len(l.lookups)), 0; cap(l.lookups) > maxRetainedEvents {
		l.lookups = nil
	}
}
