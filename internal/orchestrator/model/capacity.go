package model

import (
	"cmp"
	"maps"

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
}

// NewCapacity returns the capacity that the live runs leave. It is valid until the next Apply.
func (s *State) NewCapacity() *Capacity {
	return &Capacity{workers: s.Workers, loads: maps.Clone(s.loads)}
}

// CountLiveRuns returns the count of a worker's live runs.
func (s *State) CountLiveRuns(worker string) int { return s.loads[Key{KindWorker, worker}].Total }

// Reserve counts run as live.
func (c *Capacity) Reserve(run *RunScheduled) {
	for _, key := range run.ListLoadKeys() {
		c.loads[key] = c.loads[key].Add(1, run.Background)
	}
}

// SelectWorker returns the least utilized worker that can run job now, or nil and the blocker.
// It selects failedWorker only if no other is free: a broken worker fails fast, so it is always the least utilized.
func (c *Capacity) SelectWorker(job *Job, background bool, failedWorker string) (*Worker, api.BlockerKind) {
	var selected, fallback *Worker
	var selectedRunCount, poolSlots int
	var poolLoad Load
	for _, worker := range c.workers {
		if !worker.Accepts(job) || c.Excluded[worker.Name] {
			continue
		}
		load := c.loads[Key{KindWorker, worker.Name}]
		poolSlots += worker.Slots
		poolLoad.Background += load.Background
		switch {
		case load.Total >= worker.Slots:
		case worker.Name == failedWorker:
			fallback = worker
		case selected == nil || cmp.Or(cmp.Compare(load.Total*selected.Slots, selectedRunCount*worker.Slots), cmp.Compare(worker.Name, selected.Name)) < 0:
			selected, selectedRunCount = worker, load.Total
		}
	}
	selected = cmp.Or(selected, fallback)
	switch limit := job.Info.MaxConcurrency; {
	case poolSlots == 0:
		return nil, api.BlockerWorker
	case limit > 0 && !c.loads[Key{KindJob, job.Info.Name}].admitsRun(limit, background):
		return nil, api.BlockerConcurrency
	case selected == nil || !poolLoad.admitsRun(poolSlots, background):
		return nil, api.BlockerSlot
	}
	return selected, ""
}

func (l Load) admitsRun(limit int, background bool) bool {
	reserved := (limit + foregroundReserveDivisor - 1) / foregroundReserveDivisor
	return l.Total < limit && (!background || l.Background < max(limit-reserved, 1))
}
