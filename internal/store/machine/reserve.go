package machine

import (
	"errors"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/consensus/core"
)

// DiskCheckInterval is how often DiskReserve.CheckFreeSpace expects to be called.
const DiskCheckInterval = time.Second

// A probe needs more inodes and bytes than one write to a mirror, so that it does not succeed while that fails.
const (
	probeFileName  = "space-probe"
	probeFileCount = 8
	probeFileBytes = 1 << 20
)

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

	isBelowReserve atomic.Bool
	spareBytes     atomic.Uint64
	// isProbeDue is true from RequestProbe, and hasFailedProbe from a probe that got syscall.ENOSPC, until the next probe.
	isProbeDue, hasFailedProbe atomic.Bool
	// uncheckedBytes belongs to the caller of CountWrittenBytes.
	uncheckedBytes uint64
}

// IsFull reports whether this node's free space is below the reserve, or ProbeSpace has found none.
func (r *DiskReserve) IsFull() bool { return r.isBelowReserve.Load() || r.hasFailedProbe.Load() }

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
	r.spareBytes.Store(freeBytes - min(freeBytes, r.MinFreeBytes))
	threshold := r.MinFreeBytes
	if r.isBelowReserve.Load() {
		threshold += threshold / 8
	}
	if isFull := freeBytes < threshold; r.isBelowReserve.Swap(isFull) != isFull {
		slog.Warn("free disk space crossed the reserve", "refusing_appends", isFull, "free_bytes", freeBytes, "reserve_bytes", r.MinFreeBytes)
	}
}

// CountSpareBytes returns the free space above the reserve at the last CheckFreeSpace.
func (r *DiskReserve) CountSpareBytes() uint64 { return r.spareBytes.Load() }

// RequestProbe makes the next ProbeSpace write. It is for a failed write, whose cause may be a quota or a lack of inodes.
func (r *DiskReserve) RequestProbe() { r.isProbeDue.Store(true) }

// ProbeSpace updates IsFull by a test write, from a RequestProbe until such a write succeeds.
func (r *DiskReserve) ProbeSpace() {
	if r.isBelowReserve.Load() || !r.isProbeDue.Swap(false) && !r.hasFailedProbe.Load() {
		return
	}
	err := r.writeProbeFiles()
	if hasFailed := errors.Is(err, syscall.ENOSPC); r.hasFailedProbe.Swap(hasFailed) != hasFailed {
		slog.Warn("the result of a test write to the data directory has changed", "refusing_appends", hasFailed, "error", err)
	}
}

// writeProbeFiles unlinks each file while it is open, so that a crash leaves at most one, which is empty.
func (r *DiskReserve) writeProbeFiles() error {
	filesystem, path := r.Machine.config.FS, filepath.Join(r.Machine.config.Directory, probeFileName)
	var files []vfs.File
	defer func() {
		for _, file := range files {
			_ = file.Close() // The content is never read.
		}
	}()
	for range probeFileCount {
		file, err := filesystem.Create(path)
		if err != nil {
			return err
		}
		files = append(files, file)
		if err := filesystem.Remove(path); err != nil {
			return err
		}
	}
	data := make([]byte, probeFileBytes)
	for _, file := range files {
		if _, err := file.WriteAt(data, 0); err != nil {
			return err
		}
	}
	return nil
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
	if r.isBelowReserve.Load() {
		return api.Errorf(api.CodeDiskFull, "node %s has less than %d MiB of free disk space; appends resume when space is freed", r.Node, r.MinFreeBytes>>20)
	}
	if r.hasFailedProbe.Load() {
		return api.Errorf(api.CodeDiskFull, "node %s has no free inodes or has reached its disk quota; appends resume when space is freed", r.Node)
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
