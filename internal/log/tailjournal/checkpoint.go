package tailjournal

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

const (
	// DefaultBytesPerLog makes the syncs of checkpoints follow the events, and not the count of logs.
	DefaultBytesPerLog = 1 << 20
	// maxCheckpointBytes bounds what Open holds in memory, to four times as much at worst.
	maxCheckpointBytes = 128 << 20
	// maxFileAge bounds how long the journal keeps events that their log has deleted.
	maxFileAge = 5 * time.Minute
)

// computeCheckpointBytes returns the activeBytes from which a checkpoint is due. It requires mutex.
func (j *Journal) computeCheckpointBytes() int {
	bytesPerLog := cmp.Or(j.options.BytesPerLog, DefaultBytesPerLog)
	return bytesPerLog * min(max(1, len(j.activeLogs)), maxCheckpointBytes/bytesPerLog)
}

// IsCheckpointDue reports whether the active file is full. A checkpoint that is still running is then late.
func (j *Journal) IsCheckpointDue() bool {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	return j.activeBytes >= j.computeCheckpointBytes()
}

// AdvanceCheckpoint takes the next step of a running or due checkpoint, and reports whether there was one. It passes at most
// maxLogs names to syncLogs, which must open those logs with this journal and sync them. After an error it can be repeated.
func (j *Journal) AdvanceCheckpoint(now time.Time, maxLogs int, syncLogs func(names []string) error) (hasWorked bool, err error) {
	if err := j.CheckWritable(); err != nil {
		return false, err
	}
	switch {
	case len(j.unsyncedLogs) > 0:
		names := j.unsyncedLogs[:min(maxLogs, len(j.unsyncedLogs))]
		j.unsyncedLogs = j.unsyncedLogs[len(names):]
		if err = syncLogs(names); err != nil {
			j.unsyncedLogs = append(j.unsyncedLogs, names...)
		}
		return true, err
	case len(j.retiredPaths) > 0:
		return true, j.deleteRetiredFiles()
	}
	return j.retireActiveFileIfDue(now)
}

func (j *Journal) retireActiveFileIfDue(now time.Time) (isRetired bool, _ error) {
	j.fileMutex.Lock()
	defer j.fileMutex.Unlock()
	if j.active == nil {
		return false, nil
	}
	if j.activeSince.IsZero() {
		j.activeSince = now
	}
	if !j.IsCheckpointDue() && now.Sub(j.activeSince) < maxFileAge {
		return false, nil
	}
	j.retiredPaths = append(j.retiredPaths, j.active.path)
	j.activeSince = time.Time{}
	j.mutex.Lock()
	j.retiredLogs = j.activeLogs
	j.unsyncedLogs = slices.Sorted(maps.Keys(j.retiredLogs))
	j.activeLogs = map[string]bool{}
	j.activeBytes = j.pendingBytes
	for _, pending := range j.pending {
		j.activeLogs[pending.logName] = true
	}
	j.mutex.Unlock()
	return true, j.closeActiveFile()
}

// deleteRetiredFiles keeps their order, because a record can void those of an earlier file.
func (j *Journal) deleteRetiredFiles() error {
	for ; len(j.retiredPaths) > 0; j.retiredPaths = j.retiredPaths[1:] {
		if err := j.fs.Remove(j.retiredPaths[0]); err != nil {
			return err
		}
		if err := j.recordFailure(j.fs.SyncDir(j.directory)); err != nil {
			return err
		}
	}
	j.mutex.Lock()
	defer j.mutex.Unlock()
	clear(j.retiredLogs)
	clear(j.recovered)
	return nil
}
