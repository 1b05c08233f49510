package bench

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/bench/load"
)

// timedCommand runs for 1 to 3 s, and logs the times of its start and its end in Unix nanoseconds.
var timedCommand = []string{"sh", "-ec", `start=$(date +%s%N); sleep "$((1000 + REALMLOG_PARAM_INDEX * 7919 % 2000))e-3"; exec date "+$start %s%N"`}

var (
	rollupJob  = api.Job{Name: "bench-rollup", Partition: "bench-rollup/{index}", Command: timedCommand}
	summaryJob = api.Job{Name: "bench-summary", Partition: "bench-summary/{index}", Command: timedCommand, Inputs: []string{"bench-rollup/{index}"}}
)

// measureBurst creates Size wants at once. The second half depends on the first.
func (s *buildSite) measureBurst() error {
	if err := cmp.Or(s.applyJob(rollupJob), s.applyJob(summaryJob)); err != nil {
		return err
	}
	var wantIDs []string
	var group errgroup.Group
	group.SetLimit(maxConcurrentProbes)
	for _, job := range []api.Job{rollupJob, summaryJob} {
		for index := range s.options.Size / 2 {
			request := s.newWantRequest(job, index)
			wantIDs = append(wantIDs, request.ID)
			group.Go(func() error { return s.createWant(s.ctx, request) })
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	s.consumedCount += s.options.Size / 2
	var runIDs []string
	for _, wantID := range wantIDs {
		runID, err := s.waitForBuild(wantID)
		if err != nil {
			return err
		}
		runIDs = append(runIDs, runID)
	}
	return s.recordSlotLatencies(runIDs)
}

// recordSlotLatencies pairs, on each worker, the nth end of a process with the nth start after its free slots were filled.
func (s *buildSite) recordSlotLatencies(runIDs []string) error {
	startsByWorker, endsByWorker := make(map[string][]int64), make(map[string][]int64)
	for _, runID := range runIDs {
		run, runErr := s.client.GetRun(s.ctx, api.GetRequest{ID: runID})
		logs, logsErr := s.client.GetRunLogs(s.ctx, api.RunLogsRequest{ID: runID})
		if err := cmp.Or(runErr, logsErr); err != nil {
			return err
		}
		var start, end int64
		if _, err := fmt.Sscan(string(logs.Data), &start, &end); err != nil {
			return fmt.Errorf("run %s logged %q, expected two times: %w", runID, logs.Data, err)
		}
		startsByWorker[run.Worker] = append(startsByWorker[run.Worker], start)
		endsByWorker[run.Worker] = append(endsByWorker[run.Worker], end)
	}
	var latencies load.Recorder
	for worker, starts := range startsByWorker {
		ends := endsByWorker[worker]
		slices.Sort(starts)
		slices.Sort(ends)
		for index, start := range starts[min(s.options.FreeSlots, len(starts)):] {
			if start < ends[index] {
				return fmt.Errorf("worker %s ran more than %d processes at once; --runs must be a multiple of --workers", worker, s.options.FreeSlots)
			}
			latencies.Record(time.Duration(start-ends[index]), true)
		}
	}
	s.scenario.SlotToStart = latencies.Summarize()
	return nil
}
