// Package bench implements the benchmarks of `realmlog bench`. Each one verifies
// every answer and returns an error instead of a result if one is wrong.
package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth/login"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/fleet"
)

// Bounds of the options.
const (
	maxDuration   = api.Duration(1000 * time.Hour)
	minDuration   = api.Duration(time.Millisecond)
	maxRate       = 10_000_000
	maxEventCount = 100_000_000_000
)

// startTimeout bounds the wait for a fleet or realm to become ready.
const startTimeout = 5 * time.Minute

// Host has the settings for the nodes that a benchmark starts on this machine.
type Host struct {
	// Nodes is the count of nodes per realm.
	Nodes int `json:"nodes"`
	// NodeCores is their GOMAXPROCS; 0 derives it from the size of the fleet.
	NodeCores int `json:"node_cores,omitempty"`
	// SyncDelay is added to each of their fsyncs.
	SyncDelay api.Duration `json:"sync_delay,omitempty"`
	// CommitInterval is their commit_interval.
	CommitInterval api.Duration `json:"commit_interval,omitempty"`
	// TLS enables TLS and authentication, with a new certificate authority unless CertificateDirectory is set.
	TLS bool `json:"tls,omitempty"`
	// CertificateDirectory is a prepared directory of which every machine of the benchmark has a copy.
	CertificateDirectory fleet.CertificateDirectory `json:"-"`
	// Login authenticates at a running realm, unless TLS is set.
	Login login.Settings `json:"-"`
	// Executable is the realmlog binary that they run.
	Executable string `json:"-"`
	// Directory is where the fleet's own directory is created; empty selects the temporary directory.
	Directory string `json:"-"`
	// KeepsData keeps the fleet's directory after the benchmark.
	KeepsData bool `json:"-"`
	// ReportProgress receives one line per step.
	ReportProgress func(format string, arguments ...any) `json:"-"`
}

// run is one execution of a benchmark. Its first failure cancels ctx, and
// execute returns that failure instead of the errors that the cancellation causes.
type run struct {
	Host
	ctx         context.Context
	abort       context.CancelCauseFunc
	credentials login.Credentials
	// archiveRequestCount is that of all nodes that the run has started.
	archiveRequestCount atomic.Int64

	mutex    sync.Mutex
	cleanups []func()
}

// execute validates the options, calls measure with a new run, and then
// releases everything that the run holds.
func execute[Result any](ctx context.Context, host Host, validate func() error, measure func(*run) (Result, error)) (result Result, err error) {
	err = errors.Join(validate(), checkRange("node-cores", host.NodeCores, 0, 1024), checkRange("sync-delay", host.SyncDelay, 0, api.Duration(time.Minute)))
	if err != nil {
		return result, err
	}
	r := &run{Host: host}
	r.ctx, r.abort = context.WithCancelCause(ctx)
	if err = r.loadCredentials(); err == nil {
		result, err = measure(r)
	}
	err = cmp.Or(context.Cause(r.ctx), err)
	r.abort(nil)
	for _, cleanup := range slices.Backward(r.cleanups) {
		cleanup()
	}
	return result, err
}

func (r *run) loadCredentials() (err error) {
	switch {
	case !r.TLS && r.CertificateDirectory != "":
		return errors.New("--cert-dir must be combined with --tls")
	case r.TLS && r.CertificateDirectory == "":
		directory, err := os.MkdirTemp("", "realmlog-certs-")
		if err != nil {
			return err
		}
		r.addCleanup(func() { _ = os.RemoveAll(directory) })
		r.CertificateDirectory = fleet.CertificateDirectory(directory)
		if err := r.CertificateDirectory.Prepare(); err != nil {
			return err
		}
	}
	r.credentials, err = login.Load(cmp.Or(r.CertificateDirectory.AdminLogin(), r.Login))
	return err
}

func (r *run) addCleanup(cleanup func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.cleanups = append(r.cleanups, cleanup)
}

