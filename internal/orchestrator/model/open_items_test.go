package model

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

func TestRangesCoverEveryOpenItemAndOmitTheLargestGaps(t *testing.T) {
	random, items := rand.New(rand.NewPCG(1, 0)), map[string]Header{}
	const largeGap = 1_000_000
	var position, coveredCount api.Position
	for index := range 4 * maxRangeCount {
		position += 1 + api.Position(random.IntN(4*minRangeGap))
		if index%100 == 0 {
			position += largeGap
		}
		items[fmt.Sprint(index)] = Header{Position: position}
	}
	ranges := coverPositions(items)
	require.LessOrEqual(t, len(ranges), maxRangeCount)
	for _, item := range items {
		require.True(t, slices.ContainsFunc(ranges, func(r PositionRange) bool { return r.First <= item.Position && item.Position <= r.Last }))
	}
	for _, positions := range ranges {
		coveredCount += positions.Last - positions.First
	}
	require.Less(t, coveredCount, api.Position(largeGap))
}
