package jobcode

import (
	"archive/zip"
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func newArchive(t *testing.T, mode fs.FileMode, content []byte, names ...string) []byte {
	var archive bytes.Buffer
	writer := zip.NewWriter(&archive)
	for _, name := range names {
		header := &zip.FileHeader{Name: name, Method: zip.Deflate}
		header.SetMode(mode)
		destination, err := writer.CreateHeader(header)
		require.NoError(t, err)
		_, err = destination.Write(content)
		require.NoError(t, err)
	}
	require.NoError(t, writer.Close())
	return archive.Bytes()
}

func computeHash(t *testing.T, archive []byte) string {
	tree, err := Decode(archive)
	require.NoError(t, err)
	return tree.ComputeHash()
}

func TestInvalidArchivesAreRefused(t *testing.T) {
	for _, name := range []string{"../run.sh", "/run.sh", "a/../../run.sh", `..\run.sh`, ".", "a\x00"} {
		_, err := Decode(newArchive(t, 0o644, nil, name))
		require.ErrorContains(t, err, "must be a relative path", name)
	}
	for expected, archive := range map[string][]byte{
		"regular file":         newArchive(t, fs.ModeSymlink, []byte(".."), "link"),
		"twice":                newArchive(t, 0o644, nil, "a", "a"),
		"file and a directory": newArchive(t, 0o644, nil, "a", "a/b"),
		"exceed":               newArchive(t, 0o644, make([]byte, maxExtractedBytes/2+1), "a", "b"),
		"no file":              newArchive(t, 0o644, nil),
	} {
		_, err := Decode(archive)
		require.ErrorContains(t, err, expected)
	}
}

func TestDirectoryHasTheHashOfItsVisibleFiles(t *testing.T) {
	directory, outside := t.TempDir(), filepath.Join(t.TempDir(), "outside")
	for _, name := range []string{"a", "lib/b", "jobs.yaml", ".env", ".git/config", "lib/__pycache__/b"} {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(directory, name)), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte("text"), 0o600))
	}
	tree, err := ReadDirectory(directory, "jobs.yaml")
	require.NoError(t, err)
	require.Equal(t, computeHash(t, newArchive(t, 0o666, []byte("text"), "lib/b", "a")), tree.ComputeHash())
	require.NotEqual(t, computeHash(t, newArchive(t, 0o755, []byte("text"), "lib/b", "a")), tree.ComputeHash())

	require.NoError(t, os.WriteFile(outside, nil, 0o600))
	require.NoError(t, os.Symlink(outside, filepath.Join(directory, "link")))
	_, err = ReadDirectory(directory)
	require.ErrorContains(t, err, "escapes")
}

func TestSymbolicLinkToADirectoryIsCopied(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(directory, "model-2"), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "model-2/weight"), []byte("0.75"), 0o600))
	require.NoError(t, os.Symlink("model-2", filepath.Join(directory, "current")))
	tree, err := ReadDirectory(directory)
	require.NoError(t, err)
	require.Equal(t, computeHash(t, newArchive(t, 0o644, []byte("0.75"), "model-2/weight", "current/weight")), tree.ComputeHash())

	link := filepath.Join(directory, "model-2/link")
	for target, expected := range map[string]string{"..": "contains it", "missing": "within the directory", "../..": "within the directory"} {
		require.NoError(t, os.Symlink(target, link))
		_, err = ReadDirectory(directory)
		require.ErrorContains(t, err, expected, target)
		require.NoError(t, os.Remove(link))
	}
}

func TestCacheDownloadsOnceAndVerifiesEachUse(t *testing.T) {
	cache, archive, downloadCount := Cache{Directory: t.TempDir()}, newArchive(t, 0o755, []byte("original"), "bin/run"), 0
	hash, altered := computeHash(t, archive), newArchive(t, 0o755, []byte("altered"), "bin/run")
	requireOriginal := func(expectedDownloadCount int) {
		destination := filepath.Join(t.TempDir(), "code")
		require.NoError(t, cache.Extract(hash, destination, func() ([]byte, error) {
			downloadCount++
			return archive, nil
		}))
		content, err := os.ReadFile(filepath.Join(destination, "bin/run"))
		require.NoError(t, err)
		require.Equal(t, "original", string(content))
		require.Equal(t, expectedDownloadCount, downloadCount)
	}
	require.ErrorContains(t, cache.Extract(hash, filepath.Join(t.TempDir(), "code"), func() ([]byte, error) { return altered, nil }), "instead of "+hash)
	requireOriginal(1)
	requireOriginal(1)
	require.NoError(t, os.WriteFile(filepath.Join(cache.Directory, hash+".zip"), altered, 0o600))
	requireOriginal(2)
}
