package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/kolvana/realmlog/internal/bench"
	"github.com/kolvana/realmlog/internal/event/eventjson"
)

// catchupFlags are shared by `bench catchup` and its subcommands, so that every machine can be given the same flags.
type catchupFlags struct {
	options                 bench.CatchupOptions
	layout                  bench.HQLayout
	seriesPath, detailsPath string
}

func newBenchCatchupCommand() *cobra.Command {
	var c catchupFlags
	command := newBenchmarkCommand("catchup", "Measure how long headquarters needs for the backlogs of reconnecting sites", &c.options.Host,
		func(ctx context.Context, endpoints []string) (bench.CatchupResult, error) {
			if err := c.checkOutputFiles(); err != nil {
				return bench.CatchupResult{}, err
			}
			return c.summarize(bench.MeasureCatchup(ctx, c.resolveOptions(endpoints)))
		})
	flags := command.PersistentFlags()
	addBenchHostFlags(flags, &c.options.Host)
	addCatchupScenarioFlags(flags, &c.options.Scenario)
	flags.IntVar(&c.options.HQNodeCores, "hq-node-cores", 0, "GOMAXPROCS of a node of headquarters (default: by fleet size)")
	flags.StringSliceVar(&c.layout.Hosts, "hq-hosts", nil, "machines that run hq-node, in order")
	flags.IntVar(&c.layout.BasePort, "hq-base-port", 7500, "first port of --hq-hosts; each node takes four")
	flags.StringSliceVar(&c.options.HQLinkAddresses, "hq-links", nil, "link addresses of the headquarters at --endpoint, instead of --hq-hosts")
	flags.TimeVar(&c.options.HealAt, "heal-at", time.Time{}, []string{time.RFC3339}, "RFC 3339 time of the heal (default: once all sites have their backlogs)")
	flags.StringVar(&c.options.ProfileDirectory, "profile-dir", "", "`directory` for profiles of the nodes of headquarters; with hq-node, it opens their debug routes to every user")
	command.Flags().IntVar(&c.options.HQNodes, "hq-nodes", 5, "nodes of headquarters")
	c.addOutputFlags(command.Flags())
	command.AddCommand(c.newSiteCommand(), c.newEmulatorCommand(), c.newHQLoadCommand(), c.newConsumersCommand(), c.newHQNodeCommand(), c.newMergeCommand())
	return command
}

