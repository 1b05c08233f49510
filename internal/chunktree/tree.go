// Package chunktree converts between a large output and its tree of content-addressed chunks.
//
// The root lists the hashes of indexes, and each index lists those of up to hashesPerIndex chunks of data.
package chunktree

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"iter"
	"slices"

	"github.com/kolvana/realmlog/api"
)

const (
	// MaxPathLength is the length of the path of a chunk of data.
	MaxPathLength  = 3
	hashesPerIndex = 1024
	// Concurrency is the count of chunks that one transfer has in flight.
	Concurrency = 8
)

// Hash returns the name of a chunk.
func Hash(data []byte) string {
	sum := sha256.Sum256(data)
	return hex.EncodeToString(sum[:])
}

// IsHash reports whether text could be a result of Hash.
func IsHash(text string) bool {
	decoded, err := hex.DecodeString(text)
	return err == nil && len(decoded) == sha256.Size && hex.EncodeToString(decoded) == text
}

// ListChildren returns the hashes in a root or an index.
func ListChildren(parent []byte) (hashes []string) {
	for hash := range slices.Chunk(parent, sha256.Size) {
		hashes = append(hashes, hex.EncodeToString(hash))
	}
	return hashes
}

// ReadFunc is api.ChunkReader.ReadChunk.
type ReadFunc func(context.Context, api.ChunkRequest) (api.Chunk, error)

func (read ReadFunc) readVerified(ctx context.Context, request api.ChunkRequest) ([]byte, error) {
	chunk, err := read(ctx, request)
	if expected := request.Path[len(request.Path)-1]; err == nil && Hash(chunk.Data) != expected {
		return nil, api.Errorf(api.CodeInternal, "chunk %s of the output of %s has another SHA-256", expected, request.Partition)
	}
	return chunk.Data, err
}

// ListData yields the request for each chunk of data under root, in order. An error is the last item.
func ListData(ctx context.Context, read ReadFunc, instance api.Instance, root string) iter.Seq2[api.ChunkRequest, error] {
	return func(yield func(api.ChunkRequest, error) bool) {
		var visitPath func(path []string) bool
		visitPath = func(path []string) bool {
			request := api.ChunkRequest{Partition: instance.Partition, RunID: instance.RunID, Path: path}
			if len(path) == MaxPathLength {
				return yield(request, nil)
			}
			parent, err := read.readVerified(ctx, request)
			if err != nil {
				yield(request, err)
				return false
			}
			for _, child := range ListChildren(parent) {
				if !visitPath(append(slices.Clip(path), child)) {
					return false
				}
			}
			return true
		}
		visitPath([]string{root})
	}
}
