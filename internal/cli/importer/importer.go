// Package importer appends JSON Lines, CSV or CloudEvents to a store, so that a repeated import adds no duplicates.
package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"

	"github.com/kolvana/realmlog/api"
)

// Appender is the part of api.Store that an import needs. It must be safe for concurrent use.
type Appender interface {
	Append(ctx context.Context, appends ...api.StreamAppend) ([]api.AppendResult, error)
	ReadStream(ctx context.Context, request api.ReadStreamRequest) (api.StreamPage, error)
}

// Options configure an import.
type Options struct {
	// Stream is the stream of every line. If it is empty, each line names its own.
	Stream string
	// Type is the type of lines without one.
	Type   string
	Format Format
	Fields Fields
	// Delimiter separates the columns of FormatCSV; 0 is a comma. Its cells are strings, except in NumberColumns.
	Delimiter     rune
	NumberColumns []string
	// ExpectedVersion is that of Stream before the import. Without Stream it must be api.AnyVersion.
	ExpectedVersion api.Version
	// Overlap applies to a file that starts with all lines of an earlier import.
	Overlap Overlap
	// OnProgress, if set, is called after each append.
	OnProgress func(Summary)
}

// Summary counts the events of an import.
type Summary struct {
	AppendedCount  int `json:"appended"`
	DuplicateCount int `json:"duplicates"`
	// ExpiredCount counts the lines that were skipped after api.CodeEventIDExpired.
	ExpiredCount int `json:"expired,omitempty"`
	// FirstExpiredLine and LastExpiredLine bound their line numbers.
	FirstExpiredLine int `json:"first_expired_line,omitempty"`
	LastExpiredLine  int `json:"last_expired_line,omitempty"`
	// TotalCount is 0 for an input that can be read only once.
	TotalCount int `json:"-"`
}

func (s Summary) String() string {
	text := fmt.Sprintf("%d events appended, %d already stored", s.AppendedCount, s.DuplicateCount)
	if s.ExpiredCount > 0 {
		text += fmt.Sprintf(", %d skipped in lines %d to %d (retention has deleted events that may have their IDs)", s.ExpiredCount, s.FirstExpiredLine, s.LastExpiredLine)
	}
	if remainingCount := s.TotalCount - s.AppendedCount - s.DuplicateCount - s.ExpiredCount; remainingCount > 0 {
		text += fmt.Sprintf(", %d remaining", remainingCount)
	}
	return text
}

// Import appends the lines of input, keeping their order within each stream.
//
// A seekable input is checked completely before anything is appended, and its
// lines without an ID get one from a digest of all its events and their index.
// A shorter digest, of the line or of the lines so far, would drop real events
// of another file that starts alike. So lines from a pipe must have IDs.
// With OverlapSkip, the lines of an earlier import keep the IDs that it gave them.
func Import(ctx context.Context, store Appender, input io.Reader, options Options) (Summary, error) {
	codec, found := formatCodecs[cmp.Or(options.Format, FormatEvents)]
	if !found {
		return Summary{}, newInputError("--format %.80q must be one of %q", options.Format, slices.Sorted(maps.Keys(formatCodecs)))
	}
	if options.Format != FormatCSV && (options.Delimiter != 0 || len(options.NumberColumns) > 0) {
		return Summary{}, newInputError("--delimiter and --number-column need --format csv")
	}
	if (options.Stream == "" || options.Fields.Stream != "") && options.ExpectedVersion != api.AnyVersion {
		return Summary{}, api.Errorf(api.CodeInvalidArgument, "an expected version needs one stream for all lines")
	}
	if !slices.Contains([]Overlap{"", OverlapSkip, OverlapAppend, OverlapExtend}, options.Overlap) {
		return Summary{}, api.Errorf(api.CodeInvalidArgument, "--overlap %.80q must be %s or %s, or %s if a refusal names that", options.Overlap, OverlapSkip, OverlapAppend, OverlapExtend)
	}
	lock := newInputLock(input, options.Stream)
	defer lock.release()
	for attempt, appendedCount := 1, 0; ; attempt++ {
		source := &source{input: input, codec: codec, options: options}
		summary, err := importSource(ctx, store, source, attempt <= maxConditionalAttempts, lock.tryAcquire())
		// This attempt has counted the events of the earlier ones as duplicates.
		summary.AppendedCount, summary.DuplicateCount = summary.AppendedCount+appendedCount, max(summary.DuplicateCount-appendedCount, 0)
		switch {
		case errors.Is(err, errLockRequired):
			if err := lock.acquire(ctx); err != nil {
				return summary, err
			}
		case !errors.Is(err, errAnchorOutdated):
			return summary, err
		case attempt == maxConditionalAttempts && options.Overlap.isGrowing() && source.hasReadableAnchorVersion():
			return summary, api.Errorf(api.CodeFailedPrecondition, "other writers keep changing the stream of the first new line, "+
				"so a concurrent import of this file cannot be ruled out; repeat the import, or give the lines IDs")
		}
		appendedCount = summary.AppendedCount
		if _, err := input.(io.Seeker).Seek(source.start, io.SeekStart); err != nil {
			return summary, err
		}
	}
}

// maxConditionalAttempts bounds the attempts that end with errAnchorOutdated, so that other writers of a stream cannot
// starve an import. Then one with OverlapSkip, whose file is known to grow, is refused, and any other drops its condition.
// So does one without a read grant, which cannot tell the events of other writers from those of a concurrent import.
const maxConditionalAttempts = 3

var errAnchorOutdated = errors.New("the stream has changed since the search for earlier imports")

