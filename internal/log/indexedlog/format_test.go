package indexedlog

import (
	"archive/zip"
	"io/fs"
	"path"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
)

// openStoredLog opens the log "own" or "mirror" in archivePath, and also returns the paths of its two runs. The archives are never regenerated.
func openStoredLog(t *testing.T, archivePath, name string, eventCount int) (f *fixture, runPaths []string) {
	archive, err := zip.OpenReader(archivePath)
	require.NoError(t, err)
	defer archive.Close()
	f = newFixture(t, 1, 100, func(f *fixture) {
		require.NoError(t, f.fs.MkdirAll(indexPath))
		for _, file := range archive.File {
			if relativePath, found := strings.CutPrefix(file.Name, name+"/"); found && !file.Mode().IsDir() {
				content, err := fs.ReadFile(archive, file.Name)
				require.NoError(t, err)
				require.NoError(t, vfs.WriteFileAtomic(f.fs, path.Join(logDirectory, relativePath), content))
			}
		}
		f.options.IndexIDs, runPaths = name == "own", f.listIndexFiles()
	})
	page, err := f.log.ReadRange(RangeRequest{First: 1, Last: f.log.End(), MaxEvents: api.MaxPageEvents})
	require.NoError(t, err)
	require.Len(t, page.Events, eventCount)
	require.Len(t, runPaths, 2)
	f.events = page.Events
	return f, runPaths
}

func TestVersion1RunsWithIDsAreRebuilt(t *testing.T) {
	f, runPaths := openStoredLog(t, "testdata/index-version1.zip", "own", 550)
	for _, runPath := range runPaths {
		require.NotContains(t, f.listIndexFiles(), runPath)
	}
	f.checkAllEvents()
	f.finishMaintenance()
	f.reopenLog()
	f.checkAllEvents()
	f.checkQueries(20)
}

func TestVersion1RunsWithoutIDsAreKept(t *testing.T) {
	f, runPaths := openStoredLog(t, "testdata/index-version1.zip", "mirror", 550)
	f.scrubIndexes()
	for stream := range f.events.collectHeads() {
		f.checkReadStream(stream, f.events)
	}
	require.Equal(t, runPaths, f.listIndexFiles())
}

func TestVersion2RunsWithUnkeyedIDsAreRebuilt(t *testing.T) {
	f, runPaths := openStoredLog(t, "testdata/index-version2.zip", "own", 1300)
	for _, runPath := range runPaths {
		require.NotContains(t, f.listIndexFiles(), runPath)
	}
	f.checkAllEvents()
	f.checkQueries(20)
}

// The first run has ID slots of 4 bytes and the second of 5. Each spans two blocks.
func TestRunsWithKeyedIDsAreKeptAndFindEveryID(t *testing.T) {
	f, runPaths := openStoredLog(t, "testdata/index-keyed.zip", "own", 1300)
	f.scrubIndexes()
	f.checkAllEvents()
	f.checkQueries(20)
	require.Equal(t, runPaths, f.listIndexFiles())
}
