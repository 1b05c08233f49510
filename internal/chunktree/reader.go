package chunktree

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"hash"
	"io"

	"github.com/kolvana/realmlog/api"
)

type readResult struct {
	data []byte
	err  error
}

type reader struct {
	ctx      context.Context
	cancel   context.CancelFunc
	expected api.Output
	// pending has the reads in flight, in order. It is closed after the last.
	pending   chan chan readResult
	current   readResult
	digest    hash.Hash
	sizeBytes int64
}

// NewReader returns the content of output, which must be chunked. It returns only verified
// chunks, and io.EOF only after content with the size and hash of output. The caller must close it.
func NewReader(ctx context.Context, read ReadFunc, instance api.Instance, output api.Output) io.ReadCloser {
	ctx, cancel := context.WithCancel(ctx)
	r := &reader{ctx: ctx, cancel: cancel, expected: output, pending: make(chan chan readResult, Concurrency-1), digest: sha256.New()}
	tree, _ := output.FindChunkTree()
	go func() {
		defer close(r.pending)
		for request, err := range ListData(ctx, read, instance, tree.Root) {
			result := make(chan readResult, 1)
			select {
			case r.pending <- result:
			case <-ctx.Done():
				return
			}
			go func() {
				var data []byte
				if err == nil {
					data, err = read.readVerified(ctx, request)
				}
				result <- readResult{data, err}
			}()
		}
	}()
	return r
}

func (r *reader) Read(buffer []byte) (int, error) {
	for len(r.current.data) == 0 || r.current.err != nil {
		if r.current.err != nil {
			return 0, r.current.err
		}
		r.current = r.awaitChunk()
	}
	count := copy(buffer, r.current.data)
	r.current.data = r.current.data[count:]
	return count, nil
}

// awaitChunk checks the whole content before it returns the last chunk, for callers that stop at the expected size.
func (r *reader) awaitChunk() readResult {
	next, hasNext := <-r.pending
	result := readResult{err: io.EOF}
	if hasNext {
		if result = <-next; result.err != nil {
			return result
		}
	} else if r.ctx.Err() != nil {
		return readResult{err: context.Cause(r.ctx)}
	}
	r.digest.Write(result.data)
	r.sizeBytes += int64(len(result.data))
	if !hasNext || r.sizeBytes >= r.expected.SizeBytes {
		if actual := hex.EncodeToString(r.digest.Sum(nil)); actual != r.expected.SHA256 || r.sizeBytes != r.expected.SizeBytes {
			result.err = api.Errorf(api.CodeInternal, "the chunks have %d bytes with SHA-256 %s, but the run published %d bytes with %s", r.sizeBytes, actual, r.expected.SizeBytes, r.expected.SHA256)
		}
	}
	return result
}

func (r *reader) Close() error {
	r.cancel()
	return nil
}
