package machine

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/transfer"
)

// WritableLog is what *eventlog.Log and *indexedlog.Log have in common.
type WritableLog interface {
	transfer.Sink
	Append(events []api.Event) error
	ReadBlock(position api.Position, columns eventlog.Columns) (*eventlog.Block, error)
	Contains(mark event.Mark) bool
	ConfirmDamage(positions eventlog.Range) ([]eventlog.Range, error)
	SkipTo(boundary event.Mark) error
	Truncate(after api.Position) error
	Sync() (api.Position, error)
}

// fillLog makes log hold target. Where log has another history, it is truncated
// to trusted, and if that does not help, to nothing.
func (m *Machine) fillLog(ctx context.Context, name string, log WritableLog, trusted api.Position, target event.Mark, truncate func(keep api.Position) error) error {
	for ctx.Err() == nil {
		position := min(log.End(), target.Position)
		local, err := log.MarkAt(position)
		isDamaged := errors.Is(err, bincodec.ErrCorrupt)
		var keep api.Position
		if position > trusted {
			keep = trusted
		}
		switch {
		case isDamaged:
			start, err := findDamageStart(log, position)
			if err != nil {
				return err
			}
			if start == 0 {
				continue
			}
			keep = start - 1
		case err != nil:
			return err
		case local == target:
			return nil
		case position < target.Position:
			err = m.config.Fetch(ctx, name, &syncingSink{WritableLog: log}, target)
			if err == nil {
				continue
			}
			if _, isFork := errors.AsType[*transfer.ForkError](err); !isFork || position == 0 {
				return fmt.Errorf("fetch log %s up to %v: %w", name, target, err)
			}
		}
		if !isDamaged {
			if err := m.announceDiscard(log, keep); err != nil {
				return err
			}
		}
		slog.Warn("truncating a log that does not lead to the committed mark", "log", name, "end", log.End(), "keep", keep, "mark", target)
		if err := truncate(keep); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// maxUnsyncedBytes bounds what a power loss costs a fetch, and how long its final sync occupies the disk.
const maxUnsyncedBytes = 16 << 20

// syncingSink syncs its log after every maxUnsyncedBytes.
type syncingSink struct {
	WritableLog
	unsyncedBytes int
}

func (s *syncingSink) AppendBlock(raw []byte, verifyChain bool) error {
	err := s.WritableLog.AppendBlock(raw, verifyChain)
	s.unsyncedBytes += len(raw)
	if err == nil && s.unsyncedBytes >= maxUnsyncedBytes {
		s.unsyncedBytes = 0
		_, err = s.Sync()
	}
	return err
}

// findDamageStart returns the first position of the confirmed damage that holds position, or 0 if position is intact.
func findDamageStart(log WritableLog, position api.Position) (api.Position, error) {
	confirmed, err := log.ConfirmDamage(eventlog.Range{First: position, Last: position})
	for _, damaged := range confirmed {
		if damaged.First <= position && position <= damaged.Last {
			return damaged.First, nil
		}
	}
	return 0, err
}

// appendMissing makes log hold events, of which it may hold a prefix already.
func (m *Machine) appendMissing(log WritableLog, events []api.Event) error {
	if len(events) > 0 && events[0].Position == 1 && log == m.merge && m.hasMergeGapAfter(event.Mark{}) {
		// An abandoned restore or snapshot has skipped these records.
		if err := log.Truncate(0); err != nil {
			return err
		}
	}
	for len(events) > 0 && events[0].Position <= log.End() {
		block, err := log.ReadBlock(events[0].Position, eventlog.AllColumns)
		if err != nil {
			return err
		}
		for index := int(events[0].Position - block.First()); index < block.Len() && len(events) > 0; index++ {
			if stored := block.Event(index); !isSameEvent(&stored, &events[0]) {
				slog.Warn("truncating events that differ from the committed ones", "stream", stored.Stream, "first", stored.Position, "last", log.End())
				if err := m.announceDiscard(log, stored.Position-1); err != nil {
					return err
				}
				if err := log.Truncate(stored.Position - 1); err != nil {
					return err
				}
				break
			}
			events = events[1:]
		}
	}
	if len(events) == 0 {
		return nil
	}
	return log.Append(events)
}

func isSameEvent(a, b *api.Event) bool {
	return a.Stream == b.Stream && a.Version == b.Version && a.Time.Equal(b.Time) && a.EndsAppend == b.EndsAppend &&
		a.ID == b.ID && a.Type == b.Type && a.Binary == b.Binary && a.Seal == b.Seal &&
		bytes.Equal(a.Data, b.Data) && bytes.Equal(a.Metadata, b.Metadata)
}
