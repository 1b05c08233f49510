package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/bench"
	"github.com/kolvana/realmlog/internal/bench/load"
	"github.com/kolvana/realmlog/internal/fleet"
)

// benchMinHeapBytes is allocated but never touched. It makes the garbage
// collector of the load generator, whose live heap is small, run rarely.
const benchMinHeapBytes = 256 << 20

func newBenchCommand() *cobra.Command {
	command := newGroupCommand("bench", "Run a benchmark that verifies every answer and prints one JSON object",
		newBenchAppendCommand(),
		newBenchOverloadCommand(),
		newBenchReplayCommand(),
		newBenchCatchupCommand(),
		newBenchSizeCommand(),
		newBenchFailoverCommand(),
		newBenchPromotionCommand(),
		newBenchRestartCommand(),
		newBenchBuildsCommand(),
		newBenchPrepareTLSCommand(),
	)
	command.PersistentFlags().Duration("timeout", 2*time.Hour, "time after which the benchmark fails")
	command.PersistentFlags().String("cpu-profile", "", "`file` for a CPU profile of the load generator")
	return command
}

// newBenchmarkCommand returns a command that completes host, calls measure and prints its result.
func newBenchmarkCommand[Result any](name, summary string, host *bench.Host, measure func(ctx context.Context, endpoints []string) (Result, error)) *cobra.Command {
	run := func(command *cobra.Command, _ []string) (err error) {
		defer runtime.KeepAlive(make([]byte, benchMinHeapBytes))
		if host.Executable == "" {
			if host.Executable, err = os.Executable(); err != nil {
				return err
			}
		}
		stopProfile, err := startCPUProfile(command)
		if err != nil {
			return err
		}
		defer stopProfile()
		start := time.Now()
		host.ReportProgress = func(format string, arguments ...any) {
			fmt.Fprintf(command.ErrOrStderr(), "%6.1fs %s\n", time.Since(start).Seconds(), fmt.Sprintf(format, arguments...))
		}
		timeout, _ := command.Flags().GetDuration("timeout")
		ctx, cancel := context.WithTimeoutCause(command.Context(), timeout, fmt.Errorf("the benchmark exceeded --timeout %v", timeout))
		defer cancel()
		// Events cannot be deleted, so REALMLOG_ENDPOINT alone must not direct a benchmark at a realm in use.
		var endpoints []string
		if command.Flags().Changed("endpoint") {
			endpoints, host.Login = readEndpoints(command), readLogin(command)
		}
		if (len(endpoints) > 0 || command.Flags().Changed("hq-hosts")) && host.TLS && host.CertificateDirectory == "" {
			return errors.New("with --endpoint or --hq-hosts, --tls needs the --cert-dir of those nodes; for a deployed realm, pass --ca and credentials instead")
		}
		result, err := measure(ctx, endpoints)
		if err != nil {
			return err
		}
		return printJSON(command, result)
	}
	return &cobra.Command{Use: name, Short: summary, Args: rejectArguments, RunE: run}
}

func startCPUProfile(command *cobra.Command) (stop func(), err error) {
	path, _ := command.Flags().GetString("cpu-profile")
	if path == "" {
		return func() {}, nil
	}
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	return func() {
		pprof.StopCPUProfile()
		_ = file.Close()
	}, pprof.StartCPUProfile(file)
}

// newTargetBenchmarkCommand is newBenchmarkCommand for options that embed target.
func newTargetBenchmarkCommand[Options, Result any](name, summary string, options *Options, target *bench.Target, measure func(context.Context, Options) (Result, error)) *cobra.Command {
	command := newBenchmarkCommand(name, summary, &target.Host, func(ctx context.Context, endpoints []string) (Result, error) {
		target.Endpoints = endpoints
		return measure(ctx, *options)
	})
	flags := command.Flags()
	addBenchHostFlags(flags, &target.Host)
	addWorkloadFlags(flags, &target.Workload, &target.History)
	flags.StringVar(&target.Interface, "interface", bench.InterfaceGRPC, "grpc (the Go client), http or kurrentdb")
	flags.IntVar(&target.ClientCount, "clients", max(target.ClientCount, 1), "clients that share the load, each with its own connections")
	return command
}

func addDurationFlag(flags *pflag.FlagSet, target *api.Duration, name string, defaultValue time.Duration, usage string) {
	flags.DurationVar((*time.Duration)(target), name, defaultValue, usage)
}

