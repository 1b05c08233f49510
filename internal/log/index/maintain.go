package index

import (
	"errors"
	"fmt"
	"sync"

	"github.com/kolvana/realmlog/api"
)

const (
	// maxFrozenMemtables is the count of memtables that may await a flush before the writer flushes one itself.
	maxFrozenMemtables = 2
	// maxUnstableMemtables bounds, in memtables, how far merges stay behind the end
	// of the log when SetStable lags.
	maxUnstableMemtables = 4
)

// Maintain does one flush, rebuild step or merge, and reports whether there was
// one to do. It returns an error only if it made no progress. Every error, such
// as a full disk or a damaged block of the log, leaves the index correct, and
// Maintain may be called again.
func (x *Index) Maintain() (worked bool, err error) {
	for _, step := range []func() (bool, error){x.flushIfIdle, x.rebuildIfIdle, x.mergeIfIdle} {
		worked, stepErr := step()
		if worked {
			return true, nil
		}
		err = errors.Join(err, stepErr)
	}
	return false, err
}

func (x *Index) flushIfIdle() (bool, error)   { return x.runIfIdle(&x.flushMutex, x.flushAnyMemtable) }
func (x *Index) rebuildIfIdle() (bool, error) { return x.runIfIdle(&x.rebuildMutex, x.rebuildAnyGap) }
func (x *Index) mergeIfIdle() (bool, error)   { return x.runIfIdle(&x.mergeMutex, x.mergeRuns) }

// runIfIdle calls step under mutex, unless another goroutine holds it.
func (x *Index) runIfIdle(mutex *sync.Mutex, step func() (bool, error)) (bool, error) {
	if !mutex.TryLock() {
		return false, nil
	}
	defer mutex.Unlock()
	worked, err := step()
	if x.closed.Load() {
		return false, nil
	}
	return worked, err
}

// processAny calls process for each item until it succeeds for one, so that an
// item that waits for a repair of the log does not block the others.
func processAny[T any](items []T, process func(T) error) (worked bool, err error) {
	for _, item := range items {
		err = process(item)
		if err == nil {
			return true, nil
		}
	}
	return false, err
}

// listSpans returns the spans of type T for which isSelected, called under mutex, is true.
func listSpans[T span](x *Index, isSelected func(T) bool) []T {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	var result []T
	for _, candidate := range x.spans {
		if typed, hasType := candidate.(T); hasType && isSelected(typed) {
			result = append(result, typed)
		}
	}
	return result
}

func (x *Index) listFrozenMemtables() []*memtable {
	return listSpans(x, func(table *memtable) bool { return table.frozen })
}

// flushAnyMemtable requires flushMutex.
func (x *Index) flushAnyMemtable() (bool, error) {
	return processAny(x.listFrozenMemtables(), func(table *memtable) error { return x.replaceWithRun([]span{table}, table) })
}

// replaceWithRun writes content, which is that of the immutable spans previous, to a run that replaces them.
func (x *Index) replaceWithRun(previous []span, content runContent) error {
	lastSpan := previous[len(previous)-1]
	end, err := x.source.MarkAt(findEnd(previous))
	if !x.hasSpan(lastSpan) {
		// After a truncation, end may be the mark of other events, and Open would accept a run that has it.
		return nil
	}
	if err != nil {
		return err
	}
	created, err := x.createRun(previous[0].bounds().first, end, content)
	if err == nil {
		x.replaceSpans(previous, created)
	} else if x.hasSpan(lastSpan) {
		return x.discardDamagedRun(err)
	}
	return nil
}

// mergeRuns requires mergeMutex.
func (x *Index) mergeRuns() (bool, error) {
	end := x.End()
	maxLag := api.Position(maxUnstableMemtables * x.resources.options.MemtableEvents)
	inputs := x.planMerge(max(api.Position(x.stable.Load()), end-min(end, maxLag)))
	if inputs == nil {
		return false, nil
	}
	previous := make([]span, len(inputs))
	for inputIndex, input := range inputs {
		previous[inputIndex] = input
	}
	err := x.replaceWithRun(previous, inputs)
	return err == nil, err
}

