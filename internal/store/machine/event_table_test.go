package machine

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestEventTableMatchesAMapDespiteCollisions(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var table eventTable
		hashCount := rapid.Uint64Range(1, 300).Draw(t, "hashCount")
		for _, keys := range rapid.SliceOf(rapid.SliceOfN(rapid.Uint64Max(200), 0, 500)).Draw(t, "batches") {
			expectedNumbers := map[uint64]int{}
			for index, key := range keys {
				isMatch := func(candidate int) bool { return keys[candidate] == key }
				require.Equal(t, expectedNumbers[key]-1, table.findIndex(key%hashCount, isMatch))
				table.putIndex(key%hashCount, index, isMatch)
				expectedNumbers[key] = index + 1
			}
			table.reset()
		}
	})
}
