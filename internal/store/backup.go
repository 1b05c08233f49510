package store

import (
	"cmp"
	"context"
	"io"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/store/backup"
	"github.com/kolvana/realmlog/internal/store/machine"
)

const backupChunkBytes = 512 << 10

// Backup implements api.Maintenance. Committed events never change, so it only
// has to fix the end of each log, and blocks no append.
func (s *Store) Backup(ctx context.Context, request api.BackupRequest, output io.Writer) error {
	if request.After > 0 && request.Realm == "" {
		return api.Errorf(api.CodeInvalidArgument, "after %d needs a realm", request.After)
	}
	var manifest machine.Manifest
	var logs []*eventlog.Log
	plan := func(view *machine.View) (err error) {
		manifest, logs, err = view.PlanBackup(request)
		return err
	}
	var err error
	if request.Stale && request.Realm == s.config.Realm {
		// Even a damaged node may have the last copy of the log.
		err = s.waitForReplay(ctx)
		if err == nil {
			err = plan(s.machine.View())
		}
	} else {
		err = s.readOnce(ctx, request.Stale, plan)
	}
	if err != nil {
		return s.convertError(ctx, err)
	}
	header := backup.Header{Manifest: manifest, After: min(request.After, manifest.OwnMark.Position-1), IsFull: request.Realm == ""}
	return s.convertError(ctx, backup.Write(output, header, func(logIndex int, buffer []byte, positions eventlog.Range) (chunk []byte, last api.Position, err error) {
		err = s.retryWhileBlocked(ctx, s.config.ReadTimeout, func() (err error) {
			chunk, last, err = logs[logIndex].Export(buffer, positions, backupChunkBytes)
			return err
		})
		return chunk, last, cmp.Or(err, ctx.Err())
	}))
}

// waitForReplay waits until a restarted node has applied the committed entries of
// its WAL. A damaged node may be unable to, which is then no error.
func (s *Store) waitForReplay(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, s.config.ReadTimeout)
	defer cancel()
	initial := s.consensus.Status()
	for s.consensus.Status().AppliedIndex < initial.CommitIndex {
		if notify.Sleep(ctx, retryInterval) == nil {
			continue
		}
		if initial.Damaged {
			return nil
		}
		return api.Errorf(api.CodeUnavailable, "node %s is still applying its WAL; repeat the request", s.config.Node)
	}
	return nil
}
