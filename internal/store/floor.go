package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/background"
	"github.com/kolvana/realmlog/internal/base/memory"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/history"
	"github.com/kolvana/realmlog/internal/store/machine"
)

// failurePauseFactor times the cost of a failed deletion passes before the next, because its pages occupy the log.
const failurePauseFactor = 10

// deletionCosts has the passes that have found nothing to delete, and the deletions that have failed since the last success.
type deletionCosts struct{ plans, failures passCosts }

// Uplink is the source of deleted events.
type Uplink struct {
	// FindHistory, unless nil, is machine.Config.FindLinkedHistory.
	FindHistory func(origin string, requested api.HistoryID) (latest api.HistoryID, isConfirmed bool)
	// Call is machine.Config.CallUplink with a context.
	Call func(ctx context.Context, request []byte) ([]byte, error)
	// DialsRealm, unless nil, reports whether the configuration has an uplink to realm.
	DialsRealm func(realm string) bool
	// IsCarrier reports whether node has reported a link that it has dialed.
	IsCarrier func(node string) bool
	// FindStandbyMark is that of machine.PermitIssuer.
	FindStandbyMark func(ctx context.Context, origin string) (event.Mark, error)
	// FindPrimaryEnd, unless nil, is the parameter of machine.View.CheckRefilled.
	FindPrimaryEnd func(origin string) api.Position
}

// SetUplink sets the source of deleted events.
func (s *Store) SetUplink(uplink Uplink) { s.uplink.Store(&uplink) }

func (s *Store) findLinkedHistory(origin string, requested api.HistoryID) (latest api.HistoryID, isConfirmed bool) {
	if uplink := s.uplink.Load(); uplink != nil && uplink.FindHistory != nil {
		return uplink.FindHistory(origin, requested)
	}
	return 0, false
}

func (s *Store) findPrimaryEnd(origin string) api.Position {
	if uplink := s.uplink.Load(); uplink != nil && uplink.FindPrimaryEnd != nil {
		return uplink.FindPrimaryEnd(origin)
	}
	return history.Unbounded
}

func (s *Store) callUplink(request []byte) ([]byte, error) {
	if uplink := s.uplink.Load(); uplink != nil {
		return uplink.Call(s.lifetime, request)
	}
	return nil, machine.ErrNoUplink
}

// ReadBuildState is machine.Machine.ReadBuildState.
func (s *Store) ReadBuildState() (api.Position, []byte, error) { return s.machine.ReadBuildState() }

// ReadListStart returns the position from which a scan of the own log needs no uplink, where it would cost a round trip per archived segment. It is 0 if none does.
func (s *Store) ReadListStart() api.Position {
	if deleted := s.OwnLog().Checkpoint(); s.archive == nil && deleted.Floor.Position > 0 {
		return deleted.Floor.Position + 1
	}
	return 0
}

// runFileDeletion follows the floor also on a node without a budget.
func (s *Store) runFileDeletion(ctx context.Context) error {
	for notify.SleepUntilTick(ctx, retentionInterval) == nil {
		s.fileDeletionError.Store(new(s.machine.DropDeletedFiles()))
	}
	return nil
}

// runFloorWriter keeps the logs that have a floor within the budget while this node leads.
func (s *Store) runFloorWriter(ctx context.Context) error {
	// Only the archive knows when events were uploaded, so a node asks for expired ones at intervals.
	var nextAgeCheck time.Time
	var costs deletionCosts
	for pause := retentionInterval; s.config.Retention != (RetentionConfig{}) && notify.Sleep(ctx, pause) == nil; {
		var err error
		pause = 0
		if s.findLeadingTerm() > 0 {
			checksAge := !time.Now().Before(nextAgeCheck)
			if pause, err = s.deleteDueEvents(ctx, checksAge, &costs); checksAge && err == nil {
				nextAgeCheck = time.Now().Add(s.config.Retention.MaxAge / machine.DeletionStepDivisor)
			}
		}
		s.floorError.Store(&err)
		pause = min(max(retentionInterval, pause), maxMeasurementPause)
	}
	return nil
}

// deleteDueEvents runs one deletion, if any is due and permitted, and returns the pause before the next.
func (s *Store) deleteDueEvents(ctx context.Context, checksAge bool, costs *deletionCosts) (pause time.Duration, _ error) {
	planner := machine.FloorPlanner{MaxBytes: s.config.Retention.MaxBytes}
	if checksAge {
		planner.MaxAge = s.config.Retention.MaxAge
	}
	planner.MeasureExcess = func() int64 { return s.config.Retention.computeExcessBytes(s.measureLogs()) }
	planner.MeasureLog = func(log machine.Log) int64 {
		if log.History == nil {
			return s.measureLog(machine.OwnDirectory)
		}
		return s.measureLog(filepath.Join(machine.MirrorsDirectory, log.PeerName))
	}
	var permitDuration time.Duration
	planner.ObtainPermit = func(request machine.PermitRequest) (machine.Permit, error) {
		defer func(start time.Time) { permitDuration += time.Since(start) }(time.Now())
		return s.newPermitIssuer(ctx).ObtainPermit(ctx, request)
	}
	start := time.Now()
	plan, planErr := planner.PlanFloors(s.machine.View())
	if plan.Limits == nil {
		return measurementPauseFactor*costs.plans.recordPass(time.Since(start)-permitDuration) + permitDuration, planErr
	}
	if err := s.raiseFloors(ctx, plan); err != nil {
		return failurePauseFactor * costs.failures.recordPass(time.Since(start)), errors.Join(err, planErr)
	}
	costs.failures = passCosts{}
	return 0, planErr
}

// readOwnLogBlocker returns why the own log was last not deleted as planned, or nil.
func (s *Store) readOwnLogBlocker() error {
	return errors.Join(*cmp.Or(s.floorError.Load(), new(error)), *cmp.Or(s.fileDeletionError.Load(), new(error)))
}

func (s *Store) raiseFloors(ctx context.Context, plan machine.FloorPlan) error {
	view := s.machine.View()
	if freeBytes, err := s.FreeBytes(); err != nil || freeBytes < 2*view.CheckpointBytes() {
		return cmp.Or(err, fmt.Errorf("the next checkpoint needs %d free bytes, but the disk has %d", 2*view.CheckpointBytes(), freeBytes))
	}
	writer := machine.FloorWriter{Machine: s.machine, MemoryBytes: int(s.config.Resources.Memory[memory.DeletionSort]), Now: s.readEarliestClock()}
	writer.RunStep = func(step func() error) error {
		return s.scheduler.Run(ctx, background.Upload, func() (int, error) { return 0, step() })
	}
	writer.Commit = func(command []byte) ([]api.AppendResult, error) {
		if err := s.paceUpload(ctx, len(command)); err != nil || s.findLeadingTerm() == 0 {
			return nil, cmp.Or(err, errors.New("this node no longer leads"))
		}
		return s.commitWithResults(ctx, command)
	}
	if err := writer.RaiseFloors(plan); err != nil {
		return fmt.Errorf("write the checkpoints for the positions %v: %w", plan.Limits, err)
	}
	view = s.machine.View()
	slog.Info("deleted old events", "first_local_position", view.Floor().Position+1, "checkpoint_bytes", view.CheckpointBytes())
	return nil
}
