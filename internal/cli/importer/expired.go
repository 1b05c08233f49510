package importer

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/api"
)

// maxRunningProbes bounds the probes of one batch. They write nothing, so their order does not matter.
const maxRunningProbes = 64

// skipExpired passes the unexpired records to handle. The refusal says that some are expired, but not which.
func (s *sink) skipExpired(ctx context.Context, records []record, refusal error, handle recordHandler) error {
	isExpired := make([]bool, len(records))
	probes, probeContext := errgroup.WithContext(ctx)
	probes.SetLimit(maxRunningProbes)
	for index := range records {
		probes.Go(func() error {
			answer, err := probeIDs(probeContext, s.store, records[index].stream, records[index].event.ID)
			isExpired[index] = answer.Code == api.CodeEventIDExpired
			return err
		})
	}
	if err := probes.Wait(); err != nil {
		return s.explainRefusal(&records[0], err)
	}
	var remaining []record
	for index := range records {
		if isExpired[index] {
			s.countExpired(records[index].lineNumber)
		} else {
			remaining = append(remaining, records[index])
		}
	}
	switch len(remaining) {
	case len(records):
		return s.explainRefusal(&records[0], refusal)
	case 0:
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.reportProgress()
		return nil
	}
	return handle(ctx, remaining)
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
