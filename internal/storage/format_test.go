package storage

import (
	"archive/zip"
	"io/fs"
	"path"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/vfs"
)

// openVersion1Log opens a log with 550 events and two runs of format version 1, and also returns the paths of those runs.
func openVersion1Log(t *testing.T, name string, indexIDs bool) (f *fixture, runPaths []string) {
	archive, err := zip.OpenReader("testdata/index-version1.zip")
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
		f.options.IndexIDs, runPaths = indexIDs, f.listIndexFiles()
	})
	page, err := f.log.ReadRange(RangeRequest{First: 1, Last: f.log.End(), MaxEvents: api.MaxPageEvents})
	require.NoError(t, err)
	require.Len(t, page.Events, 550)
	require.Len(t, runPaths, 2)
	f.events = page.Events
	return f, runPaths
}

func TestVersion1RunsWithIDsAreRebuilt(t *testing.T) {
	f, runPaths := openVersion1Log(t, "own", true)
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
	f, runPaths := openVersion1Log(t, "mirror", false)
	f.scrubIndexes()
	for stream := range f.events.collectHeads() {
		f.checkReadStream(stream, f.events)
	}
	require.Equal(t, runPaths, f.listIndexFiles())
}
