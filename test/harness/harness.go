// Package harness runs fleets of real realmlog processes for tests.
//
//	func TestSiteWorksWhileCutOff(t *testing.T) {
//		t.Parallel()
//		local := harness.Start(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 3, HQNodes: 3}})
//		local.Cut("site-01")
//		local.WaitForLeader("site-01").Kill()
//		... append through local.NewClient("site-01") ...
//		local.Heal("site-01")
//		local.WaitForMirror("hq", "site-01")
//	}
//
// Methods of Fleet that return no error fail the test instead, so they belong on
// the test's goroutine. Other goroutines use the embedded fleet.Fleet, its nodes and its links.
//
// With REALMLOG_TEST_KEEP=1, the directory of a failed test's fleet is kept.
package harness

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/fleet/linkproxy"
)

// Timeout bounds the start of a fleet and each wait. It allows for the race detector on a loaded host.
var Timeout = 2 * time.Minute

// clientRetryTimeout is the RetryTimeout of NewClient and NewNodeClient. 0 selects the client's default.
var clientRetryTimeout time.Duration

// ExtendTimeouts triples Timeout, and lets the clients of NewClient and NewNodeClient retry for a minute, so that
// they outlast stalls of the host. It is for the TestMain of a package that checks no response times.
func ExtendTimeouts() { Timeout, clientRetryTimeout = 3*Timeout, time.Minute }

// raceEnvironment removes the second that a race-enabled process waits before it exits, and
// keeps it from remapping its shadow memory for each large allocation, like GORACE in the Makefile.
const raceEnvironment = "GORACE=atexit_sleep_ms=0 clear_shadow_mmap_threshold=67108864"

// invalidEndpointEnvironment makes an s3:// URL an error, instead of a request to AWS, unless the test names its own server.
const invalidEndpointEnvironment = "AWS_ENDPOINT_URL_S3=none"

type (
	// Options describes the fleet. Start fills in Executable and Directory if they are empty.
	Options = fleet.Options
	// Shape is the size of the fleet. It has no defaults: Shape{HQNodes: 3} is one realm, hq.
	Shape = fleet.Shape
)

// Fleet is a running fleet that ends with its test.
type Fleet struct {
	*fleet.Fleet
	t testing.TB
}

// Start returns a fleet whose nodes are ready and whose links are connected. At
// the end of the test it kills the processes and checks their logs with CheckLogs.
func Start(t testing.TB, options Options) *Fleet {
	t.Helper()
	if options.Executable == "" {
		options.Executable = BuildBinary(t)
	}
	AcquireFleetSlot(t)
	if options.Directory == "" {
		options.Directory = CreateFleetDirectory(t)
	}
	options.Environment = append([]string{raceEnvironment, invalidEndpointEnvironment}, options.Environment...)
	inner, err := fleet.New(options)
	require.NoError(t, err)
	local := &Fleet{Fleet: inner, t: t}
	// The first call schedules the removal of all temporary directories of the test. That must follow
	// the end of the processes, because it fails if one of them creates a file meanwhile.
	t.TempDir()
	t.Cleanup(func() {
		inner.Close(0)
		CheckLogs(t, inner.Directory())
		if t.Failed() {
			local.reportLogExcerpts()
		}
	})
	runWithTimeout(t, inner.Start)
	return local
}

// CreateFleetDirectory returns a temporary directory that honors REALMLOG_TEST_KEEP.
func CreateFleetDirectory(t testing.TB) string {
	t.Helper()
	directory, err := os.MkdirTemp("", "realmlog-test-")
	require.NoError(t, err)
	t.Cleanup(func() {
		if t.Failed() && os.Getenv("REALMLOG_TEST_KEEP") != "" {
			t.Logf("kept the fleet directory %s", directory)
		} else if err := os.RemoveAll(directory); err != nil {
			t.Log(err)
		}
	})
	return directory
}

// ReservePorts returns the first of count consecutive loopback ports that no other test or fleet gets until the test ends.
func ReservePorts(t testing.TB, count int) int {
	t.Helper()
	first, release, err := fleet.ReservePorts(count)
	require.NoError(t, err)
	t.Cleanup(release)
	return first
}

func runWithTimeout(t testing.TB, operation func(ctx context.Context) error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), Timeout)
	defer cancel()
	require.NoError(t, operation(ctx))
}

func requireFound[T any](t testing.TB, find func(name string) (T, error), name string) T {
	t.Helper()
	value, err := find(name)
	require.NoError(t, err)
	return value
}

// Realm returns the realm with the given name.
func (f *Fleet) Realm(name string) *fleet.Realm { return requireFound(f.t, f.FindRealm, name) }

// Node returns the node with the given name, such as site-01-2.
func (f *Fleet) Node(name string) *fleet.Node { return requireFound(f.t, f.FindNode, name) }

// Process returns the node or worker with the given name, such as site-01-worker-1.
func (f *Fleet) Process(name string) *fleet.Process { return requireFound(f.t, f.FindProcess, name) }

// Link returns a site's uplink, a direct link FROM:TO or, with Options.ProxyPeers, a worker's link to its realm.
func (f *Fleet) Link(name string) *linkproxy.Link { return requireFound(f.t, f.FindLink, name) }
