package chunktree_test

import (
	"archive/tar"
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/chunktree"
)

type memoryChunks struct {
	mutex  sync.Mutex
	chunks map[string][]byte
}

func (m *memoryChunks) newWriter(t *testing.T) *chunktree.Writer {
	return chunktree.NewWriter(t.Context(), func(_ context.Context, data []byte) error {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.chunks[chunktree.Hash(data)] = data
		return nil
	})
}

func (m *memoryChunks) readContent(t *testing.T, output api.Output) ([]byte, error) {
	content := chunktree.NewReader(t.Context(), func(_ context.Context, request api.ChunkRequest) (api.Chunk, error) {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		return api.Chunk{Data: m.chunks[request.Path[len(request.Path)-1]]}, nil
	}, api.Instance{Partition: "hq/model"}, output)
	defer content.Close()
	return io.ReadAll(content)
}

func generateBytes(count int) []byte {
	data := make([]byte, count)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func TestReaderReturnsOnlyTheWrittenContent(t *testing.T) {
	for _, sizeBytes := range []int{0, 1, api.MaxChunkBytes, 3*api.MaxChunkBytes + 1} {
		stored, expected := &memoryChunks{chunks: map[string][]byte{}}, generateBytes(sizeBytes)
		writer := stored.newWriter(t)
		_, err := writer.Write(expected)
		require.NoError(t, err)
		output, err := writer.Finish(false)
		require.NoError(t, err)
		actual, err := stored.readContent(t, *output)
		require.NoError(t, err)
		require.Equal(t, chunktree.Hash(expected), chunktree.Hash(actual))

		for _, other := range []api.Output{{URI: output.URI, SHA256: output.SHA256, SizeBytes: output.SizeBytes + 1}, {URI: output.URI, SHA256: "0", SizeBytes: output.SizeBytes}} {
			_, err := stored.readContent(t, other)
			require.ErrorContains(t, err, "but the run published")
		}
		for hash, intact := range stored.chunks {
			stored.mutex.Lock()
			stored.chunks[hash] = append([]byte("damaged"), intact...)
			stored.mutex.Unlock()
			actual, err := stored.readContent(t, *output)
			require.ErrorContains(t, err, "has another SHA-256")
			require.True(t, bytes.HasPrefix(expected, actual))
			stored.mutex.Lock()
			stored.chunks[hash] = intact
			stored.mutex.Unlock()
		}
	}
}

func TestTreeWithSeveralIndexesKeepsTheOrder(t *testing.T) {
	stored, expected := &memoryChunks{chunks: map[string][]byte{}}, generateBytes(1030)
	writer := stored.newWriter(t)
	for index := range expected {
		_, err := writer.Write(expected[index : index+1])
		require.NoError(t, err)
		writer.EndChunk()
	}
	output, err := writer.Finish(false)
	require.NoError(t, err)
	tree, _ := output.FindChunkTree()
	require.Len(t, chunktree.ListChildren(stored.chunks[tree.Root]), 2)
	actual, err := stored.readContent(t, *output)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestChangedFileLeavesTheChunksOfALargeOne(t *testing.T) {
	stored, directory, large := &memoryChunks{chunks: map[string][]byte{}}, t.TempDir(), generateBytes(6*api.MaxChunkBytes)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "large"), large, 0o700))
	var chunkCounts []int
	for _, sizeBytes := range []int{1, 5000} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, "changed"), generateBytes(sizeBytes), 0o600))
		writer := stored.newWriter(t)
		require.NoError(t, chunktree.ArchiveDirectory(writer, directory, writer.EndChunk))
		output, err := writer.Finish(true)
		require.NoError(t, err)
		chunkCounts = append(chunkCounts, len(stored.chunks))

		archive, err := stored.readContent(t, *output)
		require.NoError(t, err)
		extracted := filepath.Join(t.TempDir(), "input")
		require.NoError(t, chunktree.ExtractDirectory(extracted, bytes.NewReader(archive)))
		info, err := os.Stat(filepath.Join(extracted, "large"))
		require.NoError(t, err)
		require.EqualValues(t, len(large), info.Size())
		require.NotZero(t, info.Mode()&0o100)
	}
	require.Equal(t, 3, chunkCounts[1]-chunkCounts[0], "the root, the index and the first chunk")
}

func TestDirectoryHasNoLinksAndNoPathOutside(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.Symlink("other", filepath.Join(directory, "link")))
	require.ErrorContains(t, chunktree.ArchiveDirectory(io.Discard, directory, func() {}), `"link" in the directory must be a regular file`)
	for _, header := range []tar.Header{{Typeflag: tar.TypeReg, Name: "../outside"}, {Typeflag: tar.TypeSymlink, Name: "link", Linkname: ".."}} {
		var archive bytes.Buffer
		require.NoError(t, tar.NewWriter(&archive).WriteHeader(&header))
		parent := t.TempDir()
		require.Error(t, chunktree.ExtractDirectory(filepath.Join(parent, "input"), &archive))
		require.NoFileExists(t, filepath.Join(parent, "outside"))
	}
}

func TestDirectoryKeepsNamesThatAreNotUTF8(t *testing.T) {
	directory, name := t.TempDir(), filepath.Join("d\xff", "caf\xe9\n")
	require.NoError(t, os.Mkdir(filepath.Join(directory, filepath.Dir(name)), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte("content"), 0o600))
	var archive bytes.Buffer
	require.NoError(t, chunktree.ArchiveDirectory(&archive, directory, func() {}))
	extracted := filepath.Join(t.TempDir(), "input")
	require.NoError(t, chunktree.ExtractDirectory(extracted, &archive))
	content, err := os.ReadFile(filepath.Join(extracted, name))
	require.NoError(t, err)
	require.Equal(t, "content", string(content))
}
