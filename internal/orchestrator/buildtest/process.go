package buildtest

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

// Timeout bounds a wait for real processes. It allows for the race detector on a loaded host.
const Timeout = 2 * time.Minute

// ProcessTreeScript starts descendants that ignore SIGTERM: a grandchild, and an
// orphan in its own session with an empty environment. AwaitProcessTree returns their IDs.
const ProcessTreeScript = `
trap '' TERM HUP
pids="$TEST_DIRECTORY/${REALMLOG_PARTITION##*/}.pids"
( sleep 600 & echo $! >> "$pids"; wait ) &
( env -i setsid /bin/sh -c 'echo $$ >> "$0"; exec sleep 600' "$pids" & )
echo $$ >> "$pids"
`

// AwaitReleaseScript blocks until ReleaseJobs.
const AwaitReleaseScript = `
until [ -e "$TEST_DIRECTORY/release" ]; do sleep 0.05; done
`

// NewShellJob returns a job that is named after the first segment of pattern and has directory as its $TEST_DIRECTORY.
func NewShellJob(pattern, script, directory string) api.Job {
	name, _, _ := strings.Cut(pattern, "/")
	return api.Job{Name: name, Partition: pattern, Command: []string{"sh", "-ec", script}, Env: map[string]string{"TEST_DIRECTORY": directory}}
}

// ReleaseJobs ends AwaitReleaseScript.
func ReleaseJobs(t testing.TB, directory string) {
	require.NoError(t, os.WriteFile(filepath.Join(directory, "release"), nil, 0o600))
}

// AwaitUnlockScript is AwaitReleaseScript for hundreds of jobs: it does not poll, and needs LockJobs.
const AwaitUnlockScript = `exec flock -s "$TEST_DIRECTORY" echo >> "$TEST_DIRECTORY/unlocked"`

// LockJobs blocks AwaitUnlockScript until unlock, which waits for jobCount jobs to pass it.
func LockJobs(t testing.TB, directory string) (unlock func(jobCount int)) {
	lock, err := os.Open(directory)
	require.NoError(t, err)
	require.NoError(t, syscall.Flock(int(lock.Fd()), syscall.LOCK_EX))
	return func(jobCount int) {
		require.NoError(t, lock.Close())
		require.True(t, PollUntil(func() bool {
			lines, _ := os.ReadFile(filepath.Join(directory, "unlocked"))
			return len(lines) == jobCount
		}))
	}
}

// PollUntil reports whether condition holds within Timeout.
func PollUntil(condition func() bool) bool {
	for deadline := time.Now().Add(Timeout); !condition(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

// AwaitOutcomes waits until Runs.ListOutcomes of realm is as expected.
func AwaitOutcomes(t testing.TB, store api.Store, realm string, expected ...string) (runs Runs) {
	t.Helper()
	PollUntil(func() bool {
		runs = CheckHistory(t, store, realm)
		return slices.Equal(runs.ListOutcomes(), expected) || len(runs) > len(expected)
	})
	require.Equal(t, expected, runs.ListOutcomes())
	return runs
}

// ProcessTree has process IDs.
type ProcessTree []int

// AwaitProcessTree waits for ProcessTreeScript in the job whose partition ends in name.
func AwaitProcessTree(t testing.TB, directory, name string) (tree ProcessTree) {
	t.Helper()
	var content []byte
	require.True(t, PollUntil(func() bool {
		content, _ = os.ReadFile(filepath.Join(directory, name+".pids"))
		return strings.Count(string(content), "\n") == 3
	}), "the job did not start its processes")
	for text := range strings.FieldsSeq(string(content)) {
		pid, err := strconv.Atoi(text)
		require.NoError(t, err)
		tree = append(tree, pid)
	}
	require.Equal(t, len(tree), tree.CountAlive())
	return tree
}

// CountAlive returns the count of processes that exist and are not zombies.
func (tree ProcessTree) CountAlive() (count int) {
	for _, pid := range tree {
		if status, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid)); err == nil && !strings.Contains(string(status), ") Z ") {
			count++
		}
	}
	return count
}

// AwaitExit waits until no process of the tree is alive.
func (tree ProcessTree) AwaitExit(t testing.TB) {
	t.Helper()
	require.True(t, PollUntil(func() bool { return tree.CountAlive() == 0 }), "a job process survived")
}
