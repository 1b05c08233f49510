package bench

import (
	"context"
	"math"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"

	"github.com/kolvana/realmlog/internal/fleet"
)

const (
	threadSampleInterval = 100 * time.Millisecond
	// threadSamplesPerRecord of them make one NodeSample.
	threadSamplesPerRecord = 5
	secondsPerDay          = 24 * 60 * 60
	bytesPerMB             = 1e6
	bytesPerMiB            = 1 << 20
)

// NodeRates are the counters of a node and its machine, in a NodeSample, or their growth per second, in a NodeLoad.
// Seconds per second are cores or threads.
type NodeRates struct {
	// Computing is CPU time in user mode. Kernel is that in system calls: sending, receiving and writing files.
	Computing float64 `json:"computing"`
	Kernel    float64 `json:"kernel"`
	// RunQueue is the time for which threads were ready but had no core.
	RunQueue float64 `json:"run_queue"`
	// DiskThreads is the time for which threads were blocked on the disk, and DiskBlocked that for which at least one was.
	DiskThreads float64 `json:"disk_threads"`
	DiskBlocked float64 `json:"disk_blocked"`
	WrittenMB   float64 `json:"written_mb"`
	// The other counters cover the whole machine. MachineStolen is time that its host withheld.
	MachineBusy       float64 `json:"machine_busy"`
	MachineStolen     float64 `json:"machine_stolen"`
	MachineFlushes    float64 `json:"machine_flushes"`
	MachineSentMB     float64 `json:"machine_sent_mb"`
	MachineReceivedMB float64 `json:"machine_received_mb"`
	// ArchiveRequests are those of all nodes that one benchmark command has started.
	ArchiveRequests float64 `json:"archive_requests,omitempty"`
}

func (r *NodeRates) listFields() []*float64 {
	return []*float64{
		&r.Computing, &r.Kernel, &r.RunQueue, &r.DiskThreads, &r.DiskBlocked, &r.WrittenMB,
		&r.MachineBusy, &r.MachineStolen, &r.MachineFlushes, &r.MachineSentMB, &r.MachineReceivedMB, &r.ArchiveRequests,
	}
}

// NodeSample is the state of a node at one time.
type NodeSample struct {
	At time.Time `json:"at"`
	NodeRates
	RSSBytes  int64 `json:"rss_bytes"`
	OpenFiles int   `json:"open_files"`
}

// NodeHistory has the samples of one node of headquarters.
type NodeHistory struct {
	Node string `json:"node"`
	// SharesCommand is true if an earlier node has the same NodeRates.ArchiveRequests.
	SharesCommand bool         `json:"shares_command,omitempty"`
	Samples       []NodeSample `json:"samples"`
	// DiskBytes is the size of its files at the end.
	DiskBytes int64 `json:"disk_bytes"`
	// Waits is empty without CatchupOptions.ProfileDirectory.
	Waits []WaitSample `json:"waits,omitempty"`
}

// startNodeMonitor records the history of node while it runs, until stop is called.
func (r *run) startNodeMonitor(node *fleet.Node, history *NodeHistory) (stop func()) {
	history.Node = node.Name
	var sample NodeSample
	var sampleCount int
	previousAt := time.Now()
	stopSamples := r.startPeriodicTask(threadSampleInterval, func(context.Context) {
		pid := node.PID()
		threads, err := procfs.AllThreads(pid)
		if err != nil {
			return
		}
		blockedCount, seconds := countBlockedThreads(threads), time.Since(previousAt).Seconds()
		previousAt = time.Now()
		sample.DiskThreads += seconds * float64(blockedCount)
		sample.DiskBlocked += seconds * float64(min(blockedCount, 1))
		if sampleCount++; sampleCount%threadSamplesPerRecord == 1 && sample.readProcess(pid, threads) == nil {
			sample.readMachine()
			sample.ArchiveRequests = float64(r.archiveRequestCount.Load())
			history.Samples = append(history.Samples, sample)
		}
	})
	return sync.OnceFunc(func() {
		stopSamples()
		history.DiskBytes = SumFileSizes(node.DataDirectory)
	})
}

// countBlockedThreads counts the threads in uninterruptible sleep.
func countBlockedThreads(threads procfs.Procs) (count int) {
	for _, thread := range threads {
		if stat, err := thread.Stat(); err == nil && stat.State == "D" {
			count++
		}
	}
	return count
}

func (s *NodeSample) readProcess(pid int, threads procfs.Procs) error {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return err
	}
	stat, err := process.Stat()
	if err != nil {
		return err
	}
	s.At = time.Now()
	s.Computing = procfs.ProcStat{UTime: stat.UTime}.CPUTime()
	s.Kernel = procfs.ProcStat{STime: stat.STime}.CPUTime()
	s.RSSBytes = int64(stat.ResidentMemory())
	// A kernel without one of these statistics leaves its counter at 0.
	s.OpenFiles, _ = process.FileDescriptorsLen()
	written, _ := process.IO()
	s.WrittenMB = float64(written.WriteBytes) / bytesPerMB
	s.RunQueue = 0
	for _, thread := range threads {
		times, _ := thread.Schedstat()
		s.RunQueue += float64(times.WaitingNanoseconds) / float64(time.Second)
	}
	return nil
}

