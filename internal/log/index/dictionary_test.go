package index

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCollidingNamesDoNotLengthenProbesWithoutBound(t *testing.T) {
	const nameCount, hash = 5000, 7 << 40
	d := dictionary{table: newHashTable()}
	for range 2 {
		for number := range nameCount {
			require.EqualValues(t, number, d.internName(strconv.Itoa(number), hash))
		}
	}
	_, found := d.findName("absent", hash)
	require.False(t, found)
	require.Less(t, d.table.count, nameCount/10)
}
