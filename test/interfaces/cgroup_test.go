package interfaces

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/test/harness"
)

var parentCgroup = flag.String("memory-cgroup", "", "cgroup `directory` in which BenchmarkMemoryLimit may create one cgroup per node")

const (
	limitedMemoryBytes = 2 << 30
	limitedCoreCount   = 4
)

// nodeCgroups has the cgroup directories of hq-1, hq-2 and so on.
type nodeCgroups []string

// findCgroupFile returns the path of a control file, whose name depends on the cgroup version.
func findCgroupFile(directory, version1Name, version2Name string) string {
	if _, err := os.Stat(filepath.Join(directory, version1Name)); err == nil {
		return filepath.Join(directory, version1Name)
	}
	return filepath.Join(directory, version2Name)
}

func createNodeCgroups(b *testing.B, nodeCount int) (cgroups nodeCgroups) {
	for range nodeCount {
		directory, err := os.MkdirTemp(*parentCgroup, "realmlog-")
		require.NoError(b, err)
		b.Cleanup(func() { require.NoError(b, os.Remove(directory)) })
		require.NoError(b, os.WriteFile(findCgroupFile(directory, "memory.limit_in_bytes", "memory.max"), fmt.Append(nil, limitedMemoryBytes), 0o600))
		cgroups = append(cgroups, directory)
	}
	return cgroups
}

// writeLauncher returns a script that runs each node in its cgroup and on its own cores.
func (c nodeCgroups) writeLauncher(b *testing.B) (path string) {
	cores := listAllowedCores(b)
	require.GreaterOrEqual(b, len(cores), len(c)*limitedCoreCount, "cores")
	script := "#!/bin/sh -e\n"
	for index, directory := range c {
		script += fmt.Sprintf("case \"$*\" in *hq-%d*) echo $$ >%q; exec taskset -c %s %q \"$@\";; esac\n",
			index+1, filepath.Join(directory, "cgroup.procs"), strings.Join(cores[index*limitedCoreCount:][:limitedCoreCount], ","), harness.BuildBinary(b))
	}
	path = filepath.Join(b.TempDir(), "launch-node")
	require.NoError(b, os.WriteFile(path, []byte(script), 0o700))
	return path
}

func listAllowedCores(b *testing.B) (cores []string) {
	var allowed unix.CPUSet
	require.NoError(b, unix.SchedGetaffinity(0, &allowed))
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, strconv.Itoa(core))
		}
	}
	return cores
}

func (c nodeCgroups) requireNoKill(b *testing.B) {
	for _, directory := range c {
		counters, err := os.ReadFile(findCgroupFile(directory, "memory.oom_control", "memory.events"))
		require.NoError(b, err)
		require.Contains(b, string(counters), "\noom_kill 0\n", "the kernel killed a node that exceeded its memory limit")
	}
}

func readPeakResidentBytes(b *testing.B, nodes []*fleet.Node) (peakBytes uint64) {
	for _, node := range nodes {
		process, err := procfs.NewProc(node.PID())
		require.NoError(b, err)
		status, err := process.NewStatus()
		require.NoError(b, err)
		peakBytes = max(peakBytes, status.VmHWM)
	}
	return peakBytes
}
