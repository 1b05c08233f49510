package machine

import (
	"errors"
	"fmt"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/log/placement"
)

// isTarget reports whether this node stores the newest events of history.
func (m *Machine) isTarget(history *History) bool {
	return history.Placement.Target().Nodes.Includes(m.config.Node)
}

// isAssigned reports whether this node must hold segment.
func (m *Machine) isAssigned(segment placement.Segment) bool {
	if len(segment.Nodes) == 0 {
		return m.config.IsStorageNode == nil || !m.config.IsStorageNode()
	}
	return slices.Contains(segment.Nodes, m.config.Node)
}

// listMissingSegments implements ListMissingSegments.
func (m *Machine) listMissingSegments(history *History, log *indexedlog.Log) []placement.Segment {
	if !history.Placement.IsPlaced() {
		return nil
	}
	segments := history.Placement.ListSegments(history.Watermark)
	// The rest of the open segment follows the end of the copy, and so comes from the writer.
	open := &segments[len(segments)-1]
	open.End = history.Placement.Target().After
	if absent := log.ListAbsent(); m.isTarget(history) && len(absent) > 0 && absent[len(absent)-1].Last > open.End.Position {
		open.End = event.Mark{Position: absent[len(absent)-1].Last}
	}
	return slices.DeleteFunc(segments, func(segment placement.Segment) bool {
		return segment.After == segment.End || log.IsLocal(findSegmentRange(segment)) || !m.isAssigned(segment)
	})
}

// checkAssignedSegments returns an error unless this node holds what the latest placement of history says. Its writer's part is excepted.
func (m *Machine) checkAssignedSegments(history *History) error {
	return m.withMirror(history, func(local *mirror) error {
		latest := local.locator.latest.Load()
		if latest == nil {
			return nil
		}
		missing := m.listMissingSegments(latest, local.log)
		if open := latest.Placement.FindSegment(latest.Watermark.Position+1, latest.Watermark); !m.isTarget(latest) && m.isAssigned(open) && local.verified < open.End.Position {
			missing = append(missing, open)
		}
		if len(missing) > 0 {
			return fmt.Errorf("%w: realm %s lacks some of the positions %v", ErrMirrorBehind, latest.Name, findSegmentRange(missing[0]))
		}
		return nil
	})
}

// ListMissingSegments returns the segments of history, or parts of them, that this node must fill.
func (m *Machine) ListMissingSegments(history *History) ([]placement.Segment, error) {
	log, err := m.OpenHistory(history)
	if err != nil {
		return nil, err
	}
	return m.listMissingSegments(history, log), nil
}

// CountLocalEvents returns how many leading events of segment this node stores.
func (m *Machine) CountLocalEvents(history *History, segment placement.Segment) (api.Position, error) {
	log, err := m.OpenHistory(history)
	if err != nil {
		return 0, err
	}
	end := min(log.End(), segment.End.Position)
	for _, absent := range log.ListAbsent() {
		if absent.Last > segment.After.Position {
			end = min(end, absent.First-1)
		}
	}
	return end - min(end, segment.After.Position), nil
}

// FillSegment copies, verifies and syncs the next file of a segment that is sealed
// or ends an archive, from its nodes or else as a lostSegment. It reports whether this node then holds the segment.
func (m *Machine) FillSegment(history *History, segment placement.Segment) (isComplete bool, _ error) {
	log, err := m.OpenHistory(history)
	if err == nil {
		err = m.extendCopy(history, log, segment)
	}
	if err != nil {
		return false, err
	}
	positions := findSegmentRange(segment)
	for _, absent := range log.ListAbsent() {
		if missing := (eventlog.Range{First: max(absent.First, positions.First), Last: min(absent.Last, positions.Last)}); missing.First <= missing.Last {
			_, err = log.Fill(segment.After, missing, m.config.PaceRepair)
			if errors.Is(err, ErrMirrorBehind) {
				_, otherErr := log.FillFrom(m.newLostSegment(history, segment.End), segment.After, missing, m.config.PaceRepair)
				if err = errors.Join(err, otherErr); otherErr == nil {
					err = nil
				}
			}
			break
		}
	}
	if err == nil {
		_, err = log.Sync()
	}
	return err == nil && log.IsLocal(positions), err
}

// extendCopy makes log verified up to the end of segment, with an absent range for the whole blocks that it lacks.
func (m *Machine) extendCopy(history *History, log *indexedlog.Log, segment placement.Segment) (err error) {
	boundary := segment.End
	var tail []byte
	if history.IsArchive() && segment.End == history.Watermark && log.End() < segment.End.Position {
		boundary, err = log.FindBlockBoundary(segment.End.Position)
		if err == nil && boundary != segment.End {
			tail, _, err = log.Export(nil, eventlog.Range{First: max(boundary.Position, log.End()) + 1, Last: segment.End.Position}, 1)
		}
	}
	if err != nil {
		return err
	}
	return m.withMirror(history, func(local *mirror) error {
		_, err := local.check(history)
		if err == nil && local.verified < segment.End.Position && !local.isWritable && !m.isTarget(history) {
			err = m.skipTo(local, history, boundary)
			if err == nil && tail != nil {
				err = log.AppendBlock(tail, true)
			}
			if err == nil {
				_, err = local.check(history)
			}
		}
		if err == nil && local.verified < segment.End.Position {
			return fmt.Errorf("%w: log %s is not verified up to position %d", ErrMirrorBehind, history.LogName(), segment.End.Position)
		}
		return err
	})
}

// skipTo makes a copy that is not verified up to the committed block boundary end there. It requires a complete check.
func (m *Machine) skipTo(local *mirror, history *History, boundary event.Mark) error {
	if local.verified >= boundary.Position {
		return nil
	}
	// No later chain hash can verify what precedes an absent range.
	if err := m.truncateMirror(local, history, local.verified); err != nil {
		return err
	}
	if err := local.log.SkipTo(boundary); err != nil {
		return err
	}
	local.verified, local.servedMark = boundary.Position, event.Mark{}
	return nil
}

// adoptPlacement prepares the copy for its writer if this node is in the target copyset. Any
// other copy loses its unverified end, which would hide the events that its peers hold.
func (m *Machine) adoptPlacement(local *mirror, history *History) error {
	if !history.Placement.IsPlaced() {
		local.isWritable = true
		return m.skipToFloor(local, history)
	}
	// A report of a later epoch may already count on the end of the copy.
	current := &m.View().state
	if index := current.findLogName(history.LogName()); index < 0 || current.histories[index].Placement.Epoch != history.Placement.Epoch {
		return errPlacementChanged
	}
	if _, err := local.check(history); err != nil {
		return err
	}
	if !m.isTarget(history) {
		local.isWritable = false
		return m.truncateMirror(local, history, local.verified)
	}
	if !local.isWritable && local.shown > local.verified {
		// A running read expects its peers to answer for the positions that the writer is about to append.
		m.readableTruncationCount.Add(1)
	}
	local.isWritable = true
	return m.skipTo(local, history, history.Placement.Target().After)
}

var errPlacementChanged = fmt.Errorf("%w: the placement has changed", ErrMirrorBehind)
