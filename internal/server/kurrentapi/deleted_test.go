package kurrentapi

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/server/service"
)

// deletedBackend has deleted the last event that any filter selects.
type deletedBackend struct {
	service.Backend
	head api.Cursor
}

func (b deletedBackend) ReadEvents(_ context.Context, request api.ReadEventsRequest) (api.EventPage, error) {
	if request.Backward {
		return api.EventPage{}, api.Errorf(api.CodeEventsDeleted, "injected")
	}
	return api.EventPage{Cursor: b.head, End: true}, nil
}

func TestReadsFromTheEndNeedNoDeletedEvent(t *testing.T) {
	call := &readCall{streamsServer: streamsServer{backend: deletedBackend{head: 7}}, ctx: t.Context()}
	end, err := (&allReader{readCall: call}).findEnd()
	require.NoError(t, err)
	require.EqualValues(t, 7, end)
	require.NoError(t, (&allReader{readCall: call}).sendProjectionEnd())
}
