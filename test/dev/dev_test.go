// Package dev_test tests `realmlog dev` through its flags and its control API.
package dev_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/fleet/linkproxy"
	"github.com/kolvana/realmlog/test/harness"
)

type object = map[string]any

// devProcess is a running `realmlog dev`.
type devProcess struct {
	*harness.BackgroundCommand
	t              *testing.T
	controlAddress string
	control        *fleet.ControlClient
}

func createDirectory(t *testing.T) string {
	harness.AcquireFleetSlot(t)
	directory := harness.CreateFleetDirectory(t)
	t.Cleanup(func() { harness.CheckLogs(t, directory) })
	return directory
}

func startDev(t *testing.T, directory string, flags ...string) devProcess {
	address := fmt.Sprintf("127.0.0.1:%d", harness.ReservePorts(t, 1))
	command := harness.StartCommand(t, slices.Concat([]string{"dev", "--control", address, "--data-dir", directory}, flags)...)
	return devProcess{BackgroundCommand: command, t: t, controlAddress: address, control: fleet.NewControlClient(address)}
}

func (d devProcess) waitForReady() (description fleet.Description) {
	harness.WaitUntil(d.t, func(ctx context.Context) (err error) {
		if description, err = d.control.DescribeFleet(ctx); !description.Ready {
			return errors.Join(err, fmt.Errorf("the fleet is not ready: %+v", d.ReadOutput()))
		}
		return nil
	})
	return description
}

func (d devProcess) call(method, path string, body any) {
	require.NoError(d.t, d.control.Call(d.t.Context(), method, path, body, nil))
}

func (d devProcess) fetchLink(name string) (status linkproxy.Status) {
	require.NoError(d.t, d.control.Call(d.t.Context(), http.MethodGet, "/v1/links/"+name, nil, &status))
	return status
}

func (d devProcess) runSubcommand(arguments ...string) harness.CommandResult {
	return harness.RunCommand(d.t, slices.Concat([]string{"dev", "--control", d.controlAddress}, arguments)...)
}

func (d devProcess) shutDown() {
	d.SendSignal(syscall.SIGTERM)
	result := d.WaitForExit()
	require.Zero(d.t, result.ExitCode, result.Stderr)
}

func openClient(t *testing.T, realm fleet.RealmDescription) *client.Client {
	opened, err := client.New(client.Config{Endpoints: []string{realm.Nodes[0].GRPCAddress}, DisableDiscovery: true, RetryTimeout: harness.Timeout})
	require.NoError(t, err)
	t.Cleanup(func() { _ = opened.Close() })
	return opened
}

func appendEvent(t *testing.T, realm fleet.RealmDescription, stream string) {
	_, err := openClient(t, realm).Append(t.Context(), api.StreamAppend{Stream: stream, ExpectedVersion: api.NoStream, Events: []api.NewEvent{{ID: "first", Type: "Tested"}}})
	require.NoError(t, err)
}

func waitForEvent(t *testing.T, realm fleet.RealmDescription, stream string) api.Event {
	var page api.StreamPage
	reader := openClient(t, realm)
	harness.WaitUntil(t, func(ctx context.Context) (err error) {
		page, err = reader.ReadStream(ctx, api.ReadStreamRequest{Stream: stream})
		return err
	})
	return page.Events[0]
}

func waitForStatus(t *testing.T, realm fleet.RealmDescription, condition func(api.Status) bool) {
	harness.WaitUntil(t, func(ctx context.Context) error {
		var status api.Status
		err := fleet.CallJSON(ctx, http.DefaultClient, http.MethodGet, "http://"+realm.Nodes[0].HTTPAddress+"/v1/status", nil, &status)
		if err == nil && !condition(status) {
			return fmt.Errorf("unexpected status %+v", status)
		}
		return err
	})
}

// readProcessState returns the state letter of a process, which is Z also for one that no longer exists.
func readProcessState(pid int) string {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return "Z"
	}
	stat, _ := process.Stat()
	return cmp.Or(stat.State, "Z")
}

func TestNoChildOutlivesAKilledDev(t *testing.T) {
	t.Parallel()
	dev := startDev(t, createDirectory(t), "--sites=1", "--nodes=1", "--hq-nodes=1", "--workers=1")
	var pids []int
	for _, realm := range dev.waitForReady().Realms {
		pids = append(pids, realm.Nodes[0].PID, realm.Workers[0].PID)
	}
	for _, pid := range pids {
		require.NotEqual(t, "Z", readProcessState(pid))
	}
	dev.call(http.MethodPost, "/v1/processes/hq-1/pause", nil)
	require.Equal(t, "T", readProcessState(pids[0]))

	dev.SendSignal(syscall.SIGKILL)
	for _, pid := range pids {
		require.Eventually(t, func() bool { return readProcessState(pid) == "Z" }, harness.Timeout, time.Millisecond)
	}
}

