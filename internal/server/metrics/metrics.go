// Package metrics exports a node's state in the Prometheus format. Only appends
// and replayed blocks are counted as they happen. Everything else is read during a scrape.
package metrics

import (
	"log/slog"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/kolvana/realmlog/internal/budget"
	"github.com/kolvana/realmlog/internal/orchestrator"
	"github.com/kolvana/realmlog/internal/server/service"
	"github.com/kolvana/realmlog/internal/store"
)

const (
	namePrefix           = "realmlog_"
	maxConcurrentScrapes = 8
)

// Sources are the components of one node that a scrape reads.
type Sources struct {
	Store        *store.Store
	Budget       *budget.Budget
	Service      *service.Service
	Orchestrator *orchestrator.Orchestrator
	Appends      *AppendMeter
	Replays      *ReplayMeter
	// CountLinkEvents returns the count of events that the node has received from other realms.
	CountLinkEvents func() uint64
	// CertificateExpiry returns the zero time without TLS.
	CertificateExpiry func() time.Time
}

// NewHandler returns the handler of /metrics. A source that fails is logged and
// its metrics are omitted, so that a damaged node still reports the others.
func NewHandler(sources Sources) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(
		collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		sources.Appends.outcomes, sources.Appends.durations, sources.Replays.byteCounts, nodeCollector{sources}, newBudgetCollector(sources.Budget),
	)
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{
		ErrorLog:            slog.NewLogLogger(slog.Default().Handler(), slog.LevelWarn),
		ErrorHandling:       promhttp.ContinueOnError,
		MaxRequestsInFlight: maxConcurrentScrapes,
	})
}

func newBudgetCollector(source *budget.Budget) prometheus.Collector {
	description := prometheus.NewDesc(namePrefix+"budget_used_bytes", "Memory that is reserved for clients, by class.", []string{"class"}, nil)
	return prometheus.CollectorFunc(func(samples chan<- prometheus.Metric) {
		for class, usedBytes := range source.ListUsage() {
			samples <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, float64(usedBytes), class.String())
		}
	})
}
