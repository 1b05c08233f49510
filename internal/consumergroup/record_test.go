package consumergroup

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/history"
)

// newLargestToken returns a token whose points have names of the maximum length and every optional field.
func newLargestToken(pointCount int, position api.Position) api.Token {
	var token history.Token
	for index := range pointCount {
		token.Points = append(token.Points, history.Point{Realm: fmt.Sprintf("%04d%059d", index, 0), History: 1, Position: 1<<60 + position, Holder: 1, Checksum: 1})
	}
	return token.Encode()
}

func TestStateAtTheDocumentedLimitsIsSavedAtAnyVersion(t *testing.T) {
	t.Parallel()
	for _, startVersion := range []api.Version{1, snapshotInterval - 2, snapshotInterval - 1} {
		runWithShardKey(t, api.ShardByStream, func(t *testing.T, f *fixture) {
			f.options.ShardCount = api.MaxGroupShards
			writer, id, err := joinGroup(t.Context(), f.hq, groupName, &f.options)
			require.NoError(t, err)
			saveTokens := func(shardCount, pointCount int) {
				require.NoError(t, writer.updateState(t.Context(), func(next *state) error {
					for index := range shardCount {
						next.shards[index].Token = newLargestToken(pointCount, api.Position(int(next.version)*api.MaxGroupShards+index))
					}
					return nil
				}))
			}
			for writer.state.version < startVersion {
				saveTokens(1, 1)
			}
			follower, err := openGroup(t.Context(), f.hq, groupName, 0)
			require.NoError(t, err)

			saveTokens(api.MaxGroupShards, maxStreamShardPoints/api.MaxGroupShards)
			require.NoError(t, follower.loadState(t.Context()))
			for _, loaded := range []*state{&follower.state, f.loadState()} {
				require.Equal(t, writer.state.version, loaded.version)
				require.Equal(t, writer.state.shards, loaded.shards)
				require.True(t, loaded.hasMember(id))
			}
		})
	}
}
