package chunktree

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"hash"

	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/api"
)

// Writer cuts content into chunks and stores them concurrently.
type Writer struct {
	ctx               context.Context
	uploads           *errgroup.Group
	store             func(context.Context, []byte) error
	data, index, root []byte
	digest            hash.Hash
	sizeBytes         int64
}

// NewWriter returns a Writer that passes each chunk to store. The caller must call Finish or cancel ctx.
func NewWriter(ctx context.Context, store func(context.Context, []byte) error) *Writer {
	uploads, ctx := errgroup.WithContext(ctx)
	uploads.SetLimit(Concurrency)
	return &Writer{ctx: ctx, uploads: uploads, store: store, digest: sha256.New()}
}

func (w *Writer) Write(content []byte) (int, error) {
	w.digest.Write(content)
	w.sizeBytes += int64(len(content))
	for rest := content; len(rest) > 0; {
		if w.data == nil {
			w.data = make([]byte, 0, api.MaxChunkBytes)
		}
		count := min(len(rest), api.MaxChunkBytes-len(w.data))
		w.data, rest = append(w.data, rest[:count]...), rest[count:]
		if len(w.data) == api.MaxChunkBytes {
			w.EndChunk()
		}
	}
	return len(content), context.Cause(w.ctx)
}

// EndChunk makes the next byte the first of a chunk.
func (w *Writer) EndChunk() {
	if len(w.data) > 0 {
		w.index, w.data = append(w.index, w.uploadChunk(w.data)...), nil
	}
	if len(w.index) == hashesPerIndex*sha256.Size {
		w.endIndex()
	}
}

func (w *Writer) endIndex() {
	if len(w.index) > 0 {
		w.root, w.index = append(w.root, w.uploadChunk(w.index)...), nil
	}
}

// uploadChunk returns the binary hash of chunk.
func (w *Writer) uploadChunk(chunk []byte) []byte {
	w.uploads.Go(func() error { return w.store(w.ctx, chunk) })
	sum := sha256.Sum256(chunk)
	return sum[:]
}

// Finish returns the description of the content once every chunk is stored.
func (w *Writer) Finish(isDirectory bool) (*api.Output, error) {
	w.EndChunk()
	w.endIndex()
	tree := api.ChunkTree{Root: hex.EncodeToString(w.uploadChunk(w.root)), IsDirectory: isDirectory}
	sum := hex.EncodeToString(w.digest.Sum(nil))
	return &api.Output{SizeBytes: w.sizeBytes, SHA256: sum, URI: tree.FormatURI(sum)}, w.uploads.Wait()
}
