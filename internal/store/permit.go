package store

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kolvana/realmlog/internal/store/machine"
)

const (
	// maxPermitDuration ends a permit early, and the requester asks for the rest. A request whose link ends has no result,
	// so this is also how long a link must last for a deletion to make progress.
	maxPermitDuration = 500 * time.Millisecond
	// readBackSlotTimeout bounds the wait for one of maxConcurrentReadBacks.
	readBackSlotTimeout = 5 * time.Second
	// maxConcurrentReadBacks bounds the memory that the requests of all linked realms use.
	maxConcurrentReadBacks = 2
)

// newPermitIssuer returns the issuer for a request that starts now.
func (s *Store) newPermitIssuer(ctx context.Context) machine.PermitIssuer {
	view, deadline := s.machine.View(), time.Now().Add(maxPermitDuration)
	issuer := machine.PermitIssuer{View: view, Now: s.readEarliestClock()}
	if s.archive != nil && s.consensus.Status().Confirmed {
		issuer.ArchiveAge = s.archiveClock.readAge(view.ArchiveAge())
	}
	if uplink := s.uplink.Load(); uplink != nil {
		issuer.FindStandbyMark = uplink.FindStandbyMark
	}
	isFirst := true
	issuer.RunRead = func(byteCount int, read func() error) error {
		if !isFirst && time.Now().After(deadline) {
			return context.DeadlineExceeded
		}
		isFirst = false
		waitContext, cancel := context.WithTimeout(ctx, readBackSlotTimeout)
		defer cancel()
		if err := s.readBackSlots.Acquire(waitContext, 1); err != nil {
			return fmt.Errorf("node %q is busy with other deletion permits: %w", s.config.Node, err)
		}
		defer s.readBackSlots.Release(1)
		if err := s.paceUpload(ctx, byteCount); err != nil {
			return err
		}
		return read()
	}
	return issuer
}

// readEarliestClock returns the realm clock, or the median of the system clocks if the realm has yet to accept a step back to that.
func (s *Store) readEarliestClock() time.Time {
	clock := s.consensus.ClockStatus()
	return clock.Time.Add(min(0, time.Duration(clock.SystemOffset)))
}

// ServePermitRequest is machine.PermitIssuer.ServeRequest.
func (s *Store) ServePermitRequest(remote string, request []byte, authorize func(origin string) (isFiltered bool, _ error)) ([]byte, error) {
	return s.newPermitIssuer(s.lifetime).ServeRequest(s.lifetime, remote, request, authorize)
}

// LacksPermit reports whether this node exceeds its budget because its last request for a deletion permit has failed.
func (s *Store) LacksPermit() bool {
	if !errors.Is(s.readOwnLogBlocker(), machine.ErrNoPermit) {
		return false
	}
	status := s.storageState.readStatus()
	return status.BudgetBytes > 0 && status.UsedBytes > status.BudgetBytes
}
