package export

import (
	"encoding/json"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// Names of streams within a realm, or their prefixes. See the package comment.
const (
	realmName        = "/$realm"
	realmRecordsName = "/$realm/"
	policyName       = "/$exports"
	selectionsName   = "/$exports/"
	grantsName       = "/$grants/"
	reservedName     = "/$reserved"
	subscribersName  = "/$subscribers/"
)

// hiddenTimePrecision is the resolution of a placeholder's commit time. Copies depend on it, so it can never change.
const hiddenTimePrecision = 250 * time.Millisecond

// Log is the log of a realm, or a copy of it. Its methods are safe for concurrent use.
// They cache what they read, so a limit must be a committed position.
type Log struct {
	realm  string
	events *indexedlog.Log

	policy   atomic.Pointer[Policy]
	catalog  atomic.Pointer[catalog]
	coverage atomic.Pointer[Coverage]
	// lostStreams has the streams that the planner of this node does not grant, because their first event was lost with an archive.
	lostStreams sync.Map
	// keptEvents has, by position, the selected events of gaps that the checkpoint has supplied.
	keptEvents sync.Map
	// runsMutex guards runs, which all transfers of the log share.
	runsMutex sync.Mutex
	runs      map[string]run
}

// NewLog returns the Log for events, which has events of realm.
func NewLog(realm string, events *indexedlog.Log) *Log {
	return &Log{realm: realm, events: events, runs: map[string]run{}}
}

// ArchivedPrefix is an indexedlog.Locator that reads a prefix of its log from an archive.
type ArchivedPrefix interface {
	// FindUnfilteredEnd returns, without I/O, a position up to which the log has no placeholder, or 0.
	FindUnfilteredEnd() api.Position
}

// IsFiltered reports whether the log lacks an event up to position limit.
func (l *Log) IsFiltered(limit api.Position) (bool, error) {
	var unfilteredEnd api.Position
	if archived, isArchived := l.events.Locator().(ArchivedPrefix); isArchived {
		unfilteredEnd = archived.FindUnfilteredEnd()
	}
	if unfilteredEnd == 0 {
		return l.hasStream(event.PlaceholderStream, limit)
	}
	// The lookup of a stream that does not exist would need the archive.
	request := indexedlog.RangeRequest{First: unfilteredEnd + 1, Last: limit, MaxEvents: 1, Filter: api.Filter{StreamPrefix: event.PlaceholderStream}}
	for request.First <= request.Last {
		page, err := l.events.ReadRange(request)
		if err != nil || page.Done || len(page.Events) > 0 {
			return len(page.Events) > 0, err
		}
		request.First = page.Next
	}
	return false, nil
}

func (l *Log) newReader(limit api.Position) model.Reader {
	return func(request api.ReadStreamRequest) (api.StreamPage, error) {
		return l.events.ReadStream(request, limit)
	}
}

func (l *Log) hasStream(stream string, limit api.Position) (bool, error) {
	head, err := l.events.Head(stream, limit)
	return err == nil && head.Version != api.NoStream, err
}

func (l *Log) readEvent(position api.Position, columns eventlog.Columns) (api.Event, error) {
	block, err := l.events.ReadBlock(position, columns)
	if err != nil {
		if kept, isKept := l.keptEvents.Load(position); isKept {
			return kept.(api.Event), nil
		}
		return api.Event{}, err
	}
	return block.Event(int(position - block.First())), nil
}

// visitPrefix calls visit for the events in bounds whose stream has prefix, which must select only streams that retention keeps.
func (l *Log) visitPrefix(prefix string, bounds eventlog.Range, visit func(api.Event) error) error {
	kept, floor, err := l.events.ReadKeptEvents(prefix, bounds)
	for index := 0; err == nil && index < len(kept); index++ {
		err = visit(kept[index])
	}
	if err != nil {
		return err
	}
	bounds.First = max(bounds.First, floor+1)
	for bounds.First <= bounds.Last {
		page, err := l.events.ReadRange(indexedlog.RangeRequest{First: bounds.First, Last: bounds.Last, Filter: api.Filter{StreamPrefix: prefix}})
		if err != nil {
			return err
		}
		for _, stored := range page.Events {
			if err := visit(stored); err != nil {
				return err
			}
		}
		if page.Done {
			break
		}
		bounds.First = page.Next
	}
	return nil
}

// visitSurvivingEvents is visitPrefix, but continues after the last event that was lost with an archive. It may visit an event twice.
func (l *Log) visitSurvivingEvents(prefix string, bounds eventlog.Range, visit func(api.Event) error) (err error) {
	if err := l.visitPrefix(prefix, bounds, visit); !event.IsLost(err) {
		return err
	}
	if bounds.First, err = l.skipLostEvents(prefix, bounds); err != nil {
		return err
	}
	return l.visitPrefix(prefix, bounds, visit)
}

// updateLostStream reports whether the first event of stream up to position limit is lost, and records that in lostStreams.
func (l *Log) updateLostStream(stream string, limit api.Position) (isLost bool) {
	positions, err := l.events.FindStreamPositions(stream, eventlog.Range{First: 1, Last: limit}, 1)
	if err == nil && len(positions) > 0 {
		_, err = l.readEvent(positions[0], eventlog.Headers)
	}
	// After any other error the backfill waits for the archive.
	if isLost = event.IsLost(err); isLost {
		l.lostStreams.Store(stream, true)
	} else {
		l.lostStreams.Delete(stream)
	}
	return isLost
}

// skipLostEvents returns the first position in bounds from which a search for prefix needs no event that was lost with an archive.
func (l *Log) skipLostEvents(prefix string, bounds eventlog.Range) (api.Position, error) {
	// The result is from bounds.First to bounds.Last + 1.
	for bounds.First <= bounds.Last {
		probe := bounds.First + (bounds.Last-bounds.First)/2
		switch err := l.visitPrefix(prefix, eventlog.Range{First: probe, Last: bounds.Last}, func(api.Event) error { return nil }); {
		case event.IsLost(err):
			bounds.First = probe + 1
		case err != nil:
			return 0, err
		default:
			bounds.Last = probe - 1
		}
	}
	return bounds.First, nil
}

// readRecord decodes the given version of stream, which must exist at limit, and returns its position.
func (l *Log) readRecord(stream string, version api.Version, limit api.Position, record any) (api.Position, error) {
	stored, _, err := l.newReader(limit).ReadEvent(stream, version)
	if err != nil {
		return 0, err
	}
	return stored.Position, decodeRecord(stored, record)
}

func decodeRecord(stored api.Event, record any) error {
	if err := json.Unmarshal(stored.Data, record); err != nil {
		return fmt.Errorf("%w: event %d of stream %q: %w", bincodec.ErrMalformed, stored.Version, stored.Stream, err)
	}
	return nil
}

// overlaps reports whether a stream can start with both prefixes.
func overlaps(first, second string) bool {
	return strings.HasPrefix(first, second) || strings.HasPrefix(second, first)
}
