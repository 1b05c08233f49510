package service

import (
	"context"
	"io"

	"golang.org/x/sync/semaphore"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/shipping"
	"github.com/kolvana/realmlog/internal/store"
)

// MaxConcurrentBackups bounds the memory of the backups of one node, each of which holds a chunk until its client has read it.
const MaxConcurrentBackups = 64

// NewMaintenance returns the api.Maintenance of a node. It calls newPrimary for each promotion.
func NewMaintenance(local *store.Store, shipper *shipping.Shipper, newPrimary func() store.Primary) api.Maintenance {
	return maintenance{Store: local, shipper: shipper, newPrimary: newPrimary, backupSlots: semaphore.NewWeighted(MaxConcurrentBackups)}
}

type maintenance struct {
	*store.Store
	shipper     *shipping.Shipper
	newPrimary  func() store.Primary
	backupSlots *semaphore.Weighted
}

func (m maintenance) Backup(ctx context.Context, request api.BackupRequest, output io.Writer) error {
	if !m.backupSlots.TryAcquire(1) {
		return api.Errorf(api.CodeOverloaded, "this node is already sending %d backups; end those whose clients no longer read, or use another node", MaxConcurrentBackups)
	}
	defer m.backupSlots.Release(1)
	return m.Store.Backup(store.AllowFencedReads(ctx), request, output)
}

func (m maintenance) Restore(ctx context.Context, request api.RestoreRequest, input io.Reader) (api.Incarnation, error) {
	if err := m.shipper.CheckNotServedElsewhere(ctx); err != nil {
		return api.Incarnation{}, err
	}
	return m.Store.Restore(ctx, request, input, m.shipper.SearchCopies)
}

func (m maintenance) Promote(ctx context.Context, request api.PromoteRequest) (api.Promotion, error) {
	return m.Store.Promote(ctx, request, m.newPrimary())
}

// FenceMirror refuses to cut off a realm that is evidently still running.
func (m maintenance) FenceMirror(ctx context.Context, request api.FenceRequest) (api.Incarnation, error) {
	if err := m.shipper.CheckDisconnected(ctx, request); err != nil {
		return api.Incarnation{}, err
	}
	return m.Store.FenceMirror(ctx, request)
}
