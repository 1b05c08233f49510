package store

import (
	"context"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/transfer"
	"github.com/kolvana/realmlog/internal/store/backup"
)

// CopySearch asks other realms for mirrors of the own log that continue a backup.
type CopySearch struct {
	// Mark is the end of the own log in the backup.
	Mark event.Mark
	// Origins are the realms that the backup has mirrors of. Unless IsFullBackup, it has none.
	Origins      []string
	IsFullBackup bool
	// Ignored has the patterns of api.RestoreRequest.IgnoreCopies.
	Ignored []string
	// Sink ends at Mark, and receives the later events of the longest copy. It is nil in a dry run.
	Sink transfer.Sink
}

// CopySearchFunc runs a CopySearch and returns the copies, longest first.
type CopySearchFunc func(ctx context.Context, search CopySearch) ([]api.LogCopy, error)

func newCopySearch(header backup.Header, request api.RestoreRequest, sink transfer.Sink) CopySearch {
	return CopySearch{Mark: header.Manifest.OwnMark, Origins: header.Manifest.ListOrigins(), IsFullBackup: header.IsFull, Ignored: request.IgnoreCopies, Sink: sink}
}

// planRestore returns the result of a dry run.
func planRestore(ctx context.Context, header backup.Header, request api.RestoreRequest, search CopySearchFunc) (api.Incarnation, error) {
	copies, err := search(ctx, newCopySearch(header, request, nil))
	planned := api.Incarnation{Realm: header.Manifest.Realm, Copies: copies}
	planned.ParentPosition, planned.ParentTime = header.End()
	if index := slices.IndexFunc(copies, func(found api.LogCopy) bool { return found.State == api.CopyUsed }); index >= 0 && copies[index].Position > planned.ParentPosition {
		planned.ParentPosition, planned.ParentTime = copies[index].Position, time.Time{}
	}
	return planned, err
}

// checkCopiesAvailable refuses to lose events that are known to exist.
func checkCopiesAvailable(realm string, copies []api.LogCopy) error {
	for _, found := range copies {
		if found.State == api.CopyUnavailable {
			return api.Errorf(api.CodeFailedPrecondition, "realm %[1]q has events up to position %[2]d but did not send them (%[3]s). Repeat the restore, "+
				"or restore the result of `realmlog backup --realm %[4]s` at %[1]s, or pass --ignore-copies %[1]s to restore without them",
				found.Realm, found.Position, found.Detail, realm)
		}
	}
	return nil
}
