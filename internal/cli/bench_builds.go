package cli

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kolvana/realmlog/internal/bench"
)

// buildsFleetFlags describe the fleet that `realmlog bench builds` starts.
var buildsFleetFlags = []string{"sites", "nodes", "hq-nodes", "workers", "free-slots", "work-dir", "heartbeat-interval", "lease-timeout"}

func newBenchBuildsCommand() (command *cobra.Command) {
	var options bench.BuildsOptions
	command = newBenchmarkCommand("builds", "Measure leases, start latency, run throughput and scheduler takeover with real jobs", &options.Host,
		func(ctx context.Context, endpoints []string) (bench.BuildsResult, error) {
			for _, name := range buildsFleetFlags {
				if len(endpoints) > 0 && command.Flags().Changed(name) {
					return bench.BuildsResult{}, fmt.Errorf("--%s applies only to a fleet that the benchmark starts; remove it or --endpoint", name)
				}
			}
			options.Endpoints = endpoints
			return bench.MeasureBuilds(ctx, options)
		})
	flags := command.Flags()
	addBenchHostFlags(flags, &options.Host)
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the times of wants and uplink cuts")
	flags.IntVar(&options.Sites, "sites", 1, "count of sites")
	flags.IntVar(&options.HQNodes, "hq-nodes", 5, "nodes of headquarters; 0 starts none")
	flags.IntVar(&options.WorkerCount, "workers", 20, "worker processes per site")
	flags.IntVar(&options.RunCount, "runs", 200, "runs per site that stay live throughout")
	flags.IntVar(&options.FreeSlots, "free-slots", 10, "slots per worker beyond its share of --runs")
	addDurationFlag(flags, &options.HeartbeatInterval, "heartbeat-interval", 5*time.Second, "interval of run heartbeats")
	addDurationFlag(flags, &options.LeaseTimeout, "lease-timeout", 30*time.Second, "time without a heartbeat after which a run fails")
	flags.StringVar(&options.WorkDirectory, "work-dir", "", "`directory` for the files of runs, such as /dev/shm (default: beside the nodes' data)")
	flags.IntVar(&options.NoopRunCount, "noop-runs", 0, "no-op runs per site that finish before the steady state")
	addDurationFlag(flags, &options.Duration, "duration", time.Minute, "duration of the steady state")
	flags.Float64Var(&options.WantRate, "want-rate", 1, "wants per second and site whose start latency is measured")
	flags.BoolVar(&options.Flap, "flap", false, "cut every uplink for 2 s of every 12 s of the steady state")
	flags.IntVar(&options.TakeoverCount, "takeovers", 0, "how often each site's leader is killed after the steady state")
	flags.Float64Var(&options.AppendRate, "append-rate", 0, "application appends per second and site during the steady state")
	flags.StringVar(&options.Scenario, "scenario", "", "load that the steady state consists of: "+strings.Join(bench.ListBuildScenarios(), ", "))
	flags.IntVar(&options.Size, "size", 0, "partitions, wants or subscribers of the scenario (default: by scenario)")
	flags.IntVar(&options.InputCount, "inputs", 720, "inputs of the scenario shared-inputs")
	return command
}
