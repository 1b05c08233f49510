package access

import (
	"context"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// authorizeWorkerEvents limits the worker role to the worker names that are bound to no other user. It modifies appends.
func (b backend) authorizeWorkerEvents(ctx context.Context, principal *auth.Principal, appends []api.StreamAppend) error {
	reader := model.Reader(func(request api.ReadStreamRequest) (api.StreamPage, error) {
		// The reader passes only versions that it has read in this call.
		request.Stale, request.History = false, api.CurrentHistory
		return b.inner.ReadStream(ctx, request)
	})
	for index, part := range appends {
		kind, name := model.SplitStream(part.Stream)
		if !isBuildStream(part.Stream) || kind != model.KindWorker || len(part.Events) == 0 || principal.Allows(auth.RoleAdmin, part.Stream) {
			continue
		}
		user, version, err := reader.ReadBoundUser(part.Stream)
		if err != nil {
			return err
		}
		if user != "" && user != principal.Name {
			denial := api.Errorf(api.CodePermissionDenied, "worker %[1]q belongs to user %[2]q; use another --name, or let an admin release it with `realmlog worker drain %[1]s`", name, user)
			denial.Stream = part.Stream
			return denial
		}
		if slices.ContainsFunc(part.Events, func(added api.NewEvent) bool { return added.Type == model.TypeWorkerRegistered }) {
			if err := limitExpectedVersion(&appends[index], version); err != nil {
				return err
			}
		}
	}
	return nil
}

// limitExpectedVersion ensures that part is not stored after an event with a version above checked.
func limitExpectedVersion(part *api.StreamAppend, checked api.Version) error {
	switch expected := part.ExpectedVersion; {
	case expected == api.AnyVersion || expected == api.StreamExists && checked != api.NoStream:
		part.ExpectedVersion = checked
		part.ExpectedHistory = api.CurrentHistory
	case expected == api.StreamExists || expected > checked:
		conflict := api.Errorf(api.CodeWrongExpectedVersion, "stream %q has version %v, expected %v", part.Stream, checked, expected)
		conflict.Stream, conflict.CurrentVersion = part.Stream, &checked
		return conflict
	}
	return nil
}
