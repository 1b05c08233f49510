package machine

import (
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/prefetch"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
)

const (
	// lookaheadCount is the count of commands or lookups that fills a lookahead.
	lookaheadCount = 32
	// prefetchDistance is the count of commands by which prefetching leads decoding.
	prefetchDistance = 8
	// prefetchedCommandBytes covers a typical command.
	prefetchedCommandBytes = 512
)

// lookahead holds consecutive commands of an entry in decoded form, with the results of their index lookups.
type lookahead struct {
	// appends is parallel to the commands. It is empty for a command of another kind.
	appends [lookaheadCount][]api.StreamAppend
	// lookups has countLookups items for each part of each append.
	lookups []indexedlog.Lookup
	// usedCount is the count of leading appends that may refer to commands.
	usedCount int
}

// countLookups returns one for each event of part, or one for a condition.
func countLookups(part *api.StreamAppend) int { return max(1, len(part.Events)) }

// load decodes a non-empty prefix of commands, looks up their streams and IDs in
// log as of position limit, and returns their count.
func (l *lookahead) load(commands [][]byte, log *indexedlog.Log, limit api.Position) (count int, err error) {
	l.lookups = slices.Delete(l.lookups, 0, len(l.lookups))
	for ; count < min(len(commands), lookaheadCount) && len(l.lookups) < lookaheadCount; count++ {
		if count+prefetchDistance < len(commands) {
			prefetch.Bytes(commands[count+prefetchDistance], prefetchedCommandBytes)
		}
		l.usedCount = max(l.usedCount, count+1)
		if command := commands[count]; !isAppendCommand(command) {
			l.appends[count] = nil
		} else if l.appends[count], err = event.DecodeAppends(command[1:], l.appends[count]); err != nil {
			return 0, err
		}
		for partIndex := range l.appends[count] {
			l.addLookups(&l.appends[count][partIndex], log)
		}
	}
	log.LookUp(l.lookups, limit)
	return count, nil
}

func (l *lookahead) addLookups(part *api.StreamAppend, log *indexedlog.Log) {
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
	l.lookups, l.usedCount = slices.Delete(l.lookups, 0, len(l.lookups)), 0
	if cap(l.lookups) > maxRetainedEvents {
		l.lookups = nil
	}
}
