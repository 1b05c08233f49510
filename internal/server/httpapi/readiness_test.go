package httpapi

import (
	"context"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

// confirmedBackend is a node that has caught up since its start.
type confirmedBackend struct {
	refusingBackend
	leader string
}

func (b confirmedBackend) BriefStatus(context.Context) (api.Status, error) {
	return api.Status{Ready: true, Leader: b.leader}, nil
}

func TestNodeWithoutALeaderIsNotReady(t *testing.T) {
	for leader, expected := range map[string]int{"hq-1": http.StatusOK, "": http.StatusServiceUnavailable} {
		require.Equal(t, expected, serveRequest(NewHandler(Config{Backend: confirmedBackend{leader: leader}}), http.MethodGet, "/readyz", "").Code)
	}
}
