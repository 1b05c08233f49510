package node

import (
	"context"
	"math/bits"
	"time"

	"github.com/kolvana/realmlog/api"
)

const (
	slowSyncLatency     = 250 * time.Millisecond
	buildSummaryTimeout = time.Second
	// freeBytesPrecision is the count of significant bits in a reported size. More would make the report change with every append.
	freeBytesPrecision = 8
)

// healthSource implements shipping.HealthSource.
type healthSource struct {
	*node
	startedAt time.Time
}

func (s healthSource) MeasureNode() api.NodeHealth {
	status := s.store.Consensus().Status()
	// An unknown size is omitted.
	freeBytes, _ := s.store.FreeBytes()
	droppedBits := max(bits.Len64(freeBytes)-freeBytesPrecision, 0)
	return api.NodeHealth{
		Release: s.options.Release, StartedAt: s.startedAt, CertificateExpiry: s.findCertificateExpiry(), Problems: s.listProblems(),
		DiskFreeBytes: freeBytes >> droppedBits << droppedBits, DiskFull: s.store.DiskFull(), DiskSlow: status.MeanSyncLatency > slowSyncLatency,
		Damaged: status.Damaged || s.store.DamagedRanges() > 0 || s.store.DiscardedAppends() > 0,
	}
}

func (s healthSource) MeasureRealm(ctx context.Context) api.RealmHealth {
	report := api.RealmHealth{ClockOffset: api.Duration(time.Duration(s.store.Status().Clock.SystemOffset).Round(10 * time.Second))}
	for _, origin := range s.store.View().Origins() {
		if origin.Fork != "" {
			report.Forks = append(report.Forks, origin.Realm)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, buildSummaryTimeout)
	defer cancel()
	if summary, err := s.orchestrator.SummarizeState(ctx); err == nil {
		report.Builds = api.BuildHealth{
			ReadyWorkers: uint64(summary.WorkerCounts[api.WorkerReady]), LostWorkers: uint64(summary.WorkerCounts[api.WorkerLost]),
			QuarantinedWorkers: uint64(summary.WorkerCounts[api.WorkerQuarantined]),
			FailedWants:        uint64(summary.FailedWantCount), OverdueWants: uint64(summary.OverdueWantCount),
		}
	}
	return report
}
