package metrics

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/server/service"
)

// One append in samplingInterval is timed; see journal/monitoring.md. It is
// prime so that the samples do not align with a client's batches.
const samplingInterval = 17

// serverErrorCodes start at 0, because rate() misses the increment that creates a series.
var serverErrorCodes = []api.Code{
	api.CodeOverloaded, api.CodeUnavailable, api.CodeOwnerUnreachable, api.CodeDiskFull, api.CodeOutcomeUnknown, api.CodeInternal,
}

// AppendMeter is a service.Backend that counts and times appends.
type AppendMeter struct {
	service.Backend
	outcomes              *prometheus.CounterVec
	successes, duplicates prometheus.Counter
	durations             prometheus.Histogram
	outcomeCount          atomic.Uint64
	// createdAt is the origin of start times: time.Since reads one clock, and time.Now two.
	createdAt time.Time
}

// NewAppendMeter returns a decorator of backend.
func NewAppendMeter(backend service.Backend) *AppendMeter {
	outcomes := prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: namePrefix + "appends_total", Help: "Append requests of this node's clients, by outcome: ok, duplicate or an error code.",
	}, []string{"outcome"})
	for _, code := range serverErrorCodes {
		outcomes.WithLabelValues(string(code))
	}
	return &AppendMeter{
		Backend: backend, outcomes: outcomes, createdAt: time.Now(),
		successes: outcomes.WithLabelValues("ok"), duplicates: outcomes.WithLabelValues("duplicate"),
		durations: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: namePrefix + "append_duration_seconds", Help: "Time to the outcome of a sample of the appends, failures included.",
			Buckets: []float64{.0005, .001, .0025, .005, .01, .025, .05, .1, .25, .5, 1, 2.5, 5, 10},
		}),
	}
}

// Append implements api.Store.
func (m *AppendMeter) Append(ctx context.Context, appends ...api.StreamAppend) ([]api.AppendResult, error) {
	start := time.Since(m.createdAt)
	results, err := m.Backend.Append(ctx, appends...)
	m.recordOutcome(start, results, err)
	return results, err
}

// AppendAsync implements service.Backend.
func (m *AppendMeter) AppendAsync(ctx context.Context, requests []event.AppendRequest, done event.OutcomeHandler) {
	start := time.Since(m.createdAt)
	m.Backend.AppendAsync(ctx, requests, func(tag uint64, results []api.AppendResult, err error) {
		m.recordOutcome(start, results, err)
		done(tag, results, err)
	})
}

// CountRefusals counts appends that service.Admission has refused.
func (m *AppendMeter) CountRefusals(appendCount int) {
	m.outcomes.WithLabelValues(string(api.CodeOverloaded)).Add(float64(appendCount))
}

func (m *AppendMeter) recordOutcome(start time.Duration, results []api.AppendResult, err error) {
	if m.outcomeCount.Add(1)%samplingInterval == 1 {
		m.durations.Observe((time.Since(m.createdAt) - start).Seconds())
	}
	switch {
	case err != nil:
		m.outcomes.WithLabelValues(string(api.CodeOf(err))).Inc()
	case len(results) > 0 && results[0].Duplicate:
		m.duplicates.Inc()
	default:
		m.successes.Inc()
	}
}