// isFlushOverdue ignores the shared budget for a log with IDs, so that the
// realm's own appends never wait because of its mirrors.
func (x *Index) isFlushOverdue() bool {
	frozenCount := x.frozenCount.Load()
	return frozenCount > maxFrozenMemtables ||
		frozenCount > 0 && !x.indexIDs && x.resources.frozenBytes.Load() > x.resources.options.MemtableBytes/4
}

// applyBackpressure flushes on the caller's goroutine while maintenance is
// behind. If flushing fails, the memtables stay readable up to a hard limit.
// Beyond it, they become gaps and the error is returned.
func (x *Index) applyBackpressure() error {
	if !x.isFlushOverdue() {
		return nil
	}
	x.flushMutex.Lock()
	defer x.unlockAndWake(&x.flushMutex)
	for x.isFlushOverdue() && x.frozenCount.Load() != x.frozenCountAtFailure {
		if _, err := x.flushAnyMemtable(); err != nil {
			return x.handleFlushFailure(err)
		}
		x.frozenCountAtFailure = 0
	}
	return nil
}

// handleFlushFailure requires flushMutex.
func (x *Index) handleFlushFailure(err error) error {
	if x.resources.frozenBytes.Load() <= x.resources.maxFrozenBytes {
		x.frozenCountAtFailure = x.frozenCount.Load()
		return nil
	}
	for _, table := range x.listFrozenMemtables() {
		x.replaceSpans([]span{table}, &gap{extent: table.bounds()})
	}
	x.frozenCountAtFailure = 0
	return err
}

// unlockAndWake releases a maintenance mutex and wakes the workers that found it locked.
func (x *Index) unlockAndWake(mutex *sync.Mutex) {
	mutex.Unlock()
	x.resources.requestMaintenance(x)
}

// rebuildAnyGap requires rebuildMutex.
func (x *Index) rebuildAnyGap() (bool, error) {
	return processAny(listSpans(x, func(*gap) bool { return true }), x.rebuildGap)
}

// rebuildGap replaces the start of missing with a memtable, or with the run that it names. It requires rebuildMutex.
func (x *Index) rebuildGap(missing *gap) error {
	if !x.hasSpan(missing) {
		return nil
	}
	rebuilt, err := x.loadOrRebuild(missing)
	if err != nil {
		if !x.hasSpan(missing) {
			return nil // The log was truncated meanwhile.
		}
		return fmt.Errorf("rebuild index %s from position %d: %w", x.directory, missing.first, err)
	}
	x.replaceSpans([]span{missing}, appendGap([]span{rebuilt}, missing.last)...)
	if _, isRun := rebuilt.(*run); isRun {
		return x.loadFilters()
	}
	x.resources.enforceBudget()
	return x.applyBackpressure()
}

// loadOrRebuild returns a span for a non-empty prefix of missing.
func (x *Index) loadOrRebuild(missing *gap) (span, error) {
	if missing.runName != "" {
		if loaded, err := x.loadRun(missing); err != nil || loaded != nil {
			return loaded, err
		}
	}
	last, isAbsent := x.findExtentEnd(missing.first)
	last = max(missing.first, min(last, missing.last))
	if isAbsent {
		return x.newRemoteSpan(missing.first, last), nil
	}
	table := newMemtable(missing.first)
	eventCount := int(min(last+1-missing.first, api.Position(x.resources.options.MemtableEvents)))
	addEntries := func(entries []Entry) {
		table.add(entries[:min(len(entries), eventCount-table.countEvents())], x.indexIDs)
		table.frozen = x.resources.isFull(table)
	}
	var err error
	for err == nil && table.countEvents() < eventCount && !table.frozen {
		err = x.source.VisitEntries(table.bounds().last+1, addEntries)
	}
	if table.countEvents() == 0 {
		return nil, err
	}
	return table, nil
}
