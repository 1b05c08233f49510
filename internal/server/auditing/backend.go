package auditing

import (
	"context"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/audit"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/server/access"
	"github.com/kolvana/realmlog/internal/server/service"
)

type backend struct {
	service.Backend
	trail   *audit.Trail
	workers access.WorkerCheck
}

// NewBackend returns inner with its administrative calls recorded in trail.
func NewBackend(inner service.Backend, trail *audit.Trail) service.Backend {
	return backend{inner, trail, access.NewWorkerCheck(inner)}
}

func (b backend) Append(ctx context.Context, appends ...api.StreamAppend) ([]api.AppendResult, error) {
	if err := b.recordBuildEvents(ctx, appends); err != nil {
		return nil, err
	}
	return b.Backend.Append(ctx, appends...)
}

func (b backend) AppendAsync(ctx context.Context, requests []event.AppendRequest, done event.OutcomeHandler) {
	b.Backend.AppendAsync(ctx, event.FilterRequests(requests, done, func(appends []api.StreamAppend) error { return b.recordBuildEvents(ctx, appends) }), done)
}

// recordBuildEvents records an append by which an admin could act without a call of api.Builds. Its outcome is in the stream.
func (b backend) recordBuildEvents(ctx context.Context, appends []api.StreamAppend) error {
	var streams []string
	for index := range appends {
		if access.HasAdministrativeEvent(&appends[index]) {
			streams = append(streams, appends[index].Stream)
		}
	}
	if streams == nil {
		streams = b.workers.ListForeignStreams(ctx, appends)
	}
	if streams == nil {
		return nil
	}
	return b.trail.Perform(ctx, audit.Action{Name: "build.append", Target: streams[0], Details: map[string]any{"streams": streams}}, func() error { return nil })
}

func (b backend) Adopt(ctx context.Context) error {
	return b.trail.PerformFirst(ctx, audit.Action{Name: "realm.adopt"}, func() error { return b.Backend.Adopt(ctx) })
}

func (b backend) AddMember(ctx context.Context, member api.Member) error {
	return b.trail.Perform(ctx, audit.Action{Name: "member.add", Target: member.Name, Details: member}, func() error { return b.Backend.AddMember(ctx, member) })
}

func (b backend) RemoveMember(ctx context.Context, name string) error {
	return b.trail.Perform(ctx, audit.Action{Name: "member.remove", Target: name}, func() error { return b.Backend.RemoveMember(ctx, name) })
}
