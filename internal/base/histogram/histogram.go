// Package histogram counts latencies in a value that is small enough to copy with each status.
package histogram

import (
	"math"
	"time"
)

const (
	// The buckets grow by 9% from minLatency to about 4 s.
	minLatency       = 64 * time.Microsecond
	bucketsPerOctave = 8
	bucketCount      = 16 * bucketsPerOctave
)

// Latencies is a histogram. Its counters wrap around, which Subtract tolerates.
type Latencies [bucketCount]uint32

func findBucket(latency time.Duration) int {
	return min(int(bucketsPerOctave*math.Log2(float64(max(latency, minLatency))/float64(minLatency))), bucketCount-1)
}

// Record counts one sample.
func (h *Latencies) Record(latency time.Duration) { h[findBucket(latency)]++ }

// Add counts the samples of other.
func (h *Latencies) Add(other *Latencies) {
	for bucket := range h {
		h[bucket] += other[bucket]
	}
}

// Subtract removes the samples of earlier, which is a previous value of h.
func (h *Latencies) Subtract(earlier *Latencies) {
	for bucket := range h {
		h[bucket] -= earlier[bucket]
	}
}

// CountSamples returns the count of all samples.
func (h *Latencies) CountSamples() int { return h.CountAtLeast(0) }

// CountAtLeast returns the count of samples in the bucket of latency and above.
func (h *Latencies) CountAtLeast(latency time.Duration) (total int) {
	for _, count := range h[findBucket(latency):] {
		total += int(count)
	}
	return total
}

// FindQuantile returns the lowest bucket boundary below which share of the samples lie, or 0 without samples.
func (h *Latencies) FindQuantile(share float64) time.Duration {
	remaining := share * float64(h.CountSamples())
	for bucket, count := range h {
		if remaining -= float64(count); count > 0 && remaining <= 0 {
			return time.Duration(float64(minLatency) * math.Exp2(float64(bucket+1)/bucketsPerOctave))
		}
	}
	return 0
}
