package checkpoint

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/memory"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/eventlog"
)

// These prefixes of keys are not UTF-8, so they sort after every stream.
const (
	seriesPrefix = "\xfe"
	statePrefix  = "\xff"
)

// Policy selects what a checkpoint keeps besides heads and IDs. Only its writer calls it, so it need not be deterministic.
type Policy interface {
	// CountKeptEvents returns how many of the last deleted events of stream stay readable. Unless that is 0, so does its first event.
	CountKeptEvents(stream string) (api.Version, error)
	// FindEndedSerial returns a series and a number in it if the checkpoint may omit stream, and otherwise an empty series.
	// The checkpoint keeps only the highest number of each series, so that short-lived streams do not accumulate.
	FindEndedSerial(stream string) (series string, number uint64, _ error)
	// EncodeState returns the data for Checkpoint.ReadState.
	EncodeState() ([]byte, error)
}

// BuildOptions are the parameters of Build.
type BuildOptions struct {
	// Log has the events between the floor of Previous and Floor, which is a block boundary.
	Log      *eventlog.Log
	Previous *Checkpoint
	Floor    event.Mark
	Policy   Policy
	// Now, unless zero, is the current time. After a step back of the clock it precedes the commit time of Floor.
	Now time.Time
	// IsMirror is true if the pages go to another log than Log.
	IsMirror bool
	// SpillFile is an empty file for what exceeds MemoryBytes, whose default is 32 MiB.
	SpillFile   vfs.File
	MemoryBytes int
	AppendPages AppendPagesFunc
	// RunStep calls step, which decodes one block, or returns an error that ends Build.
	RunStep func(step func() error) error
}

// Build appends the pages of the checkpoint that follows options.Previous, and returns its root.
func Build(options BuildOptions) (Root, error) {
	root := Root{Floor: options.Floor, FloorTime: options.Previous.FloorTime, latestIDTime: options.Previous.latestIDTime, isEncrypted: options.IsMirror}
	sources, err := collectRecords(&options, &root)
	if err != nil {
		return Root{}, err
	}
	output := &recordFilter{policy: options.Policy, highestSerials: map[string]uint64{}, omittedPrefix: options.Previous.omittedPrefix}
	output.writer.table.appendPages = func(pages [][]byte) (api.Position, error) {
		for index, encoded := range pages {
			pages[index] = root.encryptPage(encoded)
		}
		root.StoredBytes += uint64(len(zstd.EncodeTo(nil, slices.Concat(pages...))))
		return options.AppendPages(pages)
	}
	if err := mergeSources(append(sources, expandGroups(options.Previous.pages.scanFrom(""))), output.addRecord); err != nil {
		return Root{}, err
	}
	root.table, err = output.finishTable()
	root.omittedPrefix = output.omittedPrefix
	return root, err
}

// collectRecords returns the records of the newly deleted events, and sets the times of root.
func collectRecords(options *BuildOptions, root *Root) (sources []pageSource, err error) {
	if root.Floor != options.Previous.Floor {
		err = options.Log.VisitBlock(root.Floor.Position, eventlog.Headers, func(block *eventlog.Block) { root.FloorTime = block.Event(block.Len() - 1).Time })
	}
	collected := collector{policy: options.Policy, root: root, streams: map[string]*collectedStream{}, intervalEnd: root.FloorTime}
	if !options.Now.IsZero() && options.Now.Before(root.FloorTime) {
		collected.intervalEnd = options.Now
	}
	spilled := spillFile{file: options.SpillFile}
	for end := options.Previous.Floor.Position; err == nil && end < root.Floor.Position; {
		err = options.RunStep(func() (addErr error) {
			readErr := options.Log.VisitBlock(end+1, eventlog.AllColumns, func(block *eventlog.Block) { end, addErr = block.Last(), collected.addBlock(block) })
			return cmp.Or(readErr, addErr)
		})
		if err == nil && collected.byteCount >= cmp.Or(options.MemoryBytes, int(memory.GetMaxBytes(memory.DeletionSort))) {
			var source pageSource
			source, err = spilled.storeRecords(collected.takeRecords())
			sources = append(sources, source)
		}
	}
	return append(sources, collected.takeRecords()), err
}

