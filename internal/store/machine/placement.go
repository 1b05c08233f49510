package machine

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/placement"
)

// CopysetChange sends the further events of Origin to Nodes. It is applied only if Generation and Epoch are current.
type CopysetChange struct {
	Origin            string
	Generation, Epoch uint64
	Nodes             placement.Copyset
}

// PlanCopysetChanges returns the command for changes. Each new segment starts at the block of the
// watermark, which this node may have to read from a peer. It omits a change for which that fails.
func (v *View) PlanCopysetChanges(changes []CopysetChange) (command []byte, failures error) {
	command = []byte{commandCopysets}
	for _, change := range changes {
		next, err := v.planStart(change)
		failures = errors.Join(failures, err)
		if err == nil {
			command = binary.AppendUvarint(appendOriginHeader(command, change.Origin, change.Generation), change.Epoch)
			command = placement.AppendStart(command, next)
		}
	}
	if len(command) == 1 {
		return nil, failures
	}
	return command, nil
}

func (v *View) planStart(change CopysetChange) (next placement.Start, _ error) {
	history, err := v.findCurrentHistory(change.Origin)
	if err != nil {
		return next, err
	}
	found, err := v.openCaughtUpHistory(history)
	if errors.Is(err, ErrMirrorBehind) && history.Placement.IsPlaced() {
		// The proposer is itself a node of the copyset that is behind.
		next.After, err = v.machine.fetchBlockBoundary(history)
	} else if err == nil || errors.Is(err, ErrMirrorBehind) {
		next.After, err = found.log.FindBlockBoundary(found.readable)
	}
	next.Nodes = change.Nodes
	return next, err
}

func (b *batch) applyCopysets(reader *bincodec.Reader) {
	for reader.Len() > 0 {
		history, _ := b.editHistory(reader.Text(), reader.Uvarint())
		epoch, next := reader.Uvarint(), placement.ReadStart(reader)
		if history == nil || history.Placement.Epoch != epoch || history.Deleted.Floor.Position > 0 || !b.state.canAssign(next.Nodes, nil) {
			continue
		}
		// Until its first own watermark, a history exists only as the prefix of its archive.
		isCopied := history.Base.Position == 0 || history.Watermark != history.Base
		if isCopied && history.Placement.Target().After.Position <= next.After.Position && next.After.Position <= history.Watermark.Position {
			history.Placement = history.Placement.Announce(next)
		}
	}
}

// Relocation gives other nodes to Previous, which is all or part of a segment of the history LogName. Each node
// that it adds must have synced that part. It is applied only if that still has the nodes of Previous.
type Relocation struct {
	LogName string
	// DeletionEpoch is that of a View from before the copies were checked. It must still be current.
	DeletionEpoch uint64
	Previous      placement.Segment
	Nodes         placement.Copyset
}

// Encode returns the command for the relocation.
func (r Relocation) Encode() []byte {
	command := placement.AppendStart(bincodec.AppendBytes([]byte{commandRelocation}, r.LogName), r.Previous.Start)
	return binary.AppendUvarint(r.Nodes.Append(event.AppendMark(command, r.Previous.End)), r.DeletionEpoch)
}

// DeletionEpoch returns the count of deletion fences.
func (v *View) DeletionEpoch() uint64 { return v.state.deletionEpoch }

// EncodeDeletionFence returns the command that must precede DeleteSurplus.
func EncodeDeletionFence() []byte { return []byte{commandDeletionFence} }

func (b *batch) applyRelocation(reader *bincodec.Reader) {
	index := b.state.findLogName(reader.Text())
	previous, end, nodes := placement.ReadStart(reader), event.ReadMark(reader), placement.ReadCopyset(reader)
	if deletionEpoch := reader.Uvarint(); index < 0 || deletionEpoch != b.state.deletionEpoch || !b.state.canAssign(nodes, previous.Nodes) {
		return
	}
	history := b.state.histories[index]
	if relocated, found := history.Placement.Relocate(previous, end, nodes, history.Watermark, history.IsArchive()); found {
		b.editHistoryAt(index).Placement = relocated
	}
}

// canAssign reports whether nodes is valid and adds no draining node to previous.
func (s *state) canAssign(nodes, previous placement.Copyset) bool {
	return nodes.IsValid() && !slices.ContainsFunc(nodes, func(node string) bool {
		return slices.Contains(s.drainingNodes, node) && !slices.Contains(previous, node)
	})
}

// EncodeDraining returns the command that records whether node must give up its segments.
func EncodeDraining(node string, isDraining bool) []byte {
	return bincodec.AppendBool(bincodec.AppendBytes([]byte{commandDraining}, node), isDraining)
}

func (b *batch) applyDraining(node string, isDraining bool) {
	b.state.drainingNodes = setMembership(b.state.drainingNodes, node, isDraining)
}

// DrainingNodes names the members that must give up their segments. The result must not be modified.
func (v *View) DrainingNodes() []string { return v.state.drainingNodes }

// CountSegments returns the count of segments, started or not, whose copyset names node.
func (v *View) CountSegments(node string) int { return v.state.countSegments(node) }

// CountSegments is View.CountSegments.
func (m Manifest) CountSegments(node string) int { return m.state.countSegments(node) }

func (s *state) countSegments(node string) (count int) {
	for _, history := range s.histories {
		if next := history.Placement.Next; next != nil && slices.Contains(next.Nodes, node) {
			count++
		}
		for _, segment := range history.Placement.ListSegments(history.Watermark) {
			if slices.Contains(segment.Nodes, node) {
				count++
			}
		}
	}
	return count
}

// removePlacements returns the state of a backup, whose restore puts every mirror on all nodes.
func (s state) removePlacements() state {
	s.archive.mergeFloor, s.role = event.Mark{}, roleState{}
	s.histories, s.drainingNodes = copyHistories(s.histories), nil
	for index := range s.histories {
		s.histories[index].Placement = placement.Placement{}
	}
	return s
}
