package cli

import (
	"bytes"
	"testing"

	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/stretchr/testify/require"
)

func TestArrowExportThatCannotConnectLeavesAnInvalidStream(t *testing.T) {
	t.Setenv("REALMLOG_ENDPOINT", "")
	for _, followFlag := range []string{"--follow=false", "--follow"} {
		var output bytes.Buffer
		command := newRootCommand()
		command.SetOut(&output)
		command.SetArgs([]string{"replay", "--format", "arrow", followFlag, "--endpoint="})
		require.ErrorContains(t, command.ExecuteContext(t.Context()), "--endpoint is empty")
		// Some readers take 0 bytes for an empty table.
		require.NotZero(t, output.Len(), followFlag)
		reader, err := ipc.NewReader(&output)
		require.NoError(t, err)
		require.False(t, reader.Next())
		require.Error(t, reader.Err())
		reader.Release()
	}
}