// recordFilter combines sorted records with equal keys, and writes those that are still needed.
type recordFilter struct {
	policy         Policy
	writer         groupingWriter
	highestSerials map[string]uint64
	omittedPrefix  string

	// The remaining fields describe the current stream.
	stream           string
	summary          Summary
	isSummaryPending bool
	isOmitted        bool
	keptCount        api.Version
}

func (f *recordFilter) addRecord(next record) error {
	name, suffix, _ := strings.Cut(next.key, "\x00")
	isCurrentStream := name == f.stream
	isSummary := next.key < seriesPrefix && suffix == summaryInfix[1:]
	isEvent := isCurrentStream && strings.HasPrefix(suffix, eventInfix[1:])
	if f.isSummaryPending && (!isCurrentStream || !isSummary) {
		if err := f.writeSummary(isEvent); err != nil {
			return err
		}
	}
	switch {
	case next.key >= statePrefix:
	case next.key >= seriesPrefix:
		number, _ := binary.Uvarint(next.value)
		f.highestSerials[next.key] = max(f.highestSerials[next.key], number)
	case isSummary:
		if !isCurrentStream {
			f.stream, f.summary, f.isSummaryPending = name, emptySummary, true
		}
		summary, err := decodeSummary(next.value)
		f.summary.merge(summary)
		return err
	case isEvent:
		version := api.Version(binary.BigEndian.Uint64([]byte(suffix[1:])))
		if f.summary.Version-version < f.keptCount || version == 0 && f.keptCount > 0 {
			return f.writer.addRecord(next)
		}
	case !f.isOmitted && !f.summary.Sealed:
		return f.writer.addRecord(next)
	}
	return nil
}

func (f *recordFilter) writeSummary(hasEvents bool) (err error) {
	f.isSummaryPending, f.isOmitted, f.keptCount = false, false, 0
	if hasEvents {
		f.keptCount, err = f.policy.CountKeptEvents(f.stream)
	}
	if err == nil && f.keptCount == 0 {
		err = f.omitIfEnded()
	}
	if err != nil || f.isOmitted {
		return err
	}
	return f.writer.addRecord(record{key: f.stream + summaryInfix, value: f.summary.encode()})
}

func (f *recordFilter) omitIfEnded() error {
	series, number, err := f.policy.FindEndedSerial(f.stream)
	if series != "" {
		f.isOmitted, f.omittedPrefix = true, cmp.Or(f.omittedPrefix, f.stream)
		for !strings.HasPrefix(f.stream, f.omittedPrefix) {
			f.omittedPrefix = f.omittedPrefix[:len(f.omittedPrefix)-1]
		}
		f.highestSerials[seriesPrefix+series] = max(f.highestSerials[seriesPrefix+series], number)
	}
	return err
}

func (f *recordFilter) finishTable() (tableRoot, error) {
	state, err := f.policy.EncodeState()
	if err == nil && f.isSummaryPending {
		err = f.writeSummary(false)
	}
	var records page
	for _, key := range slices.Sorted(maps.Keys(f.highestSerials)) {
		records = append(records, record{key: key, value: appendNumbers(nil, f.highestSerials[key])})
	}
	for offset := 0; offset < len(state); offset += pageBytes {
		records = append(records, record{key: formatKey(statePrefix, "", uint64(offset)), value: state[offset:min(offset+pageBytes, len(state))]})
	}
	for ; err == nil && len(records) > 0; records = records[1:] {
		err = f.writer.addRecord(records[0])
	}
	if err != nil {
		return tableRoot{}, err
	}
	return f.writer.finishTable()
}
