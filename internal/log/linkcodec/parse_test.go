package linkcodec

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// An encoder measures at each step of a text, so an unbounded search for the first letter takes quadratic time.
func TestSearchForAHexadecimalLetterIsBounded(t *testing.T) {
	for leadingCount, expected := range map[int]int{maxNumericBytes - 1: maxNumericBytes + 1000, maxNumericBytes: 0} {
		count, _ := measureHexadecimal(strings.Repeat("7", leadingCount) + "a" + strings.Repeat("7", 1000))
		require.Equal(t, expected, count, "%d leading decimal digits", leadingCount)
	}
}