func addBenchHostFlags(flags *pflag.FlagSet, host *bench.Host) {
	flags.IntVar(&host.Nodes, "nodes", 5, "nodes per site")
	flags.IntVar(&host.NodeCores, "node-cores", 0, "GOMAXPROCS of a site node (default: by fleet size)")
	addDurationFlag(flags, &host.SyncDelay, "sync-delay", 0, "delay added to each fsync of a site node")
	addDurationFlag(flags, &host.CommitInterval, "commit-interval", 0, "commit_interval of a site node")
	flags.StringVar(&host.Directory, "data-dir", "", "directory in which the nodes get a new subdirectory (default: the temporary directory)")
	flags.BoolVar(&host.TLS, "tls", false, "use TLS and authentication on every connection")
	flags.StringVar((*string)(&host.CertificateDirectory), "cert-dir", "", "`directory` from 'bench prepare-tls' for --tls (default: a new one)")
	flags.BoolVar(&host.KeepsData, "keep-data", false, "keep the nodes' data and logs")
	flags.StringVar(&host.Executable, "node-binary", "", "realmlog binary that the nodes run (default: this one)")
}

// addWorkloadFlags takes the defaults of --streams and --events from workload and history.
func addWorkloadFlags(flags *pflag.FlagSet, workload *load.Workload, history *load.History) {
	flags.Uint64Var(&workload.Seed, "seed", 1, "seed of the generated events")
	flags.IntVar(&workload.StreamCount, "streams", cmp.Or(workload.StreamCount, 50_000), "streams per realm")
	flags.Float64Var(&workload.Skew, "skew", 1.1, "Zipf exponent of the traffic over streams; 0 is uniform")
	flags.IntVar(&workload.PayloadBytes, "payload-bytes", 0, "bytes of binary data per event (default: JSON of about 250)")
	flags.BoolVar(&workload.Incompressible, "incompressible", false, "use random bytes as data")
	flags.StringVar(&workload.Payload, "payload", "", "varied (the default), or uniform: readings of one shape with random IDs")
	addCorpusFlags(flags, workload)
	flags.Int64Var(&history.EventCount, "events", history.EventCount, "events per realm that are appended before the measurement")
	flags.IntVar(&history.BatchEvents, "batch-events", 100, "events per append for --events")
}

func addCorpusFlags(flags *pflag.FlagSet, workload *load.Workload) {
	flags.Func("corpus", "`file` of JSON Lines, as from 'realmlog replay', that replaces the generated events", func(path string) (err error) {
		workload.CorpusName = filepath.Base(path)
		workload.Corpus, err = load.ReadCorpus(path)
		return err
	})
	flags.BoolVar(&workload.SpreadsCorpus, "spread", false, "spread --corpus over --streams instead of its own streams")
	flags.StringVar(&workload.IDs, "ids", "", "uuidv4 or uuidv7 (default: the IDs of --corpus or --payload uniform, else uuidv7)")
}

func newBenchSizeCommand() *cobra.Command {
	var options bench.SizeOptions
	command := newBenchmarkCommand("size", "Measure the bytes that your own events take on disk and on an uplink", &options.Host,
		func(ctx context.Context, endpoints []string) (bench.SizeResult, error) {
			if len(endpoints) > 0 {
				return bench.SizeResult{}, errors.New("bench size starts its own nodes; remove --endpoint, and pass a file from `realmlog replay` as --corpus")
			}
			return bench.MeasureSize(ctx, options)
		})
	flags := command.Flags()
	addCorpusFlags(flags, &options.Workload)
	flags.IntVar(&options.StreamCount, "streams", 50_000, "equally busy streams for --spread")
	flags.IntVar(&options.BatchEvents, "batch-events", 1, "events per append of the backlog")
	flags.Float64Var(&options.Rate, "rate", 100, "live appends per second")
	flags.BoolVar(&options.TLS, "tls", false, "use TLS and authentication on every connection")
	flags.StringVar(&options.Executable, "node-binary", "", "realmlog binary that the nodes run (default: this one)")
	addDurationFlag(flags, &options.Duration, "duration", 10*time.Second, "measured time under --rate")
	return command
}

