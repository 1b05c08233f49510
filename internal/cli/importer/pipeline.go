package importer

import (
	"cmp"
	"context"
	"slices"
)

// maxRunningBatches bounds the batches that are being appended.
const maxRunningBatches = 6

// runningBatch is a batch that is being appended.
type runningBatch struct {
	streams      map[string]bool
	hasSourceIDs bool
	outcome      chan error
}

// pipeline has the running batches, oldest first. No two share a stream, which keeps each stream's order.
// At most one has IDs from a source, because sourceCheck relies on the order of the file among those.
type pipeline []runningBatch

// runBatches appends batches until readError yields or an append fails. It waits
// for the running batches, and returns the error of the earliest one that failed.
func runBatches(ctx context.Context, batches <-chan []record, readError <-chan error, appendBatch func(context.Context, []record) error) (err error) {
	var running pipeline
	for err == nil {
		var oldestOutcome chan error
		if len(running) > 0 {
			oldestOutcome = running[0].outcome
		}
		select {
		case batch := <-batches:
			err = running.startBatch(batch, func() error { return appendBatch(ctx, batch) })
		case err = <-oldestOutcome:
			running = running[1:]
		case err := <-readError:
			return cmp.Or(running.waitForAll(), err)
		case <-ctx.Done():
			return cmp.Or(running.waitForAll(), ctx.Err())
		}
	}
	return cmp.Or(err, running.waitForAll())
}

// startBatch starts run, unless a batch for which it must wait fails.
func (p *pipeline) startBatch(batch []record, run func() error) error {
	started := runningBatch{streams: map[string]bool{}, outcome: make(chan error, 1)}
	for _, record := range batch {
		started.streams[record.stream] = true
		started.hasSourceIDs = started.hasSourceIDs || record.isNamedBySource
	}
	mustFollow := func(other runningBatch) bool {
		return started.hasSourceIDs && other.hasSourceIDs ||
			slices.ContainsFunc(batch, func(record record) bool { return other.streams[record.stream] })
	}
	for len(*p) == maxRunningBatches || slices.ContainsFunc(*p, mustFollow) {
		if err := p.waitForOldest(); err != nil {
			return err
		}
	}
	go func() { started.outcome <- run() }()
	*p = append(*p, started)
	return nil
}

func (p *pipeline) waitForOldest() error {
	oldest := (*p)[0]
	*p = (*p)[1:]
	return <-oldest.outcome
}

func (p *pipeline) waitForAll() (firstError error) {
	for len(*p) > 0 {
		firstError = cmp.Or(firstError, p.waitForOldest())
	}
	return firstError
}
