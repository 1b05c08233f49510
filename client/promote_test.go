package client_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

// Promote ignores request.Cancel, as a node of format version 3 does.
func (fakeMaintenance) Promote(_ context.Context, request api.PromoteRequest) (api.Promotion, error) {
	if request.Planned && request.Force {
		return api.Promotion{}, api.Errorf(api.CodeInvalidArgument, "planned and force exclude each other")
	}
	return api.Promotion{IsComplete: true}, nil
}

func TestCancelDoesNotPromoteANodeThatIgnoresIt(t *testing.T) {
	connection := startFakeRealm(t, "standby", nil).connectToLeader(t)
	_, err := connection.Promote(t.Context(), api.PromoteRequest{Cancel: true})
	require.ErrorContains(t, err, "planned and force exclude each other")
	promotion, err := connection.Promote(t.Context(), api.PromoteRequest{})
	require.NoError(t, err)
	require.True(t, promotion.IsComplete)
}
