package eventlog

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/event"
)

// An absent range consists of whole blocks that are stored elsewhere. It takes the
// place of one segment file in state.segmentStarts, and is never the active one.
//
// The name of an empty marker file records it, with the marks at its ends, which the repair of an adjacent block needs. Markers take
// precedence over segment files, so creating one commits a Drop, and removing one commits a Fill.
const markerNameFormat = "%020d-%020d-%x-%x.absent"

type marker struct{ after, end event.Mark }

func (m marker) String() string {
	return fmt.Sprintf(markerNameFormat, m.after.Position, m.end.Position, m.after.Hash[:], m.end.Hash[:])
}

func (m marker) toRange() Range { return Range{m.after.Position + 1, m.end.Position} }

func parseMarkerName(name string) (parsed marker, isValid bool) {
	if filepath.Ext(name) != filepath.Ext(markerNameFormat) {
		return marker{}, false
	}
	var afterHash, endHash []byte
	_, err := fmt.Sscanf(name, markerNameFormat, &parsed.after.Position, &parsed.end.Position, &afterHash, &endHash)
	copy(parsed.after.Hash[:], afterHash)
	copy(parsed.end.Hash[:], endHash)
	return parsed, err == nil && parsed.after.Position < parsed.end.Position && parsed.end.Position < math.MaxInt64
}

// ListAbsent returns the sorted ranges up to End that are not stored locally. The result must not be modified.
func (l *Log) ListAbsent() []Range { return l.state.Load().absent }

// IsLocal reports whether all of positions is stored locally. It may be damaged.
func (l *Log) IsLocal(positions Range) bool {
	current := l.state.Load()
	return positions.Last <= current.end.Position && !slices.ContainsFunc(current.absent, positions.overlaps)
}

// FindExtentEnd returns whether position is absent, and the last position up to End for which the same holds.
func (l *Log) FindExtentEnd(position api.Position) (last api.Position, isAbsent bool) {
	current := l.state.Load()
	for _, absent := range current.absent {
		if position < absent.First {
			return absent.First - 1, false
		}
		if position <= absent.Last {
			return absent.Last, true
		}
	}
	return current.end.Position, false
}

func (s *state) isAbsent(position api.Position) bool {
	return slices.ContainsFunc(s.absent, Range{position, position}.overlaps)
}

// findMarkerMark returns the mark at position if an absent range starts after it or ends there.
func (s *state) findMarkerMark(position api.Position) (_ event.Mark, found bool) {
	for _, absent := range s.markers {
		if absent.after.Position == position {
			return absent.after, true
		}
		if absent.end.Position == position {
			return absent.end, true
		}
	}
	return event.Mark{}, false
}

// setAbsent merges markers, and replaces the segments within them.
func (s *state) setAbsent(markers []marker) {
	s.markers, s.absent = nil, nil
	for _, next := range slices.SortedFunc(slices.Values(markers), func(a, b marker) int { return cmp.Compare(a.after.Position, b.after.Position) }) {
		if last := len(s.markers) - 1; last < 0 || next.after.Position > s.markers[last].end.Position {
			s.markers = append(s.markers, next)
		} else if next.end.Position > s.markers[last].end.Position {
			s.markers[last].end = next.end
		}
	}
	for _, merged := range s.markers {
		s.absent = append(s.absent, merged.toRange())
	}
	starts := slices.DeleteFunc(slices.Clone(s.segmentStarts), s.isAbsent)
	for _, absent := range s.absent {
		starts = append(starts, absent.First, absent.Last+1)
	}
	slices.Sort(starts)
	s.segmentStarts = slices.Compact(starts)
}

// addAbsent returns the marker that includes added.
func (s *state) addAbsent(added marker) marker {
	s.setAbsent(append(slices.Clip(s.markers), added))
	return s.markers[slices.IndexFunc(s.absent, added.toRange().overlaps)]
}

// removeAbsentAfterEnd keeps the absent ranges that precede the active segment.
func (s *state) removeAbsentAfterEnd() {
	s.setAbsent(slices.DeleteFunc(slices.Clone(s.markers), func(absent marker) bool { return absent.end.Position > s.sealedEnd() }))
}

