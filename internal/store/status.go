package store

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/store/machine"
)

// readinessLag is how long a running node's mirrors may trail the watermarks before it is not ready.
const readinessLag = 30 * time.Second

const mirrorsPerReadySecond = 500

// readiness is a successful check of target.
type readiness struct {
	target *machine.View
	expiry time.Time
}

// Status returns the node's status without Release, Mirrors and Links.
func (s *Store) Status() api.Status {
	current := s.consensus.Status()
	view := s.machine.View()
	status := api.Status{
		Realm: s.config.Realm, Node: s.config.Node, State: current.State, Leader: current.Leader, Term: current.Term,
		Position: view.Position(), Cursor: view.Cursor(), Detail: current.Detail, Members: slices.Clone(current.DurableMembers),
		FormatVersion: int(current.FormatVersion), MaxFormatVersion: int(format.Newest),
	}
	status.AwaitsAdoption = current.AwaitsAdoption
	status.Ancestors, _ = view.ListAncestors() // Without them, a consumer asks for its progress.
	status.DiscardedAppends = s.DiscardedAppends()
	status.Storage = s.readStorageStatus(view)
	status.Clock = s.consensus.ClockStatus()
	if offset := view.CommitTime().Sub(status.Clock.Time); offset > api.ClockTolerance {
		status.Clock.CommitTimeOffset = api.Duration(offset)
	}
	if current.Confirmed && !current.Damaged {
		// Under load a mirror is always a moment behind, so the node is compared
		// with an earlier view, but with none from before its confirmation.
		s.readinessTarget.CompareAndSwap(nil, view)
		err := s.checkMirrorsReady(cmp.Or(s.readinessTarget.Load(), view))
		status.Ready = err == nil && !current.IsApplyStalled
		if err != nil {
			status.Detail = cmp.Or(status.Detail, err.Error())
		}
	}
	if err := cmp.Or(view.CheckNotSuperseded(), s.reserve.CheckAdmission()); err != nil {
		status.Detail = cmp.Or(status.Detail, api.AsError(err, api.CodeDiskFull).Message)
	}
	return status
}

// checkMirrorsReady is View.CheckMirrorsCaughtUp. That visits every mirror, so a success stays valid for a second per mirrorsPerReadySecond.
func (s *Store) checkMirrorsReady(target *machine.View) error {
	if last := s.lastReadiness.Load(); last != nil && last.target == target && time.Now().Before(last.expiry) {
		return nil
	}
	err := target.CheckMirrorsCaughtUp()
	if seconds := len(target.Histories()) / mirrorsPerReadySecond; err == nil && seconds > 0 {
		s.lastReadiness.Store(&readiness{target: target, expiry: time.Now().Add(time.Duration(seconds) * time.Second)})
	}
	return err
}

// RepairedRanges returns the count of damaged ranges that this process has repaired from peers.
func (s *Store) RepairedRanges() uint64 { return s.repairedRanges.Load() }

// DamagedRanges returns the count of damaged ranges that the last repair attempt left.
func (s *Store) DamagedRanges() uint64 { return s.damagedRanges.Load() }

// FreeBytes returns the space available in the filesystem of the data directory.
func (s *Store) FreeBytes() (uint64, error) { return s.config.FS.FreeBytes(s.config.Directory) }

func (s *Store) runReadinessMonitor(ctx context.Context) error {
	for {
		target, next := s.readinessTarget.Load(), s.machine.View()
		if err := notify.Sleep(ctx, readinessLag); err != nil {
			return err
		}
		if target != nil {
			s.readinessTarget.CompareAndSwap(target, next)
		}
	}
}
