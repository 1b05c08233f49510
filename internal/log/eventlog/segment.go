package eventlog

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"sort"
	"strconv"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/base/vfs"
)

const (
	segmentSuffix = ".seg"
	indexSuffix   = ".idx"
	extentBytes   = 32
)

// extent locates a block in its segment file.
type extent struct {
	Range
	offset, length int64
}

func (e extent) endOffset() int64 { return e.offset + e.length }

// segmentIndex lists the blocks of a segment by position. Offsets ascend too,
// except for a repaired block that did not fit at its original offset.
type segmentIndex []extent

// search returns the index of the first block that ends at or after position.
func (s segmentIndex) search(position api.Position) int {
	return sort.Search(len(s), func(index int) bool { return s[index].Last >= position })
}

func (s segmentIndex) findEndOffset() (offset int64) {
	for _, block := range s {
		offset = max(offset, block.endOffset())
	}
	return offset
}

// findGaps returns the parts of segment that no block covers.
func (s segmentIndex) findGaps(segment Range) (gaps []Range) {
	next := segment.First
	for _, block := range s {
		if block.First > next {
			gaps = append(gaps, Range{next, block.First - 1})
		}
		next = block.Last + 1
	}
	if next <= segment.Last {
		gaps = append(gaps, Range{next, segment.Last})
	}
	return gaps
}

// encode returns the content of the index file. s must have no gaps.
func (s segmentIndex) encode() []byte {
	var payload []byte
	for _, block := range s {
		payload = binary.AppendUvarint(payload, uint64(block.Last-block.First))
		payload = binary.AppendUvarint(binary.AppendUvarint(payload, uint64(block.offset)), uint64(block.length))
	}
	return bincodec.EncodeEnvelope(formatVersion, payload)
}

func decodeSegmentIndex(data []byte, segment Range) (index segmentIndex, err error) {
	payload, err := bincodec.DecodeEnvelope(data, formatVersion)
	if err != nil {
		return nil, err
	}
	const maxOffset = 1 << 48
	reader, next := bincodec.NewReader(payload), segment.First
	for reader.Len() > 0 {
		span, offset, length := reader.Uvarint(), reader.Uvarint(), reader.Uvarint()
		if span >= blockEvents || offset > maxOffset || length > MaxEncodedBytes {
			reader.Fail()
		}
		index = append(index, extent{Range{next, next + api.Position(span)}, int64(offset), int64(length)})
		next += api.Position(span) + 1
	}
	if next != segment.Last+1 {
		reader.Fail()
	}
	return index, reader.Finish()
}

// scannedBlock is an intact block that a scan found.
type scannedBlock struct {
	header Header
	offset int64
}

func (b scannedBlock) toExtent() extent {
	return extent{b.header.Range(), b.offset, int64(b.header.Length)}
}

// scanBlocks returns the intact blocks of a segment file that lie within
// segment, by position and without overlaps. It skips damaged bytes.
func scanBlocks(data []byte, segment Range) (blocks []scannedBlock, err error) {
	for offset := 0; offset+prefixBytes <= len(data); {
		distance := bytes.Index(data[offset+magicOffset:], []byte(blockMagic))
		if distance < 0 {
			break
		}
		offset += distance
		header, err := parseStoredHeader(data[offset:], int64(offset))
		if errors.Is(err, bincodec.ErrNewerFormat) {
			return nil, err
		}
		if err == nil && header.Range().First >= segment.First && header.End.Position <= segment.Last {
			blocks = append(blocks, scannedBlock{header, int64(offset)})
		}
		offset += max(1, header.Length)
	}
	slices.SortStableFunc(blocks, func(a, b scannedBlock) int { return cmp.Compare(a.header.End.Position, b.header.End.Position) })
	return slices.CompactFunc(blocks, func(a, b scannedBlock) bool { return a.header.Range().overlaps(b.header.Range()) }), nil
}

func (l *Log) formatSegmentPath(first api.Position) string {
	return filepath.Join(l.directory, fmt.Sprintf("%020d%s", first, segmentSuffix))
}

func (l *Log) formatIndexPath(segment Range) string {
	return filepath.Join(l.directory, fmt.Sprintf("%020d-%020d%s", segment.First, segment.Last+1, indexSuffix))
}

// parseSegmentStarts returns the segment starts that a file name proves: a
// segment's own, and for an index file also that of the next segment.
func parseSegmentStarts(name string) (starts []api.Position) {
	suffix := filepath.Ext(name)
	if suffix != segmentSuffix && suffix != indexSuffix {
		return nil
	}
	for field := range strings.SplitSeq(strings.TrimSuffix(name, suffix), "-") {
		start, err := strconv.ParseUint(field, 10, 63)
		if err != nil || start == 0 {
			return nil
		}
		starts = append(starts, api.Position(start))
	}
	return starts
}

func (l *Log) scanSegment(segment Range, readFile func(vfs.FS, string) ([]byte, error)) ([]scannedBlock, error) {
	data, err := readFile(l.fs, l.formatSegmentPath(segment.First))
	if err != nil && !errors.Is(err, vfs.ErrUnreadable) && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return scanBlocks(data, segment)
}

// loadIndex returns the index of segment. It rebuilds a lost index file by a scan.
func (l *Log) loadIndex(current *state, segment Range) (segmentIndex, error) {
	if segment.First == current.activeStart() {
		return current.activeIndex, nil
	}
	if entry := l.cache.get(cacheKey{generation: current.generation, first: segment.First, kind: indexEntry}); entry != nil {
		return entry.index, nil
	}
	var index segmentIndex
	data, err := vfs.ReadFile(l.fs, l.formatIndexPath(segment))
	if err == nil {
		index, err = decodeSegmentIndex(data, segment)
	}
	if err != nil {
		index, err = l.rebuildIndex(segment)
		if err != nil {
			return nil, err
		}
	}
	l.cache.putIndex(current.generation, segment.First, index)
	return index, nil
}

func (l *Log) rebuildIndex(segment Range) (index segmentIndex, err error) {
	blocks, err := l.scanSegment(segment, vfs.SalvageFile)
	if err != nil {
		return nil, err
	}
	for _, block := range blocks {
		index = append(index, block.toExtent())
	}
	l.damage.add(index.findGaps(segment)...)
	l.saveIndex(segment, index)
	return index, nil
}

// saveIndex writes the index file of a segment that has no gaps. The file is
// derived data, so it is not synced and a failure only costs a later scan.
func (l *Log) saveIndex(segment Range, index segmentIndex) {
	if len(index.findGaps(segment)) > 0 {
		return
	}
	file, err := l.fs.Create(l.formatIndexPath(segment))
	if err == nil {
		_, err = file.WriteAt(index.encode(), 0)
		err = errors.Join(err, file.Close())
	}
	if err != nil {
		slog.Debug("segment index was not saved", "error", err)
	}
}

func (l *Log) openOrCreateFile(path string) (vfs.File, error) {
	file, err := l.fs.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		file, err = l.fs.Create(path)
		l.isDirectoryDirty.Store(true)
	}
	return file, err
}

// useFile calls use with the file at path, which it creates if it is missing.
func (l *Log) useFile(path string, use func(vfs.File) error) error {
	file, err := l.openOrCreateFile(path)
	if err != nil {
		return err
	}
	return errors.Join(use(file), file.Close())
}

// useExistingFile calls use with the file at path, or fails with fs.ErrNotExist.
func (l *Log) useExistingFile(path string, use func(vfs.File) error) error {
	file, err := l.fs.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(use(file), file.Close())
}
