package machine

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/codec"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/storage/eventlog"
	"github.com/kolvana/realmlog/internal/transfer"
)

// WritableLog is what *eventlog.Log and *storage.Log have in common.
type WritableLog interface {
	transfer.Sink
	Append(events []api.Event) error
	ReadBlock(position api.Position, columns eventlog.Columns) (*eventlog.Block, error)
	Contains(mark event.Mark) bool
	ConfirmDamage(positions eventlog.Range) ([]eventlog.Range, error)
	Truncate(after api.Position) error
	Sync() (api.Position, error)
}

// fillLog makes log hold target. Where log has another history, it is truncated
// to trusted, and if that does not help, to nothing.
func (m *Machine) fillLog(ctx context.Context, name string, log WritableLog, trusted api.Position, target event.Mark, truncate func(keep api.Position) error) error {
	for ctx.Err() == nil {
		position := min(log.End(), target.Position)
		local, err := log.MarkAt(position)
		var keep api.Position
		if position > trusted {
			keep = trusted
		}
		switch {
		case errors.Is(err, codec.ErrCorrupt):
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
			if err = m.config.Fetch(ctx, name, &syncingSink{WritableLog: log}, target); err == nil {
				continue
			}
			if _, isFork := errors.AsType[*transfer.ForkError](err); !isFork || position == 0 {
				return fmt.Errorf("fetch log %s up to %v: %w", name, target, err)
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
	if s.unsyncedBytes += len(raw); err == nil && s.unsyncedBytes >= maxUnsyncedBytes {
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
func appendMissing(log WritableLog, events []api.Event) error {
	for len(events) > 0 && events[0].Position <= log.End() {
		block, err := log.ReadBlock(events[0].Position, eventlog.AllColumns)
		if err != nil {
			return err
		}
		for index := int(events[0].Position - block.First()); index < block.Len() && len(events) > 0; index++ {
			if stored := block.Event(index); !isSameEvent(&stored, &events[0]) {
				slog.Warn("truncating events that differ from the committed ones", "stream", stored.Stream, "first", stored.Position, "last", log.End())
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
