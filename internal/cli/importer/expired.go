package importer

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/google/uuid"
	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/api"
)

// maxRunningProbes bounds the probes of one batch. They write nothing, so their order does not matter.
const maxRunningProbes = 64

// skipExpired passes the unexpired records to handle, up to the first expired one that checkExpiredLine refuses.
// The refusal says that some are expired, but not which.
func (s *sink) skipExpired(ctx context.Context, records []record, refusal error, handle recordHandler) error {
	isExpired, lineErrors := make([]bool, len(records)), make([]error, len(records))
	probes, probeContext := errgroup.WithContext(ctx)
	probes.SetLimit(maxRunningProbes)
	for index := range records {
		probes.Go(func() error {
			answer, err := probeIDs(probeContext, s.store, records[index].stream, records[index].event.ID)
			if isExpired[index] = answer.Code == api.CodeEventIDExpired; isExpired[index] {
				lineErrors[index] = s.checkExpiredLine(probeContext, &records[index])
			}
			return err
		})
	}
	if err := probes.Wait(); err != nil {
		return s.explainRefusal(&records[0], err)
	}
	if !slices.Contains(isExpired, true) {
		return s.explainRefusal(&records[0], refusal)
	}
	var remaining []record
	var lineError error
	for index := 0; index < len(records) && lineError == nil; index++ {
		switch {
		case lineErrors[index] != nil:
			lineError = fmt.Errorf("stopped at line %d: %w", records[index].lineNumber, lineErrors[index])
		case isExpired[index]:
			s.countExpired(records[index].lineNumber)
		default:
			remaining = append(remaining, records[index])
		}
	}
	if len(remaining) > 0 {
		return cmp.Or(handle(ctx, remaining), lineError)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.reportProgress()
	return lineError
}

// checkExpiredLine returns an error unless there is evidence that line, whose ID is expired, repeats a deleted event:
// that event itself or, if it is unreadable, a refusal that is specific to the ID.
func (s *sink) checkExpiredLine(ctx context.Context, line *record) error {
	found, readError := s.scans.findLine(ctx, s.store, line)
	switch {
	case found:
		return nil
	case readError == nil && line.hasSourceID:
		return api.Errorf(api.CodeEventIDExpired, "no deleted event of stream %q equals this line; "+
			"if this is another file, such as a log after its rotation, pass a new name as --source, and another stream if this one is sealed", line.stream)
	case readError == nil:
		return api.Errorf(api.CodeEventIDExpired, "no deleted event of stream %q equals this line, but its ID %q is refused; "+
			"give it a new ID, and another stream if this one is sealed", line.stream, line.event.ID)
	}
	answer, err := probeIDs(ctx, s.store, line.stream, generateSimilarID(line.event.ID))
	if err != nil || answer.Code != api.CodeEventIDExpired {
		return err
	}
	return fmt.Errorf("stream %q also refuses new IDs like %q, so only its deleted events show whether this line is stored; "+
		"repeat the import where they are readable, or pass --skip-lines: %w", line.stream, line.event.ID, readError)
}

// generateSimilarID returns an unused ID. If id is a UUIDv7, that is one with the same time.
func generateSimilarID(id string) string {
	const keptBytes = len("01234567-89ab-7def-8123-")
	return strings.ToValidUTF8(id[:min(len(id), keptBytes)], "") + uuid.NewString()[keptBytes:]
}

func (s *sink) countExpired(lineNumber int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.summary.ExpiredCount++
	s.summary.FirstExpiredLine = min(cmp.Or(s.summary.FirstExpiredLine, lineNumber), lineNumber)
	s.summary.LastExpiredLine = max(s.summary.LastExpiredLine, lineNumber)
	if s.expectedVersion >= api.NoStream {
		s.expectedVersion++
	}
}