func newBenchAppendCommand() *cobra.Command {
	var options bench.AppendOptions
	command := newTargetBenchmarkCommand("append", "Measure the throughput and latency of single-event appends", &options, &options.Target, bench.MeasureAppend)
	flags := command.Flags()
	addDurationFlag(flags, &options.Duration, "duration", 10*time.Second, "measured time")
	addDurationFlag(flags, &options.Warmup, "warmup", time.Second, "time under load before the measurement")
	flags.Float64Var(&options.Rate, "rate", 0, "appends per second in an open loop (default: a closed loop)")
	flags.IntVar(&options.Concurrency, "concurrency", 1024, "appends in flight in a closed loop")
	flags.BoolVar(&options.Unconditional, "unconditional", false, "append with expected version any")
	flags.BoolVar(&options.NoRetry, "no-retry", false, "count a refusal as a failure instead of retrying it")
	flags.IntVar(&options.SubscriberCount, "subscribers", 0, "concurrent subscriptions")
	flags.StringVar(&options.Subscription, "subscription", bench.SubscriptionRealm, "what a subscriber follows: realm, or its own stream")
	command.MarkFlagsMutuallyExclusive("rate", "concurrency")
	return command
}

func newBenchReplayCommand() *cobra.Command {
	var options bench.ReplayOptions
	options.EventCount = 2_000_000
	command := newTargetBenchmarkCommand("replay", "Measure replays by realm, merged and filtered, and stream reads", &options, &options.Target, bench.MeasureReplay)
	flags := command.Flags()
	flags.IntVar(&options.ConsumerCount, "consumers", 1, "concurrent readers, each of which reads everything")
	flags.IntVar(&options.PageEvents, "page-events", api.MaxPageEvents, "events per page of a replay")
	flags.IntVar(&options.StreamReadCount, "stream-reads", 1000, "random streams that each consumer reads")
	flags.BoolVar(&options.ReuseBuffers, "reuse-buffers", false, "let the Go client reuse the memory of each page")
	flags.Float64Var(&options.Rate, "rate", 0, "live appends per second, whose latency is measured beside the reads")
	addDurationFlag(flags, &options.Baseline, "baseline", 10*time.Second, "measured time under --rate before the reads")
	flags.StringVar(&options.StoredDigest, "stored-digest", "", "only replay what a catch-up has left at --endpoint, and expect this entry of its digests")
	flags.StringVar(&options.StreamPrefix, "stream-prefix", "", "the key of --stored-digest, which filters that replay")
	flags.StringVar(&options.Group, "group", "", "only measure one replay that the consumers share as a new group with this `name`")
	flags.IntVar(&options.GroupMemberCount, "group-members", 0, "members of --group on all machines (default: --consumers)")
	flags.StringVar((*string)(&options.ShardBy), "shard-by", "", "origin or stream, for --group")
	return command
}

func newBenchFailoverCommand() *cobra.Command {
	var options bench.FailoverOptions
	command := newTargetBenchmarkCommand("failover", "Measure the write outage after a fault of the leader", &options, &options.Target, bench.MeasureFailover)
	flags := command.Flags()
	flags.StringVar(&options.Fault, "fault", bench.FaultKill, "kill, pause, stop, disk-stall, or none to observe only")
	flags.Float64Var(&options.Rate, "rate", 750, "appends per second")
	flags.IntVar(&options.Rounds, "rounds", 5, "count of faults")
	addDurationFlag(flags, &options.Settle, "settle", 2*time.Second, "time under load before each fault and before its repair")
	return command
}

func newBenchRestartCommand() *cobra.Command {
	var options bench.RestartOptions
	options.EventCount = 2_000_000
	command := newTargetBenchmarkCommand("restart", "Measure the return of a killed node, an empty node and a whole realm", &options, &options.Target, bench.MeasureRestart)
	command.Flags().Float64Var(&options.Rate, "rate", 750, "live appends per second")
	addDurationFlag(command.Flags(), &options.Baseline, "baseline", 30*time.Second, "measured time under live load before the first restart")
	return command
}

func newBenchPrepareTLSCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "prepare-tls DIRECTORY",
		Short: "Create the --cert-dir that all machines of a benchmark with --tls need a copy of",
		Args:  requireArgument("DIRECTORY"),
		RunE: func(_ *cobra.Command, arguments []string) error {
			return fleet.CertificateDirectory(filepath.Clean(arguments[0])).Prepare()
		},
	}
}
