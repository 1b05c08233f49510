package e2e

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/node"
	"github.com/kolvana/realmlog/internal/store"
	"github.com/kolvana/realmlog/test/harness"
)

// startRetentionFleet returns a fleet in which every node has the smallest budget.
func startRetentionFleet(t *testing.T, shape harness.Shape, exports ...string) archiveFleet {
	t.Parallel()
	options := harness.Options{Shape: shape, ArchiveURL: "file://" + t.TempDir(), HQExports: append(exports, "hq/config/"), ConfigureNode: func(config *node.Config) {
		config.Retention.MaxBytes = store.MinRetentionBytes
	}}
	return archiveFleet{restoreFleet: restoreFleet{t: t, Fleet: harness.Start(t, options)}, url: options.ArchiveURL}
}

// deleteCurrentEvents appends to realm until each of its running nodes has deleted all earlier events and keeps to its budget.
func (f archiveFleet) deleteCurrentEvents(realm string) *recordingWriter {
	f.t.Helper()
	end, writer := f.FetchStatus(f.WaitForLeader(realm).Name).Position, newRecordingWriter(f.t, f.Fleet, realm)
	writer.newEvent = newIncompressibleEvent
	writer.appendEvents(budgetEvents + budgetEvents/8)
	harness.WaitUntil(f.t, func(context.Context) error {
		for _, member := range f.Realm(realm).Nodes {
			if !member.IsActive() {
				continue
			}
			if status := f.FetchStatus(member.Name); findStoredLog(status, realm).FirstLocalPosition <= end || status.Storage.UsedBytes > store.MinRetentionBytes {
				return fmt.Errorf("node %s: %+v", member.Name, status.Storage)
			}
		}
		return nil
	})
	return writer
}

func (f archiveFleet) requireExpiredRetry(realm string, appended api.StreamAppend) {
	f.t.Helper()
	for _, name := range f.ListNodeNames(realm) {
		harness.WaitUntil(f.t, func(ctx context.Context) error {
			_, err := f.NewNodeClient(name).Append(ctx, appended)
			if api.IsTransient(err) || api.CodeOf(err) == api.CodeOutcomeUnknown {
				return err
			}
			require.Equal(f.t, api.CodeEventIDExpired, api.CodeOf(err), err)
			return nil
		})
	}
}

func TestCutOffSiteBuildsAfterDeletionAndTheRebuildOfEveryNode(t *testing.T) {
	local := startRetentionFleet(t, harness.Shape{Sites: 1, Nodes: 3, HQNodes: 1, Workers: 1})
	builds, order := connectBuilds(t, local.Fleet, placedSite), newNumberedAppend(placedSite+"/orders", 1)
	_, err := builds.Append(t.Context(), order)
	require.NoError(t, err)
	builds.applySourceJob("wrong")
	builds.applyReportJob(placedSite)
	builds.requireBuiltOutput("first", placedSite+"/report/1", "wrong")
	builds.requireBuiltOutput("old", placedSite+"/source/2", "wrong")
	builds.applyScript(`until [ -e "$TEST_DIRECTORY/finish" ]; do sleep 0.1; done`)
	builds.wantItem("long")
	builds.awaitOutcomes("succeeded", "succeeded", "succeeded", "live")

	lagging := local.ListFollowers(placedSite)[0].Name
	local.Kill(lagging)
	local.deleteCurrentEvents(placedSite)
	local.Cut(placedSite)
	local.Restart(lagging)
	local.WaitForReady(lagging)
	for _, name := range local.ListNodeNames(placedSite) {
		local.Wipe(name)
		local.Restart(name)
		local.WaitForReady(name)
	}
	local.requireExpiredRetry(placedSite, order)
	_, err = builds.ReadStream(t.Context(), api.ReadStreamRequest{Stream: order.Stream})
	require.Equal(t, api.CodeEventsDeleted, api.CodeOf(err), err)
	builds.wantItem("long")
	require.NoError(t, os.WriteFile(filepath.Join(builds.directory, "finish"), nil, 0o600))
	builds.awaitWant("long", api.WantSatisfied)

	local.Kill(local.ListNodeNames(placedSite)...)
	local.Restart(local.ListNodeNames(placedSite)...)
	local.Kill(placedSite + "-worker-1")
	local.Restart(placedSite + "-worker-1")
	builds.setSourceValue("right")
	callBuilds(t, builds.CreateTaint, api.CreateTaintRequest{ID: "t", Partition: placedSite + "/source/1"})
	builds.requireBuiltOutput("second", placedSite+"/report/1", "right")
	require.NotEmpty(t, callBuilds(t, builds.ListRuns, api.BuildListRequest{}).Runs)

	local.Heal(placedSite)
	for _, name := range local.ListNodeNames(placedSite) {
		harness.WaitUntil(t, func(ctx context.Context) error {
			page, err := local.NewNodeClient(name).ReadStream(ctx, api.ReadStreamRequest{Stream: order.Stream})
			require.True(t, err != nil || page.Events[0].ID == order.Events[0].ID)
			return err
		})
	}
	builds.requireBuiltOutput("from-old-output", placedSite+"/report/2", "wrong")
	require.Empty(t, callBuilds(t, builds.ListRuns, api.BuildListRequest{PartitionPrefix: placedSite + "/source/2"}).Runs)
	local.requireSuccess(placedSite, "verify")
}

