package cli

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/kolvana/realmlog/internal/bench"
)

func newBenchPromotionCommand() *cobra.Command {
	var options bench.PromotionOptions
	options.EventCount, options.StreamCount = 100_000, 1000
	command := newBenchmarkCommand("promotion", "Measure the promotion of a standby under live load", &options.Host,
		func(ctx context.Context, endpoints []string) (bench.PromotionResult, error) {
			if len(endpoints) > 0 {
				return bench.PromotionResult{}, errors.New("this benchmark starts its own fleet; remove --endpoint")
			}
			return bench.MeasurePromotion(ctx, options)
		})
	flags := command.Flags()
	addBenchHostFlags(flags, &options.Host)
	addWorkloadFlags(flags, &options.Workload, &options.History)
	flags.StringVar(&options.Cause, "cause", bench.CauseKill, "kill headquarters, partition it from the standby only, or planned")
	flags.IntVar(&options.SiteCount, "sites", 40, "count of sites")
	flags.IntVar(&options.EmulatedSiteCount, "emulated-sites", 0, "further sites that this process emulates")
	flags.IntVar(&options.HQNodes, "hq-nodes", 5, "nodes of each data centre")
	flags.Float64Var(&options.Rate, "rate", 750, "live appends per second at each site")
	flags.Float64Var(&options.LinkMbitPerSecond, "link-mbit-s", 50, "rate of each uplink; 0 is no cap")
	addDurationFlag(flags, &options.RTT, "rtt", 50*time.Millisecond, "round trip of each uplink")
	addDurationFlag(flags, &options.StandbyRTT, "standby-rtt", 20*time.Millisecond, "round trip between the data centres")
	addDurationFlag(flags, &options.Baseline, "baseline", 10*time.Second, "time under live load in which the standby's lag is sampled")
	addDurationFlag(flags, &options.Outage, "outage", 0, "time before the promotion without a link between the data centres")
	return command
}