func addCatchupScenarioFlags(flags *pflag.FlagSet, scenario *bench.CatchupScenario) {
	scenario.EventCount = 500_000
	addWorkloadFlags(flags, &scenario.Workload, &scenario.History)
	flags.IntVar(&scenario.SiteCount, "sites", 4, "count of sites with real nodes")
	flags.IntVar(&scenario.EmulatedSiteCount, "emulated-sites", 0, "count of further sites, which run inside the benchmark")
	flags.IntVar(&scenario.EmulatorCount, "emulators", 1, "count of emulator commands that divide --emulated-sites")
	flags.IntVar(&scenario.LargeSiteCount, "large-sites", 0, "how many of --emulated-sites are large")
	flags.Float64Var(&scenario.LargeFactor, "large-factor", 100, "factor of --events, --rate and --streams at a large site")
	flags.Float64Var(&scenario.LargeLinkMbitPerSecond, "large-link-mbit-s", 50, "--link-mbit-s of a large site; 0 is uncapped")
	addDurationFlag(flags, &scenario.LargeRTT, "large-rtt", 50*time.Millisecond, "--rtt of a large site")
	flags.StringSliceVar(&scenario.HQExports, "hq-exports", nil, "stream `PREFIXES` of headquarters that sites receive; {realm} is the site (default: hq/)")
	flags.IntVar(&scenario.PriorityBytes, "priority-bytes", 100_000, "payload of the priority events that end the backlog of each real site; 0 is none")
	flags.StringVar(&scenario.ArchiveURL, "archive", "", "`URL` of a new archive of headquarters")
	flags.BoolVar(&scenario.OmitsSiteReads, "no-site-reads", false, "omit the backlog series and the freshness of real sites, whose reads load headquarters")
	flags.Float64Var(&scenario.WantRate, "want-rate", 0, "wants per second for a trivial job at headquarters, until the backlogs are indexed")
	addDurationFlag(flags, &scenario.Idle, "idle", 0, "measured time before the cut, with all sites connected and no events")
	flags.Float64Var(&scenario.Rate, "rate", 750, "mean live appends per second at a site")
	flags.Float64Var(&scenario.HQRate, "hq-rate", 200, "live appends per second at headquarters, which every site mirrors")
	flags.Float64Var(&scenario.ForwardedRate, "forwarded-rate", 5, "appends per second that a site forwards to headquarters while it catches up")
	flags.Float64Var(&scenario.SiteSkew, "site-skew", 0.5, "rate and streams run from 1+`S` times the mean at the first site to 1-S at the last")
	flags.Float64Var(&scenario.BacklogSkew, "backlog-skew", 0, "the same for the backlog")
	flags.Float64Var(&scenario.LinkMbitPerSecond, "link-mbit-s", 0, "rate of each uplink in each direction (default: uncapped)")
	addDurationFlag(flags, &scenario.RTT, "rtt", 0, "round trip of each uplink")
	addDurationFlag(flags, &scenario.Jitter, "jitter", 0, "largest random addition to a round trip")
	flags.IntVar(&scenario.ConsumerCount, "consumers", 0, "consumers that follow the merged order of headquarters, beside its live load")
	flags.StringVar((*string)(&scenario.ShardBy), "shard-by", "", "make the --consumers one group, divided by origin or stream")
	flags.IntVar(&scenario.HQStorageNodes, "hq-storage-nodes", 0, "storage nodes of headquarters: in addition to --hq-nodes, or the last of --hq-hosts")
	flags.IntVar(&scenario.RunCount, "runs", 0, "live runs per site")
	flags.IntVar(&scenario.WorkerCount, "workers", 20, "workers per site that execute --runs")
	addDurationFlag(flags, &scenario.Warmup, "warmup", 3*time.Second, "time under live load before the baseline")
	addDurationFlag(flags, &scenario.Baseline, "baseline", 10*time.Second, "measured time under live load before the heal")
	addDurationFlag(flags, &scenario.SteadyState, "steady-state", 5*time.Second, "measured time under live load after the catch-up")
	flags.StringSliceVar(&scenario.Faults, "faults", nil, "faults during the catch-up: hq-leader, hq-follower, hq-slow, hq-slow-disk, flap, site-leaders")
	addDurationFlag(flags, &scenario.FaultDelay, "fault-delay", 3*time.Second, "time from the heal to the faults")
}

func (c *catchupFlags) addOutputFlags(flags *pflag.FlagSet) {
	flags.StringVar(&c.seriesPath, "series-file", "", "CSV file for the backlog and live p99 of each second")
	flags.StringVar(&c.detailsPath, "details-file", "", "JSON file for the measurements of each site")
}

func (c *catchupFlags) resolveOptions(endpoints []string) bench.CatchupOptions {
	if c.options.Scenario.EmulatedSiteCount > 0 {
		// Each move of a link makes its site warn of a handshake with every other node.
		slog.SetLogLoggerLevel(slog.LevelError)
	}
	options := c.options
	options.HQEndpoints = append(endpoints, c.layout.ListEndpoints()...)
	options.HQLinkAddresses = append(options.HQLinkAddresses, c.layout.ListLinkAddresses()...)
	return options
}

// checkOutputFiles finds an unwritable path before the measurement instead of after it.
func (c *catchupFlags) checkOutputFiles() error {
	for _, path := range []string{c.seriesPath, c.detailsPath} {
		if path == "" {
			continue
		}
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o644)
		if err != nil {
			return err
		}
		_ = file.Close()
	}
	return nil
}

