package enrollment_test

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/auth/certs"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/join"
	"github.com/kolvana/realmlog/internal/node"
	"github.com/kolvana/realmlog/test/harness"
)

func (f fixture) waitForOutput(realm, expected string, arguments ...string) {
	f.t.Helper()
	harness.WaitUntil(f.t, func(context.Context) error {
		if result := f.RunCommand(realm, arguments...); !strings.Contains(result.Stdout+result.Stderr, expected) {
			return fmt.Errorf("%v lacks %q: %s%s", arguments, expected, result.Stdout, result.Stderr)
		}
		return nil
	})
}

func (m *machine) waitForState(t *testing.T, expected string) {
	t.Helper()
	harness.WaitUntil(t, func(context.Context) error {
		if content, err := os.ReadFile(filepath.Join(m.directory, "machine.json")); !strings.Contains(string(content), expected) {
			return fmt.Errorf("machine.json lacks %q: %w", expected, err)
		}
		return nil
	})
}

// reconfigureHeadquarters restarts hq-1 with change applied to its file.
func (f fixture) reconfigureHeadquarters(change func(*node.Config)) {
	f.Kill("hq-1")
	path := f.Node("hq-1").ConfigPath
	config, err := node.LoadConfig(path)
	require.NoError(f.t, err)
	change(&config)
	content, err := yaml.Marshal(config)
	require.NoError(f.t, err)
	require.NoError(f.t, os.WriteFile(path, content, 0o600))
	f.Restart("hq-1")
}

func (f fixture) requireRefusedAppend(member *machine, message string) {
	f.t.Helper()
	store := f.connectWith(client.Config{DisableDiscovery: true, RetryTimeout: -1}, member)
	harness.WaitUntil(f.t, func(ctx context.Context) error {
		_, err := store.Append(ctx, api.StreamAppend{Stream: site + "/early", ExpectedVersion: api.AnyVersion, Events: []api.NewEvent{{ID: api.NewID(), Type: "Reading"}}})
		require.Error(f.t, err)
		if !strings.Contains(err.Error(), message) {
			return err
		}
		return nil
	})
}

func TestNewSiteOutlivesItsFirstNodeAndAcceptsAppendsOnlyWithAMajority(t *testing.T) {
	f := startHeadquarters(t, harness.Shape{HQNodes: 1})
	token, ports := f.invite("--nodes", "5"), harness.ReservePorts(t, 3)
	key, err := certs.GenerateKey()
	require.NoError(t, err)
	neverStarted, err := join.Open(t.TempDir(), key)
	require.NoError(t, err)
	require.NoError(t, neverStarted.Enroll(t.Context(), token, join.Options{Role: api.MachineNode, GRPCPort: uint16(ports), PeerPort: uint16(ports + 1), HTTPPort: uint16(ports + 2)}))
	nodes := []*machine{f.startNewNode(token), f.startNewNode(f.invite("--replace", site+"-node-1"))}
	f.waitForMachines(2)
	for _, member := range nodes {
		f.requireRefusedAppend(member, "accepts appends once 4 have joined, but has 2")
	}
	f.waitForOutput("hq", "was invited with 5 nodes", "status")

	f.runUntilSuccess("hq", "site", "cancel", site)
	f.waitForReplay(f.startLoad(f.connect(nodes...)))
}

func TestRunningNodeFollowsHeadquartersAndSurvivesItsMistakes(t *testing.T) {
	f := startHeadquarters(t, harness.Shape{HQNodes: 1})
	member := f.startNewNode(f.invite("--nodes", "1"))
	f.waitForMachines(1)
	running := f.startLoad(f.connect(member))
	used, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer used.Close()
	movedAddress := "127.0.0.1:" + strconv.Itoa(harness.ReservePorts(t, 1))

	// Nothing listens at the new address yet, and no site can bind the port.
	f.reconfigureHeadquarters(func(config *node.Config) {
		config.Enrollment.Addresses, config.Enrollment.Site = []string{movedAddress}, map[string]any{"listen": map[string]any{"mqtt": used.Addr().String()}}
	})
	member.waitForState(t, used.Addr().String())
	member.kill()
	f.startMachine(member)
	f.waitForReplay(running)
	f.waitForOutput("hq", "runs with the previous enrollment.site", "status")

	finalAddress := "127.0.0.1:" + strconv.Itoa(harness.ReservePorts(t, 1))
	f.reconfigureHeadquarters(func(config *node.Config) {
		config.Enrollment.Addresses, config.Enrollment.Site = []string{finalAddress}, nil
	})
	member.waitForState(t, finalAddress)
	f.reconfigureHeadquarters(func(config *node.Config) { config.Listen.Link = finalAddress })
	f.waitForReplay(running)

	// A restore leaves the node without its intermediate.
	f.reconfigureHeadquarters(func(config *node.Config) {
		require.NoError(t, os.RemoveAll(filepath.Join(config.DataDirectory, "issuer")))
	})
	f.waitForOutput("hq", "PROBLEM of hq-1: renews no enrolled machine", "status")
}