func TestFleetResumesButAWipedRealmIsNotBootstrappedAgain(t *testing.T) {
	t.Parallel()
	directory := createDirectory(t)
	dev := startDev(t, directory, "--sites=1", "--nodes=1", "--hq-nodes=1", "--workers=0")
	realms := dev.waitForReady().Realms
	hq, site := realms[0], realms[1]
	appendEvent(t, hq, "hq/kept")
	dev.shutDown()

	dev = startDev(t, directory)
	require.Len(t, dev.waitForReady().Realms, 2)
	waitForEvent(t, site, "hq/kept")
	dev.shutDown()

	require.NoError(t, os.RemoveAll(site.Nodes[0].DataDirectory))
	startDev(t, directory, "--sites=2")
	waitForStatus(t, hq, func(status api.Status) bool { return fleet.FindReadablePosition(status, "site-02") > 0 })
	waitForStatus(t, site, func(status api.Status) bool { return status.State == api.StateRecovering && status.Position == 0 })
	require.NoError(t, openClient(t, site).Init(t.Context()), "only a realm that has not been founded accepts init")
}

func TestControlAPIInjectsFaults(t *testing.T) {
	t.Parallel()
	dev := startDev(t, createDirectory(t), "--sites=1", "--nodes=3", "--hq-nodes=1", "--workers=1", "--proxy-peers")
	realms := dev.waitForReady().Realms
	hq, site := realms[0], realms[1]

	t.Log("cut and heal keep the other settings")
	dev.call(http.MethodPut, "/v1/links/site-01", object{"rtt_ms": 20})
	require.Equal(t, "link site-01 is cut\n", dev.runSubcommand("cut", "site-01").Stdout)
	waitForStatus(t, site, func(status api.Status) bool { return !fleet.FindLinkStatus(status, "hq").Connected })
	appendEvent(t, site, "site-01/while-cut")
	cutLink := dev.fetchLink("site-01")
	require.Zero(t, dev.runSubcommand("heal", "hq").ExitCode)
	waitForEvent(t, hq, "site-01/while-cut")
	require.EqualValues(t, 20, dev.fetchLink("site-01").RTTMilliseconds)
	require.Greater(t, dev.fetchLink("site-01").UploadBytes, cutLink.UploadBytes)
	require.Contains(t, dev.runSubcommand("cut", "site-09").Stderr, `no link "site-09"`)

	t.Log("shipping resumes after connections expire")
	dev.call(http.MethodPost, "/v1/links/site-01/expire", nil)
	appendEvent(t, site, "site-01/after-expiry")
	waitForEvent(t, hq, "site-01/after-expiry")

	t.Log("a node that hears no peer loses its leader")
	dev.call(http.MethodPut, "/v1/peers/site-01", object{"blocked": [][]string{{"site-01-2", "site-01-1"}, {"site-01-3", "site-01-1"}}})
	waitForStatus(t, site, func(status api.Status) bool { return status.Leader == "" })
	dev.call(http.MethodPut, "/v1/peers/site-01", object{"blocked": [][]string{}})
	appendEvent(t, site, "site-01/after-partition")

	t.Log("disk and clock settings apply to a restarted node")
	dev.call(http.MethodPost, "/v1/processes/hq-1/stop", nil)
	require.Equal(t, "Z", readProcessState(hq.Nodes[0].PID))
	dev.call(http.MethodPut, "/v1/clocks/hq-1", object{"offset_ms": time.Hour.Milliseconds()})
	dev.call(http.MethodPost, "/v1/processes/hq-1/start", nil)
	waitForStatus(t, hq, func(status api.Status) bool { return status.Ready })
	dev.call(http.MethodPut, "/v1/disks/hq-1", object{"sync_delay_ms": 200})
	start := time.Now()
	appendEvent(t, hq, "hq/delayed")
	require.GreaterOrEqual(t, time.Since(start), 200*time.Millisecond)
	waitForStatus(t, hq, func(status api.Status) bool {
		systemTime := status.Clock.Time.Add(time.Duration(status.Clock.SystemOffset))
		return systemTime.Sub(start.Add(time.Hour)).Abs() < harness.Timeout
	})
}

func TestSitesMirrorEachOtherThroughHQAndDirectly(t *testing.T) {
	t.Parallel()
	dev := startDev(t, createDirectory(t), "--sites=3", "--nodes=1", "--hq-nodes=1", "--workers=0", "--mirror=site-01:site-02", "--direct-link=site-02:site-03")
	realms := dev.waitForReady().Realms
	appendEvent(t, realms[1], "site-02/forwarded")
	waitForEvent(t, realms[1], "site-02/forwarded")

	var added fleet.RealmDescription
	require.NoError(t, fleet.CallJSON(t.Context(), &http.Client{Timeout: harness.Timeout}, http.MethodPost, "http://"+dev.controlAddress+"/v1/sites", nil, &added))
	appendEvent(t, added, "site-04/new")
	waitForEvent(t, realms[0], "site-04/new")

	require.Zero(t, dev.runSubcommand("cut", "hq").ExitCode)
	require.Equal(t, linkproxy.StateUp, dev.fetchLink("site-02:site-03").State)
	appendEvent(t, realms[2], "site-02/direct")
	waitForEvent(t, realms[3], "site-02/direct")
	require.Zero(t, dev.runSubcommand("cut", "site-02:site-03").ExitCode)
	waitForStatus(t, realms[2], func(status api.Status) bool { return !fleet.FindLinkStatus(status, "site-03").Connected })
}
