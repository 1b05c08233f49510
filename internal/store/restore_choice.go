package store

import (
	"bytes"
	"cmp"
	"errors"
	"iter"
	"slices"

	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/store/backup"
	"github.com/kolvana/realmlog/internal/store/machine"
)

// maxBufferedBackupBytes bounds the blocks that wait in memory between the ends of two restore points.
const maxBufferedBackupBytes = 64 << 20

var errReadStopped = errors.New("the restore has stopped reading the backup")

// backupBlock has the parameters of a backup.VisitFunc.
type backupBlock struct {
	logIndex int
	raw      []byte
	header   eventlog.Header
}

// hasMark reports whether mark is within the block or precedes it.
func (b backupBlock) hasMark(mark event.Mark) bool {
	log, err := eventlog.Open(vfs.NewMemory(), "/log", eventlog.Options{})
	if err == nil && b.header.Previous.Position > 0 {
		err = log.SkipTo(b.header.Previous)
	}
	return err == nil && log.AppendBlock(b.raw, true) == nil && mark.Position >= b.header.Previous.Position && log.Contains(mark)
}

// restoreContinuedPoint calls restore with the longest of points whose end is in the own log of file, extended by the rest of file.
// Only the blocks tell which history a file without the merged order belongs to, and they can be read once.
func restoreContinuedPoint(points []machine.RestorePoint, file *backup.Reader, restore func(restoreSource) error) error {
	var readErr error
	readNext, stop := iter.Pull(func(yield func(backupBlock) bool) {
		readErr = file.ReadBlocks(func(logIndex int, raw []byte, header eventlog.Header) error {
			if !yield(backupBlock{logIndex: logIndex, raw: raw, header: header}) {
				return errReadStopped
			}
			return nil
		})
	})
	defer stop()
	point, buffered := findContinuedPoint(points, maxBufferedBackupBytes, readNext)
	if len(buffered) == 0 {
		return cmp.Or(readErr, machine.NewUnrelatedPointError())
	}
	return restore(newExtendedSource(point, file, func(add backup.VisitFunc) error {
		for _, block := range buffered {
			if err := add(block.logIndex, block.raw, block.header); err != nil {
				return err
			}
		}
		for block, found := readNext(); found; block, found = readNext() {
			if err := add(block.logIndex, block.raw, block.header); err != nil {
				return err
			}
		}
		return readErr
	}))
}

// findContinuedPoint reads the blocks up to the end of each of points, which all end before the own log.
// It returns the last point that they contain and the blocks from its end on, or no blocks.
// Beyond maxBufferedBytes after that end, it reads on only for a point of a later history.
func findContinuedPoint(points []machine.RestorePoint, maxBufferedBytes int, readNext func() (backupBlock, bool)) (continued machine.RestorePoint, buffered []backupBlock) {
	points = slices.SortedFunc(slices.Values(points), func(a, b machine.RestorePoint) int { return cmp.Compare(a.OwnMark.Position, b.OwnMark.Position) })
	for bufferedBytes := 0; len(points) > 0; {
		block, found := readNext()
		if !found {
			return machine.RestorePoint{}, nil
		}
		isNeeded := len(buffered) > 0
		for ; len(points) > 0 && points[0].OwnMark.Position < block.header.End.Position; points = points[1:] {
			if block.hasMark(points[0].OwnMark) {
				continued, buffered, bufferedBytes, isNeeded = points[0], nil, 0, true
			}
		}
		if !isNeeded {
			continue
		}
		block.raw = bytes.Clone(block.raw)
		buffered = append(buffered, block)
		if bufferedBytes += len(block.raw); bufferedBytes > maxBufferedBytes {
			if machine.ChooseLatestHistory(append([]machine.RestorePoint{continued}, points...)).OwnMark == continued.OwnMark {
				break
			}
			buffered = nil
		}
	}
	return continued, buffered
}
