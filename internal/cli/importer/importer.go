// Package importer appends JSON, CSV or CloudEvents to a store.
//
// The user names every event: by its id, by Fields.ID, or by Options.Source and its index. The store's check of
// event IDs then decides which lines are new, so an import needs no read grant, lock or local state.
// An import without an error has stored every line, except those that Options says to skip.
package importer

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/kolvana/realmlog/api"
)

// Store is the part of api.Store that an import needs. It must be safe for concurrent use.
type Store interface {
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
	CSV    CSVOptions
	// SkipLines are omitted from FormatCSV and JSON Lines.
	SkipLines LineRanges
	// Verbatim takes each line, or each CSV row after the first, as one event, and changes no cell.
	Verbatim bool
	// Source names the input in the IDs of lines without one. If it is empty, they get new IDs.
	Source string
	// IsSourceFileName is true if Source is the default, which changes when the file is renamed.
	IsSourceFileName bool
	// ExpectedVersion is that of Stream before the import. Without Stream it must be api.AnyVersion.
	ExpectedVersion api.Version
	// SkipDuplicates lets the store skip the stored lines of a batch, which is otherwise bisected.
	SkipDuplicates bool
	// SkipExpired skips the lines that get api.CodeEventIDExpired and repeat a deleted event.
	SkipExpired bool
	Overlap     Overlap
	// OnProgress, if set, is called after each append.
	OnProgress func(Summary)

	// endsAtInvalidLine makes an invalid line the end of the input instead of an error.
	endsAtInvalidLine bool
}

func (o *Options) validate() error {
	if _, found := formatCodecs[o.Format]; !found {
		return newInputError("--format %.80q must be one of %q", o.Format, slices.Sorted(maps.Keys(formatCodecs)))
	}
	switch {
	case o.Format != FormatCSV && !o.CSV.isZero():
		return newInputError("--delimiter, --number-column, --columns and --skip-rows need --format csv")
	case o.CSV.SkipRows < 0:
		return newInputError("--skip-rows %d must not be negative", o.CSV.SkipRows)
	case (o.Stream == "" || o.Fields.Stream != "") && o.ExpectedVersion != api.AnyVersion:
		return newInputError("an expected version needs one stream for all lines")
	case !slices.Contains([]Overlap{"", OverlapSkip, OverlapAppend}, o.Overlap):
		return newInputError("--overlap %.80q must be %s or %s", o.Overlap, OverlapSkip, OverlapAppend)
	}
	return nil
}

// Summary counts the events of an import.
type Summary struct {
	AppendedCount  int `json:"appended"`
	DuplicateCount int `json:"duplicates"`
	// ExpiredCount counts the lines that Options.SkipExpired has skipped.
	ExpiredCount int `json:"expired,omitempty"`
	// FirstExpiredLine and LastExpiredLine bound their line numbers.
	FirstExpiredLine int `json:"first_expired_line,omitempty"`
	LastExpiredLine  int `json:"last_expired_line,omitempty"`
	// TotalCount is 0 for an input that can be read only once.
	TotalCount int `json:"-"`
	// HasSourceIDs is true if lines were stored under IDs from Options.Source, or under new IDs in its absence.
	HasSourceIDs bool `json:"-"`
	// HasDigestIDs is true if the file starts with an import of an earlier version; see digestSearch.
	HasDigestIDs bool `json:"-"`
}

func (s Summary) String() string {
	text := fmt.Sprintf("%d events appended, %d already stored", s.AppendedCount, s.DuplicateCount)
	if s.ExpiredCount > 0 {
		text += fmt.Sprintf(", %d skipped in lines %d to %d (retention has deleted the events with their IDs)",
			s.ExpiredCount, s.FirstExpiredLine, s.LastExpiredLine)
	}
	if remainingCount := s.TotalCount - s.AppendedCount - s.DuplicateCount - s.ExpiredCount; remainingCount > 0 {
		text += fmt.Sprintf(", %d remaining", remainingCount)
	}
	return text
}

// Import appends the lines of input, keeping their order within each stream.
// A seekable input is checked completely before anything is appended.
func Import(ctx context.Context, store Store, input io.Reader, options Options) (Summary, error) {
	options.Format = cmp.Or(options.Format, FormatEvents)
	err := options.validate()
	if err != nil {
		return Summary{}, err
	}
	sink := &sink{store: store, options: &options, expectedVersion: options.ExpectedVersion}
	if file, isSeekable := newInputFile(input); isSeekable {
		err = importFile(ctx, sink, file)
	} else {
		ids := newSourceIDs(options.Source, 0)
		err = sink.appendPass(ctx, pass{input: input, options: &options, isPipe: true, selectRecord: ids.assignID})
	}
	if err == nil && sink.summary == (Summary{}) && options.ExpectedVersion != api.AnyVersion {
		_, err = store.Append(ctx, api.StreamAppend{Stream: options.Stream, ExpectedVersion: options.ExpectedVersion})
	}
	return sink.summary, err
}
