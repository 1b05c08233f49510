package worker

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRedactionIsIndependentOfTheBoundariesOfWrites(t *testing.T) {
	secrets := map[string]string{"SHORT": "abc", "LONG": "abcdef", "OVERLAPPING": "efgh", "KEY": "line 1\nline 2"}
	const text = "abc abcdef abcdefgh aabcabc abd line 1\nline 2 line 1\n ab"
	const expected = "[redacted] [redacted] [redacted] a[redacted][redacted] abd [redacted] line 1\n ab"
	for size := 1; size <= len(text); size++ {
		var output strings.Builder
		filter := redactor{destination: &output, secrets: secrets}
		for chunk := range slices.Chunk([]byte(text), size) {
			_, err := filter.Write(chunk)
			require.NoError(t, err)
		}
		filter.flush()
		require.Equal(t, expected, output.String(), "writes of %d bytes", size)
	}
}

func TestSecretIsRedactedWithoutItsLineBreakAndInQuotes(t *testing.T) {
	secrets := map[string]string{"FROM_FILE": "abc\n", "PASSWORD": `d"e\f`, "BLANK": "\t"}
	require.Equal(t, "user:[redacted]@host", redactText("user:abc@host", secrets))
	require.Equal(t, `unknown field "[redacted]"`, redactText(`unknown field "d\"e\\f"`, secrets))
}
