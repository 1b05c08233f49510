package supervisor

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

func setOwnTag(tag uint64) error {
	if err := unix.Setrlimit(unix.RLIMIT_LOCKS, &unix.Rlimit{Cur: tag, Max: unix.RLIM_INFINITY}); err != nil {
		return fmt.Errorf("the hard limit on file locks (ulimit -Hx) must be unlimited: %w", err)
	}
	return nil
}

// readProcessFields returns the words after the last separator in a file of a process, or nil if it has gone.
func readProcessFields(pid int, fileName, separator string) []string {
	content, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", pid, fileName))
	index := strings.LastIndex(string(content), separator)
	if index < 0 {
		return nil
	}
	return strings.Fields(string(content[index+len(separator):]))
}

// readTag returns the tag of a process, or 0.
func readTag(pid int) (tag uint64) {
	if fields := readProcessFields(pid, "limits", "Max file locks"); len(fields) > 0 {
		tag, _ = strconv.ParseUint(fields[0], 10, 64)
	}
	return tag
}

func readStatus(pid int) (isAlive bool, parentPID int) {
	if fields := readProcessFields(pid, "stat", ")"); len(fields) > 1 {
		parentPID, _ = strconv.Atoi(fields[1])
		isAlive = fields[0] != "Z" && fields[0] != "X"
	}
	return isAlive, parentPID
}

func parsePIDs(texts []string) (pids []int) {
	for _, text := range texts {
		if pid, err := strconv.Atoi(text); err == nil {
			pids = append(pids, pid)
		}
	}
	return pids
}

func listProcesses() ([]int, error) {
	directory, err := os.Open("/proc")
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	names, err := directory.Readdirnames(0)
	return parsePIDs(names), err
}

// listChildren returns the children of the main thread. A kernel without CONFIG_PROC_CHILDREN costs a scan of all processes.
func listChildren() ([]int, error) {
	content, err := os.ReadFile(fmt.Sprintf("/proc/self/task/%d/children", os.Getpid()))
	if !errors.Is(err, fs.ErrNotExist) {
		return parsePIDs(strings.Fields(string(content))), err
	}
	pids, err := listProcesses()
	return slices.DeleteFunc(pids, func(pid int) bool {
		_, parentPID := readStatus(pid)
		return parentPID != os.Getpid()
	}), err
}

// killTaggedProcesses ends the jobs of a supervisor process that was itself killed.
func killTaggedProcesses(tagPrefix uint64) {
	for hasSignaled := true; hasSignaled; time.Sleep(10 * time.Millisecond) {
		hasSignaled = false
		pids, _ := listProcesses()
		for _, pid := range pids {
			if readTag(pid)>>tagSequenceBits == tagPrefix && unix.Kill(pid, unix.SIGKILL) == nil {
				isAlive, _ := readStatus(pid)
				hasSignaled = hasSignaled || isAlive
			}
		}
	}
}

// RemoveTree is os.RemoveAll for a tree in which a job may have left read-only directories.
func RemoveTree(root string) error {
	if os.RemoveAll(root) == nil {
		return nil
	}
	_ = filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() {
			_ = os.Chmod(path, 0o700)
		}
		return nil
	})
	return os.RemoveAll(root)
}
