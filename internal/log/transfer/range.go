package transfer

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/eventlog"
)

var errRangeFull = errors.New("the range has reached its size limit")

// ReadRange returns the leading blocks of positions in the source's log called name, and closes conn. The source must have
// anchor, which is at or after positions.Last. The result has at least one block or fragment, and ends once it has maxBytes.
func ReadRange(ctx context.Context, conn io.ReadWriteCloser, name string, anchor event.Mark, positions eventlog.Range, maxBytes int) ([]byte, error) {
	sink := &rangeSink{anchor: anchor, end: positions.First - 1, maxBytes: maxBytes}
	err := runReceiver(ctx, conn, func() (*Receiver, error) {
		return newAnchoredReceiver(name, sink, anchor, FetchOptions{Until: positions.Last})
	})
	if err != nil && len(sink.blocks) == 0 {
		return nil, err
	}
	return sink.blocks, nil
}

// rangeSink collects consecutive blocks in memory.
type rangeSink struct {
	anchor   event.Mark
	end      api.Position
	maxBytes int
	blocks   []byte
}

func (s *rangeSink) End() api.Position { return s.end }

func (s *rangeSink) MarkAt(position api.Position) (event.Mark, error) {
	if position != s.anchor.Position {
		return event.Mark{}, fmt.Errorf("%w: it ends at %d, expected at least %d", ErrSourceBehind, position, s.anchor.Position)
	}
	return s.anchor, nil
}

func (s *rangeSink) AppendBlock(raw []byte, _ bool) error {
	for len(raw) > 0 {
		header, err := eventlog.ParseHeader(raw)
		if err != nil {
			return err
		}
		if header.Previous.Position != s.end {
			return fmt.Errorf("received block %v after position %d", header.Range(), s.end)
		}
		s.blocks = append(s.blocks, raw[:header.Length]...)
		s.end = header.End.Position
		raw = raw[header.Length:]
		if len(s.blocks) >= s.maxBytes {
			return errRangeFull
		}
	}
	return nil
}