func TestSiteIsRestoredWithoutItsDeletedEvents(t *testing.T) {
	local := startRetentionFleet(t, harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1})
	order, path := newNumberedAppend(placedSite+"/orders", 1), filepath.Join(t.TempDir(), "site.backup")
	_, err := local.NewClient(placedSite).Append(t.Context(), order)
	require.NoError(t, err)
	local.deleteCurrentEvents(placedSite)
	local.requireSuccess(placedSite, "backup", path)
	require.Regexp(t, `position [1-9]\d+ are only in the archive`, harness.RunCommand(t, "verify", "--backup", path).Stdout)
	for index, source := range [][]string{{path}, {"--from-archive", local.url}, {"--from-mirror", local.Node("hq-1").GRPCAddress}} {
		local.waitUntilArchived()
		local.replaceAllDisks(placedSite)
		local.runRestore(placedSite, append(source, "--yes")...)
		local.requireExpiredRetry(placedSite, order)
		results, err := local.NewClient(placedSite).Append(t.Context(), newNumberedAppend(order.Stream, 2+index))
		require.NoError(t, err)
		require.EqualValues(t, 1+index, results[0].FirstVersion)
	}
	// The site reads its deleted events through the uplink.
	local.WaitForMirror("hq", placedSite)
	local.requireMirrored("hq", placedSite)
}

// After a rollback the lineages tell no shared prefix, so the site ships its log from the start.
func TestSiteShipsItsDeletedEventsAgainAfterARollbackOfAllDisks(t *testing.T) {
	local := startRetentionFleet(t, harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1})
	local.deleteCurrentEvents(placedSite)
	local.Stop(placedSite + "-1")
	oldData := local.CopyData(placedSite + "-1")
	local.Restart(placedSite + "-1")
	local.appendEvents(placedSite, 10)
	local.WaitForMirror("hq", placedSite)
	local.ReplaceData(placedSite+"-1", oldData)
	local.RestartAndAdopt(placedSite + "-1")
	local.appendEvents(placedSite, 20)
	local.waitUntilForkIsResolvable()
	local.requireSuccess("hq", "fork", "resolve", placedSite, "--yes")
	local.WaitForMirror("hq", placedSite)
	local.requireMirrored("hq", placedSite)
}

func TestSiteDeletesNothingThatIsNotArchived(t *testing.T) {
	local := startRetentionFleet(t, harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1})
	local.Cut(placedSite)
	writer := newRecordingWriter(t, local.Fleet, placedSite)
	writer.newEvent = newIncompressibleEvent
	writer.appendEvents(budgetEvents + budgetEvents/4)
	local.WaitForStatus(placedSite+"-1", func(status api.Status) bool { return status.Storage.Blocker != "" })
	require.Len(t, local.replay(placedSite+"-1", placedSite), 1+budgetEvents+budgetEvents/4)
	local.Heal(placedSite)
	local.WaitForStatus(placedSite+"-1", func(status api.Status) bool {
		return status.Storage.Blocker == "" && status.Storage.UsedBytes < store.MinRetentionBytes
	})
}

func TestHeadquartersReadsItsDeletedEventsFromTheArchive(t *testing.T) {
	local := startRetentionFleet(t, harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1})
	local.Cut(placedSite)
	setting := newNumberedAppend("hq/config/limits", 1)
	_, err := local.NewClient("hq").Append(t.Context(), setting)
	require.NoError(t, err)
	local.deleteCurrentEvents("hq")
	local.Heal(placedSite)
	for range 2 {
		local.requireExpiredRetry("hq", setting)
		local.WaitForMirror(placedSite, "hq")
		for _, realm := range []string{"hq", placedSite} {
			require.Len(t, callBuilds(t, local.NewClient(realm).ReadStream, api.ReadStreamRequest{Stream: setting.Stream}).Events, 1)
		}
		local.WaitForStatus("hq-1", func(status api.Status) bool { return findStoredLog(status, "hq").ArchivedPosition == status.Position })
		local.replaceAllDisks("hq")
		local.runRestore("hq", "--from-archive", local.url, "--yes")
	}
}

