// Command peers compares realmlog with NATS JetStream and etcd on this machine.
// `make bench-peers` builds and runs it; benchmarks/README.md describes the method.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/pflag"
)

const trialTimeout = 15 * time.Minute

func main() {
	log.SetFlags(0)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runBenchmark(ctx, os.Args[1:])
	stop()
	if err != nil && !errors.Is(err, pflag.ErrHelp) {
		log.Fatalf("bench-peers: %v", err)
	}
}

// runBenchmark continues after a failed trial, so that the table shows the others, but then prints no JSON result.
func runBenchmark(ctx context.Context, arguments []string) error {
	options, err := parseOptions(arguments)
	if err != nil {
		return err
	}
	trials, err := planTrials(options)
	if err != nil {
		return err
	}
	var results report
	var failures []error
	for round := range options.repeatCount {
		for _, next := range trials {
			next.workload.Seed += uint64(round)
			start := time.Now()
			values, err := runTrial(ctx, next)
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			if err != nil {
				log.Printf("%s failed: %v", next, err)
				failures = append(failures, fmt.Errorf("%s: %w", next, err))
				continue
			}
			log.Printf("round %d, %s (%.0f s): %s", round+1, next, time.Since(start).Seconds(), values)
			results.addSample(next.system, next.formatSettings(), values)
		}
		// No system always runs after the same other one.
		slices.Reverse(trials)
	}
	if err := errors.Join(results.writeTable(os.Stdout, options.rows), errors.Join(failures...)); err != nil {
		return err
	}
	return results.writeAdvantages(os.Stdout, options.rows)
}

// runTrial measures in a new directory, which it removes afterwards.
func runTrial(ctx context.Context, t trial) (values sample, err error) {
	if t.directory, err = os.MkdirTemp(t.directory, "realmlog-peers-"); err != nil {
		return nil, err
	}
	defer os.RemoveAll(t.directory)
	ctx, cancel := context.WithTimeout(ctx, trialTimeout)
	defer cancel()
	ctx, t.abort = context.WithCancelCause(ctx)
	defer t.abort(nil)
	measure := t.experiment.measurePeer
	if t.system == systemRealmlog {
		measure = t.experiment.measureRealmlog
	}
	values, err = measure(ctx, t)
	return values, errors.Join(context.Cause(ctx), err)
}
