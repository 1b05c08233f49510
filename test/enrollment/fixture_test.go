// Package enrollment_test enrolls sites with `realmlog site invite` and `realmlog join`, on real processes.
package enrollment_test

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/auth/login"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/enrollment"
	"github.com/kolvana/realmlog/test/harness"
)

const site = "site-41"

type fixture struct {
	*harness.Fleet
	t            *testing.T
	headquarters *client.Client
	// realm is the site that the methods invite, list and append to.
	realm string
}

// startHeadquarters returns a fleet that has intermediate CAs, and no site.
func startHeadquarters(t *testing.T, shape harness.Shape) fixture {
	t.Parallel()
	shape.Nodes = 1
	options := harness.Options{Shape: shape, TLS: true, Enrollment: &enrollment.Settings{CheckInterval: time.Second}}
	f := fixture{Fleet: harness.Start(t, options), t: t, realm: site}
	f.headquarters = f.NewClient("hq")
	f.delegate("hq")
	return f
}

// runUntilSuccess repeats a command, whose first attempt may meet an election.
func (f fixture) runUntilSuccess(realm string, arguments ...string) (output string) {
	f.t.Helper()
	harness.WaitUntil(f.t, func(context.Context) error {
		result := f.RunCommand(realm, arguments...)
		if output = strings.TrimSpace(result.Stdout); result.ExitCode != 0 {
			return fmt.Errorf("%v: %s", arguments, result.Stderr)
		}
		return nil
	})
	return output
}

func (f fixture) delegate(realm string) {
	f.runUntilSuccess(realm, "cert", "delegate", "--dir", string(f.Certificates()))
}

// restoreBackup empties hq-1 first.
func (f fixture) restoreBackup(path, ignoredCopies string) {
	f.Wipe("hq-1")
	f.Restart("hq-1")
	harness.WaitUntil(f.t, func(context.Context) error {
		// An earlier attempt may have succeeded without an answer.
		if result := f.RunCommand("hq", "restore", path, "--yes", "--ignore-copies", ignoredCopies); result.ExitCode != 0 && !strings.Contains(result.Stderr, "already founded") {
			return fmt.Errorf("restore: %s", result.Stderr)
		}
		return nil
	})
	f.delegate("hq")
}

func (f fixture) runCert(arguments ...string) {
	f.t.Helper()
	result := harness.RunCommand(f.t, append([]string{"cert", "--dir", string(f.Certificates())}, arguments...)...)
	require.Zero(f.t, result.ExitCode, result.Stderr)
}

func (f fixture) invite(flags ...string) (token string) {
	return f.runUntilSuccess("hq", append([]string{"site", "invite", f.realm}, flags...)...)
}

// machine is a directory, into which the test copies nothing, and the process that runs in it.
type machine struct {
	*harness.BackgroundCommand
	directory string
	// firstPort is 0 for a worker.
	firstPort int
	// host defaults to 127.0.0.1.
	host string
}

func (f fixture) startNode(token string, firstPort int) *machine {
	return f.startMachine(&machine{firstPort: firstPort}, "--token", token,
		"--grpc-port", strconv.Itoa(firstPort), "--peer-port", strconv.Itoa(firstPort+1), "--http-port", strconv.Itoa(firstPort+2))
}

func (f fixture) startNewNode(token string) *machine {
	return f.startNode(token, harness.ReservePorts(f.t, 3))
}

func (f fixture) startWorker(token string) *machine {
	return f.startMachine(&machine{}, "--token", token, "--worker", "--", "--slots", "2")
}

func (f fixture) startMachine(started *machine, flags ...string) *machine {
	if started.directory == "" {
		started.directory = harness.CreateFleetDirectory(f.t)
	}
	process := harness.StartCommand(f.t, append([]string{"join", "--dir", started.directory}, flags...)...)
	f.t.Cleanup(func() {
		if log := process.ReadOutput().Stderr; f.t.Failed() {
			f.t.Logf("end of the log in %s:\n%s", started.directory, log[max(0, len(log)-2000):])
		}
	})
	started.BackgroundCommand = process
	return started
}

func (m *machine) kill() {
	m.SendSignal(syscall.SIGKILL)
	m.WaitForExit()
}

func (m *machine) formatEndpoint() string {
	return cmp.Or(m.host, "127.0.0.1") + ":" + strconv.Itoa(m.firstPort)
}

