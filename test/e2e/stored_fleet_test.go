package e2e

import (
	"archive/zip"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/test/harness"
)

var newFixturePath = flag.String("new-fixture", "", "zip file in which to keep the fleet that the previous release stores")

var storedFleetShape = harness.Shape{Sites: 1, Nodes: 1, HQNodes: 3, Workers: 1}

const storedFleetRecordName = "expected.json"

// storedFleetRecord is what a fleet answered before it was stopped.
type storedFleetRecord struct {
	// Replays has one line for each event that headquarters replays, by origin. The empty origin is the merged order.
	Replays      map[string][]string
	ReportOutput string
}

func TestFleetThatTheReleaseStoresOpensInPlace(t *testing.T) {
	t.Parallel()
	runForEachRelease(t, checkOpeningInPlace)
}

func checkOpeningInPlace(t *testing.T, release string, releaseFormat format.Version) {
	directory := harness.CreateFleetDirectory(t)
	// Other fleets could take the saved ports while the second start waited for its binary or a slot.
	harness.BuildBinary(t)
	harness.AcquireFleetSlot(t)
	require.True(t, t.Run("store", func(t *testing.T) { storeFleet(t, release, directory) }))
	if *newFixturePath != "" && releaseFormat == harness.ReleaseFormat {
		writeFleetFixture(t, directory, *newFixturePath)
	}
	requireStoredFleetOpens(t, directory)
}

// The fixtures are never regenerated: each release adds one with -new-fixture.
func TestFleetFixtureOfEveryReleaseOpens(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob("testdata/fleet-*.zip")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			fixture, err := zip.OpenReader(path)
			require.NoError(t, err)
			defer fixture.Close()
			directory := harness.CreateFleetDirectory(t)
			require.NoError(t, os.CopyFS(directory, fixture))
			requireStoredFleetOpens(t, directory)
		})
	}
}

// storeFleet leaves in directory the data and backups of a fleet with builds, a restore
// from a mirror, a restore from a file, a resolved fork and a want that is still open.
func storeFleet(t *testing.T, executable, directory string) {
	local := restoreFleet{Fleet: harness.Start(t, harness.Options{Shape: storedFleetShape, Executable: executable, Directory: directory}), t: t}
	jobFile, oldBackup := filepath.Join(t.TempDir(), "jobs.yaml"), filepath.Join(t.TempDir(), "site.backup")
	require.NoError(t, os.WriteFile(jobFile, []byte(pipelineJobFile), 0o600))
	local.requireSuccess("hq", "job", "apply", jobFile)
	local.requireSuccess("hq", "want", "create", "hq/report/08", "--id", "built", "--wait")
	_, err := local.NewClient("hq").Append(t.Context(), newNumberedAppend("hq/orders", 1))
	require.NoError(t, err)
	local.Stop("hq-worker-1", "site-01-worker-1")

	local.appendEvents("site-01", 600)
	local.WaitForMirror("hq", "site-01")
	local.replaceAllDisks("site-01")
	local.waitUntilSiteIsDisconnected()
	local.requireSuccess("site-01", "restore", local.formatMirrorFlag(), "--yes")
	local.requireSuccess("site-01", "backup", oldBackup)
	local.appendEvents("site-01", 20)
	local.WaitForMirror("hq", "site-01")
	local.replaceAllDisks("site-01")
	local.requireSuccess("site-01", "restore", oldBackup, "--yes", "--ignore-copies", "*")
	local.appendEvents("site-01", 10)
	local.WaitForStatus("hq-1", reportsFork)
	local.requireSuccess("hq", "fork", "resolve", "site-01", "--yes")

	local.requireSuccess("hq", "want", "create", "hq/report/09", "--id", "open")
	local.WaitForMirror("site-01", "hq")
	local.WaitForMirror("hq", "site-01")
	record := storedFleetRecord{Replays: map[string][]string{}, ReportOutput: local.requireSuccess("hq", "partition", "cat", "hq/report/08")}
	for _, origin := range []string{"", "hq", "site-01", "site-01-fork-1"} {
		record.Replays[origin] = formatEventLines(local.replay("hq-1", origin))
	}
	encoded, err := json.Marshal(record)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, storedFleetRecordName), encoded, 0o600))
	for _, realm := range []string{"hq", "site-01"} {
		local.requireSuccess(realm, "backup", filepath.Join(directory, realm+".backup"))
	}
}

