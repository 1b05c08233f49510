package indexedlog

import (
	"math"
	"slices"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/index"
)

const (
	narrowStreamCount = 2048
	// minBatchCount is the least count of candidates requested from the index.
	minBatchCount = 1024
	// maxSearchSteps and maxDecodedHeaders bound the work of one ReadRange.
	maxSearchSteps    = 256
	maxDecodedHeaders = 1 << 18
)

// search finds the events that match a stream prefix and event types.
//
// A prefix is resolved in one of two ways. Posting lists cost a constant per
// matching stream, and headers a constant per event in the range. A search
// starts with the lists. If the prefix has more than narrowStreamCount streams,
// it tests headers instead, in growing batches, and returns to the lists when
// fewer than one event in index.MaxScanRatio matches.
type search struct {
	log     *Log
	query   *index.Query
	matches []api.Position
	// decodedHeaders is an estimate.
	decodedHeaders int
	// isScanFinal is set once the index has declined the prefix even without a limit.
	isScanFinal bool
}

// findMatches returns the positions that match in the part of query's range by
// which it advances query. They may be more or fewer than query.MaxPositions.
func (l *Log) findMatches(query *index.Query) ([]api.Position, error) {
	if query.StreamPrefix == "" && len(query.Types) == 0 {
		all := query.SelectAll()
		query.Advance(all.CoveredCount)
		return all.Positions, nil
	}
	s := search{log: l, query: query}
	query.MaxStreams = narrowStreamCount
	for range maxSearchSteps {
		if err := s.runStep(); err != nil {
			return nil, err
		}
		if query.First > query.Last || len(s.matches) >= query.MaxPositions || s.decodedHeaders >= maxDecodedHeaders {
			break
		}
	}
	return s.matches, nil
}

// findMatchesWithin is findMatches for the union of prefixes, unless that is empty.
func (l *Log) findMatchesWithin(query *index.Query, prefixes []string) (matches []api.Position, _ error) {
	if len(prefixes) == 0 {
		return l.findMatches(query)
	}
	// covered is the part of the range that every search so far has examined.
	covered := *query
	for _, prefix := range prefixes {
		remaining := covered
		remaining.StreamPrefix = prefix
		positions, err := l.findMatches(&remaining)
		if err != nil {
			return nil, err
		}
		matches = append(matches, positions...)
		if query.Backward {
			covered.First = remaining.Last + 1
		} else {
			covered.Last = remaining.First - 1
		}
	}
	matches = slices.DeleteFunc(matches, func(position api.Position) bool { return position < covered.First || position > covered.Last })
	slices.Sort(matches)
	if query.Backward {
		slices.Reverse(matches)
	}
	query.Advance(covered.CountPositions())
	return matches, nil
}

func (s *search) isMatch(block *eventlog.Block, row int) bool {
	return strings.HasPrefix(block.Stream(row), s.query.StreamPrefix) &&
		(len(s.query.Types) == 0 || slices.Contains(s.query.Types, block.Type(row)))
}

func (s *search) runStep() error {
	batch := *s.query
	batch.MaxPositions = max(minBatchCount, batch.MaxPositions-len(s.matches))
	candidates, err := s.log.index.FindCandidates(batch)
	if err != nil {
		return err
	}
	positions, coveredCount := candidates.Positions, candidates.CoveredCount
	if maxCount := minBatchCount + 2*len(s.matches); candidates.IgnoresPrefix && len(positions) > maxCount {
		positions, coveredCount = positions[:maxCount], int(measureDistance(batch.Start(), positions[maxCount]))
	}
	candidateCount := len(positions)
	if !candidates.Exact {
		s.decodedHeaders += min(coveredCount, candidateCount*usualBlockEvents)
		positions, err = s.log.filterPositions(positions, eventlog.Headers, s.isMatch)
		if err != nil {
			return err
		}
	}
	s.matches = append(s.matches, positions...)
	s.query.Advance(coveredCount)
	if candidates.IgnoresPrefix {
		s.selectStrategy(len(positions)*index.MaxScanRatio >= candidateCount)
	}
	return nil
}

func (s *search) selectStrategy(isDense bool) {
	s.isScanFinal = s.isScanFinal || s.query.MaxStreams == math.MaxInt
	if isDense || s.isScanFinal {
		s.query.MaxStreams = 0
	} else {
		s.query.MaxStreams = math.MaxInt
	}
}
