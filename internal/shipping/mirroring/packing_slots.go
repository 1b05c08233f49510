package mirroring

import (
	"runtime"

	"golang.org/x/sync/semaphore"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/transfer"
)

const (
	// usualModelBytes is the memory of the model of one packed transfer. See journal/control-plane.md.
	usualModelBytes = 3 << 20
	// minPackedTransfers lets every link of a small fleet pack, whatever the node's memory.
	minPackedTransfers = 64
	// minLongBacklog events take several minutes as stored blocks at 2 Mbit/s.
	minLongBacklog = 1 << 20
)

// packingSlots bounds the transfers from links that pack, and so the memory of their models. The others receive blocks as they are stored.
// A quarter of the slots is for long backlogs, which gain most and may connect last.
type packingSlots struct {
	common, reserved *semaphore.Weighted
	// planner decides which of the transfers that have a slot use it at the moment.
	planner *transfer.Planner
}

func newPackingSlots(budgetBytes int64) packingSlots {
	count := budgetBytes / usualModelBytes
	return packingSlots{
		common: semaphore.NewWeighted(max(minPackedTransfers, count-count/4)), reserved: semaphore.NewWeighted(count / 4),
		planner: transfer.NewPlanner(runtime.GOMAXPROCS(0)),
	}
}

// acquireShare returns transfer.FetchOptions.MaxPackedShare, and the function to call at the end of that transfer.
func (p packingSlots) acquireShare(backlogCount api.Position) (_ transfer.Share, release func()) {
	slots := p.common
	if !slots.TryAcquire(1) {
		slots = p.reserved
		if backlogCount < minLongBacklog || !slots.TryAcquire(1) {
			return 0, func() {}
		}
	}
	return transfer.FullShare, func() { slots.Release(1) }
}
