package index

import (
	"cmp"
	"log/slog"
	"slices"
)

// runFilter is the ID filter or the stream filter of a run, resident or not.
//
// Filters are the only memory that grows by more than a bit per event, so
// ResourceOptions.FilterBytes bounds them. Any filter saves a lookup about one page
// read, whatever its size, so the smallest ones stay resident. A run without a
// resident ID filter is probed on disk, and such runs are merged further, so that
// they stay few. An evicted filter is loaded again by the next Open, if it fits then.
type runFilter struct {
	*filter
	run        *run
	section    section
	blockCount int
}

func (f runFilter) countBytes() int64 { return int64(f.blockCount) * filterBlockWords * 8 }

// partitionFilters returns the filters of the runs that fit in the budget, and the others. It requires mutex.
func (x *Index) partitionFilters() (within, beyond []runFilter) {
	var filters []runFilter
	for _, candidate := range slices.Backward(x.spans) {
		r, isRun := candidate.(*run)
		if isRun && r.hasIDs() {
			filters = append(filters, runFilter{filter: &r.streamFilter, run: r, section: streamFilterSection, blockCount: r.streamFilterBlocks})
		}
		if isRun && r.hasIDFilter() {
			filters = append(filters, runFilter{filter: &r.idFilter, run: r, section: idFilterSection, blockCount: countIDFilterBlocks(r.countEvents())})
		}
	}
	// Among filters of similar size the oldest is evicted, which keeps unfiltered runs adjacent for merging.
	slices.SortStableFunc(filters, func(a, b runFilter) int {
		return cmp.Compare(min(a.blockCount, similarFilterBlocks), min(b.blockCount, similarFilterBlocks))
	})
	remainingBytes := x.resources.options.FilterBytes
	for filterIndex, current := range filters {
		remainingBytes -= current.countBytes()
		if remainingBytes < 0 {
			return filters[:filterIndex], filters[filterIndex:]
		}
	}
	return filters, nil
}

// similarFilterBlocks is the size from which filters are evicted by age alone.
var similarFilterBlocks = countFilterBlocks(maxSmallRunEvents, filterBitsPerKey)

// evictFilters frees the filters beyond the budget.
func (x *Index) evictFilters() {
	var evicted []filter
	x.mutex.Lock()
	_, beyond := x.partitionFilters()
	for _, current := range beyond {
		if current.isResident() {
			evicted, *current.filter = append(evicted, *current.filter), filter{}
		}
	}
	x.mutex.Unlock()
	for _, current := range evicted {
		current.free()
	}
	if len(evicted) > 0 {
		x.resources.requestMaintenance(x)
		x.logFilterBudget()
	}
}

func (x *Index) logFilterBudget() {
	x.resources.filterBudgetLog.Do(func() {
		slog.Warn("index filters exceed their memory budget, so appends to old streams read from disk; more memory avoids that",
			"directory", x.directory, "budget_bytes", x.resources.options.FilterBytes)
	})
}

// loadFilters makes the filters within the budget resident. A damaged run becomes a gap.
func (x *Index) loadFilters() error {
	x.mutex.Lock()
	missing, beyond := x.partitionFilters()
	missing = slices.DeleteFunc(missing, runFilter.isResident)
	x.mutex.Unlock()
	if len(beyond) > 0 {
		x.logFilterBudget()
	}
	for _, current := range missing {
		if err := x.discardDamagedRun(x.loadFilter(current)); err != nil {
			return err
		}
	}
	return nil
}

func (x *Index) loadFilter(target runFilter) error {
	loaded := newFilter(target.blockCount)
	defer loaded.free()
	if err := target.run.readSection(target.section, loaded.items); err != nil {
		return target.run.wrapError(err)
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if slices.Contains(x.spans, span(target.run)) {
		*target.filter, loaded = loaded, *target.filter
	}
	return nil
}
