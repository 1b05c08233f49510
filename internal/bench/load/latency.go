package load

import (
	"math"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

const (
	// FailureLatency is the latency that a failed request counts as.
	FailureLatency = time.Minute
	maxLatency     = 10 * time.Minute
)

// Latency summarizes requests. The percentiles count a failed request as FailureLatency.
type Latency struct {
	Count       int64   `json:"count"`
	FailedCount int64   `json:"failed_count"`
	P50         float64 `json:"p50_ms"`
	P99         float64 `json:"p99_ms"`
	P999        float64 `json:"p999_ms"`
	Max         float64 `json:"max_ms"`
}

// Recorder is a histogram of latencies with 1% precision. The zero value is ready for concurrent use.
type Recorder struct {
	mutex       sync.Mutex
	histogram   *hdrhistogram.Histogram
	failedCount int64
}

// Record adds one request.
func (r *Recorder) Record(latency time.Duration, isSuccess bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.histogram == nil {
		r.histogram = hdrhistogram.New(1, maxLatency.Microseconds(), 2)
	}
	if !isSuccess {
		r.failedCount++
		latency = max(latency, FailureLatency)
	}
	_ = r.histogram.RecordValue(min(max(latency, 0), maxLatency).Microseconds())
}

// Summarize returns the requests recorded so far.
func (r *Recorder) Summarize() Latency {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.summarizeLocked()
}

// SummarizeAndReset returns the requests recorded since its previous call.
func (r *Recorder) SummarizeAndReset() Latency {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	summary := r.summarizeLocked()
	r.histogram, r.failedCount = nil, 0
	return summary
}

func (r *Recorder) summarizeLocked() Latency {
	if r.histogram == nil {
		return Latency{}
	}
	readMilliseconds := func(percentile float64) float64 {
		return math.Round(float64(r.histogram.ValueAtPercentile(percentile))/10) / 100
	}
	return Latency{
		Count:       r.histogram.TotalCount(),
		FailedCount: r.failedCount,
		P50:         readMilliseconds(50),
		P99:         readMilliseconds(99),
		P999:        readMilliseconds(99.9),
		Max:         readMilliseconds(100),
	}
}