func TestSiteMovesToOtherAddressesAndReplacesItsFirstNodeAndAWorker(t *testing.T) {
	f := startHeadquarters(t, harness.Shape{HQNodes: 1})
	f.reconfigureHeadquarters(func(config *node.Config) {
		config.Enrollment.Site = map[string]any{"builds": map[string]any{"heartbeat_interval": "1s", "lease_timeout": "10s"}}
	})
	f.applyJob()
	nodes := []*machine{f.startNewNode(f.invite("--nodes", "1"))}
	f.waitForMachines(1)
	token := f.invite("--nodes", "2", "--workers", "1")
	lostWorker := f.startWorker(token)
	f.waitForOutput("hq", site+"-worker-1", "worker", "list", "--realm", site)
	lostWorker.kill()
	f.startWorker(f.invite("--replace", site+"-worker-1"))
	f.waitForMachines(2, func(listed api.Machine) bool { return listed.Name != site+"-worker-1" })
	nodes = append(nodes, f.startNewNode(token), f.startNewNode(token))
	f.waitForMachines(4)

	// The revoked node keeps running, and is the only one that the worker had at its start.
	f.runUntilSuccess("hq", "cert", "revoke", site+"/"+site+"-node-1", "--yes", "--dir", t.TempDir())
	revoked := nodes[0]
	nodes[0] = f.startNewNode(f.invite("--replace", site+"-node-1"))
	machines := f.waitForMachines(4, func(listed api.Machine) bool { return !listed.Revoked })
	revoked.kill()
	f.buildPartition("replaced")
	f.waitForOutput("hq", site+"-worker-1", "worker", "list", "--realm", site, "--state", "stopped")

	moveNodes := func(host string, moved ...*machine) {
		for _, member := range moved {
			member.kill()
		}
		for _, member := range moved {
			hasPort := func(listed api.Machine) bool {
				return strings.HasSuffix(listed.Address, ":"+strconv.Itoa(member.firstPort))
			}
			member.host = host
			f.startMachine(member, "--host", host, "--token", f.invite("--replace", machines[slices.IndexFunc(machines, hasPort)].Name))
		}
		f.waitForVoters(nodes...)
	}
	moveNodes("127.0.0.2", nodes[0])
	moveNodes("127.0.0.3", nodes...)
	f.waitForReplay(f.startLoad(f.connect(nodes...)))
	f.buildPartition("moved")
}

func TestPlannedSwitchNeedsTheOtherCertificateAndKeepsInvitations(t *testing.T) {
	f := startHeadquarters(t, harness.Shape{HQNodes: 1, HasStandby: true})
	f.delegate(fleet.Standby)
	token, name := f.invite("--nodes", "1"), f.ListNodeNames(fleet.Standby)[0]
	f.runCert("node", name, "--realm", fleet.HQ, "--host", "127.0.0.1", "--validity", "1s")
	f.waitForOutput(fleet.Standby, `cannot serve realm "hq" after a promotion`, "status")
	f.waitForOutput(fleet.Standby, "install a valid certificate", "promote", "--planned", "--dry-run")

	f.runCert("node", name, "--realm", fleet.HQ, "--host", "127.0.0.1")
	f.runUntilSuccess(fleet.Standby, "promote", "--planned", "--yes")
	f.headquarters = f.NewClient(fleet.Standby)
	f.startNewNode(token)
	f.waitForMachines(1)
}

func TestLaterNodeAwaitsTheInvitedNodesAlthoughHeadquartersHasLostTheirCount(t *testing.T) {
	f := startHeadquarters(t, harness.Shape{HQNodes: 1})
	backup := filepath.Join(t.TempDir(), "hq.backup")
	f.runUntilSuccess("hq", "backup", backup)
	f.startNewNode(f.invite("--nodes", "5"))
	f.waitForMachines(1)
	f.restoreBackup(backup, "*")
	f.waitForMachines(1)
	second := f.startNewNode(f.invite("--nodes", "4"))
	f.waitForMachines(2)
	f.requireRefusedAppend(second, "accepts appends once 4 have joined, but has 2")

	f.runUntilSuccess("hq", "site", "cancel", site)
	f.waitForReplay(f.startLoad(f.connect(second)))
}

func TestReplacedNodeDoesNotCountTowardTheFirstAppend(t *testing.T) {
	f := startHeadquarters(t, harness.Shape{HQNodes: 1})
	token := f.invite("--nodes", "5")
	var nodes []*machine
	for index := range 3 {
		nodes = append(nodes, f.startNewNode(token))
		f.waitForMachines(index + 1)
	}
	// Each attempt makes the node count the voters.
	running := f.startLoad(f.connectWith(client.Config{DisableDiscovery: true, RetryTimeout: -1}, nodes[0]))
	nodes[2].kill()
	nodes[2] = f.startNewNode(f.invite("--replace", site+"-node-3"))
	f.waitForMachines(3, func(listed api.Machine) bool { return listed.Name != site+"-node-3" })
	for _, member := range nodes {
		f.requireRefusedAppend(member, "accepts appends once 4 have joined, but has 3")
	}
	require.Empty(t, running.listAcknowledged())
}