// listCommittedMarkers omits a marker of an incomplete SkipTo or Truncate, which no synced event and no segment file follows.
func listCommittedMarkers(names []string, syncedEnd, lastStart api.Position) (markers []marker) {
	for _, name := range names {
		if absent, isValid := parseMarkerName(name); isValid && absent.end.Position <= max(syncedEnd, lastStart-1) {
			markers = append(markers, absent)
		}
	}
	return markers
}

func (l *Log) createMarker(absent marker) error {
	file, err := l.fs.Create(filepath.Join(l.directory, absent.String()))
	if err != nil {
		return err
	}
	if err := file.Close(); err != nil {
		return err
	}
	return l.recordFailure(l.fs.SyncDir(l.directory))
}

// storeMarkers durably creates the markers of next. It then removes all other markers, and the files of absent ranges.
func (l *Log) storeMarkers(next *state) error {
	names, err := l.fs.List(l.directory)
	if err != nil {
		return err
	}
	for _, absent := range next.markers {
		if slices.Contains(names, absent.String()) {
			continue
		}
		if err := l.createMarker(absent); err != nil {
			return err
		}
	}
	return l.removeFiles(slices.DeleteFunc(names, func(name string) bool {
		if absent, isMarker := parseMarkerName(name); isMarker {
			return slices.Contains(next.markers, absent)
		}
		starts := parseSegmentStarts(name)
		return starts == nil || !next.isAbsent(starts[0])
	}))
}

// SkipTo durably continues the log after boundary, which must be the mark of a block
// boundary beyond End. The tail is discarded, and all after the last sealed block becomes absent.
func (l *Log) SkipTo(boundary event.Mark) error {
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	if boundary.Position <= l.End() {
		return fmt.Errorf("%w: cannot skip to position %d, the log ends at %d", ErrOutOfRange, boundary.Position, l.End())
	}
	if err := l.syncCurrentState(); err != nil {
		return err
	}
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	next := *l.state.Load()
	skipped := next.addAbsent(marker{after: next.sealedMark(), end: boundary})
	next.activeIndex, next.activeBytes = nil, 0
	next.tail, next.end = Block{previous: boundary, columns: AllColumns}, boundary
	// Open ignores this marker until the tail file reaches it.
	if err := l.createMarker(skipped); err != nil {
		return err
	}
	data := encodeTailFile(&next.tail, boundary)
	if err := l.replaceTailFile(data); err != nil {
		if l.CheckWritable() == nil {
			_ = l.recordFailure(l.storeMarkers(l.state.Load()))
		}
		return err
	}
	l.synced = syncState{sealedEnd: boundary.Position, end: boundary.Position, tailBytes: int64(len(data))}
	l.hasher = nil
	l.publishState(&next)
	return l.recordFailure(l.storeMarkers(&next))
}

// findDroppable returns the range of the inactive segment files within positions, if any of them exists.
func (s *state) findDroppable(positions Range) (_ Range, found bool) {
	firstIndex, _ := slices.BinarySearch(s.segmentStarts, positions.First)
	endIndex := s.countSegments(positions.Last+1) - 1
	if firstIndex >= endIndex || firstIndex+1 == endIndex && s.isAbsent(s.segmentStarts[firstIndex]) {
		return Range{}, false
	}
	return Range{s.segmentStarts[firstIndex], s.segmentStarts[endIndex] - 1}, true
}

// CanDrop reports whether Drop would delete a file.
func (l *Log) CanDrop(positions Range) bool {
	_, found := l.state.Load().findDroppable(positions)
	return found
}

// Drop durably deletes the segment files that lie within positions, except the active one. Their blocks become absent.
func (l *Log) Drop(positions Range) error {
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	// A full disk must not prevent what frees space.
	if err := l.syncCurrentState(); err != nil && !errors.Is(err, syscall.ENOSPC) {
		return err
	}
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	next := *l.state.Load()
	dropped, found := next.findDroppable(Range{positions.First, min(positions.Last, l.synced.sealedEnd)})
	if !found {
		return nil
	}
	before, beforeErr := l.readTailAt(&next, dropped.First-1)
	tail, err := l.readTailAt(&next, dropped.Last)
	if err := errors.Join(beforeErr, err); err != nil {
		return err
	}
	merged := next.addAbsent(marker{after: before.computeMark(), end: tail.computeMark()})
	if err := l.createMarker(merged); err != nil {
		return err
	}
	l.layoutMutex.Lock()
	l.damage.remove(dropped)
	l.publishState(&next)
	l.layoutMutex.Unlock()
	return l.recordFailure(l.storeMarkers(&next))
}

