package store

import (
	"archive/zip"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

var newFixturePath = flag.String("new-fixture", "", "zip file in which to store a realm in the current formats; its backup is stored next to it")

const replayFileName = "replay.txt"

// The fixtures are never regenerated: a change of format adds another one with -new-fixture.
func TestStoredRealmOfEveryFormatVersionOpensWithAllEvents(t *testing.T) {
	if *newFixturePath != "" {
		writeFixture(t, *newFixturePath)
	}
	paths, err := fs.Glob(os.DirFS("."), "testdata/version*.zip")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, fixturePath := range paths {
		fixture, err := zip.OpenReader(fixturePath)
		require.NoError(t, err)
		defer fixture.Close()
		expected, err := fs.ReadFile(fixture, replayFileName)
		require.NoError(t, err)
		realm := startEmptyRealm(t, nil)
		for _, node := range realm.nodes {
			require.NoError(t, node.shutDown())
		}
		for _, node := range realm.nodes {
			node.disk = extractDisk(t, &fixture.Reader, node.name)
			node.start()
		}
		waitUntil(t, "the copies are adopted", func() bool { return realm.nodes[0].Consensus().Adopt(t.Context()) == nil })
		for _, node := range realm.nodes {
			require.Equal(t, string(expected), string(formatMergedReplay(node)), fixturePath)
			require.True(t, node.appendEvent("hq/first", "first").Duplicate)
		}
		require.EqualValues(t, 1, realm.nodes[0].appendEvent("hq/first", "second").LastVersion)
		requireBackupRestores(t, formatBackupPath(fixturePath), string(expected))
	}
}

// formatBackupPath returns the path of the full backup of the realm in fixturePath.
func formatBackupPath(fixturePath string) string {
	return strings.TrimSuffix(fixturePath, ".zip") + ".backup"
}

func requireBackupRestores(t *testing.T, backupPath, expectedReplay string) {
	data, err := os.ReadFile(backupPath)
	require.NoError(t, err)
	node := startEmptyRealm(t, nil).nodes[0]
	incarnation, err := node.restoreBackup(data)
	require.NoError(t, err, backupPath)
	lines := slices.Collect(strings.Lines(string(formatMergedReplay(node))))
	require.Equal(t, expectedReplay, strings.Join(lines[:len(lines)-1], ""), backupPath)
	require.Contains(t, lines[len(lines)-1], incarnation.ID)
	require.True(t, node.appendEvent("hq/first", "first").Duplicate)
}

func formatMergedReplay(node *testNode) (text []byte) {
	for _, event := range node.replay(api.ReadEventsRequest{}) {
		text = fmt.Appendf(text, "%d %d %s %d %s %s %d %q %q\n", event.Cursor, event.Position,
			event.Stream, event.Version, event.ID, event.Type, event.Time.UnixMicro(), event.Data, event.Metadata)
	}
	return text
}

func extractDisk(t *testing.T, fixture *zip.Reader, nodeName string) *vfs.Memory {
	disk := vfs.NewMemory()
	for _, file := range fixture.File {
		if name, found := strings.CutPrefix(file.Name, nodeName+"/"); found && !file.Mode().IsDir() {
			content, err := fs.ReadFile(fixture, file.Name)
			require.NoError(t, err)
			require.NoError(t, disk.MkdirAll(path.Dir(name)))
			require.NoError(t, vfs.WriteFileAtomic(disk, name, content))
		}
	}
	return disk
}

// writeFixture stores sealed blocks, a mirror, the cursors of a restore, a checkpoint and WAL entries after it.
func writeFixture(t *testing.T, fixturePath string) {
	realm, site := startRealm(t, useFrequentCheckpoints), machinetest.NewRealm(t, "site", 700)
	writer := realm.nodes[0]
	writer.appendEvent("hq/first", "first")
	mirrorOrigin(site, writer)
	realm = startEmptyRealm(t, useFrequentCheckpoints)
	_, err := realm.nodes[0].restoreBackup(writer.takeBackup(api.BackupRequest{}))
	require.NoError(t, err)
	for _, node := range realm.nodes {
		node.receiveMirror(site)
	}
	writer = realm.nodes[0]
	writer.appendBatches("batch", 13)
	realm.waitUntilEqual()
	backupData := writer.takeBackup(api.BackupRequest{})
	files := fstest.MapFS{replayFileName: {Data: formatMergedReplay(writer)}}
	for _, node := range realm.nodes {
		require.NoError(t, node.shutDown())
		collectFiles(t, files, node, "data")
	}
	output, err := os.OpenFile(fixturePath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	require.NoError(t, err)
	archive := zip.NewWriter(output)
	require.NoError(t, archive.AddFS(files))
	require.NoError(t, archive.Close())
	require.NoError(t, output.Close())
	require.NoError(t, os.WriteFile(formatBackupPath(fixturePath), backupData, 0o644))
}

func collectFiles(t *testing.T, files fstest.MapFS, node *testNode, root string) {
	names, err := node.disk.List(root)
	if err != nil {
		content, err := vfs.ReadFile(node.disk, root)
		require.NoError(t, err)
		files[path.Join(node.name, root)] = &fstest.MapFile{Data: content}
	}
	for _, name := range names {
		collectFiles(t, files, node, path.Join(root, name))
	}
}
