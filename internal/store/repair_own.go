package store

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/archive"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/transfer"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/restoreplan"
)

var errRangeIsComplete = errors.New("the copy has supplied the damaged range")

// rangeSink collects the blocks of a damaged range in memory, and then refuses further ones.
type rangeSink struct {
	*eventlog.Log
	damaged eventlog.Range
}

func (s rangeSink) AppendBlock(raw []byte, _ bool) error {
	err := s.Log.AppendBlock(raw, true)
	if err == nil && s.End() >= s.damaged.Last {
		return errRangeIsComplete
	}
	return err
}

// runOwnLogRepairs takes the damaged blocks of the own log that no peer has supplied for a repairInterval from the archive or
// from another realm's mirror. The last survivor of a realm has no peer, and can neither replay its WAL nor be copied without them.
func (s *Store) runOwnLogRepairs(ctx context.Context) {
	for wasDamaged := false; notify.SleepUntilTick(ctx, repairInterval) == nil; {
		ranges := s.OwnLog().Damaged()
		for index := 0; wasDamaged && index < len(ranges) && !s.isStaged(); index++ {
			if err := s.repairOwnRange(ctx, ranges[index]); err != nil {
				slog.Debug("cannot repair the own log from another source", "error", err)
				_ = notify.Sleep(ctx, linkRepairInterval)
			}
		}
		wasDamaged = len(ranges) > 0
	}
}

// repairFromAnySource is repairLog, but does not leave to runOwnLogRepairs what no peer supplies.
func (s *Store) repairFromAnySource(ctx context.Context, log machine.Log) error {
	err := s.repairLog(ctx, log)
	if err == nil || log.PeerName != s.config.Realm || s.isStaged() {
		return err
	}
	for _, damaged := range log.Events.Damaged() {
		if otherErr := s.repairOwnRange(ctx, damaged); otherErr != nil {
			slog.Debug("cannot repair the own log from another source", "error", otherErr)
			return err
		}
	}
	return nil
}

func (s *Store) repairOwnRange(ctx context.Context, damaged eventlog.Range) (failures error) {
	own := s.OwnLog().EventLog()
	start, startErr := own.MarkAt(damaged.First - 1)
	end, endErr := own.MarkAt(damaged.Last)
	if err := errors.Join(startErr, endErr); err != nil {
		return err
	}
	for _, fetch := range []func(context.Context, transfer.Sink, event.Mark) error{s.fetchOwnFromArchive, s.fetchOwnOverLinks, s.fetchOwnBySearch} {
		copied, err := eventlog.Open(vfs.NewMemory(), "/log", eventlog.Options{})
		if err == nil && start.Position > 0 {
			err = copied.SkipTo(start)
		}
		if err != nil {
			return err
		}
		fetchContext, cancel := context.WithTimeout(ctx, linkRepairTimeout)
		err = fetch(fetchContext, rangeSink{Log: copied, damaged: damaged}, end)
		cancel()
		if copied.Contains(end) {
			return s.replaceOwnBlocks(copied, damaged)
		}
		failures = errors.Join(failures, err)
	}
	return fmt.Errorf("no source has supplied positions %v: %w", damaged, failures)
}

func (s *Store) replaceOwnBlocks(copied *eventlog.Log, damaged eventlog.Range) error {
	s.repairMutex.Lock()
	defer s.repairMutex.Unlock()
	for remaining := damaged; remaining.First <= remaining.Last; {
		raw, last, err := copied.Export(nil, remaining, 1)
		if err == nil {
			err = s.OwnLog().RepairBlock(raw)
		}
		if err != nil {
			return err
		}
		remaining.First = last + 1
	}
	slog.Warn("repaired damaged blocks without a peer", "log", s.config.Realm, "positions", damaged.String())
	s.repairedRanges.Add(1)
	s.dataArrived.Broadcast()
	return nil
}

// copyBlocks extends sink up to end with the results of read.
func copyBlocks(sink transfer.Sink, end event.Mark, read func(eventlog.Range) ([]byte, error)) error {
	for sink.End() < end.Position {
		blocks, err := read(eventlog.Range{First: sink.End() + 1, Last: end.Position})
		if err == nil {
			err = sink.AppendBlock(blocks, true)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// fetchOwnFromArchive lists the histories, because a node that has left its Raft group has no catalog.
func (s *Store) fetchOwnFromArchive(ctx context.Context, sink transfer.Sink, end event.Mark) error {
	if s.archive == nil {
		return errors.New("this node has no archive")
	}
	reader := s.archive.WithEmptyCache(ctx)
	points, err := reader.ListPoints(s.config.Realm)
	for _, point := range points {
		source, openErr := reader.OpenEvents(archive.FindLog(point.Logs, s.config.Realm))
		if openErr == nil && source.Contains(end) {
			return copyBlocks(sink, end, func(positions eventlog.Range) ([]byte, error) {
				blocks, _, err := source.Export(nil, positions, eventlog.MaxFetchBytes)
				return blocks, err
			})
		}
	}
	return errors.Join(err, fmt.Errorf("no restore point has %v", end))
}

func (s *Store) fetchOwnOverLinks(ctx context.Context, sink transfer.Sink, end event.Mark) error {
	return copyBlocks(sink, end, func(positions eventlog.Range) ([]byte, error) {
		return s.readLinked(ctx, s.config.Realm, end, positions, eventlog.MaxFetchBytes)
	})
}

// fetchOwnBySearch dials the uplinks, which shipping does only on a confirmed node.
func (s *Store) fetchOwnBySearch(ctx context.Context, sink transfer.Sink, _ event.Mark) error {
	start, err := sink.MarkAt(sink.End())
	if err != nil || s.consensus.Status().Confirmed || s.config.HasNoUplink || s.recovery.search == nil {
		return err
	}
	_, err = s.recovery.search(ctx, CopySearch{
		Mark: start, IsFullBackup: true, Sink: sink,
		UseMirrors: func([]restoreplan.LinkedMirror) error { return nil }, ObserveClock: func(string, time.Duration) {},
	})
	return err
}
