package archive

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/eventlog"
)

// segmentNamePattern matches the log name and the first and last position in the file name of a segment.
var segmentNamePattern = regexp.MustCompile(`^\d+-(.+)-(\d+)-(\d+)-[0-9a-f]+\.events$`)

// storedSegment is a segment that a listing has found. It may belong to another history of its log.
type storedSegment struct {
	key string
	eventlog.Range
	// isMarked means that the store has an object with damageSuffix for it.
	isMarked bool
}

// inventory has the stored segments of one log, ordered by their last position.
type inventory []storedSegment

// listInventories returns the inventory of each log of realm. It needs no manifest, because an operator may have copied only segments.
func (r *Reader) listInventories(ctx context.Context, realm string) (map[string]inventory, error) {
	directories, err := r.listHistoryDirectories(ctx, realm)
	inventories, markedKeys := map[string]inventory{}, map[string]bool{}
	for index := 0; err == nil && index < len(directories); index++ {
		err = r.store.visitKeys(ctx, directories[index]+segmentsDirectory, "", func(key string) error {
			if name, positions := parseSegmentKey(key); name != "" {
				inventories[name] = append(inventories[name], storedSegment{key: key, Range: positions})
			} else if segmentKey, isMarker := strings.CutSuffix(key, damageSuffix); isMarker {
				markedKeys[segmentKey] = true
			}
			return nil
		})
	}
	for _, segments := range inventories {
		for index := range segments {
			segments[index].isMarked = markedKeys[segments[index].key]
		}
		segments.sort()
	}
	return inventories, err
}

func (i inventory) sort() {
	slices.SortStableFunc(i, func(a, b storedSegment) int { return cmp.Compare(a.Last, b.Last) })
}

// parseSegmentKey returns an empty name for the key of any other object.
func parseSegmentKey(key string) (logName string, _ eventlog.Range) {
	match := segmentNamePattern.FindStringSubmatch(path.Base(key))
	if match == nil {
		return "", eventlog.Range{}
	}
	first, firstErr := strconv.ParseUint(match[2], 10, 64)
	last, lastErr := strconv.ParseUint(match[3], 10, 64)
	if errors.Join(firstErr, lastErr) != nil {
		return "", eventlog.Range{}
	}
	return match[1], eventlog.Range{First: api.Position(first), Last: api.Position(last)}
}

// countEndingBefore returns the count of segments whose last position is below position.
func (i inventory) countEndingBefore(position api.Position) int {
	count, _ := slices.BinarySearchFunc(i, position, func(segment storedSegment, position api.Position) int {
		return cmp.Compare(segment.Last, position)
	})
	return count
}

func (i inventory) contains(entry Entry) bool {
	candidates := i[i.countEndingBefore(entry.End.Position):i.countEndingBefore(entry.End.Position+1)]
	return slices.ContainsFunc(candidates, func(segment storedSegment) bool { return segment.key == entry.Key })
}

// segmentSearch finds the stored segments of one history of a log.
type segmentSearch struct {
	reader    *Reader
	inventory inventory
	// directory is that of the running history, which has uploaded only committed events.
	directory string
	// catalogs refer only to segments of this history. Their pages may be lost.
	catalogs []Catalog
	// isKeptPrefix is Source.IsKeptPrefix.
	isKeptPrefix func(api.HistoryID, *eventlog.Log, api.Position) (bool, error)
}

// loadEntry returns the entry of a segment from its own page.
func (s *segmentSearch) loadEntry(key string) (Entry, error) {
	page, err := s.reader.loadPage(key)
	if len(page) == 0 {
		return Entry{}, cmp.Or(err, fs.ErrNotExist)
	}
	return page[len(page)-1], nil
}

// findSegmentWithMark returns a segment in which a block ends with mark, whose chain hash identifies all earlier events.
// It returns the zero Entry if there is none.
func (s *segmentSearch) findSegmentWithMark(mark event.Mark) (found Entry, _ error) {
	for _, candidate := range s.inventory[s.inventory.countEndingBefore(mark.Position):] {
		if candidate.First > mark.Position {
			continue
		}
		entry, err := s.loadEntry(candidate.key)
		hasMark := entry.End == mark
		if err == nil && !hasMark {
			hasMark, err = s.hasBlockEnd(entry, mark)
		}
		if err != nil && !isLost(err) {
			return Entry{}, err
		}
		// An unchanged catalog keeps its last segment, although an abandoned upload may have the same events.
		if hasMark && (found.Key == "" || entry.Key == s.catalogs[0].lastKey) {
			found = entry
		}
	}
	return found, nil
}

