package link

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGreetingOfAnotherVersionIsRefused(t *testing.T) {
	_, err := readGreeting(strings.NewReader("\x00\x0d" + `{"version":2}`))
	require.ErrorContains(t, err, "link protocol version 2")
}

func FuzzReadGreeting(f *testing.F) {
	var seed bytes.Buffer
	require.NoError(f, writeGreeting(&seed, greeting{Serial: 1, Mirrors: []string{"site"}, DownloadMbitPerSecond: 2}))
	f.Add(seed.Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		if message, err := readGreeting(bytes.NewReader(data)); err == nil {
			require.Equal(t, protocolVersion, message.Version)
			require.Empty(t, message.Refusal)
		}
	})
}
