// Package metrics exports a node's state in the Prometheus format. Only appends
// are counted as they happen. Everything else is read during a scrape.
package metrics

import (
	"log/slog"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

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
	Service      *service.Service
	Orchestrator *orchestrator.Orchestrator
	Appends      *AppendMeter
	// CertificateExpiry returns the zero time without TLS.
	CertificateExpiry func() time.Time
}

// NewHandler returns the handler of /metrics. A source that fails is logged and
// its metrics are omitted, so that a damaged node still reports the others.
func NewHandler(sources Sources) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(
		collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		sources.Appends.outcomes, sources.Appends.durations, nodeCollector{sources},
	)
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{
		ErrorLog:            slog.NewLogLogger(slog.Default().Handler(), slog.LevelWarn),
		ErrorHandling:       promhttp.ContinueOnError,
		MaxRequestsInFlight: maxConcurrentScrapes,
	})
}
