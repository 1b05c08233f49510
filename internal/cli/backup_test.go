package cli

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/store/backup/backuptest"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

// racingBackup creates the file at path during its download.
type racingBackup struct {
	api.Maintenance
	content []byte
	path    string
}

func (b racingBackup) Backup(_ context.Context, _ api.BackupRequest, output io.Writer) error {
	if _, err := output.Write(b.content); err != nil {
		return err
	}
	return os.WriteFile(b.path, []byte("other"), 0o600)
}

func TestBackupReplacesAFileThatAppearsMeanwhileOnlyWithOverwrite(t *testing.T) {
	content, err := backuptest.TakeBackup(machinetest.NewRealm(t, "hq", 1).View(), api.BackupRequest{})
	require.NoError(t, err)
	command := &cobra.Command{}
	command.SetOut(io.Discard)
	command.SetContext(t.Context())
	for overwrites, expected := range map[bool]string{false: "other", true: string(content)} {
		path := filepath.Join(t.TempDir(), "hq.backup")
		err := saveBackup(command, racingBackup{content: content, path: path}, api.BackupRequest{}, path, overwrites)
		require.Equal(t, overwrites, err == nil, err)
		stored, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, expected, string(stored))
	}
}
