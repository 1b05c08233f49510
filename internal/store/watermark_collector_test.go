package store

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/store/machine"
)

func TestGroupCommitsEveryCallersWatermarksAndNoOtherCommand(t *testing.T) {
	t.Parallel()
	node := startRealm(t, nil).nodes[0]
	origins := []string{"east", "north", "west"}
	var calls errgroup.Group
	for _, origin := range origins {
		command := machine.EncodeWatermarks([]Watermark{{Origin: origin, Mark: event.Mark{Position: 5}}})
		require.Error(t, node.CommitWatermarksInGroup(t.Context(), command[:len(command)-1]))
		calls.Go(func() error {
			return retryCommand(t, func(ctx context.Context) error { return node.CommitWatermarksInGroup(ctx, command) })
		})
	}
	require.NoError(t, calls.Wait())
	for _, origin := range origins {
		stored, _ := node.Origin(origin)
		require.EqualValues(t, 5, stored.Watermark.Position)
	}
	require.ErrorIs(t, node.CommitWatermarksInGroup(t.Context(), machine.EncodeDeletionFence()), bincodec.ErrMalformed)
}
