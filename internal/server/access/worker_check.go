package access

import (
	"context"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth"
	"github.com/kolvana/realmlog/internal/server/service"
)

// WorkerCheck tells an admin's own work as a worker from what only the admin role permits.
type WorkerCheck struct{ backend backend }

// NewWorkerCheck returns a WorkerCheck that reads the runs and workers in inner.
func NewWorkerCheck(inner service.Backend) WorkerCheck {
	return WorkerCheck{backend{inner, newOwnRunCache()}}
}

// ListForeignStreams returns the build streams of appends if the principal of ctx is an admin of one, and
// writes for the run or the worker of another user. It also returns them if that cannot be determined.
func (c WorkerCheck) ListForeignStreams(ctx context.Context, appends []api.StreamAppend) (streams []string) {
	principal := auth.PrincipalFrom(ctx)
	for _, part := range appends {
		if isBuildStream(part.Stream) && len(part.Events) > 0 && principal.Allows(auth.RoleAdmin, part.Stream) {
			streams = append(streams, part.Stream)
		}
	}
	if streams == nil {
		return nil
	}
	worker := &auth.Principal{Name: principal.Name, Grants: []auth.Grant{{Role: auth.RoleWorker}}}
	if c.backend.authorizeWorkerEvents(ctx, worker, slices.Clone(appends)) == nil && c.backend.authorizeRunEvents(ctx, worker, appends) == nil {
		return nil
	}
	return streams
}