func TestSiteKeepsItsMirrorOfHeadquartersWithinItsBudget(t *testing.T) {
	t.Parallel()
	for name, prefix := range map[string]string{"filtered": "hq/sensor", "whole": "hq/"} {
		t.Run(name, func(t *testing.T) {
			local := startRetentionFleet(t, harness.Shape{Sites: 1, Nodes: 3, HQNodes: 1, Workers: 1}, prefix)
			source, site := connectBuilds(t, local.Fleet, "hq"), connectBuilds(t, local.Fleet, placedSite)
			source.applySourceJob("wrong")
			source.publishReportJob(site)
			site.requireBuiltOutput("first", placedSite+"/report/20270101", "wrong")
			end := local.WaitForMirror(placedSite, "hq")
			local.deleteCurrentEvents("hq")
			local.WaitForMirror(placedSite, "hq")
			local.waitForEachNode(placedSite, func(status api.Status) bool {
				return findStoredLog(status, "hq").FirstLocalPosition > end && status.Storage.UsedBytes < store.MinRetentionBytes
			})

			local.Cut(placedSite)
			path := filepath.Join(t.TempDir(), "backup")
			local.requireSuccess(placedSite, "backup", path)
			local.restoreWithWorker(placedSite, path)
			site.Client = local.NewClient(placedSite)
			_, err := site.ReadEvents(t.Context(), api.ReadEventsRequest{Realm: "hq"})
			require.Equal(t, api.CodeEventsDeleted, api.CodeOf(err), err)
			callBuilds(t, site.CreateTaint, api.CreateTaintRequest{ID: "local", Partition: placedSite + "/report/20270101"})
			site.requireBuiltOutput("cut-off", placedSite+"/report/20270101", "wrong")

			local.Heal(placedSite)
			harness.WaitUntil(t, func(ctx context.Context) error {
				_, err := site.ReadEvents(ctx, api.ReadEventsRequest{Realm: "hq"})
				if name == "filtered" {
					require.Error(t, err)
					if strings.Contains(err.Error(), "exports only a part") {
						require.ErrorContains(t, err, "does not supply the deleted events of a filtered copy")
						require.NotContains(t, err.Error(), "format version")
						return nil
					}
				}
				return err
			})

			// Headquarters loses an event that the site has, so the next history of the mirror shares a deleted prefix.
			local.requireSuccess("hq", "backup", path+"-hq")
			newRecordingWriter(t, local.Fleet, "hq").appendEvents(1)
			local.WaitForMirror(placedSite, "hq")
			local.restoreWithWorker("hq", path+"-hq")
			local.WaitForStatus(placedSite+"-1", reportsFork)
			local.requireSuccess(placedSite, "fork", "resolve", "hq", "--yes")
			source.Client = local.NewClient("hq")
			source.setSourceValue("right")
			callBuilds(t, source.CreateTaint, api.CreateTaintRequest{ID: "remote", Partition: "hq/source/20270101"})
			source.requireBuiltOutput("after", placedSite+"/report/20270101", "right")
			local.Wipe(placedSite + "-1")
			local.Restart(placedSite + "-1")
			local.WaitForReady(placedSite + "-1")
		})
	}
}

func (f archiveFleet) restoreWithWorker(realm, path string) {
	f.Kill(realm + "-worker-1")
	f.replaceAllDisks(realm)
	f.runRestore(realm, path, "--yes", "--ignore-copies", "*")
	f.Restart(realm + "-worker-1")
	f.WaitForReady(f.ListNodeNames(realm)...)
}

func TestConsumersOfRareEventsResumeAtACutOffSiteAfterDeletion(t *testing.T) {
	local := startRetentionFleet(t, harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1})
	requireOneNewAlarm := func(number int) {
		_, err := local.NewClient(placedSite).Append(t.Context(), newNumberedAppend(placedSite+"/alarms", number))
		require.NoError(t, err)
		for _, flag := range []string{"--consumer", "--group"} {
			output := local.requireSuccess(placedSite, "replay", flag, "pager", "--stream-prefix", placedSite+"/alarms")
			require.Equal(t, 1, strings.Count(output, placedSite+"/alarms"), output)
		}
	}
	requireOneNewAlarm(1)
	local.deleteCurrentEvents(placedSite)
	local.Cut(placedSite)
	requireOneNewAlarm(2)
	status, err := local.NewClient(placedSite).Status(t.Context())
	require.NoError(t, err)
	local.requireSuccess(placedSite, "replay", "--consumer", "new", "--after", fmt.Sprint(status.Cursor))
}

