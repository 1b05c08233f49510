package eventlog

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

func TestDeferredMarksOfOneTailResolveInAnyOrder(t *testing.T) {
	tail, hasher := buildSampleBlock(t, 50), new(tailHasher)
	for _, count := range rand.New(rand.NewPCG(1, 2)).Perm(tail.Len() + 1) {
		snapshot := tail.slicePrefix(api.Position(count))
		mark := deferMark(snapshot, hasher)
		require.Equal(t, snapshot.computeMark(), mark.resolve())
		require.Zero(t, mark.deferred.block.Len(), "a resolved mark retains its block")
	}
}
