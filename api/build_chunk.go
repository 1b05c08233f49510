package api

import (
	"context"
	"regexp"
)

// MaxChunkBytes bounds a chunk of an output that is not stored as events.
const MaxChunkBytes = 512 << 10

// ChunkReader reads the chunks of outputs. Applications use client.Client.OpenOutput instead.
type ChunkReader interface {
	// ReadChunk returns CodeNotFound if the chunk is lost, and CodeOwnerUnreachable if it needs a link that is down.
	ReadChunk(ctx context.Context, request ChunkRequest) (Chunk, error)
}

// OutputChunks stores directories, and files above MaxOutputBytes, on the nodes of a realm.
type OutputChunks interface {
	ChunkReader
	// WriteChunk returns once several nodes have synced a chunk of a live run. It is idempotent.
	WriteChunk(ctx context.Context, request WriteChunkRequest) (WrittenChunk, error)
}

// ChunkRequest names a chunk of the output of an instance.
type ChunkRequest struct {
	Partition string `json:"partition"`
	RunID     string `json:"run_id"`
	// Path has the hexadecimal SHA-256 of one to three chunks: the root, an index that the root lists, and data that
	// the index lists. The last is returned. A root or an index is a concatenation of binary hashes.
	Path []string `json:"path"`
}

// Chunk is the content of a chunk.
type Chunk struct {
	Data []byte `json:"data"`
}

// WriteChunkRequest has at most MaxChunkBytes of the output of a run.
type WriteChunkRequest struct {
	RunID string `json:"run_id"`
	Data  []byte `json:"data"`
}

// WrittenChunk has the count of nodes that have synced a chunk.
type WrittenChunk struct {
	CopyCount int `json:"copy_count"`
}

// ChunkTree locates an output that is stored as chunks.
type ChunkTree struct {
	// Root is the hexadecimal SHA-256 of the root chunk.
	Root string
	// IsDirectory is true if the content is a tar archive of a directory.
	IsDirectory bool
}

var chunkURISyntax = regexp.MustCompile(`^realmlog://(file|directory)/([0-9a-f]{64})/realmlog-sha256-[0-9a-f]{64}$`)

// FormatURI returns the Output.URI for content with the hash sha256. A worker of format
// version 2 takes its last segment for a file that it lacks, so it starts no job without the input.
func (t ChunkTree) FormatURI(sha256 string) string {
	kind := "file"
	if t.IsDirectory {
		kind = "directory"
	}
	return "realmlog://" + kind + "/" + t.Root + "/realmlog-sha256-" + sha256
}

// FindChunkTree reports whether o, which may be nil, is stored as chunks.
func (o *Output) FindChunkTree() (tree ChunkTree, isChunked bool) {
	if o == nil || o.URI == "" {
		return tree, false
	}
	match := chunkURISyntax.FindStringSubmatch(o.URI)
	if match == nil {
		return tree, false
	}
	return ChunkTree{Root: match[2], IsDirectory: match[1] == "directory"}, true
}

// IsChunked is the second result of FindChunkTree.
func (o *Output) IsChunked() bool {
	_, isChunked := o.FindChunkTree()
	return isChunked
}
