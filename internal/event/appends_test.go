package event

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

func FuzzDecodeAppends(f *testing.F) {
	appends := []api.StreamAppend{{Stream: "hq/a", ExpectedVersion: api.AnyVersion, Events: []api.NewEvent{
		{ID: "1", Type: "T", Data: []byte("data"), Metadata: []byte("metadata"), Seal: true},
	}}, {Stream: "hq/b", ExpectedVersion: 7}}
	decoded, err := DecodeAppends(EncodeAppends(nil, appends), nil)
	require.NoError(f, err)
	require.Equal(f, appends, decoded)
	f.Add(EncodeAppends(nil, appends))
	f.Fuzz(func(t *testing.T, data []byte) {
		first, err := DecodeAppends(data, nil)
		if err != nil {
			return
		}
		second, err := DecodeAppends(EncodeAppends(nil, first), nil)
		require.NoError(t, err)
		require.Equal(t, first, second)
	})
}
