package cli

import (
	"bytes"
	"context"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

// intermittentLogs has a log of three chunks, and fails every second call.
type intermittentLogs struct {
	api.Builds
	callCount int
}

func (b *intermittentLogs) GetRunLogs(_ context.Context, request api.RunLogsRequest) (api.RunLogs, error) {
	if b.callCount++; b.callCount%2 == 0 {
		return api.RunLogs{}, api.Errorf(api.CodeUnavailable, "injected outage")
	}
	return api.RunLogs{Data: []byte{'a' + byte(request.From)}, Next: request.From + 1, End: request.From == 2}, nil
}

func TestLogFollowerOutlastsAnOutage(t *testing.T) {
	var output bytes.Buffer
	command := &cobra.Command{}
	command.SetOut(&output)
	command.SetContext(t.Context())
	require.NoError(t, printRunLogs(command, &intermittentLogs{}, api.RunLogsRequest{Wait: true}))
	require.Equal(t, "abc", output.String())
	require.Error(t, printRunLogs(command, &intermittentLogs{}, api.RunLogsRequest{}))
}
