package e2e

import (
	"context"
	"fmt"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/test/harness"
)

// writeSiteJobDirectory returns a job for all sites whose code writes version as its output, and blocks for the partition rollup/slow.
func writeSiteJobDirectory(t *testing.T, version string) string {
	directory := t.TempDir()
	for name, content := range map[string]string{
		"jobs.yaml": `jobs: [{name: rollup, partition: "rollup/{part}", command: [sh, rollup.sh], realms: ["site-*"], max_attempts: 10}]`,
		"rollup.sh": `[ "$REALMLOG_PARAM_PART" != slow ] || sleep 3600; printf ` + version + ` > "$REALMLOG_OUTPUT"`,
	} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	return directory
}

func TestHeadquartersOperatesTheBuildsOfAllSites(t *testing.T) {
	t.Parallel()
	options := harness.Options{Shape: harness.Shape{Sites: 2, Nodes: 1, HQNodes: 1, Workers: 1}, TLS: true, HQExports: []string{}}
	local := restoreFleet{Fleet: harness.Start(t, options), t: t}
	hq := local.NewClient("hq")
	waitForOutputs := func(expected ...string) {
		t.Helper()
		harness.WaitUntil(t, func(ctx context.Context) error {
			for index, version := range expected {
				output, err := hq.GetOutput(ctx, api.PartitionRequest{Partition: fmt.Sprintf("site-%02d/rollup/1", index+1)})
				if err != nil || string(output.Data) != version || output.Outdated != "" {
					return fmt.Errorf("site %d has output %q (%s), expected %q: %w", index+1, output.Data, output.Outdated, version, err)
				}
			}
			return nil
		})
	}
	local.WaitForMirror("hq", "site-01")
	local.WaitForMirror("hq", "site-02")
	local.Cut("site-02")
	local.requireSuccess("hq", "job", "apply", writeSiteJobDirectory(t, "first-version"))
	local.requireSuccess("hq", "backfill", "create", "site-*/rollup/{1..3}", "--id", "all")
	waitForOutputs("first-version")
	harness.WaitUntil(t, func(context.Context) error {
		if shown := local.requireSuccess("hq", "operation", "show", "all", "--state", "pending"); !strings.Contains(shown, "all:1") {
			return fmt.Errorf("site-02 is not pending: %s", shown)
		}
		return nil
	})
	local.Heal("site-02")
	require.Regexp(t, `satisfied_count +6`, local.requireSuccess("hq", "backfill", "wait", "all"))
	require.Contains(t, local.requireSuccess("hq", "operation", "list"), "site-*/rollup/{1..3}")

	local.requireSuccess("hq", "job", "apply", writeSiteJobDirectory(t, "second-version"), "--canary", "site-02")
	local.requireSuccess("hq", "job", "rebuild", "rollup")
	waitForOutputs("first-version", "second-version")
	local.WaitForMirror("site-01", "hq")
	published, err := local.NewClient("site-01").GetJob(t.Context(), api.JobRequest{Name: "hq/rollup"})
	require.NoError(t, err)
	require.Nil(t, published.Canary, "site-01 has received the canary of site-02")
	local.requireSuccess("hq", "job", "rollback", "rollup")
	waitForOutputs("first-version", "first-version")
	local.requireSuccess("hq", "taint", "create", "site-*/rollup/1", "--wait")
	local.requireSuccess("hq", "want", "create", "site-*/rollup/1", "--wait")

	local.requireSuccess("hq", "want", "create", "site-01/rollup/slow", "--id", "slow")
	// A run that loses its lease is replaced, so each attempt cancels the current one.
	harness.WaitUntil(t, func(ctx context.Context) error {
		want, err := hq.GetWant(ctx, api.GetRequest{ID: "slow"})
		if err != nil || want.State == api.WantCanceled {
			return err
		}
		var result harness.CommandResult
		if want.RunID != "" {
			// The want can name a run that the mirror does not have yet.
			result = local.RunCommand("hq", "run", "cancel", want.RunID)
		}
		return fmt.Errorf("want slow is %s, after the cancel %+v", want.State, result)
	})
	local.requireSuccess("hq", "worker", "drain", "site-01/site-01-worker-1")
	site := local.NewClient("site-01")
	harness.WaitUntil(t, func(ctx context.Context) error {
		list, err := site.ListWorkers(ctx, api.BuildListRequest{State: string(api.WorkerDrained)})
		if len(list.Workers) == 0 {
			return fmt.Errorf("no worker is drained: %w", err)
		}
		return nil
	})
}

func TestCommandFindsAnOperationInTheLocalFleetAfterAPromotion(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1, HasStandby: true}})
	control := httptest.NewServer(fleet.NewControlHandler(local.Fleet))
	t.Cleanup(control.Close)
	waitForCommand := func(expectedText string, arguments ...string) {
		t.Helper()
		harness.WaitUntil(t, func(ctx context.Context) error {
			command := harness.NewCommand(ctx, t, arguments...)
			command.Env = append(command.Env, "REALMLOG_CONTROL="+control.Listener.Addr().String())
			if output, err := command.CombinedOutput(); err != nil || !strings.Contains(string(output), expectedText) {
				return fmt.Errorf("output %q, expected %q: %w", output, expectedText, err)
			}
			return nil
		})
	}
	waitForCommand("site-*/rollup/1", "want", "create", "site-*/rollup/1", "--id", "all")
	waitForCommand("site-*/rollup/1", "read", "hq/build/operation/all", "--via", fleet.Standby)
	waitForCommand("", "promote", "--via", fleet.Standby, "--yes")
	waitForCommand("site-*/rollup/1", "want", "show", "all")
}
