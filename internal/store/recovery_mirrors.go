package store

import (
	"context"
	"errors"
	"log/slog"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/archive"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/restoreplan"
)

// A survivor can have applied a watermark without having copied its events. A recovery in place takes those from
// the archive and the standby, leaves them to a peer or a linked origin that has them, and otherwise lowers the watermark.

const lostNodesSource = "the lost nodes"

// listUnsuppliedMirrors returns those of incomplete whose watermark no other survivor has.
func (s *Store) listUnsuppliedMirrors(ctx context.Context, incomplete []machine.IncompleteMirror, survivors []*survivor) (unsupplied []machine.IncompleteMirror) {
	for _, mirror := range incomplete {
		isSupplied := slices.ContainsFunc(survivors, func(other *survivor) bool {
			if other.Name == s.config.Node {
				return false
			}
			response, err := s.probePeer(ctx, other.Member, probeRequest{logName: mirror.PeerName, position: mirror.Watermark.Position}, probeTimeout)
			return err == nil && response.mark == mirror.Watermark
		})
		if !isSupplied {
			unsupplied = append(unsupplied, mirror)
		}
	}
	return unsupplied
}

// describeStoredMirrors corrects the plan of a dry run for the events that no survivor has.
func (s *Store) describeStoredMirrors(ctx context.Context, planned *plannedRestore) error {
	if !planned.isInPlace() {
		return nil
	}
	incomplete, err := s.machine.ListIncompleteMirrors(planned.recovery.salvage)
	for _, mirror := range s.listUnsuppliedMirrors(ctx, incomplete, planned.recovery.survivors) {
		end := mirror.Stored.Position
		if point := planned.findOwnPoint(); point != nil {
			end = max(end, archive.FindLog(point.Logs, mirror.PeerName).End().Position)
		}
		planned.ShortenLog(mirror.Name, end, lostNodesSource+", unless a linked realm has it")
	}
	return err
}

// findOwnPoint returns the restore point of the history of the named source, or nil.
func (p *plannedRestore) findOwnPoint() *machine.RestorePoint {
	for _, source := range p.request.Found {
		if point := p.contents[source].point; point != nil && source.History == p.request.Named.History {
			return point
		}
	}
	return nil
}

// fillMirrorsFromArchive follows StartStagingInPlace. Other sources may have what the archive has lost.
func (s *Store) fillMirrorsFromArchive(ctx context.Context, planned *plannedRestore, staging *machine.Staging) error {
	point := planned.findOwnPoint()
	incomplete, err := staging.ListIncompleteMirrors()
	if err != nil || point == nil {
		return err
	}
	for _, mirror := range s.listUnsuppliedMirrors(ctx, incomplete, planned.recovery.survivors) {
		err := staging.FillMirrorFromPoint(mirror, *point)
		if _, isLoss := errors.AsType[*archive.Loss](err); err != nil && !isLoss && !errors.Is(err, eventlog.ErrChainMismatch) {
			return newArchiveReadError(err)
		}
	}
	return nil
}

// selectInPlaceMirrors returns those of mirrors that a recovery in place must add, after it has filled the incomplete ones from them.
func (p *plannedRestore) selectInPlaceMirrors(mirrors []restoreplan.LinkedMirror, staging *machine.Staging) ([]restoreplan.LinkedMirror, error) {
	// A linked origin resends its events after the recovery.
	mirrors = slices.DeleteFunc(mirrors, func(mirror restoreplan.LinkedMirror) bool {
		return mirror.IsOriginLinked && mirror.Name == mirror.Realm
	})
	incomplete, err := staging.ListIncompleteMirrors()
	if err != nil {
		return nil, err
	}
	for index := range mirrors {
		mirror := &mirrors[index]
		if p.recovery.salvage.HasCopysets(mirror.Name) && mirror.Obstacle == "" {
			mirror.Obstacle = "only `restore` can extend a mirror that is placed on some of the nodes"
		}
		found := slices.IndexFunc(incomplete, func(local machine.IncompleteMirror) bool {
			return local.Name == mirror.Name && local.Stored.Position < mirror.End.Position
		})
		if found < 0 || !mirror.IsStandby || mirror.Obstacle != "" || p.request.AcceptsLoss(mirror.Realm) {
			continue
		}
		if err := staging.FillMirror(incomplete[found], mirror.Fetch); err != nil {
			return nil, api.Errorf(api.CodeFailedPrecondition, "realm %s has %s up to position %d, but has not sent it (%v); repeat the command, or pass --ignore-copies %s",
				mirror.Holder, mirror.Name, mirror.End.Position, err, mirror.Realm)
		}
	}
	return mirrors, nil
}

// shortenUnsuppliedMirrors follows the search that has returned copies.
func (s *Store) shortenUnsuppliedMirrors(ctx context.Context, planned *plannedRestore, staging *machine.Staging, copies []api.LogCopy) error {
	incomplete, err := staging.ListIncompleteMirrors()
	if err != nil {
		return err
	}
	incomplete = slices.DeleteFunc(incomplete, func(mirror machine.IncompleteMirror) bool {
		return slices.ContainsFunc(copies, func(found api.LogCopy) bool { return found.Realm == mirror.Realm && found.State != api.CopyNoAnswer })
	})
	for _, mirror := range s.listUnsuppliedMirrors(ctx, incomplete, planned.recovery.survivors) {
		if !staging.ShortenMirror(mirror) {
			slog.Warn("no source has the end of a mirror, so merged reads wait for its origin", "log", mirror.Name, "stored", mirror.Stored.Position, "watermark", mirror.Watermark.Position)
		}
		planned.ShortenLog(mirror.Name, mirror.Stored.Position, lostNodesSource)
	}
	return nil
}
