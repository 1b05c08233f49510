package auditing

import (
	"context"
	"io"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/audit"
)

type maintenance struct {
	api.Maintenance
	trail *audit.Trail
}

// NewMaintenance returns inner with its changes recorded in trail.
func NewMaintenance(inner api.Maintenance, trail *audit.Trail) api.Maintenance {
	return maintenance{inner, trail}
}

func (m maintenance) Restore(ctx context.Context, request api.RestoreRequest, input io.Reader) (api.Incarnation, error) {
	restore := func(ctx context.Context, request api.RestoreRequest) (api.Incarnation, error) {
		return m.Maintenance.Restore(ctx, request, input)
	}
	return callRecorded(ctx, skipDryRun(m.trail.PerformFirst, request.DryRun), "realm.restore", "", restore, request)
}

// Promote records the request that finds the promotion complete, because only then does the node serve the log of the promoted realm.
func (m maintenance) Promote(ctx context.Context, request api.PromoteRequest) (api.Promotion, error) {
	if request.DryRun {
		return m.Maintenance.Promote(ctx, request)
	}
	action := audit.Action{Name: "realm.promote", Details: request}
	audit.LogRequest(ctx, action)
	promotion, err := m.Maintenance.Promote(ctx, request)
	if action.Target = promotion.Realm; err == nil && promotion.IsComplete {
		m.trail.RecordOutcome(ctx, action, nil)
	}
	return promotion, err
}

// Recover records the request that completes the recovery, because only then can the realm append.
func (m maintenance) Recover(ctx context.Context, request api.RecoverRequest) (api.Recovery, error) {
	if request.DryRun {
		return m.Maintenance.Recover(ctx, request)
	}
	action := audit.Action{Name: "realm.recover", Details: request}
	audit.LogRequest(ctx, action)
	recovery, err := m.Maintenance.Recover(ctx, request)
	if action.Target = recovery.Incarnation.Realm; err == nil && recovery.IsComplete {
		m.trail.RecordOutcome(ctx, action, nil)
	}
	return recovery, err
}

func (m maintenance) FenceMirror(ctx context.Context, request api.FenceRequest) (api.Incarnation, error) {
	return callRecorded(ctx, skipDryRun(m.trail.Perform, request.DryRun), "mirror.fence", request.Realm, m.Maintenance.FenceMirror, request)
}

func (m maintenance) ResolveFork(ctx context.Context, request api.ResolveForkRequest) (api.ForkResolution, error) {
	return callRecorded(ctx, skipDryRun(m.trail.Perform, request.DryRun), "fork.resolve", request.Realm, m.Maintenance.ResolveFork, request)
}

func (m maintenance) AcceptBareVersions(ctx context.Context, request api.AcceptBareVersionsRequest) (api.BareVersionAcceptance, error) {
	return callRecorded(ctx, m.trail.Perform, "realm.accept_bare_versions", "", m.Maintenance.AcceptBareVersions, request)
}

func (m maintenance) RetireRealm(ctx context.Context, request api.RetireRequest) (api.Retirement, error) {
	return callRecorded(ctx, m.trail.Perform, "mirror.retire", request.Realm, m.Maintenance.RetireRealm, request)
}

func (m maintenance) RepairArchive(ctx context.Context, request api.RepairArchiveRequest) (api.ArchiveRepair, error) {
	return callRecorded(ctx, m.trail.Perform, "archive.repair", "", m.Maintenance.RepairArchive, request)
}
