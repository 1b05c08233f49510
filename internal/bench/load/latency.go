package load

import (
	"math"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"golang.org/x/sys/cpu"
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
	// shards after the first are used only while the earlier ones are locked.
	// Behind a single mutex, thousands of senders would form a convoy.
	shards [8]recorderShard
}

type recorderShard struct {
	mutex       sync.Mutex
	histogram   *hdrhistogram.Histogram
	failedCount int64
	_           cpu.CacheLinePad
}

func newHistogram() *hdrhistogram.Histogram { return hdrhistogram.New(1, maxLatency.Microseconds(), 2) }

func (r *Recorder) lockShard() *recorderShard {
	for index := range r.shards {
		if r.shards[index].mutex.TryLock() {
			return &r.shards[index]
		}
	}
	r.shards[0].mutex.Lock()
	return &r.shards[0]
}

// Record adds one request.
func (r *Recorder) Record(latency time.Duration, isSuccess bool) {
	shard := r.lockShard()
	defer shard.mutex.Unlock()
	if shard.histogram == nil {
		shard.histogram = newHistogram()
	}
	if !isSuccess {
		shard.failedCount++
		latency = max(latency, FailureLatency)
	}
	_ = shard.histogram.RecordValue(min(max(latency, 0), maxLatency).Microseconds())
}

// Summarize returns the requests recorded so far.
func (r *Recorder) Summarize() Latency { return summarizeRecorders(false, r) }

// SummarizeAndReset returns the requests recorded since its previous call.
func (r *Recorder) SummarizeAndReset() Latency { return summarizeRecorders(true, r) }

// SummarizeTogether returns the requests that all of recorders have recorded so far.
func SummarizeTogether(recorders ...*Recorder) Latency {
	return summarizeRecorders(false, recorders...)
}

func (r *Recorder) mergeInto(total *hdrhistogram.Histogram, resets bool) (failedCount int64) {
	for index := range r.shards {
		shard := &r.shards[index]
		shard.mutex.Lock()
		if shard.histogram != nil {
			total.Merge(shard.histogram)
			failedCount += shard.failedCount
		}
		if resets {
			shard.histogram, shard.failedCount = nil, 0
		}
		shard.mutex.Unlock()
	}
	return failedCount
}

func summarizeRecorders(resets bool, recorders ...*Recorder) Latency {
	total, failedCount := newHistogram(), int64(0)
	for _, recorder := range recorders {
		failedCount += recorder.mergeInto(total, resets)
	}
	summary := summarizeFastest(total, total.TotalCount())
	summary.FailedCount = failedCount
	return summary
}

// summarizeSuccesses omits the failed requests, which are the slowest ones.
func (r *Recorder) summarizeSuccesses() Latency {
	total := newHistogram()
	failedCount := r.mergeInto(total, false)
	return summarizeFastest(total, total.TotalCount()-failedCount)
}

// summarizeFastest summarizes the count lowest values of histogram.
func summarizeFastest(histogram *hdrhistogram.Histogram, count int64) Latency {
	if count == 0 {
		return Latency{}
	}
	share := float64(count) / float64(histogram.TotalCount())
	readMilliseconds := func(percentile float64) float64 {
		return math.Round(float64(histogram.ValueAtPercentile(percentile*share))/10) / 100
	}
	return Latency{Count: count, P50: readMilliseconds(50), P99: readMilliseconds(99), P999: readMilliseconds(99.9), Max: readMilliseconds(100)}
}
