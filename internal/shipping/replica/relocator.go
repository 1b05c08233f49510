package replica

import (
	"log/slog"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/consensus/core"
	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/store/machine"
)

// Relocator copies to its node the segments that a plan.RelocationPlanner chooses. It is for one caller at a time.
type Relocator struct {
	plan.RelocationPlanner
	Machine *machine.Machine
}

// CopyNextFile advances the chosen relocation, and reports whether there was
// one. Once the copy is complete, it returns the relocation that the caller must commit.
func (r *Relocator) CopyNextFile(now time.Time, view *plan.View, status *core.Status) (_ *machine.Relocation, hasWorked bool, _ error) {
	state := r.Machine.View()
	histories := state.Histories()
	logs := make([]plan.PlacedLog, len(histories))
	for index := range histories {
		logs[index] = plan.PlacedLog{Origin: convertOrigin(histories[index].Origin), IsArchive: histories[index].IsArchive()}
	}
	choice, found := r.Choose(now, view, excludeDraining(status.Members, state), status.Leader, logs)
	if !found {
		return nil, false, nil
	}
	history := histories[choice.LogIndex]
	if choice.IsOutOfSpace {
		slog.Warn("this node takes over no more segments, because it keeps its remaining disk space for new events; free space or add a node")
		copiedCount, err := r.Machine.CountLocalEvents(history, choice.Segment)
		if err != nil {
			return nil, false, err
		}
		choice.MaxEvents = min(choice.MaxEvents, copiedCount)
	}
	moved, err := r.Machine.CutSegment(history, choice.Segment, choice.MaxEvents)
	if err != nil || moved.CountEvents() == 0 && moved.End != choice.Segment.End {
		return nil, false, err
	}
	isComplete, err := r.Machine.FillSegment(history, moved)
	if isComplete && len(moved.Nodes) == 0 {
		// Only a majority of the voters is known to hold it.
		err = r.Machine.ConfirmCopies(history, moved, choice.Nodes[1:])
	}
	if err != nil || !isComplete {
		return nil, err == nil, err
	}
	return &machine.Relocation{LogName: history.LogName(), DeletionEpoch: state.DeletionEpoch(), Previous: moved, Nodes: choice.Nodes}, true, nil
}

// DescribePlacement returns the status of the segments that have a copyset, or nil if there is none.
func DescribePlacement(view *plan.View, state *machine.View, members []api.Member) *api.PlacementStatus {
	var status api.PlacementStatus
	eventCounts := map[string]uint64{}
	for _, history := range state.Histories() {
		lacksCopy := func(node string) bool {
			report := view.FindReport(node)
			if report == nil || !report.CaughtUp || view.Local.HasQuorum && view.IsImpaired(node) {
				return true
			}
			mirror := report.FindMirror(history.Realm)
			return mirror != nil && (mirror.LacksSegments || mirror.Damaged)
		}
		for _, segment := range history.Placement.ListSegments(history.Watermark) {
			for _, node := range segment.Nodes {
				eventCounts[node] += uint64(segment.CountEvents())
			}
			if len(segment.Nodes) > 0 {
				status.Segments++
			}
			if slices.ContainsFunc(segment.Nodes, lacksCopy) {
				status.UnderReplicatedSegments++
				status.UnderReplicatedEvents += uint64(segment.CountEvents())
			}
		}
	}
	if status.Segments == 0 {
		return nil
	}
	for _, member := range members {
		status.Nodes = append(status.Nodes, api.NodePlacement{Name: member.Name, Events: eventCounts[member.Name], Draining: slices.Contains(state.DrainingNodes(), member.Name)})
	}
	return &status
}

func excludeDraining(members []api.Member, state *machine.View) []api.Member {
	return slices.DeleteFunc(slices.Clone(members), func(member api.Member) bool { return slices.Contains(state.DrainingNodes(), member.Name) })
}
