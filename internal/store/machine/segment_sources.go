package machine

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/archive"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/placement"
)

// ReadLinkedFunc returns the leading blocks of positions in the log of origin, from any linked realm whose copy has anchor.
// The first block is a fragment if positions starts within it.
type ReadLinkedFunc func(ctx context.Context, origin string, anchor event.Mark, positions eventlog.Range, maxBytes int) ([]byte, error)

func (m *Machine) readLinked(ctx context.Context, origin string, anchor event.Mark, positions eventlog.Range, maxBytes int) ([]byte, error) {
	if m.config.ReadLinked == nil {
		return nil, ErrNoUplink
	}
	return m.config.ReadLinked(ctx, origin, anchor, positions, maxBytes)
}

// newCopyReader returns archive.Source.ReadCopy for log. A peer without a budget keeps the released files of a mirror.
func (m *Machine) newCopyReader(log Log) func(context.Context, event.Mark, eventlog.Range, int) ([]byte, error) {
	if log.Indexed == nil {
		return nil // No other realm has the merge log.
	}
	return func(ctx context.Context, anchor event.Mark, positions eventlog.Range, maxBytes int) ([]byte, error) {
		if log.History == nil {
			return m.readLinked(ctx, m.realm, anchor, positions, maxBytes)
		}
		peers := peerSegment{Segment: placement.Segment{End: anchor}, machine: m, logName: log.PeerName}
		if blocks, err := peers.ReadBlocks(nil, positions, maxBytes); err == nil {
			return blocks, nil
		}
		return m.readLinked(ctx, log.History.Realm, anchor, positions, maxBytes)
	}
}

// lostSegment is the eventlog.Remote of a segment that none of its nodes supplies. It reads the archive, whose
// objects of this history have only committed events, or else a linked realm whose copy has the chain hash at end.
type lostSegment struct {
	machine *Machine
	history *History
	end     event.Mark
	// loadPoint returns the latest restore point, which also lists the events after the last archived segment.
	loadPoint func() (archive.Point, error)
}

func (m *Machine) newLostSegment(history *History, end event.Mark) lostSegment {
	return lostSegment{machine: m, history: history, end: end, loadPoint: sync.OnceValues(func() (archive.Point, error) {
		return m.config.Archive.LoadPoint(context.Background(), m.realm, m.View().state.archive.findHistory())
	})}
}

func (s lostSegment) End() api.Position { return s.end.Position }

func (s lostSegment) ReadBlocks(buffer []byte, positions eventlog.Range, maxBytes int) ([]byte, error) {
	blocks, archiveErr := s.readArchived(positions, maxBytes)
	if archiveErr == nil {
		return append(buffer, blocks...), nil
	}
	blocks, err := s.machine.readLinked(context.Background(), s.history.Realm, s.end, positions, maxBytes)
	if err == nil {
		blocks, err = s.keepSealedBlocks(blocks)
	}
	if err != nil {
		return buffer, archiveError(errors.Join(archiveErr, err).Error())
	}
	return append(buffer, blocks...), nil
}

func (s lostSegment) readArchived(positions eventlog.Range, maxBytes int) ([]byte, error) {
	name := s.history.LogName()
	locator := s.machine.openArchived(name)
	if locator.reader == nil || positions.First > s.machine.View().ArchivedLog(name).Mark.Position {
		return nil, errors.New("the positions are not archived")
	}
	if positions.First > locator.End() {
		point, err := s.loadPoint()
		if err != nil {
			return nil, err
		}
		locator.log = archive.FindLog(point.Logs, name)
	}
	stored, reader, err := locator.Locate(positions.First)
	if err != nil {
		return nil, err
	}
	blocks, err := reader.ReadBlocks(nil, eventlog.Range{First: positions.First, Last: min(positions.Last, stored.Last)}, maxBytes)
	if err != nil {
		return nil, err
	}
	return s.keepSealedBlocks(blocks)
}

// keepSealedBlocks removes the fragment with which a source may end. It fails if that leaves no block, or if they miss the chain hash at end.
func (s lostSegment) keepSealedBlocks(blocks []byte) ([]byte, error) {
	length := 0
	for length < len(blocks) {
		header, err := eventlog.ParseHeader(blocks[length:])
		if err != nil {
			return nil, err
		}
		if !header.IsSealed {
			break
		}
		if header.End.Position == s.end.Position && header.End != s.end {
			return nil, fmt.Errorf("the source has %v, expected %v", header.End, s.end)
		}
		length += header.Length
	}
	if length == 0 {
		return nil, errors.New("the source ends within the block")
	}
	return blocks[:length], nil
}
