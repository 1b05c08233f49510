// Package greenhouse_test tests the greenhouse example, the demo and the tutorial on real fleets.
package greenhouse_test

import (
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/test/harness"
)

// devFleet is a `realmlog dev` that has printed its summary.
type devFleet struct {
	*harness.BackgroundCommand
	controlAddress string
	// httpAddresses has one node per realm.
	httpAddresses map[string]string
	// firstNodes describes those nodes.
	firstNodes map[string]fleet.NodeDescription
}

func createFleetDirectory(t *testing.T) string {
	harness.AcquireFleetSlot(t)
	directory := harness.CreateFleetDirectory(t)
	t.Cleanup(func() { harness.CheckLogs(t, directory) })
	return directory
}

func startDevFleet(t *testing.T, directory string, flags ...string) devFleet {
	dev := devFleet{controlAddress: fmt.Sprintf("127.0.0.1:%d", harness.ReservePorts(t, 1)), httpAddresses: map[string]string{}}
	dev.BackgroundCommand = harness.StartCommand(t, slices.Concat([]string{"dev", "--control", dev.controlAddress, "--data-dir", directory}, flags)...)
	harness.WaitUntil(t, func(context.Context) error {
		if output := dev.ReadOutput(); !strings.Contains(output.Stdout, "In another terminal") {
			return fmt.Errorf("the fleet is not ready: %+v", output)
		}
		return nil
	})
	description, err := fleet.NewControlClient(dev.controlAddress).DescribeFleet(t.Context())
	require.NoError(t, err)
	dev.firstNodes = map[string]fleet.NodeDescription{}
	for _, realm := range description.Realms {
		dev.firstNodes[realm.Name] = realm.Nodes[0]
		dev.httpAddresses[realm.Name] = realm.Nodes[0].HTTPAddress
	}
	return dev
}

func (d devFleet) openClient(t *testing.T, realm string) *client.Client {
	opened, err := client.New(client.Config{Endpoints: []string{d.httpAddresses[realm]}, RetryTimeout: harness.Timeout})
	require.NoError(t, err)
	t.Cleanup(func() { _ = opened.Close() })
	return opened
}

// waitForOutput returns the decoded output of partition and the ID of the run that built it.
func waitForOutput[Output any](t *testing.T, builds api.Builds, partition string) (output Output, runID string) {
	t.Helper()
	var content api.OutputContent
	harness.WaitUntil(t, func(ctx context.Context) (err error) {
		content, err = builds.GetOutput(ctx, api.PartitionRequest{Partition: partition})
		return err
	})
	require.NoError(t, json.Unmarshal(content.Data, &output))
	return output, content.RunID
}

func skipWithoutProgram(t *testing.T, name string) {
	if _, err := exec.LookPath(name); err != nil {
		t.Skip(err)
	}
}
