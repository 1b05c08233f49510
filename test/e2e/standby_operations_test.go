package e2e

import (
	"context"
	"crypto/rand"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/fleet/linkproxy"
	"github.com/kolvana/realmlog/internal/node"
	"github.com/kolvana/realmlog/test/harness"
)

func TestPlannedSwitchToALaggingStandbyDoesNotFenceHeadquarters(t *testing.T) {
	local := startExportFleet(t, harness.Options{Shape: standbyShape})
	local.WaitForMirror(fleet.Standby, "hq")
	// The backlog needs over 10 minutes on this link.
	local.SetLink(fleet.Standby, linkproxy.Settings{DownloadMbitPerSecond: 0.05})
	backlog := api.StreamAppend{Stream: readingsStream, ExpectedVersion: api.AnyVersion}
	for range 1000 {
		data := make([]byte, 4000)
		_, _ = rand.Read(data)
		backlog.Events = append(backlog.Events, api.NewEvent{ID: rand.Text(), Type: "Filler", Data: data, Binary: true})
	}
	_, err := appendUntilAnswered(t.Context(), local.NewClient("site-01"), backlog)
	require.NoError(t, err)
	local.WaitForStatus("standby-1", func(status api.Status) bool { return status.Failover.LagEvents > 500 })

	harness.WaitUntil(t, func(context.Context) error {
		result := local.RunCommand(fleet.Standby, "promote", "--planned", "--yes")
		require.NotZero(t, result.ExitCode)
		require.False(t, local.FetchStatus("hq-1").Failover.IsFenced)
		if !strings.Contains(result.Stderr, "has not caught up") {
			return fmt.Errorf("the refusal has another cause than the lag: %s", result.Stderr)
		}
		return nil
	})
	local.appendIDs("hq", ordersStream, "accepted")

	local.SetLink(fleet.Standby, linkproxy.Settings{})
	require.True(t, local.promote(fleet.Standby, "--planned").IsLossless)
	local.waitForIDs(fleet.Standby, "hq", ordersStream, "accepted")
}

func TestReplacementOfALostHeadquartersBecomesTheStandby(t *testing.T) {
	local := startExportFleet(t, harness.Options{Shape: standbyShape, TLS: true})
	local.appendIDs("hq", ordersStream, "kept")
	local.WaitForMirror(fleet.Standby, "hq")
	backupPath := local.createBackup("hq")
	local.Kill("hq-1")
	local.promote(fleet.Standby)
	local.appendIDs(fleet.Standby, ordersStream, "promoted")

	harness.WaitUntil(t, func(context.Context) error {
		local.replaceAllDisks("hq")
		// The init succeeds if a stall of the host delays the answer of the other data centre.
		if result := local.RunCommand("hq", "init"); !strings.Contains(result.Stderr, `set realm to "standby"`) {
			return fmt.Errorf("init was not refused: %s%s", result.Stdout, result.Stderr)
		}
		if result := local.RunCommand("hq", "restore", backupPath, "--dry-run"); !strings.Contains(result.Stderr, `set realm to "standby"`) {
			return fmt.Errorf("the restore was not refused: %s%s", result.Stdout, result.Stderr)
		}
		return nil
	})

	local.EditConfig(func(config *node.Config) {
		config.Realm = fleet.Standby
		config.TLS.Certificate, config.Failover.Certificate = config.Failover.Certificate, config.TLS.Certificate
		config.TLS.Key, config.Failover.Key = config.Failover.Key, config.TLS.Key
	}, "hq-1")
	local.replaceAllDisks("hq")
	harness.WaitUntil(t, func(context.Context) error {
		if result := local.RunCommand("hq", "init"); result.ExitCode != 0 && !strings.Contains(result.Stderr, "already founded") {
			return fmt.Errorf("init: %s", result.Stderr)
		}
		return nil
	})
	require.True(t, local.promote("hq", "--planned").IsLossless)
	local.waitForIDs("hq", "hq", ordersStream, "kept", "promoted")
}

func TestCommandWithTheEndpointsOfBothDataCentresUsesTheRealmInVia(t *testing.T) {
	local := startExportFleet(t, harness.Options{Shape: standbyShape})
	endpoints := "--endpoint=" + strings.Join(slices.Concat(local.Realm(fleet.Standby).Endpoints(), local.Realm("hq").Endpoints()), ",")
	for _, processRealm := range []string{fleet.Standby, "hq"} {
		local.promote(processRealm, "--planned")
		local.appendIDs(processRealm, ordersStream, processRealm)
		harness.WaitUntil(t, func(context.Context) error {
			// A consumer needs the realm itself, because it appends its saves there.
			result := harness.RunCommand(t, "replay", "--json", "--consumer=orders", "--stream-prefix="+ordersStream, endpoints, "--via=hq")
			if !slices.Contains(extractPrintedIDs(result.Stdout), processRealm) {
				return fmt.Errorf("the consumer has not printed event %q: %s", processRealm, result.Stderr)
			}
			return nil
		})
	}
	local.WaitForStatus("hq-1", func(status api.Status) bool { return status.Realm == "hq" })
	require.Contains(t, harness.RunCommand(t, "status", endpoints, "--via=site-01").Stderr, "no node answers")
}

func TestReplayThatAPromotionEndsPrintsItsToken(t *testing.T) {
	local := startExportFleet(t, harness.Options{Shape: standbyShape})
	endpoints := "--endpoint=" + strings.Join(slices.Concat(local.Realm(fleet.Standby).Endpoints(), local.Realm("hq").Endpoints()), ",")
	local.appendIDs("site-01", readingsStream, "before")
	local.WaitForMirror("hq", "site-01")
	following := harness.StartCommand(t, "replay", "--json", "--follow", "--stream-prefix="+readingsStream, endpoints, "--via=hq")
	harness.WaitUntil(t, func(context.Context) error {
		if output := following.ReadOutput(); len(extractPrintedIDs(output.Stdout)) == 0 {
			return fmt.Errorf("the replay has printed no event: %s", output.Stderr)
		}
		return nil
	})
	local.promote(fleet.Standby, "--planned")
	local.appendIDs("site-01", readingsStream, "after")
	local.waitForIDs(fleet.Standby, "site-01", readingsStream, "before", "after")

	ended := following.WaitForExit()
	require.NotZero(t, ended.ExitCode)
	match := regexp.MustCompile(`resume with --token (\S+)`).FindStringSubmatch(ended.Stderr)
	require.NotNil(t, match, ended.Stderr)
	resumed := local.requireSuccess(fleet.Standby, "replay", "--json", "--stream-prefix="+readingsStream, "--token="+match[1])
	require.Equal(t, []string{"before", "after"}, extractPrintedIDs(ended.Stdout+resumed))
}
