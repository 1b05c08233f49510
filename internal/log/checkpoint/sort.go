package checkpoint

import (
	"bufio"
	"container/heap"
	"errors"
	"io"
	"math"

	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/base/vfs"
)

// spillFile holds the sorted sequences that do not fit in memory.
type spillFile struct {
	file      vfs.File
	byteCount int64
}

// storeRecords consumes source, and returns a source that reads its records from the file.
func (f *spillFile) storeRecords(source pageSource) (pageSource, error) {
	var current pageBuilder
	start := f.byteCount
	writePage := func() error {
		writtenBytes, err := f.file.WriteAt(bincodec.AppendBytes(nil, current.finishPage()), f.byteCount)
		f.byteCount += int64(writtenBytes)
		return err
	}
	err := mergeSources([]pageSource{source}, func(next record) error {
		current.addRecord(next)
		if current.isFull() {
			return writePage()
		}
		return nil
	})
	if err == nil && len(current.payload) > 0 {
		err = writePage()
	}
	section := io.NewSectionReader(f.file, start, f.byteCount-start)
	input := bufio.NewReader(section)
	return func() (page, error) {
		// An early io.EOF means that the file was truncated.
		if offset, _ := section.Seek(0, io.SeekCurrent); offset == section.Size() && input.Buffered() == 0 {
			return nil, nil
		}
		encoded, readErr := bincodec.ReadFrame(input, nil, int(min(section.Size(), math.MaxInt32)))
		indexed, err := indexPage(encoded)
		return indexed.decodeFrom("", math.MaxInt), errors.Join(readErr, err)
	}, err
}

type mergeInput struct {
	source  pageSource
	records page
}

// mergeInputs is a heap by the key of the first record.
type mergeInputs []mergeInput

func (m mergeInputs) Len() int           { return len(m) }
func (m mergeInputs) Less(i, j int) bool { return m[i].records[0].key < m[j].records[0].key }
func (m mergeInputs) Swap(i, j int)      { m[i], m[j] = m[j], m[i] }
func (m *mergeInputs) Push(input any)    { *m = append(*m, input.(mergeInput)) }
func (m *mergeInputs) Pop() any {
	*m = (*m)[:len(*m)-1]
	return nil
}

// mergeSources calls visit for the records of all sources in ascending order of keys.
func mergeSources(sources []pageSource, visit func(record) error) (err error) {
	var inputs mergeInputs
	for _, source := range sources {
		records, err := source()
		if err != nil {
			return err
		}
		if len(records) > 0 {
			heap.Push(&inputs, mergeInput{source: source, records: records})
		}
	}
	for err == nil && len(inputs) > 0 {
		first := &inputs[0]
		err = visit(first.records[0])
		first.records = first.records[1:]
		if err == nil && len(first.records) == 0 {
			first.records, err = first.source()
		}
		if len(first.records) == 0 {
			heap.Pop(&inputs)
		} else {
			heap.Fix(&inputs, 0)
		}
	}
	return err
}
