package bench

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/prometheus/procfs"

	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/bench/load"
)

const (
	probeInterval = 20 * time.Millisecond
	probeBytes    = 400
)

// MachinePhase describes a whole machine during one phase of a measurement.
type MachinePhase struct {
	BusyCores float64 `json:"busy_cores"`
	// StolenCores is the mean count of virtual CPUs that waited for their host.
	StolenCores float64 `json:"stolen_cores"`
	// ProbeP99 runs from a timer until a small write is synced. It involves no node.
	ProbeP99 float64 `json:"probe_p99_ms"`
}

// MachineCatchup tells a slow machine from a slow node. During lasts until all backlogs are indexed.
type MachineCatchup struct {
	Before MachinePhase `json:"before"`
	During MachinePhase `json:"during"`
	After  MachinePhase `json:"after"`
}

// measureMachine returns once all sites have ended their measurements.
func (c *catchup) measureMachine(result *MachineCatchup) error {
	directory, err := c.createFleetDirectory()
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	file, err := os.Create(filepath.Join(directory, "probe"))
	if err != nil {
		return err
	}
	defer file.Close()
	healAt, err := c.waitForHealTime()
	if err != nil {
		return err
	}
	c.sleepUntil(healAt.Add(-time.Duration(c.scenario.Baseline)))
	// These waits fail only if the run has failed.
	result.Before = c.probeMachine(file, func() { c.sleepUntil(healAt) })
	result.During = c.probeMachine(file, func() { _, _ = c.barrier.waitForAllSites(siteIndexedType) })
	result.After = c.probeMachine(file, func() { _, _ = c.barrier.waitForAllSites(siteMeasuredType) })
	return c.ctx.Err()
}

// probeMachine measures until waitForEnd returns.
func (r *run) probeMachine(file *os.File, waitForEnd func()) MachinePhase {
	var latencies load.Recorder
	start, startTimes := time.Now(), readMachineCPUTimes()
	stopProbe := r.startTask(func(ctx context.Context) error {
		data := make([]byte, probeBytes)
		for due := start.Add(probeInterval); notify.Sleep(ctx, time.Until(due)) == nil; due = due.Add(probeInterval) {
			_, writeError := file.Write(data)
			if err := errors.Join(writeError, file.Sync()); err != nil {
				return err
			}
			latencies.Record(time.Since(due), true)
		}
		return nil
	})
	waitForEnd()
	stopProbe()
	seconds, endTimes := time.Since(start).Seconds(), readMachineCPUTimes()
	return MachinePhase{
		BusyCores:   divide(sumBusySeconds(endTimes)-sumBusySeconds(startTimes), seconds),
		StolenCores: divide(endTimes.Steal-startTimes.Steal, seconds),
		ProbeP99:    latencies.Summarize().P99,
	}
}

// readMachineCPUTimes returns zeros if /proc/stat cannot be read.
func readMachineCPUTimes() procfs.CPUStat {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return procfs.CPUStat{}
	}
	stat, _ := filesystem.Stat()
	return stat.CPUTotal
}

func sumBusySeconds(times procfs.CPUStat) float64 {
	return times.User + times.Nice + times.System + times.IRQ + times.SoftIRQ
}
