package access_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/server/access"
	"github.com/kolvana/realmlog/internal/server/service"
)

// sealedBackend refuses each append that reaches it.
type sealedBackend struct{ service.Backend }

func (sealedBackend) AppendAsync(_ context.Context, requests []event.AppendRequest, done event.OutcomeHandler) {
	for _, request := range requests {
		done(request.Tag, nil, &api.Error{Code: api.CodeStreamSealed, Message: "sealed at version 7", Stream: request.Appends[0].Stream})
	}
}

func TestEachRequestOfACallIsAuthorizedAndRedacted(t *testing.T) {
	ctx := auth.WithPrincipal(t.Context(), &auth.Principal{Name: "sensor", Grants: []auth.Grant{{Role: auth.RoleAppend, Prefix: "hq/allowed"}}})
	var requests []event.AppendRequest
	for index, stream := range []string{"hq/other", "hq/allowed-1", "hq/other", "hq/allowed-2"} {
		requests = append(requests, event.AppendRequest{Tag: uint64(index), Appends: []api.StreamAppend{{Stream: stream, Events: make([]api.NewEvent, 1)}}})
	}
	codes := make([][]api.Code, len(requests))
	access.NewBackend(sealedBackend{}).AppendAsync(ctx, requests, func(tag uint64, _ []api.AppendResult, err error) {
		require.NotContains(t, err.Error(), "version 7")
		codes[tag] = append(codes[tag], api.CodeOf(err))
	})
	require.Equal(t, [][]api.Code{{api.CodePermissionDenied}, {api.CodeStreamSealed}, {api.CodePermissionDenied}, {api.CodeStreamSealed}}, codes)
}
