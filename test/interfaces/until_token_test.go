package interfaces

import (
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/history"
	"github.com/kolvana/realmlog/test/harness"
)

func TestTokenOfAReplayWithUntilPassesNoLaterEvent(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 1}})
	hq := httpNode(local.Node("hq-1").HTTPAddress)
	hq.post(t, "/v1/streams/hq/data", formatAppend(0, 2, "0"))
	hq.post(t, "/v1/streams/hq/data", formatAppend(2, 3, "0"))
	page, err := local.NewClient("hq").ReadStream(t.Context(), api.ReadStreamRequest{Stream: "hq/data"})
	require.NoError(t, err)
	require.True(t, page.Events[1].Time.Before(page.Events[2].Time))

	for _, selection := range []string{"--realm=hq", "--origin=hq"} {
		arguments := []string{"replay", selection, "--json", "--stream-prefix", "hq/data", "--until"}
		first := local.RunCommand("hq", append(arguments, page.Events[2].Time.Format(time.RFC3339Nano))...)
		require.Equal(t, 2, strings.Count(first.Stdout, "\n"), first.Stderr)
		match := regexp.MustCompile(`resume with --token (\S+)`).FindStringSubmatch(first.Stderr)
		require.NotNil(t, match, first.Stderr)
		token, err := history.DecodeToken(api.Token(match[1]))
		require.NoError(t, err)
		require.GreaterOrEqual(t, token.Cursor, api.Cursor(page.Events[1].Position), "the next replay must not examine earlier events again")
		second := local.RunCommand("hq", append(arguments, "2199-01-01", "--token", match[1])...)
		require.Equal(t, 3, strings.Count(second.Stdout, "\n"), second.Stderr)
	}
}
