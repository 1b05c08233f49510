package access

import (
	"context"
	"slices"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// workerEventTypes has what a worker appends, by stream kind.
var workerEventTypes = map[model.Kind][]string{
	model.KindWorker:    {model.TypeWorkerRegistered, model.TypeWorkerStopped},
	model.KindRun:       {model.TypeRunStarted, model.TypeRunHeartbeat, model.TypeRunSucceeded, model.TypeRunFailed, model.TypeRunCanceled},
	model.KindPartition: {model.TypePartitionBuilt, model.TypePartitionFailed, model.TypePartitionReleased},
	model.KindOutput:    {model.TypeOutputChunk},
	model.KindCopy:      {model.TypeOutputChunk},
	model.KindLog:       {model.TypeLogChunk},
	model.KindConsumer:  {model.TypeInstanceConsumed},
}

// buildInfix follows the realm in the name of every build stream.
var buildInfix = model.StreamPrefix("")

func isBuildStream(stream string) bool {
	realm, _ := api.SplitStream(stream)
	return strings.HasPrefix(stream[len(realm):], buildInfix)
}

// HasAdministrativeEvent reports whether part has a build event of a type that no worker appends.
func HasAdministrativeEvent(part *api.StreamAppend) bool {
	if !isBuildStream(part.Stream) {
		return false
	}
	kind, _ := model.SplitStream(part.Stream)
	return slices.ContainsFunc(part.Events, func(added api.NewEvent) bool { return !slices.Contains(workerEventTypes[kind], added.Type) })
}

func (b backend) Append(ctx context.Context, appends ...api.StreamAppend) ([]api.AppendResult, error) {
	principal := auth.PrincipalFrom(ctx)
	if err := b.admitAppend(ctx, principal, appends); err != nil {
		return nil, err
	}
	results, err := b.inner.Append(ctx, appends...)
	return results, redactConflict(principal, err)
}

func (b backend) AppendAsync(ctx context.Context, requests []event.AppendRequest, done event.OutcomeHandler) {
	principal := auth.PrincipalFrom(ctx)
	requests = event.FilterRequests(requests, done, func(appends []api.StreamAppend) error { return b.admitAppend(ctx, principal, appends) })
	b.inner.AppendAsync(ctx, requests, func(tag uint64, results []api.AppendResult, err error) {
		done(tag, results, redactConflict(principal, err))
	})
}

// admitAppend authorizes appends, and records principal in the worker registrations among them.
func (b backend) admitAppend(ctx context.Context, principal *auth.Principal, appends []api.StreamAppend) error {
	if err := authorizeAppend(principal, appends); err != nil {
		return err
	}
	if !slices.ContainsFunc(appends, func(part api.StreamAppend) bool { return isBuildStream(part.Stream) }) {
		return nil
	}
	if err := b.authorizeWorkerEvents(ctx, principal, appends); err != nil {
		return err
	}
	recordRegisteringUser(principal, appends)
	return b.authorizeRunEvents(ctx, principal, appends)
}

// authorizeAppend treats a condition as a read, because its result has the
// stream's version. An append of conditions alone also counts as a write.
func authorizeAppend(principal *auth.Principal, appends []api.StreamAppend) (err error) {
	hasEvents := slices.ContainsFunc(appends, func(part api.StreamAppend) bool { return len(part.Events) > 0 })
	for _, part := range appends {
		isCondition := len(part.Events) == 0
		if isCondition {
			err = principal.Require(auth.RoleRead, part.Stream)
		}
		if err == nil && (!isCondition || !hasEvents) {
			err = principal.Require(selectWriteRole(part), part.Stream)
		}
		if err == nil && !isCondition {
			err = authorizeSessionRecord(principal, part.Stream)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func selectWriteRole(part api.StreamAppend) auth.Role {
	if !isBuildStream(part.Stream) {
		return auth.RoleAppend
	}
	kind, _ := model.SplitStream(part.Stream)
	for _, added := range part.Events {
		// Metadata can name the user of a registration.
		if !slices.Contains(workerEventTypes[kind], added.Type) || added.Seal && kind != model.KindRun || len(added.Metadata) > 0 {
			return auth.RoleAdmin
		}
	}
	return auth.RoleWorker
}

// redactConflict removes what err says about the stored events of a stream that principal cannot read.
func redactConflict(principal *auth.Principal, err error) error {
	if err == nil {
		return nil
	}
	conflict := api.AsError(err, api.CodeInternal)
	if conflict.Stream == "" || principal.Allows(auth.RoleRead, conflict.Stream) {
		return err
	}
	redacted := api.Errorf(conflict.Code, "the append conflicts with stream %q; user %q needs a read grant for the details", conflict.Stream, principal.Name)
	redacted.Stream = conflict.Stream
	return redacted
}
