package importer

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/kolvana/realmlog/api"
)

// sink appends records and counts them.
type sink struct {
	store   Store
	options *Options
	scans   streamScans

	// mutex guards summary and the calls of OnProgress.
	mutex   sync.Mutex
	summary Summary
	// expectedVersion changes only in an import with one stream, whose batches never overlap.
	expectedVersion api.Version
}

// appendPass appends the records that source selects.
func (s *sink) appendPass(ctx context.Context, source pass) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	batches, readError := make(chan []record), make(chan error, 1)
	go func() { readError <- source.sendBatches(ctx, batches) }()
	return runBatches(ctx, batches, readError, func(ctx context.Context, batch []record) error {
		return visitRealms(ctx, batch, s.appendRecords)
	})
}

// appendRecords appends records of one realm atomically. The store refuses an
// append that is partly stored, as where an earlier import stopped, so a conflict
// is bisected until each part is new, a duplicate or one conflicting line.
func (s *sink) appendRecords(ctx context.Context, records []record) error {
	appends := buildAppends(records, s.expectedVersion)
	for index := range appends {
		appends[index].SkipDuplicates = s.options.SkipDuplicates
	}
	results, err := s.store.Append(ctx, appends...)
	switch code := api.CodeOf(err); {
	case err == nil:
		s.countResults(records, appends, results)
		return nil
	case code == api.CodeEventIDExpired && s.options.SkipExpired:
		return s.skipExpired(ctx, records, err, s.appendRecords)
	case (code == api.CodeEventIDConflict || code == api.CodeEventIDExpired) && len(records) > 1:
		return bisectRecords(ctx, records, s.appendRecords)
	}
	return s.explainRefusal(&records[0], err)
}

// explainRefusal adds the line of the first record that is not stored, and the flag that helps.
func (s *sink) explainRefusal(first *record, refusal error) error {
	advice := ""
	switch code := api.CodeOf(refusal); {
	case code == api.CodeEventIDConflict && first.hasSourceID:
		advice = fmt.Sprintf("; an earlier import of source %q had another line here. "+
			"If this is another file, such as a log after its rotation, pass a new name as --source. "+
			"If it is an edited copy, that would store all lines again, so import only the changed lines", s.options.Source)
	case code == api.CodeEventIDExpired && first.hasSourceID:
		advice = fmt.Sprintf("; pass --skip-expired if an earlier import of source %q has stored these lines, "+
			"or a new name as --source if this is another file", s.options.Source)
	case code == api.CodeEventIDExpired:
		advice = "; pass --skip-expired if an earlier import has stored such lines"
	}
	return fmt.Errorf("stopped at line %d: %w%s", first.lineNumber, refusal, advice)
}

// countResults counts records, for which the store has answered appends with results.
func (s *sink) countResults(records []record, appends []api.StreamAppend, results []api.AppendResult) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if slices.ContainsFunc(records, func(record record) bool { return record.hasSourceID }) {
		s.summary.HasSourceIDs = true
	}
	for index, result := range results {
		for eventIndex := range appends[index].Events {
			if result.Duplicate || result.Events != nil && result.Events[eventIndex].Duplicate {
				s.summary.DuplicateCount++
			} else {
				s.summary.AppendedCount++
			}
		}
		// A duplicate at a later version follows an event of another writer, which must refuse the remaining lines.
		if s.expectedVersion >= api.NoStream && result.FirstVersion <= s.expectedVersion+1 {
			s.expectedVersion = max(s.expectedVersion, result.LastVersion)
		}
	}
	s.reportProgress()
}

// reportProgress requires mutex.
func (s *sink) reportProgress() {
	if s.options.OnProgress != nil {
		s.options.OnProgress(s.summary)
	}
}

// recordHandler appends or checks records of one realm.
type recordHandler func(ctx context.Context, records []record) error

func bisectRecords(ctx context.Context, records []record, handle recordHandler) error {
	if err := handle(ctx, records[:len(records)/2]); err != nil {
		return err
	}
	return handle(ctx, records[len(records)/2:])
}

func visitRealms(ctx context.Context, records []record, handle recordHandler) error {
	for _, group := range groupRecords(records, extractRealm) {
		if err := handle(ctx, group); err != nil {
			return err
		}
	}
	return nil
}

func buildAppends(records []record, expectedVersion api.Version) []api.StreamAppend {
	var appends []api.StreamAppend
	for _, group := range groupRecords(records, func(stream string) string { return stream }) {
		events := make([]api.NewEvent, len(group))
		for index := range group {
			events[index] = group[index].event
		}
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
			index = len(groups)
			indexes[key] = index
			groups = append(groups, nil)
		}
		groups[index] = append(groups[index], record)
	}
	return groups
}
