// Command realmlog-check sends a recorded load to running realms while something
// else injects faults, and checks the history against docs/guarantees.md.
//
//	realmlog-check -endpoints host1:7401,host2:7401,host3:7401 -duration 5m -history DIRECTORY
//	realmlog-check -history DIRECTORY    # checks a recorded history again
//	realmlog-check -history DIRECTORY -complete    # first repeats final replays that were interrupted
//
// The events that it appends are permanent, so use it on test realms only. It
// prints the report as JSON, and exits with status 1 after a violation or an error.
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/kolvana/realmlog/internal/auth/login"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/test/checker"
	"github.com/kolvana/realmlog/test/checker/traffic"
)

type options struct {
	traffic.Config
	endpoints               string
	duration, settleTimeout time.Duration
	completesHistory        bool
	limits                  checker.Limits
}

func main() {
	o := options{Config: traffic.Config{Workload: traffic.DefaultWorkload, Admin: login.ReadEnvironment()}, limits: checker.DefaultLimits}
	o.RegisterFlags(flag.CommandLine)
	flag.StringVar(&o.endpoints, "endpoints", "", "comma-separated HTTP HOST:PORT of every node of one or more realms; empty checks -history only")
	flag.StringVar(&o.Directory, "history", "", "directory of the history (required)")
	flag.DurationVar(&o.duration, "duration", time.Minute, "duration of the load; SIGINT or SIGTERM ends it early")
	flag.DurationVar(&o.settleTimeout, "settle-timeout", 5*time.Minute, "time for all nodes to be ready and current, before and after the load")
	flag.DurationVar(&o.limits.MaxUnavailability, "max-unavailability", o.limits.MaxUnavailability, "longest time without an acknowledgement; include the longest loss of a majority")
	flag.DurationVar(&o.limits.MaxClockError, "max-clock-error", o.limits.MaxClockError, "largest distance of a commit time from this machine's clock")
	flag.BoolVar(&o.HasRetention, "retention", false, "the nodes delete archived events")
	flag.BoolVar(&o.completesHistory, "complete", false, "record the final replays that -history lacks, from its running nodes, before the check")
	o.ReportProgress = func(step string) { slog.Info(step) }
	flag.Parse()
	if err := runCheck(o); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runCheck(o options) (err error) {
	var report *checker.Report
	switch {
	case flag.NArg() > 0:
		return fmt.Errorf("unexpected argument %q; see -help", flag.Arg(0))
	case o.Directory == "":
		return errors.New("-history is required; see -help")
	case o.completesHistory:
		if err = traffic.CompleteSavedHistory(context.Background(), o.Config, o.settleTimeout); err == nil {
			report, err = checker.Check(o.Directory, o.limits)
		}
	case o.endpoints == "":
		report, err = checker.Check(o.Directory, o.limits)
	default:
		report, err = recordAndCheck(o)
	}
	if err != nil {
		return err
	}
	return errors.Join(json.NewEncoder(os.Stdout).Encode(report), report.Err())
}

func recordAndCheck(o options) (*checker.Report, error) {
	o.HTTPAddresses, o.Seed = strings.Split(o.endpoints, ","), cmp.Or(o.Seed, rand.Uint64())
	starting, cancel := context.WithTimeout(context.Background(), o.settleTimeout)
	defer cancel()
	session, err := traffic.Start(starting, o.Config)
	if err != nil {
		return nil, err
	}
	loading, restoreSignals := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	slog.Info("the load has started", "seed", o.Seed, "duration", o.duration)
	_ = notify.Sleep(loading, o.duration)
	restoreSignals()
	return session.Finish(context.Background(), o.settleTimeout, o.limits)
}