func (s *segmentSearch) hasBlockEnd(segment Entry, mark event.Mark) (bool, error) {
	header, err := s.readLastHeader(segment, mark.Position)
	return err == nil && header.End == mark, err
}

// readLastHeader returns the header of the block or fragment of segment that ends at position last.
func (s *segmentSearch) readLastHeader(segment Entry, last api.Position) (eventlog.Header, error) {
	raw, err := segmentReader{Locator: Locator{reader: s.reader}, entry: segment}.ReadBlocks(nil, eventlog.Range{First: last, Last: last}, 1)
	if err != nil {
		return eventlog.Header{}, err
	}
	return eventlog.ParseHeader(raw)
}

// findRunEndingAt returns the entry of keptCatalogLevel for the longest run of stored segments that ends at mark.
// It returns the zero Entry if no segment has mark.
func (s *segmentSearch) findRunEndingAt(mark event.Mark) (run Entry, _ error) {
	last, err := s.findSegmentWithMark(mark)
	if last.Key == "" {
		return Entry{}, err
	}
	run = newKeptEntry(last.Key, last.After, mark)
	catalog := Catalog{End: mark, lastKey: last.Key}
	s.catalogs = append(s.catalogs, catalog)
	for run.After.Position > 0 {
		previous, repairedEntries, err := s.reader.findSegmentPath(catalog, run.After.Position)
		if err != nil && !isLost(err) {
			return Entry{}, err
		}
		if err != nil || len(repairedEntries) > 0 || !s.inventory.contains(previous) {
			break
		}
		run.After = previous.After
	}
	return run, nil
}

// findEndBefore returns the highest end of a stored segment before position, or the zero mark.
// No chain hash connects it with later events, so it must be in directory, in one of catalogs, or in a prefix that the restores have kept.
func (s *segmentSearch) findEndBefore(position api.Position) (event.Mark, error) {
	for _, candidate := range slices.Backward(s.inventory[:s.inventory.countEndingBefore(position)]) {
		isOwn, err := s.isOwnSegment(candidate)
		var entry Entry
		if isOwn {
			entry, err = s.loadEntry(candidate.key)
		}
		if isOwn && err == nil || err != nil && !isLost(err) {
			return entry.End, err
		}
	}
	return event.Mark{}, nil
}

func (s *segmentSearch) isOwnSegment(candidate storedSegment) (bool, error) {
	if strings.HasPrefix(candidate.key, s.directory) {
		return true, nil
	}
	if isKept, err := s.isKeptSegment(candidate); isKept || err != nil && !isLost(err) {
		return isKept, err
	}
	for _, catalog := range s.catalogs {
		if candidate.Last > catalog.End.Position {
			continue
		}
		entry, err := s.reader.FindSegment(catalog, candidate.Last)
		if entry.Key == candidate.key || err != nil && !isLost(err) {
			return err == nil, err
		}
	}
	return false, nil
}

// isKeptSegment reports whether the restores since the history that has uploaded candidate have kept its events.
func (s *segmentSearch) isKeptSegment(candidate storedSegment) (bool, error) {
	var history api.HistoryID
	if isHistory := history.UnmarshalText([]byte(strings.Split(candidate.key, "/")[1])) == nil; !isHistory || s.isKeptPrefix == nil {
		return false, nil
	}
	events, err := s.reader.OpenEvents(Log{Catalog: Catalog{End: event.Mark{Position: candidate.Last}, lastKey: candidate.key}})
	if err != nil {
		return false, err
	}
	return s.isKeptPrefix(history, events.EventLog(), candidate.Last)
}

// findBlockStart returns the last block boundary at or before end, which is the zero mark or the end of a stored segment.
// Only the segment before a gap can end within a block.
func (s *segmentSearch) findBlockStart(end event.Mark) (event.Mark, error) {
	if end.Position == 0 {
		return end, nil
	}
	segment, err := s.findSegmentWithMark(end)
	if segment.Key == "" {
		return end, err
	}
	header, err := s.readLastHeader(segment, end.Position)
	if isLost(err) || err == nil && header.IsSealed {
		return end, nil
	}
	return header.Previous, err
}
