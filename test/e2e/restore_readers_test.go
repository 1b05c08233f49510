package e2e

import (
	"context"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/test/harness"
)

func TestOpenReadersFailAfterTheConnectedRealmIsReplaced(t *testing.T) {
	for _, bootstrapMethod := range []string{"restore", "init"} {
		t.Run(bootstrapMethod, func(t *testing.T) {
			local := startRestoreFleet(t, 1)
			path := filepath.Join(t.TempDir(), "site.backup")
			local.appendRange(0, sharedEventCount)
			local.requireSuccess("site-01", "backup", path)
			local.appendRange(100, forkedEventCount-sharedEventCount)
			local.requireSuccess("site-01", "replay", "--consumer", "opened")
			ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
			defer cancel()
			store := local.NewClient("site-01")
			consumer, err := client.OpenConsumer(ctx, store, "opened", api.ReadEventsRequest{Wait: true})
			require.NoError(t, err)
			head, filter := api.Cursor(len(local.replay("site-01-1", ""))), api.Filter{StreamPrefix: forkedStream}
			// The wrapper hides the client's streaming methods, which read ahead.
			unaryStore := struct{ api.Store }{store}
			readers := map[string]func() error{
				"realm":          stallAfterFirstPage(t, api.ReplayPages(ctx, store, api.ReadEventsRequest{Realm: "site-01", Wait: true})),
				"stream":         stallAfterFirstPage(t, api.ReadStreamPages(ctx, store, api.ReadStreamRequest{Stream: forkedStream, Wait: true})),
				"stream at head": stallAfterFirstPage(t, api.ReadStreamPages(ctx, store, api.ReadStreamRequest{Stream: forkedStream, Wait: true, From: new(api.Version(forkedEventCount))})),
				"merged":         stallAfterFirstPage(t, api.ReplayPages(ctx, unaryStore, api.ReadEventsRequest{Limit: sharedEventCount + 1, Filter: filter})),
				"merged at head": stallAfterFirstPage(t, api.ReplayPages(ctx, unaryStore, api.ReadEventsRequest{Wait: true, After: head, Filter: filter})),
			}

			if local.replaceAllDisks("site-01"); bootstrapMethod == "restore" {
				local.requireSuccess("site-01", "restore", path, "--yes", "--ignore-copies", "*")
			} else {
				local.requireSuccess("site-01", "init")
			}
			local.appendRange(200, 2*forkedEventCount)
			for name, receive := range readers {
				err := receive()
				assert.Equal(t, api.CodeFailedPrecondition, api.CodeOf(err), name)
				assert.ErrorContains(t, err, "another history", name)
			}
			for _, err = range consumer.ReadPages(ctx) {
				break
			}
			require.Equal(t, api.CodeFailedPrecondition, api.CodeOf(err))
			require.NoError(t, consumer.Close())
		})
	}
}

func TestWorkerExitsAfterARestoreAndBuildsAfterItsRestart(t *testing.T) {
	local := startRestoreFleet(t, 1)
	path := filepath.Join(t.TempDir(), "site.backup")
	builds := connectBuilds(t, local.Fleet, "site-01")
	builds.applyScript("true")
	local.requireSuccess("site-01", "backup", path)
	arguments := []string{"worker", "--name", "board", "--endpoint", local.Node("site-01-1").GRPCAddress}
	worker := harness.StartCommand(t, arguments...)
	builds.wantItem("before")
	builds.awaitWant("before", api.WantSatisfied)

	local.replaceAllDisks("site-01")
	local.requireSuccess("site-01", "restore", path, "--yes", "--ignore-copies", "*")
	result := worker.WaitForExit()
	require.NotZero(t, result.ExitCode)
	require.Contains(t, result.Stderr, "another history")

	harness.StartCommand(t, arguments...)
	builds.wantItem("after")
	builds.awaitWant("after", api.WantSatisfied)
}

func TestWorkerExitsAfterARestoreThatKeptItsStreams(t *testing.T) {
	local := startRestoreFleet(t, 1)
	builds := connectBuilds(t, local.Fleet, "site-01")
	builds.applyScript("true")
	worker := harness.StartCommand(t, "worker", "--name", "board", "--endpoint", local.Node("site-01-1").GRPCAddress)
	builds.wantItem("before")
	builds.awaitWant("before", api.WantSatisfied)

	local.restoreBackup("site-01", local.createBackup("site-01"))
	builds.wantItem("after")
	result := worker.WaitForExit()
	require.NotZero(t, result.ExitCode)
	require.Contains(t, result.Stderr, "another history")
}

func TestConsumerThatLostAllSavesDoesNotRestartSilently(t *testing.T) {
	local := startRestoreFleet(t, 1)
	local.Cut("site-01")
	path := local.createBackup("site-01")
	local.appendBatch(100, 1)
	buildArguments := func(name string, flags ...string) []string {
		return append([]string{"replay", "--json", "--stream-prefix", forkedStream, "--since", "1h", "--consumer", name}, flags...)
	}
	require.Contains(t, local.requireSuccess("site-01", buildArguments("lost")...), `"id":"100"`)

	local.restoreBackup("site-01", path)
	restoredHistory := local.appendBatch(200, 1).History.String()
	local.requireFailure("run it once with history "+restoredHistory, "site-01", buildArguments("lost")...)
	require.Contains(t, local.requireSuccess("site-01", buildArguments("lost", "--history", restoredHistory)...), `"id":"200"`)
	require.Empty(t, local.requireSuccess("site-01", buildArguments("lost")...))
	require.Contains(t, local.requireSuccess("site-01", buildArguments("new", "--history", "current")...), `"id":"200"`)
}