// connect returns a client with the certificate of the first node, which is an admin's.
func (f fixture) connect(nodes ...*machine) *client.Client {
	return f.connectWith(client.Config{}, nodes...)
}

func (f fixture) connectWith(config client.Config, nodes ...*machine) *client.Client {
	locateFile := func(name string) string { return filepath.Join(nodes[0].directory, name) }
	credentials, err := login.Load(login.Settings{CA: locateFile("ca.crt"), Identity: login.Identity{Certificate: locateFile("machine.crt")}})
	require.NoError(f.t, err)
	for _, node := range nodes {
		config.Endpoints = append(config.Endpoints, node.formatEndpoint())
	}
	connection, err := credentials.NewClient(config)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = connection.Close() })
	return connection
}

// waitForMachines waits until headquarters lists count machines that have joined, and that all satisfy conditions.
func (f fixture) waitForMachines(count int, conditions ...func(api.Machine) bool) (machines []api.Machine) {
	f.t.Helper()
	conditions = append(conditions, func(listed api.Machine) bool { return listed.Joined })
	harness.WaitUntil(f.t, func(ctx context.Context) error {
		list, err := f.headquarters.ListMachines(ctx, api.MachineListRequest{Realm: f.realm})
		machines = list.Machines
		for _, condition := range conditions {
			if len(machines) != count || slices.ContainsFunc(machines, func(listed api.Machine) bool { return !condition(listed) }) {
				return fmt.Errorf("expected %d machines in their final state: %+v, %w", count, machines, err)
			}
		}
		return nil
	})
	return machines
}

// waitForVoters waits until the members of the site are exactly the nodes.
func (f fixture) waitForVoters(nodes ...*machine) {
	f.t.Helper()
	store := f.connect(nodes...)
	harness.WaitUntil(f.t, func(ctx context.Context) error {
		status, err := store.Status(ctx)
		for _, node := range nodes {
			isServing := func(member api.Member) bool {
				return member.GRPCAddress == node.formatEndpoint() && !member.Learner && member.Serving
			}
			if len(status.Members) != len(nodes) || !slices.ContainsFunc(status.Members, isServing) {
				return fmt.Errorf("members %+v, %w", status.Members, err)
			}
		}
		return nil
	})
}

// load appends numbered events to one stream, each until it is acknowledged.
type load struct {
	stream string
	mutex  sync.Mutex
	ids    []string
	stop   func()
}

func (f fixture) startLoad(store api.Store) *load {
	ctx, cancel := context.WithCancel(f.t.Context())
	var writer sync.WaitGroup
	running := &load{stream: f.realm + "/readings/" + api.NewID(), stop: func() { cancel(); writer.Wait() }}
	f.t.Cleanup(running.stop)
	writer.Go(func() {
		for id := api.NewID(); notify.Sleep(ctx, 10*time.Millisecond) == nil; {
			events := []api.NewEvent{{ID: id, Type: "Reading", Data: []byte("{}")}}
			_, err := store.Append(ctx, api.StreamAppend{Stream: running.stream, ExpectedVersion: api.AnyVersion, Events: events})
			if err == nil {
				running.mutex.Lock()
				running.ids, id = append(running.ids, id), api.NewID()
				running.mutex.Unlock()
			}
			assert.NotContains(f.t, []api.Code{api.CodePermissionDenied, api.CodeInvalidArgument}, api.CodeOf(err), err)
		}
	})
	return running
}

func (l *load) listAcknowledged() []string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.ids)
}

// waitForReplay waits until the site has acknowledged a further event, and headquarters has all events up to it, once and in order.
func (f fixture) waitForReplay(running *load) {
	f.t.Helper()
	countBefore := len(running.listAcknowledged())
	var expected, replayed []string
	harness.WaitUntil(f.t, func(ctx context.Context) error {
		if len(expected) <= countBefore {
			expected = running.listAcknowledged()
			return fmt.Errorf("the site has acknowledged %d events", len(expected))
		}
		for len(replayed) < len(expected) {
			page, err := f.headquarters.ReadStream(ctx, api.ReadStreamRequest{Stream: running.stream, From: new(api.Version(len(replayed)))})
			if len(page.Events) == 0 {
				return fmt.Errorf("headquarters has %d of %d events: %w", len(replayed), len(expected), err)
			}
			for _, event := range page.Events {
				replayed = append(replayed, strings.Clone(event.ID))
			}
		}
		return nil
	})
	require.Equal(f.t, expected, replayed[:len(expected)])
}
