package store

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/consensus"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/store/machine"
)

// retryInterval covers the causes of a blocked operation whose end is not signaled.
const retryInterval = 250 * time.Millisecond

// retryWhileBlocked calls operation until it is not blocked, the store stops,
// ctx is done or a non-zero timeout has passed. It returns the last error of operation.
func (s *Store) retryWhileBlocked(ctx context.Context, timeout time.Duration, operation func() error) error {
	err := operation()
	if !machine.IsBlocked(err) || timeout > 0 && event.IsLost(err) {
		return err
	}
	var expired <-chan time.Time
	if timeout > 0 {
		expired = time.After(timeout)
	} else {
		slog.Warn("waiting for a repair or for disk space", "error", err)
	}
	for {
		arrived := s.dataArrived.Changed()
		err = operation()
		if !machine.IsBlocked(err) {
			return err
		}
		if errors.Is(err, bincodec.ErrCorrupt) {
			s.requestRepair()
		}
		select {
		case <-arrived:
		case <-time.After(retryInterval):
		case <-expired:
			return err
		case <-ctx.Done():
			return err
		case <-s.lifetime.Done():
			return err
		}
	}
}

// retryingMachine is the state machine that consensus sees. Any error ends the
// process there, so it waits out damaged blocks and a full disk.
type retryingMachine struct {
	*machine.Machine
	store *Store
}

func (r retryingMachine) retry(operation func() error) error {
	return r.store.retryWhileBlocked(r.store.lifetime, 0, operation)
}

func (r retryingMachine) Apply(entries []consensus.Entry) error {
	// Applying an entry acknowledges its appends, which the WAL alone cannot restore.
	if err := r.store.ownDirectory.checkStamp(); err != nil {
		return err
	}
	if err := r.retry(func() error { return r.store.endStaging(nil) }); err != nil {
		return err
	}
	if err := r.retry(func() error { return r.CompleteRoleChange(r.store.lifetime, entries) }); err != nil {
		return err
	}
	err := r.retry(func() error { return r.Machine.Apply(entries) })
	if errors.Is(err, ErrRoleChanged) {
		r.store.prepareRestart()
	}
	return err
}

func (r retryingMachine) Checkpoint() (manifest []byte, retryingSync func() error, err error) {
	var sync func() error
	err = r.retry(func() (err error) {
		manifest, sync, err = r.Machine.Checkpoint()
		return err
	})
	return manifest, func() error { return r.retry(sync) }, err
}

func (r retryingMachine) Install(ctx context.Context, manifest []byte) error {
	err := r.store.retryWhileBlocked(ctx, 0, func() error { return r.store.endStaging(manifest) })
	if err == nil {
		err = r.store.installRestoredMirrors(ctx, manifest)
	}
	if err == nil {
		err = r.store.retryWhileBlocked(ctx, 0, func() error { return r.Machine.Install(ctx, manifest) })
	}
	if err != nil && ctx.Err() != nil {
		return ctx.Err()
	}
	return err
}