func (s *NodeSample) readMachine() {
	times := readMachineCPUTimes()
	s.MachineBusy, s.MachineStolen = sumBusySeconds(times), times.Steal
	s.MachineFlushes, s.MachineSentMB, s.MachineReceivedMB = 0, 0, 0
	if disks, err := blockdevice.NewDefaultFS(); err == nil {
		stats, _ := disks.ProcDiskstats()
		for _, stat := range stats {
			// The flush of a loop or mapped device reaches another device too, so a sum would count it twice.
			s.MachineFlushes = max(s.MachineFlushes, float64(stat.FlushRequestsCompleted))
		}
	}
	if self, err := procfs.NewProc(os.Getpid()); err == nil {
		interfaces, _ := self.NetDev()
		for _, counters := range interfaces {
			// Likewise for a tunnel.
			s.MachineSentMB = max(s.MachineSentMB, float64(counters.TxBytes)/bytesPerMB)
			s.MachineReceivedMB = max(s.MachineReceivedMB, float64(counters.RxBytes)/bytesPerMB)
		}
	}
}

// NodeLoad is the mean load of a node during an Interval, and its highest memory and count of open files.
type NodeLoad struct {
	Node string `json:"node,omitempty"`
	NodeRates
	RSSMiB    int64 `json:"rss_mib"`
	OpenFiles int   `json:"open_files"`
}

// computeLoad returns false unless the node has two samples within interval.
func (h NodeHistory) computeLoad(interval Interval) (NodeLoad, bool) {
	samples := slices.DeleteFunc(slices.Clone(h.Samples), func(sample NodeSample) bool { return !interval.contains(sample.At) })
	if len(samples) < 2 {
		return NodeLoad{}, false
	}
	result, first, last := NodeLoad{Node: h.Node}, samples[0], samples[len(samples)-1]
	for index, rate := range result.listFields() {
		*rate = divide(*last.listFields()[index]-*first.listFields()[index], last.At.Sub(first.At).Seconds())
	}
	for _, sample := range samples {
		result.RSSMiB = max(result.RSSMiB, sample.RSSBytes/bytesPerMiB)
		result.OpenFiles = max(result.OpenFiles, sample.OpenFiles)
	}
	return result, true
}

func (i Interval) contains(at time.Time) bool { return !at.Before(i.Start) && !at.After(i.End) }

// RealmLoad is the load of all nodes of headquarters during an Interval.
type RealmLoad struct {
	Seconds float64 `json:"seconds"`
	// Cores is the sum of Computing and Kernel over the nodes.
	Cores float64 `json:"cores"`
	// ArchiveRequestsPerDay extrapolates Seconds.
	ArchiveRequestsPerDay float64 `json:"archive_requests_per_day,omitempty"`
	// Mean and Max summarize each field of Nodes by itself.
	Mean  NodeLoad   `json:"mean"`
	Max   NodeLoad   `json:"max"`
	Nodes []NodeLoad `json:"nodes"`
	// Waits has the mean count of transfers into mirrors in each state, summed over the nodes.
	Waits map[string]float64 `json:"waits,omitempty"`
}

// summarizeLoad returns nil if no node has a load during interval.
func summarizeLoad(histories []NodeHistory, interval Interval) *RealmLoad {
	result := &RealmLoad{Seconds: convertToSeconds(interval.End.Sub(interval.Start)), Waits: map[string]float64{}}
	var total NodeLoad
	for _, history := range histories {
		node, found := history.computeLoad(interval)
		if !found {
			continue
		}
		result.Nodes = append(result.Nodes, node)
		for index, rate := range node.listFields() {
			*total.listFields()[index] += *rate
			*result.Max.listFields()[index] = max(*result.Max.listFields()[index], *rate)
		}
		if !history.SharesCommand {
			result.ArchiveRequestsPerDay += math.Round(node.ArchiveRequests * secondsPerDay)
		}
		total.RSSMiB += node.RSSMiB
		total.OpenFiles += node.OpenFiles
		result.Max.RSSMiB = max(result.Max.RSSMiB, node.RSSMiB)
		result.Max.OpenFiles = max(result.Max.OpenFiles, node.OpenFiles)
		history.addMeanWaits(result.Waits, interval)
	}
	nodeCount := len(result.Nodes)
	if nodeCount == 0 {
		return nil
	}
	result.Cores = divide(total.Computing+total.Kernel, 1)
	result.Mean = NodeLoad{RSSMiB: total.RSSMiB / int64(nodeCount), OpenFiles: total.OpenFiles / nodeCount}
	for index, rate := range total.listFields() {
		*result.Mean.listFields()[index] = divide(*rate, nodeCount)
	}
	return result
}

// HQLoad has the load of headquarters in each period of a measurement.
type HQLoad struct {
	Idle *RealmLoad `json:"idle,omitempty"`
	// Catchup runs from the heal until 90% of the sites are replayable, and Tail from there until the last one is.
	Catchup *RealmLoad `json:"catchup,omitempty"`
	Tail    *RealmLoad `json:"tail,omitempty"`
	Steady  *RealmLoad `json:"steady,omitempty"`
}

func (p CatchupPart) summarizeHQLoad(committed Completion) HQLoad {
	healAt := p.Observations.HealAt
	tailStart := healAt.Add(time.Duration(committed.P90 * float64(time.Second)))
	tailEnd := healAt.Add(time.Duration(committed.Last * float64(time.Second)))
	return HQLoad{
		Idle:    summarizeLoad(p.HQNodes, p.Observations.Idle),
		Catchup: summarizeLoad(p.HQNodes, Interval{healAt, tailStart}),
		Tail:    summarizeLoad(p.HQNodes, Interval{tailStart, tailEnd}),
		Steady:  summarizeLoad(p.HQNodes, p.Observations.Steady),
	}
}
