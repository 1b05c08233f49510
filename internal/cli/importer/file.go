package importer

import (
	"cmp"
	"context"
	"io"
	"math"

	"golang.org/x/sync/errgroup"
)

type seekableReader interface {
	io.ReadSeeker
	io.ReaderAt
}

// inputFile is an input that can be read several times.
type inputFile struct {
	content seekableReader
	start   int64
	// checksums are those of the first pass. Lines that are added later belong to the next import.
	checksums checksumWriter
}

func newInputFile(input io.Reader) (file *inputFile, isSeekable bool) {
	content, isSeekable := input.(seekableReader)
	if !isSeekable {
		return nil, false
	}
	start, err := content.Seek(0, io.SeekCurrent)
	return &inputFile{content: content, start: start}, err == nil
}

// openSection returns a reader that does not move the offset of the file.
func (f *inputFile) openSection() io.Reader {
	return io.NewSectionReader(f.content, f.start, math.MaxInt64-f.start)
}

// newPass reads the bytes of the first pass again.
func (f *inputFile) newPass(options *Options, selectRecord func(*record) bool) pass {
	return pass{input: f.checksums.newVerifyingReader(f.openSection()), options: options, selectRecord: selectRecord}
}

// importFile appends nothing unless every line is valid and no line with a source ID contradicts a stored one.
func importFile(ctx context.Context, sink *sink, file *inputFile) error {
	options := sink.options
	finishedLines := &finishedLineReader{input: file.content, format: options.Format, isGrowing: options.Overlap == OverlapSkip}
	lines, parts, err := validateFile(ctx, sink, file, io.TeeReader(finishedLines, &file.checksums))
	if err != nil {
		return err
	}
	sink.summary.TotalCount = lines.eventCount
	sink.summary.HasDigestIDs = len(parts) > 0
	// newPass reads the lines after parts, if isSelected accepts them with their IDs.
	newPass := func(isSelected func(*record) bool) pass {
		ids := newSourceIDs(options.Source, parts.findLastLine())
		return file.newPass(options, func(line *record) bool {
			return !parts.containsLine(line.lineNumber) && ids.assignID(line) && isSelected(line)
		})
	}
	check := &sourceCheck{
		sink: sink, lastDigestLine: parts.findLastLine(),
		firstNewIndexes: map[string]int{}, lastNewLines: map[string]record{},
	}
	if err := check.checkSource(ctx, lines, newPass); err != nil {
		return err
	}
	if len(parts) > 0 {
		if err := sink.appendPass(ctx, file.newPass(newDigestOptions(options), parts.newAssigner())); err != nil {
			return err
		}
	}
	if isCounted := check.hasCompared && sink.summary.DuplicateCount == lines.eventCount && len(parts) == 0; !isCounted {
		if err := sink.appendPass(ctx, newPass(check.isUncounted)); err != nil {
			return err
		}
	}
	if len(parts) > 0 {
		// The lines of parts were read verbatim, which can give another count than the first pass.
		sink.summary.TotalCount = sink.summary.AppendedCount + sink.summary.DuplicateCount + sink.summary.ExpiredCount
	}
	if finishedLines.hasUnfinishedLine {
		return errUnfinishedLine
	}
	return nil
}

// validateFile is the first pass, over input. From the first line without an ID on, a digestSearch runs beside it.
func validateFile(ctx context.Context, sink *sink, file *inputFile, input io.Reader) (*lineCheck, digestParts, error) {
	searchContext, cancel := context.WithCancel(ctx)
	defer cancel()
	var searching errgroup.Group
	var parts digestParts
	isSearching := false
	lines := newLineCheck(sink.options)
	err := readRecords(input, sink.options, func(line *record, _ bool) error {
		if line.event.ID == "" && !isSearching {
			isSearching = true
			searching.Go(func() (err error) {
				parts, err = findDigestParts(searchContext, sink.store, file.openSection(), sink.options)
				return err
			})
		}
		return cmp.Or(ctx.Err(), lines.addRecord(line))
	})
	if err != nil {
		cancel()
	}
	err = cmp.Or(err, searching.Wait())
	return lines, parts, err
}
