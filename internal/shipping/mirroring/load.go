package mirroring

import (
	"sync/atomic"
	"time"

	"github.com/kolvana/realmlog/internal/background"
	"github.com/kolvana/realmlog/internal/shipping/plan"
)

// loadCounters count what the mirrors of a node have stored.
type loadCounters struct {
	linkBytes, peerBytes atomic.Int64
	// meter belongs to the coordinator.
	meter plan.LoadMeter
}

func (c *loadCounters) addBytes(byteCount int, isFromLink bool) {
	if isFromLink {
		c.linkBytes.Add(int64(byteCount))
	} else {
		c.peerBytes.Add(int64(byteCount))
	}
}

// MeasureLoad returns plan.Report.Load. Only the coordinator calls it.
func (s *Set) MeasureLoad(now time.Time) plan.LoadReport {
	scheduler := s.store.Scheduler()
	costs := scheduler.ListCosts()
	return s.load.meter.Update(now, plan.LoadTotals{
		WorkBytes:    float64(s.load.linkBytes.Load()) + plan.FollowerWeight*float64(s.load.peerBytes.Load()),
		Cost:         costs[background.CriticalTransfer] + costs[background.Replication] + costs[background.CatchUp],
		OtherCost:    costs[background.ExportScan] + costs[background.Replay] + costs[background.Repair] + costs[background.Upload],
		AllowedCores: scheduler.Rate(), FreeBytes: s.store.CountSpareBytes(),
	})
}
