package main

import (
	"context"
	"errors"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/index"
)

// emptySource stands in for the event log, which neither index reads here.
type emptySource struct{}

func (emptySource) End() api.Position { return 0 }

func (emptySource) MarkAt(api.Position) (event.Mark, error) { return event.Mark{}, nil }

func (emptySource) FindBlockEnd(position api.Position) (api.Position, error) {
	const blockEvents = 512
	return (position + blockEvents - 1) / blockEvents * blockEvents, nil
}

func (emptySource) VisitEntries(api.Position, func([]index.Entry)) error {
	return errors.ErrUnsupported
}

// runIndex is the production index. All events have one stream and one type, so
// that posting lists add little to the cost of IDs.
type runIndex struct {
	index   *index.Index
	entries []index.Entry
	cancel  context.CancelFunc
	stopped chan error
}

func openRunIndex(directory string) (idIndex, error) {
	resources := index.NewResources(index.ResourceOptions{})
	opened, err := index.Open(&vfs.OS{}, directory, emptySource{}, index.Options{Resources: resources, IndexIDs: true})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	result := &runIndex{index: opened, cancel: cancel, stopped: make(chan error)}
	go func() { result.stopped <- resources.Run(ctx) }()
	return result, nil
}

func (r *runIndex) insertHashes(first api.Position, hashes []uint64) error {
	r.entries = r.entries[:0]
	for offset, hash := range hashes {
		head := index.Head{Version: api.Version(first) + api.Version(offset) - 1}
		r.entries = append(r.entries, index.Entry{Stream: "site-01/sensor", Type: "SensorReading", Head: head, IDHash: hash})
	}
	r.index.Append(r.entries)
	r.index.SetStable(r.index.End())
	return nil
}

// findHash returns one position for each candidate block: the one with hash, or else the last.
func (r *runIndex) findHash(hash uint64) (positions []api.Position, err error) {
	ranges, err := r.index.FindID(hash)
	for _, candidate := range ranges {
		position := candidate.First
		for position < candidate.Last && computeHash(position) != hash {
			position++
		}
		positions = append(positions, position)
	}
	return positions, err
}

func (r *runIndex) close() error {
	r.cancel()
	defer r.index.Close()
	return <-r.stopped
}
