package traffic

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/test/checker"
)

// jobScript runs for up to 2.9 s. The last digit of the partition selects the duration and the outcome.
// On the recorder's machine, a second process of the job writes checker.ProcessSamplesFileName until it is killed.
const jobScript = `if [ -d "${PROCESS_SAMPLES%/*}" ]; then
	while read -r uptime _ < /proc/uptime && echo "$REALMLOG_PARTITION $REALMLOG_RUN_ID $uptime" >> "$PROCESS_SAMPLES"; do sleep 0.1; done &
fi
digit=$((REALMLOG_PARAM_NUMBER % 10))
sleep "$((digit / 4)).$digit"
echo "$REALMLOG_RUN_ID" > "$REALMLOG_OUTPUT"
case "$digit/$REALMLOG_ATTEMPT" in 1/1 | 5/1 | 2/*) exit 1; esac`

func (s *Session) hasBuilds() bool { return s.workload.BuildRequestsPerSecond > 0 }

func (s *Session) applyJobs(ctx context.Context, local *realm) error {
	samplesPath, err := filepath.Abs(filepath.Join(s.history.Directory, checker.ProcessSamplesFileName))
	if err != nil {
		return err
	}
	defineJob := func(name string, inputs ...string) api.Job {
		return api.Job{
			Name: s.manifest.Scope + "-" + name, Partition: s.manifest.Scope + "/" + name + "/{number}", Inputs: inputs,
			Command: []string{"sh", "-c", jobScript}, MaxAttempts: 2, RetryBackoff: api.Duration(100 * time.Millisecond),
			Env: map[string]string{"PROCESS_SAMPLES": samplesPath},
		}
	}
	rollup := defineJob("rollup")
	jobs := []api.Job{rollup, defineJob("forecast", rollup.Partition)}
	if s.hasChains() {
		jobs = append(jobs, s.listPipelineJobs(local)...)
	}
	if local.Name == fleet.HQ {
		// No want names this job. Its input permits a site with a filtered mirror to want the partitions of headquarters.
		declaration := defineJob("declaration", "@"+fleet.HQ+"/"+s.manifest.Scope+"/{rollup,forecast,source,summary}/{minute}")
		declaration.Partition, declaration.Realms = declaration.Partition+"/{minute}", []string{"site-*"}
		jobs = append(jobs, declaration)
	}
	return fleet.Poll(ctx, func() error {
		_, err := local.client.ApplyJobs(ctx, api.ApplyJobsRequest{Jobs: jobs})
		return err
	})
}

// sendBuildRequest creates or cancels a want, cancels a run, or taints a partition.
// Only the creation of a want is recorded: the run promises are checked on the logs.
func (s *Session) sendBuildRequest(ctx context.Context, random *rand.Rand, local *realm) {
	ctx, cancel := withRandomTimeout(ctx, random)
	defer cancel()
	owner := local.chooseOrigin(random)
	if !slices.Contains(owner.origins, local) {
		owner = local
	}
	partition, recentWantID := s.choosePartition(random, owner), s.chooseRecentWantID(random, local)
	switch random.IntN(10) {
	case 0:
		_, _ = local.client.CancelWant(ctx, api.CancelRequest{ID: recentWantID})
	case 1:
		if want, err := local.client.GetWant(ctx, api.GetRequest{ID: recentWantID}); err == nil && want.RunID != "" {
			_, _ = local.client.CancelRun(ctx, api.CancelRequest{ID: want.RunID})
		}
	case 2:
		_, _ = local.client.CreateTaint(ctx, api.CreateTaintRequest{Partition: partition})
	default:
		operation := s.beginOperation(local, retryingClientName)
		operation.WantID = s.formatWantID(local.wantCount.Add(1))
		_, err := local.client.CreateWant(ctx, api.CreateWantRequest{ID: operation.WantID, Partition: partition})
		s.endOperation(ctx, operation, local.Name, err)
	}
}

// choosePartition returns a partition whose number follows the clock, so that requests from all realms collide.
func (s *Session) choosePartition(random *rand.Rand, owner *realm) string {
	number := int(s.Elapsed().Seconds()*s.workload.BuildRequestsPerSecond/4) + random.IntN(3)
	return fmt.Sprintf("%s/%s/%s/%s", owner.Name, s.manifest.Scope, ChooseItem(random, "rollup", "forecast"), formatPartitionNumber(number))
}

// formatPartitionNumber returns a compact minute with the last digit of number. The declared input of a site grants only times.
func formatPartitionNumber(number int) string {
	return time.Date(2027, time.January, 1, 0, number, 0, 0, time.UTC).Format("200601021504")
}

func (s *Session) chooseRecentWantID(random *rand.Rand, origin *realm) string {
	return s.formatWantID(origin.wantCount.Load() - random.Int64N(3))
}

func (s *Session) formatWantID(number int64) string { return fmt.Sprint(s.manifest.Scope, "-", number) }

// waitForBuilds waits until local has no pending taint, active want or live run of this session.
func (s *Session) waitForBuilds(ctx context.Context, local *realm) error {
	return fleet.Poll(ctx, func() error {
		request := api.BuildListRequest{State: string(api.TaintPending), Limit: api.MaxBuildListLimit}
		taints, taintsError := local.client.ListTaints(ctx, request)
		request.State = api.StateActive
		wants, wantsError := local.client.ListWants(ctx, request)
		runs, runsError := local.client.ListRuns(ctx, request)
		return errors.Join(taintsError, wantsError, runsError,
			checkNoneInScope(s.manifest.Scope, taints.Taints, func(taint api.Taint) string { return taint.Partition }),
			checkNoneInScope(s.manifest.Scope, wants.Wants, func(want api.Want) string { return want.Partition }),
			checkNoneInScope(s.manifest.Scope, runs.Runs, func(run api.Run) string { return run.Partition }))
	})
}

func checkNoneInScope[Item any](scope string, items []Item, readPartition func(Item) string) error {
	for _, item := range items {
		if strings.Contains(readPartition(item), "/"+scope+"/") {
			return fmt.Errorf("%T has not ended: %+v", item, item)
		}
	}
	return nil
}
