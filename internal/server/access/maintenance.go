package access

import (
	"context"
	"io"

	"github.com/kolvana/realmlog/api"
)

type maintenance struct{ inner api.Maintenance }

// NewMaintenance returns inner limited to admins without a prefix limit.
func NewMaintenance(inner api.Maintenance) api.Maintenance { return maintenance{inner} }

func (m maintenance) Verify(ctx context.Context) (api.VerifyReport, error) {
	if err := requireAdmin(ctx); err != nil {
		return api.VerifyReport{}, err
	}
	return m.inner.Verify(ctx)
}

func (m maintenance) Backup(ctx context.Context, request api.BackupRequest, output io.Writer) error {
	return runAsAdmin(ctx, func() error { return m.inner.Backup(ctx, request, output) })
}

func (m maintenance) CheckRestoreTarget(ctx context.Context) (api.RestoreTarget, error) {
	if err := requireAdmin(ctx); err != nil {
		return api.RestoreTarget{}, err
	}
	return m.inner.CheckRestoreTarget(ctx)
}

func (m maintenance) Restore(ctx context.Context, request api.RestoreRequest, input io.Reader) (api.Incarnation, error) {
	if err := requireAdmin(ctx); err != nil {
		return api.Incarnation{}, err
	}
	return m.inner.Restore(ctx, request, input)
}

func (m maintenance) FenceMirror(ctx context.Context, request api.FenceRequest) (api.Incarnation, error) {
	return callUnlessDenied(ctx, m.inner.FenceMirror, request, requireAdmin(ctx))
}

func (m maintenance) ResolveFork(ctx context.Context, request api.ResolveForkRequest) (api.ForkResolution, error) {
	return callUnlessDenied(ctx, m.inner.ResolveFork, request, requireAdmin(ctx))
}

func (m maintenance) AcceptBareVersions(ctx context.Context, request api.AcceptBareVersionsRequest) (api.BareVersionAcceptance, error) {
	return callUnlessDenied(ctx, m.inner.AcceptBareVersions, request, requireAdmin(ctx))
}

func (m maintenance) Promote(ctx context.Context, request api.PromoteRequest) (api.Promotion, error) {
	return callUnlessDenied(ctx, m.inner.Promote, request, requireAdmin(ctx))
}

func (m maintenance) Recover(ctx context.Context, request api.RecoverRequest) (api.Recovery, error) {
	return callUnlessDenied(ctx, m.inner.Recover, request, requireAdmin(ctx))
}

func (m maintenance) RetireRealm(ctx context.Context, request api.RetireRequest) (api.Retirement, error) {
	return callUnlessDenied(ctx, m.inner.RetireRealm, request, requireAdmin(ctx))
}

func (m maintenance) RepairArchive(ctx context.Context, request api.RepairArchiveRequest) (api.ArchiveRepair, error) {
	return callUnlessDenied(ctx, m.inner.RepairArchive, request, requireAdmin(ctx))
}
