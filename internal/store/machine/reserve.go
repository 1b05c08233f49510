package machine

import (
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/consensus/core"
)

// DiskCheckInterval is how often DiskReserve.CheckFreeSpace expects to be called.
const DiskCheckInterval = time.Second

// DiskReserve keeps free space, so that elections, checkpoints and restarts, and
// with them reads, go on while appends are refused.
//
// A node below the reserve refuses the appends of its own clients, gives up
// leadership, and records its state in the Raft log. The other nodes refuse
// appends only when no majority has space. Until then the full node applies
// what it can, and catches up once space is freed.
type DiskReserve struct {
	Machine      *Machine
	Node         string
	MinFreeBytes uint64
	ReadStatus   func() core.Status

	isFull atomic.Bool
	// uncheckedBytes belongs to the caller of CountWrittenBytes.
	uncheckedBytes uint64
}

// IsFull reports whether this node's free space is below the reserve.
func (r *DiskReserve) IsFull() bool { return r.isFull.Load() }

// IsDiskFull also reports a WAL that waits for space. Such a node extends no mirror.
func (r *DiskReserve) IsDiskFull() bool { return r.IsFull() || r.ReadStatus().IsDiskFull }

// ReadWithFallback calls read with view. If that needs more of a mirror than a
// full disk lets this node copy, it repeats the call with View.WithRemoteMirrors.
func (r *DiskReserve) ReadWithFallback(view *View, read func(*View) error) error {
	err := read(view)
	if errors.Is(err, ErrMirrorBehind) && !view.usesRemoteMirrors && r.IsDiskFull() {
		return read(view.WithRemoteMirrors())
	}
	return err
}

// CheckFreeSpace updates IsFull.
func (r *DiskReserve) CheckFreeSpace() {
	freeBytes, err := r.Machine.config.FS.FreeBytes(r.Machine.config.Directory)
	if err != nil {
		slog.Warn("cannot read the free disk space", "error", err)
		return
	}
	threshold := r.MinFreeBytes
	if r.IsFull() {
		threshold += threshold / 8
	}
	if isFull := freeBytes < threshold; r.isFull.Swap(isFull) != isFull {
		slog.Warn("free disk space crossed the reserve", "refusing_appends", isFull, "free_bytes", freeBytes, "reserve_bytes", r.MinFreeBytes)
	}
}

// CountWrittenBytes checks early when the applied events could use up the reserve within DiskCheckInterval.
func (r *DiskReserve) CountWrittenBytes(events []api.Event) {
	for index := range events {
		r.uncheckedBytes += uint64(len(events[index].Data) + len(events[index].Metadata))
	}
	if r.uncheckedBytes > r.MinFreeBytes/16 {
		r.uncheckedBytes = 0
		r.CheckFreeSpace()
	}
}

// CheckAdmission returns the refusal that an append gets for lack of space, or nil.
func (r *DiskReserve) CheckAdmission() error {
	if r.IsFull() {
		return api.Errorf(api.CodeDiskFull, "node %s has less than %d MiB of free disk space; appends resume when space is freed", r.Node, r.MinFreeBytes>>20)
	}
	return r.checkMajorityHasSpace()
}

func (r *DiskReserve) checkMajorityHasSpace() error {
	fullNodes := r.Machine.View().FullNodes()
	if len(fullNodes) == 0 || r.ReadStatus().HasMajority(func(name string) bool { return !slices.Contains(fullNodes, name) }) {
		return nil
	}
	return api.Errorf(api.CodeDiskFull, "the disks of nodes %s are nearly full; appends resume when space is freed", strings.Join(fullNodes, ", "))
}

// ShouldTransferLeadership reports whether this node leads although a majority has the space that it lacks.
func (r *DiskReserve) ShouldTransferLeadership() bool {
	return r.IsFull() && r.ReadStatus().State == api.StateLeader && r.checkMajorityHasSpace() == nil
}

// PlanDiskState returns the command that records IsFull, or nil if none is due.
func (r *DiskReserve) PlanDiskState() []byte {
	isFull := r.IsFull()
	if !r.ReadStatus().Confirmed || isFull == slices.Contains(r.Machine.View().FullNodes(), r.Node) {
		return nil
	}
	return EncodeDiskState(r.Node, isFull)
}
