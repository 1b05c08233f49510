package service_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/history"
	"github.com/kolvana/realmlog/internal/server/service"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

// viewBackend answers replays from one node. With refusesCompactTokens it behaves as after a resolved fork.
type viewBackend struct {
	service.Backend
	node                 *machinetest.Node
	refusesCompactTokens bool
}

func (b viewBackend) ReadEvents(_ context.Context, request api.ReadEventsRequest) (api.EventPage, error) {
	if b.refusesCompactTokens && history.IsCompact(request.Token) {
		return api.EventPage{}, api.Errorf(api.CodeFailedPrecondition, "the cursor follows abandoned events")
	}
	return b.node.View().ReadEvents(request)
}

func TestClientExpandsLaterCompactTokens(t *testing.T) {
	hq := machinetest.NewRealm(t, "hq", 1)
	for index := range 100 {
		hq.Mirror(machinetest.NewRealm(t, fmt.Sprintf("site-%03d", index), 1), 2)
	}
	replayPages := func(backend viewBackend, isCompacting bool) (pages []api.EventPage, compactCount int) {
		var expander history.Expander
		for page, err := range service.ReplayUntilPlan(t.Context(), backend, api.ReadEventsRequest{Limit: 10}, service.ReplayOptions{CompactsLaterTokens: isCompacting}) {
			require.NoError(t, err)
			if history.IsCompact(page.Token) {
				compactCount++
			}
			expander.ExpandToken(&page)
			pages = append(pages, page)
		}
		return pages, compactCount
	}
	expected, compactCount := replayPages(viewBackend{node: hq}, false)
	require.Zero(t, compactCount)
	pages, compactCount := replayPages(viewBackend{node: hq}, true)
	require.Greater(t, compactCount, 2)
	require.Equal(t, expected, pages)

	pages, compactCount = replayPages(viewBackend{node: hq, refusesCompactTokens: true}, true)
	require.Equal(t, 1, compactCount)
	require.Equal(t, expected[:len(pages)], pages)
}
