package model

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kolvana/realmlog/api"
)

// foregroundReserveDivisor keeps one in this many slots free of background runs,
// because priority alone cannot free a slot that a long run holds.
const foregroundReserveDivisor = 10

// Capacity tracks the free slots of a realm while runs are being planned.
type Capacity struct {
	workers map[string]*Worker
	loads   map[Key]Load
	// Excluded names workers that are not given runs.
	Excluded map[string]bool
	// ProbeDue names quarantined workers that are given one run of a job that failed on them.
	ProbeDue map[string]bool
}

// NewCapacity returns the capacity that the live runs leave. It is valid until the next Apply.
func (s *State) NewCapacity() *Capacity {
	return &Capacity{workers: s.Workers, loads: maps.Clone(s.loads)}
}

// CountLiveRuns returns the count of a worker's live and revoked runs.
func (s *State) CountLiveRuns(worker string) int { return s.loads[Key{KindWorker, worker}].Total }

// Reserve counts run as live.
func (c *Capacity) Reserve(run *RunScheduled) {
	delete(c.ProbeDue, run.Worker)
	for _, key := range run.ListLoadKeys() {
		c.loads[key] = c.loads[key].Add(1, run.Background)
	}
}

// workerHealth orders the workers for one job, best first.
type workerHealth int

const (
	healthGood workerHealth = iota
	// healthSuspect has failed quarantineThreshold runs of a job with max_attempts 1 in a row, and awaits a success on another worker.
	healthSuspect
	healthQuarantined
)

func (w *Worker) classifyHealth(job string) workerHealth {
	switch {
	case w.IsQuarantined():
		return healthQuarantined
	case w.Streaks[job].needsComparison():
		return healthSuspect
	}
	return healthGood
}

// SelectWorker returns the worker that can run job now for a partition with the given failures, or nil and the blocker.
//
// Only the healthiest workers are eligible, and of those the ones on which the partition has failed least. The
// run waits for one of them even if another is free: a broken worker fails fast, so it always has a free slot.
func (c *Capacity) SelectWorker(job *Job, background bool, failures FailureHistory) (*Worker, api.BlockerKind) {
	var pool, probed []*Worker
	for _, worker := range c.workers {
		if !worker.Accepts(job) || c.Excluded[worker.Name] {
			continue
		}
		pool = append(pool, worker)
		if c.ProbeDue[worker.Name] && worker.isQuarantinedFor(job.Info.Name) && len(failures) == 0 {
			probed = append(probed, worker)
		}
	}
	pool = keepMinimal(pool, func(worker *Worker) workerHealth { return worker.classifyHealth(job.Info.Name) })
	switch limit := job.Info.MaxConcurrency; {
	case len(pool) == 0:
		return nil, api.BlockerWorker
	case limit > 0 && !c.loads[Key{KindJob, job.Info.Name}].admitsRun(limit, background):
		return nil, api.BlockerConcurrency
	case !c.admitsRun(pool, background):
		return nil, api.BlockerSlot
	}
	pool = keepMinimal(pool, func(worker *Worker) int { return failures[worker.Name].RunCount })
	if selected := cmp.Or(c.findLeastUtilized(probed, job), c.findLeastUtilized(pool, job)); selected != nil {
		return selected, ""
	}
	return nil, api.BlockerSlot
}

// keepMinimal returns the workers with the lowest key. It overwrites workers.
func keepMinimal[Key cmp.Ordered](workers []*Worker, computeKey func(*Worker) Key) []*Worker {
	var lowest Key
	kept := workers[:0]
	for _, worker := range workers {
		switch key := computeKey(worker); {
		case len(kept) == 0 || key < lowest:
			lowest = key
			kept = append(kept[:0], worker)
		case key == lowest:
			kept = append(kept, worker)
		}
	}
	return kept
}

// admitsRun applies the foreground reserve to the slots of pool.
func (c *Capacity) admitsRun(pool []*Worker, background bool) bool {
	var slotCount int
	var load Load
	for _, worker := range pool {
		slotCount += worker.Slots
		load.Background += c.loads[Key{KindWorker, worker.Name}].Background
	}
	return load.admitsRun(slotCount, background)
}

// findLeastUtilized returns nil if none of workers has a free slot. A tie goes to a worker whose last run of job did
// not fail. Otherwise one worker would get every first attempt, and be quarantined for a job that needs two.
func (c *Capacity) findLeastUtilized(workers []*Worker, job *Job) *Worker {
	countRuns := func(worker *Worker) int { return c.loads[Key{KindWorker, worker.Name}].Total }
	workers = slices.DeleteFunc(workers, func(worker *Worker) bool { return countRuns(worker) >= worker.Slots })
	if len(workers) == 0 {
		return nil
	}
	return slices.MinFunc(workers, func(first, second *Worker) int {
		return cmp.Or(
			cmp.Compare(countRuns(first)*second.Slots, countRuns(second)*first.Slots),
			cmp.Compare(first.Streaks[job.Info.Name].Since, second.Streaks[job.Info.Name].Since),
			cmp.Compare(first.Name, second.Name))
	})
}

func (l Load) admitsRun(limit int, background bool) bool {
	reserved := (limit + foregroundReserveDivisor - 1) / foregroundReserveDivisor
	return l.Total < limit && (!background || l.Background < max(limit-reserved, 1))
}