// Fill copies leading blocks of positions from the Remote into one new segment
// file, verifies their chain hashes, and returns their range. positions must be
// absent and consist of whole blocks. Unless it is nil, pace is called after each request.
// If the committed mark previous directly precedes positions, the Remote need not have any earlier event.
func (l *Log) Fill(previous event.Mark, positions Range, pace func(byteCount int) error) (Range, error) {
	return l.FillFrom(l.remote, previous, positions, pace)
}

// FillFrom is Fill with another Remote, which must have only committed blocks.
func (l *Log) FillFrom(remote Remote, previous event.Mark, positions Range, pace func(byteCount int) error) (_ Range, err error) {
	generation := l.state.Load().generation
	if previous.Position+1 != positions.First || l.HasLocalMark(previous.Position) {
		if previous, err = l.MarkAt(positions.First - 1); err != nil {
			return Range{}, err
		}
	}
	data, index, end, err := l.fetchSegmentFile(remote, previous, positions.Last, pace)
	if err != nil {
		return Range{}, err
	}
	filled := Range{positions.First, index[len(index)-1].Last}
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	if last, isAbsent := l.FindExtentEnd(filled.First); !isAbsent || last < filled.Last || generation != l.state.Load().generation {
		return Range{}, fmt.Errorf("%w: positions %v are not absent", ErrOutOfRange, filled)
	}
	if err := l.syncCurrentState(); err != nil {
		return Range{}, err
	}
	if err := vfs.WriteFileAtomic(l.fs, l.formatSegmentPath(filled.First), data); err != nil {
		return Range{}, err
	}
	return filled, l.commitFill(previous, end, filled, index)
}

// commitFill requires syncMutex.
func (l *Log) commitFill(previous, end event.Mark, filled Range, index segmentIndex) error {
	var markers []marker
	for _, absent := range l.state.Load().markers {
		if absent.toRange().overlaps(filled) {
			markers = append(markers, marker{after: absent.after, end: previous})
			absent.after = end
		}
		markers = append(markers, absent)
	}
	var remaining state
	remaining.setAbsent(slices.DeleteFunc(markers, func(absent marker) bool { return absent.after.Position == absent.end.Position }))
	if err := l.storeMarkers(&remaining); err != nil {
		return err
	}
	l.saveIndex(filled, index)
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	next := *l.state.Load()
	next.segmentStarts = append(slices.Clip(next.segmentStarts), filled.First)
	next.setAbsent(remaining.markers)
	l.cache.putIndex(next.generation, filled.First, index)
	l.publishState(&next)
	return nil
}

// fetchSegmentFile returns the content and the index of a segment file that follows previous and ends by position last.
func (l *Log) fetchSegmentFile(remote Remote, previous event.Mark, last api.Position, pace func(byteCount int) error) (data []byte, index segmentIndex, end event.Mark, err error) {
	for err == nil && (len(index) == 0 || previous.Position < last && int64(len(data)) < l.segmentBytes) {
		var headers []Header
		offset := len(data)
		data, headers, err = l.fetchBlocksFrom(remote, data, Range{previous.Position + 1, last}, min(MaxFetchBytes, int(l.segmentBytes)-offset))
		if err == nil && pace != nil {
			err = pace(len(data) - offset)
		}
		for _, header := range headers {
			if err := checkChain(header.Previous, previous); err != nil {
				return nil, nil, end, err
			}
			if err := header.verifySealed(previous); err != nil {
				return nil, nil, end, err
			}
			toggleOffsetMask(data[offset:], int64(offset))
			index = append(index, extent{header.Range(), int64(offset), int64(header.Length)})
			previous = header.End
			offset += header.Length
		}
	}
	if err != nil {
		return nil, nil, end, err
	}
	if !l.HasLocalMark(previous.Position) {
		// Only remote has that mark, and the next file must continue it.
		return data, index, previous, nil
	}
	expected, err := l.MarkAt(previous.Position)
	if err != nil {
		return nil, nil, end, err
	}
	return data, index, previous, checkChain(previous, expected)
}
