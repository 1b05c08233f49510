package cli

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/kolvana/realmlog/internal/bench"
)

func newBenchOverloadCommand() *cobra.Command {
	var options bench.OverloadOptions
	// A stream has one conditional append at a time, so a backlog needs many.
	options.ClientCount, options.StreamCount = 300, 1_000_000
	command := newTargetBenchmarkCommand("overload", "Measure the useful work while clients time out and retry", &options, &options.Target, bench.MeasureOverload)
	flags := command.Flags()
	flags.IntVar(&options.Concurrency, "concurrency", 12_000, "appends in flight while the capacity is measured")
	addDurationFlag(flags, &options.Baseline, "baseline", 10*time.Second, "time in which the capacity is measured")
	flags.Float64Var(&options.Load, "load", 3, "rate of new appends, as a multiple of the capacity")
	addDurationFlag(flags, &options.Duration, "duration", time.Minute, "measured time under that load")
	addDurationFlag(flags, &options.Stall, "stall", 0, "time before the measurement in which every fsync takes 600 ms")
	addDurationFlag(flags, &options.CallTimeout, "call-timeout", 500*time.Millisecond, "timeout of each call")
	addDurationFlag(flags, &options.Backoff, "backoff", 20*time.Millisecond, "delay after a failed call")
	flags.IntVar(&options.RunCount, "runs", 200, "running jobs whose leases must survive")
	return command
}
