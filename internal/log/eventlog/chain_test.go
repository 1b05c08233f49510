package eventlog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

func TestMarksOfAGrowingTailEqualThoseComputedAtOnce(t *testing.T) {
	tail, hasher := buildSampleBlock(t, 50), new(tailHasher)
	for _, count := range []api.Position{0, 1, 1, 2, 17, 50} {
		snapshot := tail.slicePrefix(count)
		require.Equal(t, snapshot.computeMark(), hasher.computeMark(snapshot))
	}
}
