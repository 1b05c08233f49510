package simulation

import (
	"cmp"
	"flag"
	"fmt"
	"log/slog"
	"runtime/debug"
	"testing"
)

var (
	// FirstSeed is the value of the flag -simulation.seed.
	FirstSeed = flag.Uint64("simulation.seed", 1, "first seed")
	seedCount = flag.Uint64("simulation.count", 0, "count of seeds; 0 selects the default of each test")
	isTracing = flag.Bool("simulation.trace", false, "print the log of every simulated node")
)

// RunSeeds calls run in a parallel subtest for each seed that the flags select.
func RunSeeds(t *testing.T, defaultCount uint64, run func(t *testing.T, seed uint64)) {
	for seed := *FirstSeed; seed < *FirstSeed+cmp.Or(*seedCount, defaultCount); seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			defer func() {
				if value := recover(); value != nil {
					t.Errorf("seed %d: panic: %v\n%s", seed, value, debug.Stack())
				}
			}()
			run(t, seed)
		})
	}
}

// NewLogger returns a logger with the virtual time, which is silent without the flag -simulation.trace.
func NewLogger(t *testing.T, scheduler *Scheduler) *slog.Logger {
	if !*isTracing {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			return slog.Duration(slog.TimeKey, scheduler.Now())
		}
		return attribute
	}}))
}

// ReportViolation fails t at its end if scheduler has recorded a violation.
func ReportViolation(t *testing.T, scheduler *Scheduler, seed uint64) {
	t.Cleanup(func() {
		if err := scheduler.Err(); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
		// The parent test keeps t, and t this function, which would keep the whole run in memory.
		scheduler = nil
	})
}

// IsTracing returns the value of the flag -simulation.trace.
func IsTracing() bool { return *isTracing }
