package access

import (
	"context"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/server/service"
)

type outputChunks struct {
	inner api.OutputChunks
	runs  backend
	realm string
}

// NewOutputChunks returns inner, the chunks of realm, with the grants of an output that is stored as events in store.
func NewOutputChunks(inner api.OutputChunks, store service.Backend, realm string) api.OutputChunks {
	return outputChunks{inner, backend{store, newOwnRunCache()}, realm}
}

func (c outputChunks) ReadChunk(ctx context.Context, request api.ChunkRequest) (api.Chunk, error) {
	return callUnlessDenied(ctx, c.inner.ReadChunk, request, requireBuildRead(ctx, request.Partition))
}

func (c outputChunks) WriteChunk(ctx context.Context, request api.WriteChunkRequest) (api.WrittenChunk, error) {
	stream := model.KindOutput.Stream(c.realm, request.RunID)
	err := requireGrant(ctx, auth.RoleWorker, stream)
	if err == nil {
		err = c.runs.authorizeRunEvents(ctx, auth.PrincipalFrom(ctx), []api.StreamAppend{{Stream: stream, Events: []api.NewEvent{{Type: model.TypeOutputChunk}}}})
	}
	return callUnlessDenied(ctx, c.inner.WriteChunk, request, err)
}
