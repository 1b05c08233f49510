package machinetest

import (
	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/store/machine"
)

// NewFloorWriter returns a writer with so little memory that it spills every block.
func NewFloorWriter(target *machine.Machine, commit func(command []byte) ([]api.AppendResult, error)) machine.FloorWriter {
	return machine.FloorWriter{Machine: target, Commit: commit, MemoryBytes: 1, RunStep: func(step func() error) error { return step() }}
}

// RaiseFloor deletes the own log up to limit, except for its files.
func (n *Node) RaiseFloor(limit api.Position) error {
	return n.RaiseFloors(map[string]api.Position{n.Realm: limit})
}

// RaiseFloors is machine.FloorWriter.RaiseFloors.
func (n *Node) RaiseFloors(limits map[string]api.Position) error {
	return NewFloorWriter(n.Machine, func(command []byte) ([]api.AppendResult, error) {
		outcome := n.Commit(command)[0]
		return outcome.Results, outcome.Err
	}).RaiseFloors(limits)
}

// DeleteFiles records a checkpoint and deletes the files below the floor.
func (n *Node) DeleteFiles() error {
	n.SaveCheckpoint()
	return n.DropDeletedFiles()
}
