package access_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/server/access"
	"github.com/kolvana/realmlog/internal/server/service"
)

// promotedBackend has two events in each stream, and refuses a version without a history as a realm does after an unplanned promotion.
type promotedBackend struct{ service.Backend }

func (promotedBackend) ReadStream(_ context.Context, request api.ReadStreamRequest) (api.StreamPage, error) {
	version := min(request.ResolveFrom(), 1)
	if request.History == 0 && request.ResolveFrom() != api.StreamEnd {
		return api.StreamPage{}, api.Errorf(api.CodeFailedPrecondition, "version %d has no history", version)
	}
	return api.StreamPage{LastVersion: 1, Events: []api.Event{{Stream: request.Stream, Version: version}}}, nil
}

func (promotedBackend) Append(_ context.Context, appends ...api.StreamAppend) ([]api.AppendResult, error) {
	return make([]api.AppendResult, len(appends)), nil
}

func TestWorkerRegistersAgainAfterAnUnplannedPromotion(t *testing.T) {
	ctx := auth.WithPrincipal(t.Context(), &auth.Principal{Name: "builder", Grants: []auth.Grant{{Role: auth.RoleWorker}}})
	registration := api.StreamAppend{Stream: model.KindWorker.Stream("hq", "first"), ExpectedVersion: api.AnyVersion, Events: []api.NewEvent{{Type: model.TypeWorkerRegistered, Data: []byte(`{"user":"builder"}`)}}}
	_, err := access.NewBackend(promotedBackend{}).Append(ctx, registration)
	require.NoError(t, err)
}