// importSource is one attempt of Import. With isConditional, it may return errAnchorOutdated, and has then stopped reading the input.
// Without hasLock, it returns errLockRequired instead of appending an anchor whose condition is absent, or may be dropped by a concurrent import.
func importSource(ctx context.Context, store Appender, source *source, isConditional, hasLock bool) (Summary, error) {
	totalCount, err := source.checkIfSeekable(ctx, store)
	if err == nil {
		err = source.checkShorterCopy(ctx, store)
	}
	if err != nil {
		return Summary{}, err
	}
	options := source.options
	// A handle may stand for api.NoStream.
	if version := source.anchorVersion; !isConditional || options.ExpectedVersion >= api.NoStream ||
		options.ExpectedVersion == api.StreamExists && version != nil && (*version == api.NoStream || version.IsHandle()) {
		source.anchorVersion = nil
	}
	if !hasLock && source.hasNewAnchor && !source.hasReadableAnchorVersion() && options.ExpectedVersion < api.NoStream {
		return Summary{}, errLockRequired
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	batches, readError := make(chan []record), make(chan error, 1)
	var reading sync.WaitGroup
	reading.Go(func() { readError <- source.sendBatches(ctx, batches) })
	sink := &sink{store: store, options: options, summary: Summary{TotalCount: totalCount}}
	switch err = runBatches(ctx, batches, readError, sink.appendBatch); {
	case errors.Is(err, errAnchorOutdated):
		cancel()
		reading.Wait()
	case err == nil && sink.summary == Summary{} && options.ExpectedVersion != api.AnyVersion:
		_, err = store.Append(ctx, api.StreamAppend{Stream: options.Stream, ExpectedVersion: options.ExpectedVersion})
	case api.CodeOf(err) == api.CodeEventIDConflict && source.parts != nil && source.parts[0].idPrefix != "":
		err = fmt.Errorf("%w; an edit of the file changes the IDs of the lines without one, so also remove those that are stored", err)
	}
	if err == nil && source.hasUnfinishedLine {
		err = errUnfinishedLine
	}
	return sink.summary, err
}

func (s *source) hasReadableAnchorVersion() bool {
	return s.anchorVersion != nil && !s.anchorVersion.IsHandle()
}

type sink struct {
	store Appender
	// mutex guards summary and the calls of OnProgress. ExpectedVersion changes only with one stream, whose batches never overlap.
	mutex   sync.Mutex
	options Options
	summary Summary
}

func (s *sink) appendBatch(ctx context.Context, batch []record) error {
	for _, records := range groupRecords(batch, extractRealm) {
		if err := s.appendRecords(ctx, records); err != nil {
			return err
		}
	}
	return nil
}

// appendRecords appends records of one realm atomically. The store refuses an
// append that is partly stored, as where an earlier import stopped, so a conflict
// is bisected until each part is new, a duplicate or one conflicting line.
func (s *sink) appendRecords(ctx context.Context, records []record) error {
	appends := buildAppends(records, s.options.ExpectedVersion)
	results, err := s.store.Append(ctx, appends...)
	for count := 0; api.CodeOf(err) == api.CodeWrongExpectedVersion && records[0].expectedVersion != nil; count++ {
		if count == maxAnchorRetries || !skipUnrelatedEvents(ctx, s.store, &records[0]) {
			return errAnchorOutdated
		}
		appends = buildAppends(records, s.options.ExpectedVersion)
		results, err = s.store.Append(ctx, appends...)
	}
	if api.CodeOf(err) == api.CodeEventIDConflict && len(records) > 1 {
		if err := s.appendRecords(ctx, records[:len(records)/2]); err != nil {
			return err
		}
		return s.appendRecords(ctx, records[len(records)/2:])
	}
	if api.CodeOf(err) == api.CodeEventIDExpired {
		return s.appendUnexpired(ctx, records, err)
	}
	if err != nil {
		return fmt.Errorf("stopped at line %d: %w", records[0].lineNumber, err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, result := range results {
		if result.Duplicate {
			s.summary.DuplicateCount += len(appends[index].Events)
		} else {
			s.summary.AppendedCount += len(appends[index].Events)
		}
		// A duplicate at a later version follows an event of another writer, which must refuse the remaining lines.
		if s.options.ExpectedVersion >= api.NoStream && result.FirstVersion <= s.options.ExpectedVersion+1 {
			s.options.ExpectedVersion = max(s.options.ExpectedVersion, result.LastVersion)
		}
	}
	s.reportProgress()
	return nil
}

// reportProgress requires mutex.
func (s *sink) reportProgress() {
	if s.options.OnProgress != nil {
		s.options.OnProgress(s.summary)
	}
}

// buildAppends uses defaultVersion for each stream whose first record has no expectedVersion.
func buildAppends(records []record, defaultVersion api.Version) []api.StreamAppend {
	var appends []api.StreamAppend
	for _, group := range groupRecords(records, func(stream string) string { return stream }) {
		events := make([]api.NewEvent, len(group))
		for index := range group {
			events[index] = group[index].event
		}
		expectedVersion := *cmp.Or(group[0].expectedVersion, &defaultVersion)
		appends = append(appends, api.StreamAppend{Stream: group[0].stream, ExpectedVersion: expectedVersion, Events: events})
	}
	return appends
}

func extractRealm(stream string) string {
	realm, _ := api.SplitStream(stream)
	return realm
}

// groupRecords keeps the order within each group, and orders groups by their first record.
func groupRecords(records []record, extractKey func(stream string) string) [][]record {
	var groups [][]record
	indexes := map[string]int{}
	for _, record := range records {
		key := extractKey(record.stream)
		index, found := indexes[key]
		if !found {
			index, indexes[key], groups = len(groups), len(groups), append(groups, nil)
		}
		groups[index] = append(groups[index], record)
	}
	return groups
}
