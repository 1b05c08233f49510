package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/bench/load"
)

const (
	// sizeLinkMbitPerSecond is slow enough for any node to pack every block.
	sizeLinkMbitPerSecond = 3
	// sizeCatchupTime, and sizeCatchupTimePerEvent for 200 bytes, allow for the live events before their measurement.
	sizeCatchupTimePerEvent = 500 * time.Microsecond
	sizeCatchupTime         = 5 * time.Second
	minSizeLiveEvents       = 2000
	minSizeBacklogEvents    = 2048
	maxSizeBacklogEvents    = 50_000
)

// SizeOptions configures MeasureSize.
type SizeOptions struct {
	Host
	load.Workload
	BatchEvents int          `json:"batch_events"`
	Rate        float64      `json:"rate"`
	Duration    api.Duration `json:"duration"`
}

// SizeResult has the sizes of the events of a corpus. Those on the uplink include everything above TCP.
type SizeResult struct {
	Summary
	Options SizeOptions `json:"options"`
	// StoredBytesPerEvent excludes the indexes.
	StoredBytesPerEvent  float64 `json:"stored_bytes_per_event"`
	BacklogBytesPerEvent float64 `json:"backlog_bytes_per_event"`
	LiveBytesPerEvent    float64 `json:"live_bytes_per_event"`
	FreshnessP99         float64 `json:"freshness_p99_ms"`
}

// MeasureSize runs a catch-up between two single nodes that uses each row of the corpus at most once.
func MeasureSize(ctx context.Context, options SizeOptions) (SizeResult, error) {
	if options.Corpus == nil {
		return SizeResult{}, errors.New("pass --corpus FILE with a sample of your events, such as the output of `realmlog replay`")
	}
	if err := errors.Join(checkRange("rate", options.Rate, 1, maxRate), checkRange("duration", options.Duration, minDuration, maxDuration)); err != nil {
		return SizeResult{}, err
	}
	liveTime := time.Duration(options.Duration) + sizeCatchupTime + time.Duration(min(options.Corpus.Len(), maxSizeBacklogEvents))*sizeCatchupTimePerEvent
	liveCount := max(int64(options.Rate*liveTime.Seconds()), minSizeLiveEvents)
	backlogCount := min(options.Corpus.Len()-liveCount, maxSizeBacklogEvents)
	if backlogCount < minSizeBacklogEvents {
		return SizeResult{}, fmt.Errorf("--corpus %s has %d events, but --rate %v and --duration %v need %d",
			options.CorpusName, options.Corpus.Len(), options.Rate, options.Duration, liveCount+minSizeBacklogEvents)
	}
	options.Nodes = 1
	part, err := MeasureCatchup(ctx, CatchupOptions{Host: options.Host, HQNodes: 1, Scenario: CatchupScenario{
		SiteCount: 1, Workload: options.Workload, History: load.History{EventCount: backlogCount, BatchEvents: options.BatchEvents},
		Rate: options.Rate, LinkMbitPerSecond: sizeLinkMbitPerSecond, WorkerCount: 1, Baseline: api.Duration(time.Second), SteadyState: options.Duration,
	}})
	if err != nil {
		return SizeResult{}, err
	}
	site := part.Sites[0]
	return SizeResult{
		Summary: Summary{Benchmark: "size", VerifiedEvents: site.VerifiedEvents}, Options: options,
		StoredBytesPerEvent: site.Disk.BlockBytesPerEvent, BacklogBytesPerEvent: divide(site.UploadBytes, site.ShippedEvents),
		LiveBytesPerEvent: site.LiveBytesPerEvent, FreshnessP99: site.Freshness.P99,
	}, nil
}
