package importer

import (
	"cmp"
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/api"
)

// maxRunningProbes bounds the probes of one batch. They write nothing, so their order does not matter.
const maxRunningProbes = 64

// appendUnexpired continues after refusal, which says that some of records have api.CodeEventIDExpired, but not which.
func (s *sink) appendUnexpired(ctx context.Context, records []record, refusal error) error {
	isExpired := make([]bool, len(records))
	probes, probeContext := errgroup.WithContext(ctx)
	probes.SetLimit(maxRunningProbes)
	for index := range records {
		probes.Go(func() error {
			code, _, err := probeIDs(probeContext, s.store, records[index].stream, impossibleVersion, records[index].event.ID)
			isExpired[index] = code == api.CodeEventIDExpired
			return err
		})
	}
	err := probes.Wait()
	var remaining []record
	for index := 0; err == nil && index < len(records); index++ {
		if isExpired[index] {
			s.countExpired(records[index].lineNumber)
		} else {
			remaining = append(remaining, records[index])
		}
	}
	switch {
	case err != nil || len(remaining) == len(records):
		return fmt.Errorf("stopped at line %d: %w", records[0].lineNumber, cmp.Or(err, refusal))
	case len(remaining) > 0:
		return s.appendRecords(ctx, remaining)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.reportProgress()
	return nil
}

func (s *sink) countExpired(lineNumber int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.summary.ExpiredCount++
	s.summary.FirstExpiredLine = min(cmp.Or(s.summary.FirstExpiredLine, lineNumber), lineNumber)
	s.summary.LastExpiredLine = max(s.summary.LastExpiredLine, lineNumber)
	if s.options.ExpectedVersion >= api.NoStream {
		s.options.ExpectedVersion++
	}
}
