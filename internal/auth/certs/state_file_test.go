package certs

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestConcurrentWritersOfAStateFileAllSucceedAndLeaveOneContent(t *testing.T) {
	path := filepath.Join(t.TempDir(), "record.pb")
	var writers errgroup.Group
	for length := 1; length <= 32; length++ {
		writers.Go(func() error { return WriteStateFile(path, bytes.Repeat([]byte{byte(length)}, length)) })
	}
	require.NoError(t, writers.Wait())
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, bytes.Repeat(content[:1], int(content[0])), content)
}
