package store

import (
	"context"
	"log/slog"
	"time"

	"github.com/google/uuid"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/store/machine"
)

// fenceTimeout bounds the wait for the watermark that passes a fence.
const fenceTimeout = 30 * time.Second

// FenceMirror implements api.Maintenance. It returns once the RealmRestored
// event of the new incarnation is committed in the mirror.
func (s *Store) FenceMirror(ctx context.Context, request api.FenceRequest) (incarnation api.Incarnation, err error) {
	var command []byte
	err = s.readOnce(ctx, false, func(view *machine.View) (err error) {
		command, incarnation, err = view.PlanFence(request.Realm, uuid.NewString())
		return err
	})
	if err != nil || request.DryRun {
		incarnation.ID = ""
		return incarnation, err
	}
	if err := s.commit(ctx, command); err != nil {
		return api.Incarnation{}, err
	}
	slog.Warn("fenced a mirror", "origin", request.Realm, "incarnation", incarnation.ID, "parent_position", incarnation.ParentPosition)
	ctx, cancel := context.WithTimeout(ctx, fenceTimeout)
	defer cancel()
	if err := s.waitForPosition(ctx, readPlan{realm: request.Realm, minPosition: incarnation.ParentPosition + 1}); err != nil {
		return api.Incarnation{}, api.Errorf(api.CodeOutcomeUnknown, "the mirror of realm %q is fenced, but no majority has stored the new incarnation yet (%v); repeat the request", request.Realm, err)
	}
	return incarnation, nil
}

// ResolveFork implements api.Maintenance. The old events count as abandoned once the first event of the
// new history is mirrored. It waits for that as long as a read would, and then succeeds anyway.
func (s *Store) ResolveFork(ctx context.Context, request api.ResolveForkRequest) (resolution api.ForkResolution, err error) {
	var command []byte
	err = s.readOnce(ctx, false, func(view *machine.View) (err error) {
		command, resolution, err = view.PlanForkResolution(request.Realm, request.Archive)
		return err
	})
	if err != nil || request.DryRun {
		return resolution, err
	}
	if err := s.commit(ctx, command); err != nil {
		return resolution, err
	}
	ctx, cancel := context.WithTimeout(ctx, s.config.ReadTimeout)
	defer cancel()
	_ = s.originsChanged.WaitUntil(ctx, func() bool { return s.machine.View().HasReplacedArchive(request.Realm) })
	return resolution, nil
}

// CommitFork stops the mirror of origin, which conflicts with a source of
// lineage remote. It has no effect if generation is no longer current.
func (s *Store) CommitFork(ctx context.Context, origin string, generation uint64, description string, remote Lineage) error {
	description += "; `realmlog fork resolve " + origin + "` keeps both histories"
	return s.commit(ctx, machine.EncodeFork(origin, generation, description, remote))
}

// CommitAcceptances commits acceptances and returns once this node has applied them.
func (s *Store) CommitAcceptances(ctx context.Context, acceptances []machine.Acceptance) error {
	return s.commit(ctx, machine.EncodeAcceptances(acceptances))
}
