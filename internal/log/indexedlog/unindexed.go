package indexedlog

import (
	"sync/atomic"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/eventlog"
)

// scanBatchPositions bounds the memory of ScanStream.
const scanBatchPositions = 64 * taskPositions

// ScanStream returns the events of stream from position first to last, and whether probedStream has one there. It does
// not wait for the index, but decodes the headers of all those events, so it suits a stream with very few.
func (l *Log) ScanStream(stream, probedStream string, first, last api.Position) (_ []api.Event, hasProbedStream bool, _ error) {
	var batch, matches []api.Position
	var isProbedFound atomic.Bool
	for first <= last {
		for batch = batch[:0]; first <= last && len(batch) < scanBatchPositions; first++ {
			batch = append(batch, first)
		}
		found, err := l.filterPositions(batch, eventlog.Headers, func(block *eventlog.Block, row int) bool {
			name := block.Stream(row)
			if name == probedStream && !isProbedFound.Load() {
				isProbedFound.Store(true)
			}
			return name == stream
		})
		if err != nil {
			return nil, false, err
		}
		matches = append(matches, found...)
	}
	events, err := l.loadEvents(matches, api.MaxPageBytes, l.readConcurrency)
	return events, isProbedFound.Load(), err
}
