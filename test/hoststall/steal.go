package hoststall

import "github.com/prometheus/procfs"

// minStealShare of all CPU time is the least steal time that counts. A virtual machine on a working host has less.
const minStealShare = 0.1

// stealMeter measures which share of the CPU time of a virtual machine its host has withheld.
type stealMeter struct {
	readTimes func() procfs.CPUStat
	previous  procfs.CPUStat
}

// readCPUTimes returns zero times after an error, which excuse nothing.
func readCPUTimes() procfs.CPUStat {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return procfs.CPUStat{}
	}
	stat, _ := filesystem.Stat()
	return stat.CPUTotal
}

func sumSeconds(times procfs.CPUStat) float64 {
	return times.User + times.Nice + times.System + times.IRQ + times.SoftIRQ + times.Idle + times.Iowait + times.Steal
}

// measureShare returns that share, from 0 to 1, for the time since the previous call.
// Idle time is part of the whole, so that nodes which hang do not raise the share.
func (m *stealMeter) measureShare() float64 {
	previous, current := m.previous, m.readTimes()
	m.previous = current
	stolenSeconds := current.Steal - previous.Steal
	totalSeconds := sumSeconds(current) - sumSeconds(previous)
	if previous == (procfs.CPUStat{}) || totalSeconds <= 0 || stolenSeconds <= minStealShare*totalSeconds {
		return 0
	}
	return min(stolenSeconds/totalSeconds, 1)
}
