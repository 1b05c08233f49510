package eventlog

import (
	"bytes"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOneChangedByteAmongEqualValuesIsKept(t *testing.T) {
	common := []byte(`7{"a long constant key with more than 24 bytes":123456789012,"b":"05"}42`)
	for offset := range len(common) {
		variants := [][]byte{common[:offset], slices.Concat(common[:offset], common[offset+1:])}
		for _, replacement := range []byte{0, '0', '9', '/', ':', 0xb5} {
			variants = append(variants, slices.Concat(common[:offset], []byte{replacement}, common[offset+1:]),
				slices.Concat(common[:offset+1], []byte{replacement}, common[offset+1:]))
		}
		for _, variant := range variants {
			values := slices.Repeat([][]byte{common}, 12)
			values[2], values[5], values[6] = bytes.ReplaceAll(common, []byte("42"), []byte("420")), variant, variant
			require.EqualValues(t, textTemplates, requireColumnRoundTrip(t, values, nil)[0])
		}
	}
}

func TestExactlyTheLowerCaseUUIDsArePacked(t *testing.T) {
	pattern := regexp.MustCompile(`^[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}$`)
	for offset := range uuidTextBytes {
		for character := range 256 {
			text := []byte("01234567-89ab-cdef-fedc-ba9876543210")
			text[offset] = byte(character)
			packed, isUUID := packUUID(nil, text)
			require.Equal(t, pattern.Match(text), isUUID, "%q", text)
			if isUUID {
				require.Equal(t, text, appendUUIDText(nil, packed))
			}
		}
	}
}
