package machine

import (
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
)

// rapid.Make fills every field, so these tests fail for a new field that is not encoded.
func TestForwardedRequestKeepsAllFields(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		expected, expectedBytes := rapid.Make[api.ReadStreamRequest]().Draw(t, "request"), rapid.Int().Draw(t, "maxBytes")
		encoded := appendStreamRequest(nil, expected, expectedBytes)
		actual, actualBytes, err := decodeStreamRequest(bincodec.NewReader(encoded))
		require.NoError(t, err)
		expected.From = new(expected.ResolveFrom())
		// A peer reads only the mirror, so these fields concern the forwarding node.
		expected.OmitsPriority = false
		expected.ReadsEarlyResults = false
		require.Equal(t, expected, actual)
		require.Equal(t, expectedBytes, actualBytes)

		_, _, err = decodeStreamRequest(bincodec.NewReader(encoded[:rapid.IntRange(0, len(encoded)-1).Draw(t, "length")]))
		require.ErrorIs(t, err, bincodec.ErrMalformed)
	})
}

func TestForwardedPageKeepsAllFields(t *testing.T) {
	pages := rapid.MakeCustom[api.StreamPage](rapid.MakeConfig{Types: map[reflect.Type]*rapid.Generator[any]{
		reflect.TypeFor[time.Time]():         rapid.Map(rapid.Int64(), func(micros int64) any { return time.UnixMicro(micros).UTC() }),
		reflect.TypeFor[[]byte]():            rapid.Map(rapid.SliceOf(rapid.Byte()), func(payload []byte) any { return append([]byte(nil), payload...) }),
		reflect.TypeFor[*api.MirrorStatus](): rapid.Just[any]((*api.MirrorStatus)(nil)),
	}})
	rapid.Check(t, func(t *rapid.T) {
		expected := pages.Draw(t, "page")
		expected.Events = append([]api.Event(nil), expected.Events...)
		encoded := encodeStreamPage(expected)
		actual, err := decodeStreamPage(encoded)
		require.NoError(t, err)
		require.Equal(t, expected, actual)

		_, err = decodeStreamPage(encoded[:rapid.IntRange(0, len(encoded)-1).Draw(t, "length")])
		require.ErrorIs(t, err, bincodec.ErrMalformed)
	})
}
