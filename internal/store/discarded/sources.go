package discarded

import (
	"errors"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
)

// ReadLog yields the appends of log after the position after. Each expects the versions that it followed there.
// The events of damaged and deleted blocks are left out.
func ReadLog(log *eventlog.Log, after api.Position) Appends {
	return func(yield func([]api.StreamAppend, error) bool) {
		var parts []api.StreamAppend
		for position := after + 1; position <= log.End(); position++ {
			if last, isAbsent := log.FindExtentEnd(position); isAbsent {
				position = last
				continue
			}
			block, err := log.ReadBlock(position, eventlog.AllColumns)
			if errors.Is(err, bincodec.ErrCorrupt) {
				continue
			} else if err != nil {
				yield(nil, err)
				return
			}
			for index := int(position - block.First()); index < block.Len(); index++ {
				stored := block.Event(index)
				position, parts = stored.Position, addEvent(parts, &stored)
				if !stored.EndsAppend {
					continue
				}
				if !yield(parts, nil) {
					return
				}
				parts = nil
			}
		}
		if len(parts) > 0 {
			yield(parts, nil)
		}
	}
}

func addEvent(parts []api.StreamAppend, stored *api.Event) []api.StreamAppend {
	if len(parts) == 0 || parts[len(parts)-1].Stream != stored.Stream {
		parts = append(parts, api.StreamAppend{Stream: stored.Stream, ExpectedVersion: stored.Version - 1})
	}
	last := &parts[len(parts)-1]
	last.Events = append(last.Events, stored.NewEvent)
	return parts
}

// FilterMissing yields those of appends that have an event ID which log lacks.
func FilterMissing(appends Appends, log *indexedlog.Log) Appends {
	return func(yield func([]api.StreamAppend, error) bool) {
		for parts, err := range appends {
			isMissing := slices.ContainsFunc(parts, func(part api.StreamAppend) bool {
				return slices.ContainsFunc(part.Events, func(item api.NewEvent) bool {
					// An event counts as missing while its lookup fails.
					_, found, _ := log.FindEvent(part.Stream, item.ID)
					return !found
				})
			})
			if (isMissing || err != nil) && !yield(parts, err) {
				return
			}
		}
	}
}