// summarize writes the output files for a part that covers all roles, unless err is set.
func (c *catchupFlags) summarize(whole bench.CatchupPart, err error) (bench.CatchupResult, error) {
	if err != nil {
		return bench.CatchupResult{}, err
	}
	var series, details bytes.Buffer
	if c.seriesPath != "" {
		err = errors.Join(whole.WriteSeries(&series), os.WriteFile(c.seriesPath, series.Bytes(), 0o644))
	}
	if c.detailsPath != "" {
		err = errors.Join(err, json.NewEncoder(&details).Encode(whole), os.WriteFile(c.detailsPath, details.Bytes(), 0o644))
	}
	result := whole.Summarize()
	return result, errors.Join(err, whole.VerifyConsumers(result.Digests))
}

func (c *catchupFlags) newSiteCommand() *cobra.Command {
	command := newBenchmarkCommand("site", "Run one site's nodes, workers, uplink and load against a headquarters elsewhere", &c.options.Host,
		func(ctx context.Context, endpoints []string) (bench.CatchupPart, error) {
			return bench.MeasureCatchupSite(ctx, c.resolveOptions(endpoints))
		})
	command.Flags().IntVar(&c.options.SiteNumber, "site-number", 0, "this machine's site, from 1 to --sites")
	return command
}

func (c *catchupFlags) newEmulatorCommand() *cobra.Command {
	command := newBenchmarkCommand("emulator", "Run one share of --emulated-sites against a headquarters elsewhere", &c.options.Host,
		func(ctx context.Context, endpoints []string) (bench.CatchupPart, error) {
			return bench.MeasureCatchupEmulator(ctx, c.resolveOptions(endpoints))
		})
	command.Flags().IntVar(&c.options.EmulatorNumber, "emulator-number", 0, "this machine's share, from 1 to --emulators")
	return command
}

func (c *catchupFlags) newHQLoadCommand() *cobra.Command {
	return newBenchmarkCommand("hq-load", "Run the live load of a headquarters elsewhere", &c.options.Host,
		func(ctx context.Context, endpoints []string) (bench.CatchupPart, error) {
			return bench.MeasureCatchupHQ(ctx, c.resolveOptions(endpoints))
		})
}

func (c *catchupFlags) newConsumersCommand() *cobra.Command {
	command := newBenchmarkCommand("consumers", "Run the --consumers of a headquarters elsewhere", &c.options.Host,
		func(ctx context.Context, endpoints []string) (bench.CatchupPart, error) {
			return bench.MeasureCatchupConsumers(ctx, c.resolveOptions(endpoints))
		})
	command.Flags().IntVar(&c.options.LocalConsumerCount, "local-consumers", 0, "how many of the --consumers run on this machine (default: all)")
	return command
}

func (c *catchupFlags) newHQNodeCommand() *cobra.Command {
	var options bench.HQNodeOptions
	command := newBenchmarkCommand("hq-node", "Run one node of a new headquarters until interrupted", &c.options.Host,
		func(ctx context.Context, _ []string) (bench.HQNodeResult, error) {
			options.CatchupOptions, options.Layout = c.options, c.layout
			return bench.ServeHQNode(ctx, options)
		})
	command.Flags().IntVar(&options.NodeNumber, "node-number", 0, "this machine's entry of --hq-hosts, from 1")
	command.Flags().BoolVar(&options.Insecure, "insecure", false, "listen on all interfaces without TLS")
	return command
}

func (c *catchupFlags) newMergeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "merge FILE...",
		Short: "Combine the outputs of all roles into one result",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			result, err := c.summarize(mergeCatchupFiles(paths))
			if err != nil {
				return err
			}
			return printJSON(command, result)
		},
	}
	c.addOutputFlags(command.Flags())
	return command
}

func mergeCatchupFiles(paths []string) (bench.CatchupPart, error) {
	parts := make([]bench.CatchupPart, len(paths))
	for index, path := range paths {
		data, err := os.ReadFile(path)
		if err != nil {
			return bench.CatchupPart{}, err
		}
		if err := json.Unmarshal(eventjson.TrimByteOrderMark(data), &parts[index]); err != nil {
			return bench.CatchupPart{}, fmt.Errorf("%s must hold the standard output of one successful role of `bench catchup`: %w", path, err)
		}
	}
	return bench.MergeCatchupParts(parts)
}
