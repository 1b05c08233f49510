package client

import (
	"bytes"
	"context"
	"io"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/api/realmlogv1"
	"github.com/kolvana/realmlog/internal/chunktree"
)

var _ api.OutputChunks = (*Client)(nil)

// OpenOutput returns the verified content of a result of GetOutput, of any size and with bounded
// memory. The content of a directory is a tar archive. The caller must close the result.
func (c *Client) OpenOutput(ctx context.Context, output api.OutputContent) (io.ReadCloser, error) {
	switch {
	case output.IsChunked():
		return chunktree.NewReader(ctx, c.ReadChunk, output.Instance, output.Output), nil
	case output.URI != "":
		return nil, api.Errorf(api.CodeFailedPrecondition, "the output of partition %q is not in the store but at %q", output.Partition, output.URI)
	}
	return io.NopCloser(bytes.NewReader(output.Data)), nil
}

// ReadChunk implements api.OutputChunks.
func (c *Client) ReadChunk(ctx context.Context, request api.ChunkRequest) (api.Chunk, error) {
	return invokeConverted[api.Chunk](ctx, c, readCall, pb.OutputChunks_ReadChunk_FullMethodName, request, &pb.ChunkRequest{}, &pb.Chunk{})
}

// WriteChunk implements api.OutputChunks.
func (c *Client) WriteChunk(ctx context.Context, request api.WriteChunkRequest) (api.WrittenChunk, error) {
	return invokeConverted[api.WrittenChunk](ctx, c, idempotentWrite, pb.OutputChunks_WriteChunk_FullMethodName, request, &pb.WriteChunkRequest{}, &pb.WrittenChunk{})
}