func formatEventLines(events []api.Event) (lines []string) {
	for _, event := range events {
		lines = append(lines, fmt.Sprintf("%d %s %d %s %s %d %q", event.Position, event.Stream, event.Version, event.ID, event.Type, event.Time.UnixMicro(), event.Data))
	}
	return lines
}

// writeFleetFixture removes the files of directory that depend on the host, and archives the others.
func writeFleetFixture(t *testing.T, directory, path string) {
	for _, name := range []string{"config", "logs", "work", "fleet.json"} {
		require.NoError(t, os.RemoveAll(filepath.Join(directory, name)))
	}
	output, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	require.NoError(t, err)
	archive := zip.NewWriter(output)
	require.NoError(t, errors.Join(archive.AddFS(os.DirFS(directory)), archive.Close(), output.Close()))
}

func requireStoredFleetOpens(t *testing.T, directory string) {
	var record storedFleetRecord
	encoded, err := os.ReadFile(filepath.Join(directory, storedFleetRecordName))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(encoded, &record))
	local := restoreFleet{Fleet: harness.Start(t, harness.Options{Shape: storedFleetShape, Directory: directory}), t: t}
	local.requireStoredContent(record)

	connectBuilds(t, local.Fleet, "hq").awaitWant("open", api.WantSatisfied)
	local.requireSuccess("hq", "taint", "create", "site-01/rollup/08T01", "--reason", "miscalibrated")
	harness.WaitUntil(t, func(context.Context) error {
		if result := local.RunCommand("hq", "partition", "cat", "hq/report/08"); result.ExitCode != 0 || result.Stdout == record.ReportOutput {
			return fmt.Errorf("the consumer of the tainted partition is not rebuilt: %+v", result)
		}
		return nil
	})

	local.Cut("site-01")
	local.Stop("hq-worker-1", "site-01-worker-1")
	for _, realm := range []string{"hq", "site-01"} {
		local.replaceAllDisks(realm)
		local.requireSuccess(realm, "restore", filepath.Join(directory, realm+".backup"), "--yes", "--ignore-copies", "*")
	}
	local.requireStoredContent(record)
}

func (f restoreFleet) requireStoredContent(record storedFleetRecord) {
	f.WaitForFormat("hq", format.Newest)
	f.WaitForFormat("site-01", format.Newest)
	requireLines := func(nodeName, origin string, isCompared func(line string) bool) {
		isOmitted := func(line string) bool { return !isCompared(line) }
		expected := slices.DeleteFunc(slices.Clone(record.Replays[origin]), isOmitted)
		actual := slices.DeleteFunc(formatEventLines(f.replay(nodeName, origin)), isOmitted)
		require.NotEmpty(f.t, expected)
		require.Equal(f.t, expected, actual[:min(len(actual), len(expected))], "replay of %q on %s", origin, nodeName)
	}
	isAnyLine := func(string) bool { return true }
	requireLines("site-01-1", "site-01", isAnyLine)
	current := slices.Concat(record.Replays["hq"], record.Replays["site-01"])
	for _, name := range f.ListNodeNames("hq") {
		for _, origin := range []string{"hq", "site-01", "site-01-fork-1"} {
			requireLines(name, origin, isAnyLine)
		}
		// Releases differ in whether the merged order includes the events that a fork abandoned.
		requireLines(name, "", func(line string) bool { return slices.Contains(current, line) })
	}
	require.Equal(f.t, record.ReportOutput, f.requireSuccess("hq", "partition", "cat", "hq/report/08"))
	retry, err := f.NewClient("hq").Append(f.t.Context(), newNumberedAppend("hq/orders", 1))
	require.NoError(f.t, err)
	require.True(f.t, retry[0].Duplicate)
	f.requireSuccess("hq", "verify")
}
