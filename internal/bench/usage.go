package bench

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/prometheus/procfs"
)

const usageSampleInterval = time.Second

// Usage is what the nodes of a realm consumed during a measurement.
type Usage struct {
	// CPUSeconds is the sum over the nodes.
	CPUSeconds float64 `json:"cpu_seconds"`
	// MaxRSSBytes and MaxOpenFiles are the highest values of any node, sampled once per second.
	MaxRSSBytes  int64 `json:"max_rss_bytes"`
	MaxOpenFiles int   `json:"max_open_files"`
}

func (u *Usage) add(other Usage) {
	u.CPUSeconds = divide(u.CPUSeconds+other.CPUSeconds, 1)
	u.MaxRSSBytes = max(u.MaxRSSBytes, other.MaxRSSBytes)
	u.MaxOpenFiles = max(u.MaxOpenFiles, other.MaxOpenFiles)
}

// usageSource returns the cumulative CPU time and the current memory and open files of one process.
type usageSource func(ctx context.Context) (Usage, error)

// ReadProcessUsage returns the cumulative CPU time and the current memory and open files of process pid.
func ReadProcessUsage(pid int) (Usage, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return Usage{}, err
	}
	stat, err := process.Stat()
	if err != nil {
		return Usage{}, err
	}
	openFiles, err := process.FileDescriptorsLen()
	return Usage{CPUSeconds: stat.CPUTime(), MaxRSSBytes: int64(stat.ResidentMemory()), MaxOpenFiles: openFiles}, err
}

// readPeakRSSBytes returns the highest resident memory since the start of a process, or 0 if it has exited.
func readPeakRSSBytes(pid int) uint64 {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0
	}
	status, _ := process.NewStatus()
	return status.VmHWM
}

// readOwnCPUSeconds returns the CPU time of the load generator, including any link proxies.
func readOwnCPUSeconds() float64 {
	usage, _ := ReadProcessUsage(os.Getpid())
	return usage.CPUSeconds
}

// scrapeMetrics returns the value of each of names, which must be a counter or gauge without labels.
func scrapeMetrics(ctx context.Context, metricsClient *http.Client, baseURL string, names ...string) ([]float64, error) {
	values := make([]float64, len(names))
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, baseURL+"/metrics", nil)
	if err != nil {
		return values, err
	}
	response, err := metricsClient.Do(request)
	if err != nil {
		return values, err
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	for index, name := range names {
		metrics := families[name].GetMetric()
		if len(metrics) == 0 {
			return values, fmt.Errorf("%s/metrics has no metric %s", baseURL, name)
		}
		values[index] = metrics[0].GetCounter().GetValue() + metrics[0].GetGauge().GetValue()
	}
	return values, err
}

func scrapeProcessUsage(ctx context.Context, metricsClient *http.Client, baseURL string) (Usage, error) {
	values, err := scrapeMetrics(ctx, metricsClient, baseURL, "process_cpu_seconds_total", "process_resident_memory_bytes", "process_open_fds")
	return Usage{CPUSeconds: values[0], MaxRSSBytes: int64(values[1]), MaxOpenFiles: int(values[2])}, err
}

// listUsageSources reads /proc for the nodes that the run started, and /metrics for others.
func (r *realm) listUsageSources() (sources []usageSource) {
	for _, node := range r.listLocalNodes() {
		sources = append(sources, func(context.Context) (Usage, error) { return ReadProcessUsage(node.PID()) })
	}
	if r.local == nil {
		metricsClient := r.credentials.NewHTTPClient(&http.Transport{})
		r.addCleanup(metricsClient.CloseIdleConnections)
		for _, member := range r.members {
			sources = append(sources, func(ctx context.Context) (Usage, error) {
				ctx, cancel := context.WithTimeout(ctx, usageSampleInterval)
				defer cancel()
				return scrapeProcessUsage(ctx, metricsClient, r.credentials.FormatBaseURL(member.HTTPAddress))
			})
		}
	}
	return sources
}

// startUsageMeter measures until stop is called. The result is nil if no node could be sampled.
func (r *realm) startUsageMeter() (stop func() *Usage) {
	var total *Usage
	sources, previousCPUSeconds := r.listUsageSources(), map[int]float64{}
	sampleNodes := func(ctx context.Context) {
		for index, source := range sources {
			sample, err := source(ctx)
			if err != nil {
				continue
			}
			previous, hasPrevious := previousCPUSeconds[index]
			previousCPUSeconds[index] = sample.CPUSeconds
			// After a restart the CPU time is lower than before, and all of it is new.
			if !hasPrevious {
				sample.CPUSeconds = 0
			} else if sample.CPUSeconds >= previous {
				sample.CPUSeconds -= previous
			}
			total = cmp.Or(total, new(Usage))
			total.add(sample)
		}
	}
	sampleNodes(r.ctx)
	stopSampling := r.startPeriodicTask(usageSampleInterval, sampleNodes)
	return sync.OnceValue(func() *Usage {
		stopSampling()
		sampleNodes(r.ctx)
		return total
	})
}

// DiskUsage is the mean size of a node's files.
type DiskUsage struct {
	BytesPerNode  int64   `json:"bytes_per_node"`
	BytesPerEvent float64 `json:"bytes_per_event"`
	// StoreBytesPerEvent covers event logs and indexes, without the WAL, whose size does not grow with history.
	StoreBytesPerEvent float64 `json:"store_bytes_per_event"`
	// BlockBytesPerEvent covers only the sealed blocks of the event logs.
	BlockBytesPerEvent float64 `json:"block_bytes_per_event"`
}

// measureDisk returns nil for a realm that the run did not start.
func (r *realm) measureDisk(eventCount uint64) *DiskUsage {
	if r.local == nil {
		return nil
	}
	var totalBytes, storeBytes, blockBytes int64
	nodeCount := int64(len(r.local.Nodes))
	for _, node := range r.local.Nodes {
		totalBytes += SumFileSizes(node.DataDirectory) / nodeCount
		storeBytes += SumFileSizes(filepath.Join(node.DataDirectory, "store")) / nodeCount
		blockBytes += sumFileSizesWithSuffix(filepath.Join(node.DataDirectory, "store"), ".seg") / nodeCount
	}
	return &DiskUsage{
		BytesPerNode: totalBytes, BytesPerEvent: divide(totalBytes, eventCount),
		StoreBytesPerEvent: divide(storeBytes, eventCount), BlockBytesPerEvent: divide(blockBytes, eventCount),
	}
}

// SumFileSizes returns the bytes under directory. It skips files that a running node deletes meanwhile.
func SumFileSizes(directory string) int64 { return sumFileSizesWithSuffix(directory, "") }

func sumFileSizesWithSuffix(directory, suffix string) (byteCount int64) {
	_ = filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() && strings.HasSuffix(info.Name(), suffix) {
			byteCount += info.Size()
		}
		return nil
	})
	return byteCount
}
