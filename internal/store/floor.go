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
	"github.com/kolvana/realmlog/internal/store/machine"
)

// failurePauseFactor times the duration of a failed deletion passes before the next, because its pages occupy the log.
const failurePauseFactor = 10

// Uplink is the source of deleted events.
type Uplink struct {
	// FindHistory, unless nil, is machine.Config.FindLinkedHistory.
	FindHistory func(origin string, requested api.HistoryID) (latest api.HistoryID, isConfirmed bool)
	// Call is machine.Config.CallUplink with a context.
	Call func(ctx context.Context, request []byte) ([]byte, error)
	// IsCarrier reports whether node has reported a link that it has dialed.
	IsCarrier func(node string) bool
}

// SetUplink sets the source of deleted events.
func (s *Store) SetUplink(uplink Uplink) { s.uplink.Store(&uplink) }

func (s *Store) findLinkedHistory(origin string, requested api.HistoryID) (latest api.HistoryID, isConfirmed bool) {
	if uplink := s.uplink.Load(); uplink != nil && uplink.FindHistory != nil {
		return uplink.FindHistory(origin, requested)
	}
	return 0, false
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
	planner := machine.FloorPlanner{MaxBytes: s.config.Retention.MaxBytes, MaxAge: s.config.Retention.MaxAge, FindArchivedPrefix: s.archivedPrefixes.findPrefix}
	planner.MeasureExcess = func() int64 { return s.config.Retention.computeExcessBytes(s.measureLogs()) }
	planner.MeasureLog = func(log machine.Log) int64 {
		if log.History == nil {
			return s.measureLog(machine.OwnDirectory)
		}
		return s.measureLog(filepath.Join(machine.MirrorsDirectory, log.PeerName))
	}
	loss := s.loadUpstreamLoss()
	for pause := retentionInterval; s.config.Retention != (RetentionConfig{}) && notify.Sleep(ctx, pause) == nil; {
		var err error
		var limits map[string]api.Position
		start, pauseFactor := time.Now(), time.Duration(measurementPauseFactor)
		if planner.KeepsOwnLog = loss.isReported.Load(); s.findLeadingTerm() > 0 {
			limits, err = planner.PlanFloors(s.machine.View())
		}
		// The wait for the uplink is no work, so it does not lengthen the pause.
		checkStart := time.Now()
		awaitsAnswer := loss.refreshState(ctx, limits[s.config.Realm] > s.machine.View().Floor().Position)
		start = start.Add(time.Since(checkStart))
		hasLoss := loss.isReported.Load()
		if limits != nil && !awaitsAnswer && (planner.KeepsOwnLog || !hasLoss) {
			err, pauseFactor = s.raiseFloors(ctx, limits), 0
		}
		if err != nil {
			pauseFactor = failurePauseFactor
		}
		if hasLoss {
			err = errors.Join(err, errUpstreamLoss)
		}
		s.floorError.Store(&err)
		pause = min(max(retentionInterval, pauseFactor*time.Since(start)), maxMeasurementPause)
	}
	return nil
}

// readOwnLogBlocker returns why the own log was last not deleted as planned, or nil.
func (s *Store) readOwnLogBlocker() error {
	return errors.Join(*cmp.Or(s.floorError.Load(), new(error)), *cmp.Or(s.fileDeletionError.Load(), new(error)))
}

func (s *Store) raiseFloors(ctx context.Context, limits map[string]api.Position) error {
	view := s.machine.View()
	if freeBytes, err := s.FreeBytes(); err != nil || freeBytes < 2*view.CheckpointBytes() {
		return cmp.Or(err, fmt.Errorf("the next checkpoint needs %d free bytes, but the disk has %d", 2*view.CheckpointBytes(), freeBytes))
	}
	if err := view.VerifyArchivedPrefix(ctx, limits[s.config.Realm]); err != nil {
		return err
	}
	writer := machine.FloorWriter{Machine: s.machine, MemoryBytes: int(s.config.Resources.Memory[memory.DeletionSort])}
	// Commit times stay ahead after a corrected clock error, and so does the realm clock until it accepts the correction.
	clock := s.consensus.ClockStatus()
	writer.Now = clock.Time.Add(min(0, time.Duration(clock.SystemOffset)))
	writer.RunStep = func(step func() error) error {
		return s.scheduler.Run(ctx, background.Upload, func() (int, error) { return 0, step() })
	}
	writer.Commit = func(command []byte) ([]api.AppendResult, error) {
		if err := s.paceUpload(ctx, len(command)); err != nil || s.findLeadingTerm() == 0 {
			return nil, cmp.Or(err, errors.New("this node no longer leads"))
		}
		return s.commitWithResults(ctx, command)
	}
	if err := writer.RaiseFloors(limits); err != nil {
		return fmt.Errorf("write the checkpoints for the positions %v: %w", limits, err)
	}
	view = s.machine.View()
	slog.Info("deleted old events", "first_local_position", view.Floor().Position+1, "checkpoint_bytes", view.CheckpointBytes())
	return nil
}
