package machinetest

import (
	"context"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/store/machine"
)

// NewFloorWriter returns a writer with so little memory that it spills every block.
func NewFloorWriter(target *machine.Machine, commit func(command []byte) ([]api.AppendResult, error)) machine.FloorWriter {
	return machine.FloorWriter{Machine: target, Commit: commit, MemoryBytes: 1, RunStep: func(step func() error) error { return step() }}
}

// NewPermitIssuer returns an issuer that reads without a time limit.
func NewPermitIssuer(view *machine.View) machine.PermitIssuer {
	return machine.PermitIssuer{View: view, RunRead: func(_ int, read func() error) error { return read() }}
}

// NewFloorPlanner returns a planner for view with a budget of nothing.
func NewFloorPlanner(view *machine.View) *machine.FloorPlanner {
	return &machine.FloorPlanner{
		MeasureLog:    func(machine.Log) int64 { return 1 << 40 },
		MeasureExcess: func() int64 { return 1 << 40 },
		ObtainPermit: func(request machine.PermitRequest) (machine.Permit, error) {
			return NewPermitIssuer(view).ObtainPermit(context.Background(), request)
		},
	}
}

// RaiseFloor deletes the own log up to limit, except for its files.
func (n *Node) RaiseFloor(limit api.Position) error {
	return n.RaiseFloors(map[string]api.Position{n.Realm: limit})
}

// RaiseFloors deletes the logs up to limits without a permit, except for their files.
func (n *Node) RaiseFloors(limits map[string]api.Position) error {
	return n.ApplyFloorPlan(machine.FloorPlan{Limits: limits})
}

// ApplyFloorPlan is machine.FloorWriter.RaiseFloors.
func (n *Node) ApplyFloorPlan(plan machine.FloorPlan) error {
	return NewFloorWriter(n.Machine, func(command []byte) ([]api.AppendResult, error) {
		outcome := n.Commit(command)[0]
		return outcome.Results, outcome.Err
	}).RaiseFloors(plan)
}

// DeleteFiles records a checkpoint and deletes the files below the floor.
func (n *Node) DeleteFiles() error {
	n.SaveCheckpoint()
	return n.DropDeletedFiles()
}
