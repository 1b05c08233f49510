package compat_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

func TestDataThatIsNotUTF8HasTheBinaryContentType(t *testing.T) {
	local, c := startSingleNode(t)
	for stream, expected := range map[string]struct{ data, contentType string }{
		"image": {"\xff\xd8\xff\xe0", "application/octet-stream"}, "reading": {`"é"`, "application/json"},
	} {
		_, err := local.NewClient("hq").Append(t.Context(), api.StreamAppend{
			Stream: "hq/" + stream, ExpectedVersion: api.AnyVersion, Events: []api.NewEvent{{ID: api.NewID(), Type: "Captured", Data: []byte(expected.data)}},
		})
		require.NoError(t, err)
		events, err := c.readStream(stream)
		require.NoError(t, err)
		require.Equal(t, expected.data, string(events[0].Data))
		require.Equal(t, expected.contentType, events[0].ContentType)
	}
}
