package format

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBothEndsNegotiateTheHighestCommonVersion(t *testing.T) {
	for _, test := range []struct {
		first, second Range
		// expected is 0 if the ranges are disjoint.
		expected Version
	}{
		{Range{1, 2}, Range{}, 1},
		{Range{1, 2}, Range{1, 2}, 2},
		{Range{1, 2}, Range{2, 3}, 2},
		{Range{2, 2}, Range{}, 0},
		{Range{1, 2}, Range{3, 4}, 0},
		{Range{1, 2}, Range{2, 1}, 0},
	} {
		for _, ends := range [][2]Range{{test.first, test.second}, {test.second, test.first}} {
			version, err := ends[0].Negotiate(ends[1])
			require.Equal(t, test.expected, version, "%v", ends)
			require.Equal(t, test.expected == 0, err != nil, "%v", ends)
		}
	}
}