// Each site has deleted what the other asks for. If both passed the request on, it would circulate for as long as the links work.
func TestSitesThatDialEachOtherReadDeletedEventsFromHeadquarters(t *testing.T) {
	t.Parallel()
	local := archiveFleet{restoreFleet: restoreFleet{t: t, Fleet: harness.Start(t, harness.Options{
		Shape: harness.Shape{Sites: 2, Nodes: 1, HQNodes: 1}, ArchiveURL: "file://" + t.TempDir(),
		Mirrors:     map[string][]string{"site-01": {"site-02"}, "site-02": {"site-01"}},
		DirectLinks: []fleet.DirectLink{{From: "site-01", To: "site-02"}, {From: "site-02", To: "site-01"}},
		ConfigureNode: func(config *node.Config) {
			config.Retention = store.RetentionConfig{MaxBytes: store.MinRetentionBytes, MaxAge: time.Millisecond}
		},
	})}}
	order := newNumberedAppend("site-01/orders", 1)
	_, err := local.NewClient("site-01").Append(t.Context(), order)
	require.NoError(t, err)
	writer := newRecordingWriter(t, local.Fleet, "site-01")
	writer.newEvent = newIncompressibleEvent
	harness.WaitUntil(t, func(context.Context) error {
		writer.appendEvents(budgetEvents / 64)
		if logs := local.FetchStatus("site-02-1"); findStoredLog(logs, "site-01").FirstLocalPosition == 1 {
			return fmt.Errorf("site-02 has deleted nothing of site-01: %+v", logs.Storage)
		}
		return nil
	})

	local.Cut("site-01", "site-02")
	// A restart empties the caches, which may still have the deleted event.
	names := []string{"site-01-1", "site-02-1"}
	local.Kill(names...)
	local.Restart(names...)
	writer.appendEvents(1)
	local.WaitForMirror("site-02", "site-01")
	readOrder := func(ctx context.Context, name string) error {
		page, err := local.NewNodeClient(name).ReadStream(ctx, api.ReadStreamRequest{Stream: order.Stream})
		if err == nil {
			require.Len(t, page.Events, 1)
			require.Equal(t, order.Events[0].ID, page.Events[0].ID)
		} else {
			require.LessOrEqual(t, strings.Count(err.Error(), "retention has deleted"), 1, "the request has passed through a site that lacks the events: %.1000v", err)
		}
		return err
	}
	for _, name := range names {
		harness.WaitUntil(t, func(ctx context.Context) error {
			err := readOrder(ctx, name)
			if err == nil || api.IsTransient(err) {
				return errors.Join(fmt.Errorf("node %s has not answered %s", name, api.CodeEventsDeleted), err)
			}
			require.Equal(t, api.CodeEventsDeleted, api.CodeOf(err), err)
			return nil
		})
	}
	local.Heal("site-01", "site-02")
	for _, name := range names {
		harness.WaitUntil(t, func(ctx context.Context) error { return readOrder(ctx, name) })
	}
}

func TestImportOfAGrownFileContinuesAfterItsDeletedLines(t *testing.T) {
	local := startRetentionFleet(t, harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1})
	path := filepath.Join(t.TempDir(), "events.jsonl")
	importLines := func(lineCount int, skipsExpired bool) (results []harness.CommandResult) {
		for _, form := range [][]string{{`"id": "%[1]d"`, "/named", "no_stream"}, {`"metadata": {"line": %[1]d}`, "/derived", "any"}} {
			var lines []byte
			for number := range lineCount {
				lines = fmt.Appendf(lines, `{"type": "Counted", "data": %[1]d, `+form[0]+"}\n", number)
			}
			require.NoError(t, os.WriteFile(path, lines, 0o600))
			results = append(results, local.RunCommand(placedSite, "append", placedSite+form[1], "--file", path,
				"--expected-version", form[2], fmt.Sprint("--skip-expired=", skipsExpired)))
		}
		return results
	}
	importLines(300, false)
	local.deleteCurrentEvents(placedSite)
	for _, result := range importLines(320, false) {
		require.Equal(t, 1, result.ExitCode)
		require.Regexp(t, `line 1: event_id_expired.*--skip-expired.*\(0 events appended`, result.Stderr)
	}
	for round, expected := range []string{"20 events appended, 0 already stored", "20 events appended, 20 already stored"} {
		for _, result := range importLines(320+20*round, true) {
			require.Zero(t, result.ExitCode, result.Stderr)
			require.Contains(t, result.Stdout, expected+", 300 skipped in lines 1 to 300")
		}
	}
	for _, name := range []string{"/named", "/derived"} {
		page := callBuilds(t, local.NewClient(placedSite).ReadStream, api.ReadStreamRequest{Stream: placedSite + name, From: new(api.Version(300))})
		require.Len(t, page.Events, 40)
		for index, stored := range page.Events {
			require.Equal(t, fmt.Sprint(300+index), string(stored.Data))
		}
	}
}
