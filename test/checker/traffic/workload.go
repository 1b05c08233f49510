package traffic

import (
	"cmp"
	"flag"
	"fmt"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/test/checker"
)

const maxBatchEvents = api.MaxAppendEvents / checker.GroupStreamCount / 2

// Workload describes the requests. Rates are per realm.
type Workload struct {
	Seed uint64
	// OperationsPerSecond counts appends, which are about half, and reads.
	OperationsPerSecond float64
	// BatchEvents is the most events that an append has for one stream.
	BatchEvents int
	// LargeEventShare is the share of appends with an event of up to maxPaddingBytes.
	LargeEventShare float64
	// BuildRequestsPerSecond counts wants, cancels and taints. Above 0, every realm needs a worker.
	BuildRequestsPerSecond float64
	// SiteSkew spreads the rates of the sites evenly between 1 + SiteSkew and 1 - SiteSkew times OperationsPerSecond.
	SiteSkew float64
	// HQBatchEvents, unless 0, replaces BatchEvents for the streams of headquarters.
	HQBatchEvents int
	// HQForwardsPerSecond, unless 0, bounds the appends that all sites together forward to headquarters; the
	// excess is appended locally. Every site mirrors them, so their cost otherwise grows with the square of the fleet.
	HQForwardsPerSecond float64
	// SeparateClients is the count of further Go clients per realm. They send half of the requests, with short timeouts and retries.
	SeparateClients int
	// GroupMembers is the count of members in each of two consumer groups at headquarters.
	GroupMembers int
	// LongReplayers is the count of Go clients per realm that replay from the start, again and again.
	LongReplayers int
}

// DefaultWorkload is a moderate load without builds.
var DefaultWorkload = Workload{OperationsPerSecond: 200, BatchEvents: 4, LargeEventShare: 0.002}

// RegisterFlags defines a flag for each field, with the field's value as its default.
func (w *Workload) RegisterFlags(flags *flag.FlagSet) {
	flags.Uint64Var(&w.Seed, "seed", w.Seed, "seed of the random choices; 0 selects a new one")
	flags.Float64Var(&w.OperationsPerSecond, "rate", w.OperationsPerSecond, "appends and reads per second and realm")
	flags.IntVar(&w.BatchEvents, "batch-events", w.BatchEvents, "most events per stream in one append")
	flags.Float64Var(&w.LargeEventShare, "large-event-share", w.LargeEventShare, "share of appends with an event of up to 300 KiB")
	flags.Float64Var(&w.BuildRequestsPerSecond, "build-rate", w.BuildRequestsPerSecond, "wants, cancels and taints per second and realm; needs workers")
	flags.IntVar(&w.SeparateClients, "separate-clients", w.SeparateClients, "further Go clients per realm, with short timeouts and retries")
	flags.IntVar(&w.LongReplayers, "long-replayers", w.LongReplayers, "Go clients per realm that replay from the start repeatedly")
	flags.IntVar(&w.GroupMembers, "group-members", w.GroupMembers, "members in each of two consumer groups at headquarters, which are replaced at random")
	flags.Float64Var(&w.SiteSkew, "site-skew", w.SiteSkew, "share by which the busiest site is above -rate, and the quietest below")
	flags.IntVar(&w.HQBatchEvents, "hq-batch-events", w.HQBatchEvents, "-batch-events for the streams of headquarters; 0 selects the same")
	flags.Float64Var(&w.HQForwardsPerSecond, "hq-forward-rate", w.HQForwardsPerSecond, "most appends per second that all sites together forward to headquarters; 0 is unlimited")
}

func (w Workload) validate() error {
	switch {
	case w.OperationsPerSecond <= 0 || w.BatchEvents < 1 || w.BatchEvents > maxBatchEvents:
		return fmt.Errorf("rate %v must be positive and batch-events %d between 1 and %d", w.OperationsPerSecond, w.BatchEvents, maxBatchEvents)
	case w.HQForwardsPerSecond < 0 || w.HQBatchEvents < 0 || w.HQBatchEvents > maxBatchEvents:
		return fmt.Errorf("hq-forward-rate %v must not be negative, and hq-batch-events %d must be between 0 and %d", w.HQForwardsPerSecond, w.HQBatchEvents, maxBatchEvents)
	case w.SiteSkew < 0 || w.SiteSkew >= 1:
		return fmt.Errorf("site-skew %v must be at least 0 and below 1", w.SiteSkew)
	}
	return nil
}

// assignWorkloads sets the workload of each of realms.
func (w Workload) assignWorkloads(realms []*realm) {
	var sites []*realm
	for _, local := range realms {
		if local.workload = w; local.Name == fleet.HQ {
			local.workload.BatchEvents = cmp.Or(w.HQBatchEvents, w.BatchEvents)
		} else {
			sites = append(sites, local)
		}
	}
	for index, site := range sites {
		site.workload.OperationsPerSecond *= 1 + w.SiteSkew*(1-float64(2*index+1)/float64(len(sites)))
	}
}