// sleep returns early if the run fails.
func (r *run) sleep(duration api.Duration) { _ = notify.Sleep(r.ctx, time.Duration(duration)) }

func (r *run) sleepUntil(deadline time.Time) { r.sleep(api.Duration(time.Until(deadline))) }

// startTask runs task until stop is called, which waits for it. An error of task before that fails the run.
func (r *run) startTask(task func(ctx context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(r.ctx)
	var done sync.WaitGroup
	done.Go(func() {
		if err := task(ctx); err != nil && ctx.Err() == nil {
			r.abort(err)
		}
	})
	return func() {
		cancel()
		done.Wait()
	}
}

// startPeriodicTask calls task every interval until stop is called.
func (r *run) startPeriodicTask(interval time.Duration, task func(ctx context.Context)) (stop func()) {
	return r.startTask(func(ctx context.Context) error {
		for notify.Sleep(ctx, interval) == nil {
			task(ctx)
		}
		return nil
	})
}

// startFleet starts a fleet that ends with the run.
func (r *run) startFleet(options fleet.Options) (local *fleet.Fleet, err error) {
	options.CommitInterval = time.Duration(r.CommitInterval)
	options.Nodes, options.NodeCores, options.Executable = r.Nodes, r.NodeCores, r.Executable
	options.CertificateDirectory = r.CertificateDirectory
	if options.Directory, err = r.createFleetDirectory(); err != nil {
		return nil, err
	}
	if local, err = fleet.New(options); err != nil {
		return nil, err
	}
	r.addCleanup(func() { local.Close(0) })
	r.ReportProgress("starting %d nodes in %s", len(local.Nodes()), local.Directory())
	r.watchForCrashes(local.CheckCrashes)
	ctx, cancel := context.WithTimeout(r.ctx, startTimeout)
	defer cancel()
	return local, local.Start(ctx)
}

// watchForCrashes fails the run once checkCrashes returns an error.
func (r *run) watchForCrashes(checkCrashes func() error) {
	r.addCleanup(r.startPeriodicTask(time.Second, func(context.Context) {
		if err := checkCrashes(); err != nil {
			r.abort(err)
		}
	}))
}

func (r *run) createFleetDirectory() (string, error) {
	parent, err := filepath.Abs(cmp.Or(r.Directory, os.TempDir()))
	if err != nil {
		return "", err
	}
	if err := os.MkdirAll(parent, 0o700); err != nil {
		return "", err
	}
	directory, err := os.MkdirTemp(parent, "realmlog-bench-")
	if err == nil && !r.KeepsData {
		r.addCleanup(func() { _ = os.RemoveAll(directory) })
	}
	return directory, err
}

// checkRange returns an error that names flagName unless value is within the inclusive bounds.
func checkRange[T cmp.Ordered](flagName string, value, minimum, maximum T) error {
	if value >= minimum && value <= maximum {
		return nil
	}
	return fmt.Errorf("--%s %v must be between %v and %v", flagName, value, minimum, maximum)
}

// checkRate is checkRange for appends per second, of which 0 means none.
func checkRate(flagName string, rate float64) error {
	if rate == 0 {
		return nil
	}
	return checkRange(flagName, rate, 1, maxRate)
}

// checkChoices returns an error that names flagName unless all values are among choices.
func checkChoices(flagName string, choices []string, values ...string) error {
	for _, value := range values {
		if !slices.Contains(choices, value) {
			return fmt.Errorf("--%s %q must be one of %s", flagName, value, strings.Join(choices, ", "))
		}
	}
	return nil
}

type number interface {
	~int | ~int64 | ~uint64 | ~float64
}

// divide returns the quotient with three decimals, or 0 if denominator is 0.
func divide[N, D number](numerator N, denominator D) float64 {
	if denominator == 0 {
		return 0
	}
	return math.Round(1000*float64(numerator)/float64(denominator)) / 1000
}

func convertToSeconds(duration time.Duration) float64 { return divide(duration, time.Second) }
