package bincodec

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadFieldsSkipsUnknownTagsAndRejectsTruncation(t *testing.T) {
	encoded := AppendFields(nil, Field{Tag: 9, Value: []byte("unknown")}, Field{Tag: 2}, Field{Tag: 1, Value: AppendBytes(nil, "known")})
	decode := func(data []byte) (tags []FieldTag, value string, err error) {
		reader := NewReader(data)
		ReadFields(reader, func(tag FieldTag, field *Reader) {
			tags = append(tags, tag)
			if tag == 1 {
				value = field.Text()
			}
		})
		return tags, value, reader.Finish()
	}
	tags, value, err := decode(encoded)
	require.NoError(t, err)
	require.Equal(t, []FieldTag{9, 1}, tags)
	require.Equal(t, "known", value)
	for length := range encoded {
		_, _, err = decode(encoded[:length])
		require.ErrorIs(t, err, ErrMalformed, "%d bytes", length)
	}
	_, _, err = decode(AppendFields(nil, Field{Tag: 1, Value: []byte{5}}))
	require.ErrorIs(t, err, ErrMalformed)
}
