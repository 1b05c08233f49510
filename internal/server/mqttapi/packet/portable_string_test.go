package packet

import (
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPropertyIsEncodedOnlyWithAPortableString(t *testing.T) {
	for text, expected := range map[string]bool{
		"plain text": true, "Zürich\u00a0温度": true, "\ufffd": true, strings.Repeat("a", math.MaxUint16): true,
		"a\x00": false, "a\tb": false, "a\n": false, "\x7f": false, "\u0085": false,
		"\ufdd0": false, "\uffff": false, "\U0001fffe": false,
		"\xff": false, strings.Repeat("a", math.MaxUint16+1): false,
	} {
		require.Equal(t, expected, IsPortableString(text), "%.20q", text)
		for index, properties := range []Properties{
			{User: [][2]string{{text, "value"}}}, {User: [][2]string{{"key", text}}}, {ContentType: text}, {ResponseTopic: text},
		} {
			require.Equal(t, expected, len(encodeMessageProperties(&properties)) > 0, "%.20q in property %d", text, index)
		}
	}
}
