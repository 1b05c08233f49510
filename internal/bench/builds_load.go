package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/bench/load"
)

// maxConcurrentProbes bounds the wants in flight. The time that a want waits for this bound is part of its latency.
const maxConcurrentProbes = 1000

var (
	noopJob = api.Job{Name: "bench-noop", Partition: "bench-noop/{index}", Command: []string{"true"}}
	// probeJob logs the time at which its process runs, in Unix nanoseconds.
	probeJob = api.Job{Name: "bench-probe", Partition: "bench-probe/{index}", Command: []string{"date", "+%s%N"}}
)

func (s *buildSite) applyJobs() error {
	_, err := s.client.ApplyJobs(s.ctx, api.ApplyJobsRequest{Jobs: []api.Job{noopJob, probeJob}})
	return err
}

func (s *buildSite) formatBackfillID() string { return s.newWantRequest(noopJob, "backfill").ID }

// executeNoopRuns builds NoopRunCount partitions through one backfill.
func (s *buildSite) executeNoopRuns() error {
	s.builtCount += s.options.NoopRunCount
	return s.runBackfill(s.formatBackfillID(), noopJob, s.options.NoopRunCount)
}

// runBackfill waits until the first runCount partitions of job are built.
func (s *buildSite) runBackfill(id string, job api.Job, runCount int) error {
	partitions := s.newWantRequest(job, fmt.Sprintf("{1..%d}", runCount)).Partition
	if _, err := s.client.CreateBackfill(s.ctx, api.CreateBackfillRequest{ID: id, Partition: partitions}); err != nil {
		return err
	}
	defer s.startPeriodicTask(progressInterval, func(ctx context.Context) {
		if backfill, err := s.client.GetBackfill(ctx, api.GetRequest{ID: id}); err == nil {
			s.ReportProgress("%s: backfill %s has built %d of %d partitions", s.name, id, backfill.SatisfiedCount, runCount)
		}
	})()
	backfill, err := s.client.GetBackfill(s.ctx, api.GetRequest{ID: id, Wait: true})
	if err == nil && backfill.SatisfiedCount != runCount {
		return fmt.Errorf("backfill %s/%s ended as %s with %d of %d partitions built", s.name, id, backfill.State, backfill.SatisfiedCount, runCount)
	}
	return err
}

// startProbe is one want of probeJob.
type startProbe struct {
	wantID      string
	scheduledAt time.Time
}

// runSteadyState sends probes and appends, and flaps the uplink, from start to end or for as long as the scenario takes.
func (s *buildSite) runSteadyState(start, end time.Time) error {
	if s.options.Flap {
		firstCutDelay := time.Duration(s.random.Int64N(int64(min(flapDownTime+flapUpTime, end.Sub(start)/2))))
		defer s.startTask(func(ctx context.Context) error {
			_ = notify.Sleep(ctx, firstCutDelay)
			return flapLink(ctx, s.local.Uplink(), func() { s.uplinkCutCount++ })
		})()
	}
	stopAppends := s.startAppends()
	var err error
	if execute := buildScenarios[s.options.Scenario].execute; execute != nil {
		stopProbes := s.startTask(func(ctx context.Context) error {
			return s.sendProbes(ctx, start, start.Add(time.Duration(maxDuration)))
		})
		err = execute(s)
		s.scenario.Seconds = convertToSeconds(time.Since(start))
		stopProbes()
	} else if err = s.sendProbes(s.ctx, start, end); err == nil {
		s.sleepUntil(end)
	}
	return cmp.Or(err, stopAppends())
}

// sendProbes sends probes with exponentially distributed intervals from start to end. It starts none after ctx is done.
func (s *buildSite) sendProbes(ctx context.Context, start, end time.Time) error {
	group, groupContext := errgroup.WithContext(s.ctx)
	group.SetLimit(maxConcurrentProbes)
	for seconds := 0.0; s.options.WantRate > 0 && seconds < end.Sub(start).Seconds() && groupContext.Err() == nil; seconds += s.random.ExpFloat64() / s.options.WantRate {
		request := s.newWantRequest(probeJob, len(s.probes))
		probe := startProbe{wantID: request.ID, scheduledAt: start.Add(time.Duration(seconds * float64(time.Second)))}
		if notify.Sleep(ctx, time.Until(probe.scheduledAt)) != nil {
			break
		}
		s.probes = append(s.probes, probe)
		group.Go(func() error { return s.createWant(groupContext, request) })
	}
	return group.Wait()
}

// isPartitionOf reports whether one of the benchmark's jobs builds the partition name.
func isPartitionOf(job api.Job, name string) bool { return strings.Contains(name, "/"+job.Name+"/") }

// waitForBuild returns the ID of the run that satisfied a want.
func (s *buildSite) waitForBuild(wantID string) (runID string, err error) {
	ctx, cancel := context.WithTimeout(s.ctx, startTimeout)
	defer cancel()
	want, err := s.client.GetWant(ctx, api.GetRequest{ID: wantID, Wait: true})
	if err == nil && want.State != api.WantSatisfied {
		err = errors.New(string(want.State) + ": " + want.Message)
	}
	if err != nil {
		return "", fmt.Errorf("want %s/%s was not satisfied: %w", s.name, wantID, err)
	}
	s.builtCount++
	return want.RunID, nil
}

// recordStartLatencies reads each probe's start time from its log, after the steady state so as not to disturb it.
func (s *buildSite) recordStartLatencies(latencies *load.Recorder) error {
	for _, probe := range s.probes {
		runID, err := s.waitForBuild(probe.wantID)
		if err != nil {
			return err
		}
		logs, err := s.client.GetRunLogs(s.ctx, api.RunLogsRequest{ID: runID})
		if err != nil {
			return err
		}
		nanoseconds, err := strconv.ParseInt(strings.TrimSpace(string(logs.Data)), 10, 64)
		if err != nil || nanoseconds < probe.scheduledAt.UnixNano() {
			return fmt.Errorf("run %s logged %q, expected Unix nanoseconds after %d", runID, logs.Data, probe.scheduledAt.UnixNano())
		}
		latencies.Record(time.Unix(0, nanoseconds).Sub(probe.scheduledAt), true)
	}
	return nil
}

func (s *buildSite) cancelLiveRuns(ctx context.Context) error {
	return s.forEachLiveWant(s.options.RunCount, func(request api.CreateWantRequest) error {
		_, err := s.client.CancelWant(ctx, api.CancelRequest{ID: request.ID})
		return err
	})
}

// cancelRemainingWork frees the slots of a running realm, also after a failure or an interrupt.
func (s *buildSite) cancelRemainingWork() {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(s.ctx), connectTimeout)
	defer cancel()
	_, backfillError := s.client.CancelBackfill(ctx, api.CancelRequest{ID: s.formatBackfillID()})
	for _, err := range []error{backfillError, s.cancelLiveRuns(ctx)} {
		if err != nil && api.CodeOf(err) != api.CodeNotFound {
			s.ReportProgress("wants may remain; see `realmlog want list --state active`: %v", err)
		}
	}
}
