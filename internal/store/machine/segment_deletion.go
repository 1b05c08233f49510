package machine

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/log/placement"
)

// CutSegment returns the longest prefix of segment that can be relocated and has at most maxEvents.
func (m *Machine) CutSegment(history *History, segment placement.Segment, maxEvents api.Position) (placement.Segment, error) {
	if segment.CountEvents() <= maxEvents && (segment.IsSealed || history.IsArchive()) {
		return segment, nil
	}
	found, err := m.View().openHistory(history)
	position := min(segment.After.Position+maxEvents, segment.End.Position)
	if err == nil && found.readable < position {
		err = found.newBehindError()
	}
	if err == nil {
		segment.End, err = found.log.FindBlockBoundary(position)
	}
	return segment, err
}

// ConfirmCopies returns an error unless each of nodes has synced segment and knows that it must keep it.
func (m *Machine) ConfirmCopies(history *History, segment placement.Segment, nodes []string) error {
	for _, node := range nodes {
		peer := peerSegment{Segment: segment, machine: m, logName: history.LogName()}
		peer.Nodes = placement.Copyset{node}
		if _, err := peer.sendRequest(binary.AppendUvarint(peer.newRequest(requestConfirmation), uint64(segment.After.Position+1))); err != nil {
			return err
		}
	}
	return nil
}

// serveConfirmation holds the mutex of the mirror, so no deletion that an earlier view has allowed can follow it.
func (m *Machine) serveConfirmation(history *History, positions eventlog.Range) error {
	var log *indexedlog.Log
	err := m.withMirror(history, func(local *mirror) error {
		log = local.log
		isIntact := log.IsLocal(positions) && !slices.ContainsFunc(log.Damaged(), func(damaged eventlog.Range) bool {
			return damaged.First <= positions.Last && positions.First <= damaged.Last
		})
		segments := listOverlapping(history, positions)
		if !isIntact || slices.ContainsFunc(segments, func(segment placement.Segment) bool { return !m.isAssigned(segment) }) {
			return fmt.Errorf("the node does not hold positions %v of log %s", positions, history.LogName())
		}
		return nil
	})
	if err == nil {
		_, err = log.Sync()
	}
	return err
}

// listOverlapping returns the segments that have some of positions. The open one has all beyond the watermark.
func listOverlapping(history *History, positions eventlog.Range) []placement.Segment {
	return slices.DeleteFunc(history.Placement.ListSegments(history.Watermark), func(segment placement.Segment) bool {
		return segment.IsSealed && segment.End.Position < positions.First || segment.After.Position >= positions.Last
	})
}

// listSurplus returns the ranges in which log has something to delete. One that ends at the watermark stands for the rest of log.
func (m *Machine) listSurplus(history *History, log *indexedlog.Log) (ranges []eventlog.Range) {
	for _, segment := range history.Placement.ListSegments(history.Watermark) {
		positions := findSegmentRange(segment)
		switch last := len(ranges) - 1; {
		case segment.Nodes.Includes(m.config.Node) || !segment.IsSealed && m.isTarget(history):
		case last >= 0 && ranges[last].Last+1 == positions.First:
			ranges[last].Last = positions.Last
		default:
			ranges = append(ranges, positions)
		}
	}
	return slices.DeleteFunc(ranges, func(positions eventlog.Range) bool {
		return !m.canTruncate(history, log, positions) && !log.CanDrop(positions)
	})
}

func (m *Machine) canTruncate(history *History, log *indexedlog.Log, surplus eventlog.Range) bool {
	return !m.isTarget(history) && surplus.First <= log.End() && log.End() <= surplus.Last && log.HasLocalMark(surplus.First-1)
}

// HasSurplus reports whether DeleteSurplus may delete anything.
func (m *Machine) HasSurplus() bool {
	logs, _ := m.View().OpenLogs() // The repair reports a log that cannot be opened.
	return slices.ContainsFunc(logs, func(log Log) bool { return log.History != nil && len(m.listSurplus(log.History, log.Indexed)) > 0 })
}

// DeleteSurplus deletes the local copies of other nodes' segments, once all of those nodes have
// confirmed theirs, and returns the count of ranges.
//
// The node must have committed a deletion fence, and proposed no relocation since.
func (m *Machine) DeleteSurplus() (deletedCount int, _ error) {
	logs, failures := m.View().OpenLogs()
	for _, log := range logs {
		if log.History == nil {
			continue
		}
		for _, positions := range m.listSurplus(log.History, log.Indexed) {
			err := m.deleteRange(log.History, positions)
			if err == nil {
				deletedCount++
			}
			failures = errors.Join(failures, err)
		}
	}
	return deletedCount, failures
}

func (m *Machine) deleteRange(history *History, positions eventlog.Range) error {
	for _, segment := range listOverlapping(history, positions) {
		if err := m.ConfirmCopies(history, segment, segment.Nodes); err != nil {
			return err
		}
	}
	return m.withMirror(history, func(local *mirror) error {
		current := &m.View().state
		index := current.findLogName(history.LogName())
		if index < 0 {
			return errPlacementChanged
		}
		latest := current.histories[index]
		isNeeded := m.isTarget(latest) && positions.Last > latest.Placement.Target().After.Position
		if isNeeded || slices.ContainsFunc(listOverlapping(latest, positions), m.isAssigned) {
			return errPlacementChanged
		}
		if !local.isWritable && m.canTruncate(latest, local.log, positions) {
			return m.truncateSurplus(local, positions.First-1)
		}
		// A truncation needs the mark at the verified position.
		return local.log.Drop(eventlog.Range{First: positions.First, Last: min(positions.Last, local.verified)})
	})
}

// truncateSurplus leaves the removed events readable through peers, so running reads stay valid.
func (m *Machine) truncateSurplus(local *mirror, keep api.Position) error {
	local.verified = min(local.verified, keep)
	return m.truncateLog(local, keep)
}

// VerifySegmentEnds compares the local parts of a mirror with the committed chain hashes of its segments.
func (l Log) VerifySegmentEnds() error {
	for _, segment := range l.History.Placement.ListSegments(l.History.Watermark) {
		if segment.IsSealed && l.Events.HasLocalMark(segment.End.Position) && !l.Events.Contains(segment.End) {
			return fmt.Errorf("the copy does not have the committed mark %v", segment.End)
		}
	}
	return nil
}
