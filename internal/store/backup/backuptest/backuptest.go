// Package backuptest backs up and restores a Machine without a Store in tests.
package backuptest

import (
	"bytes"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/store/backup"
	"github.com/kolvana/realmlog/internal/store/machine"
)

// TakeBackup returns a backup file of view.
func TakeBackup(view *machine.View, request api.BackupRequest) ([]byte, error) {
	manifest, logs, err := view.PlanBackup(request)
	if err != nil {
		return nil, err
	}
	var file bytes.Buffer
	err = backup.Write(&file, backup.Header{Manifest: manifest, IsFull: request.Realm == ""}, func(logIndex int, buffer []byte, positions eventlog.Range) ([]byte, api.Position, error) {
		return logs[logIndex].Export(buffer, positions, 1)
	})
	return file.Bytes(), err
}

// StageBackup writes file into the logs of the empty target, as incarnation id, and returns the manifest to install.
func StageBackup(target *machine.Machine, file []byte, id, fenceID string) ([]byte, error) {
	reader, err := backup.NewReader(bytes.NewReader(file))
	if err != nil {
		return nil, err
	}
	staging, err := target.StartStaging(reader.Manifest)
	if err != nil {
		return nil, err
	}
	staging.IsFullBackup = reader.IsFull
	if err := reader.ReadBlocks(staging.AddBlock); err != nil {
		return nil, err
	}
	manifest, _, err := staging.Finish(id, fenceID)
	return manifest.Encode(), err
}
