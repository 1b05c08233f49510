package checker

import (
	"bufio"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// ProcessSamplesFileName is the file of a history to which each job appends the line "PARTITION RUN_ID UPTIME" at its
// start and then periodically, until it exits or is killed. Only jobs on the recorder's machine do so, so they share a clock.
const ProcessSamplesFileName = "processes.txt"

// processInterval has the first and last sample of a job, in seconds since boot. The job was alive for at least that interval.
type processInterval struct{ first, last float64 }

// checkJobProcesses compares what the jobs themselves have recorded, independently of the log.
// A want has one partition, so the check of partitions covers wants too.
func (h *historyCheck) checkJobProcesses() error {
	partitions, err := readProcessIntervals(filepath.Join(h.directory, ProcessSamplesFileName))
	for partition, intervals := range partitions {
		h.addCount("job_processes", len(intervals))
		for runID, interval := range intervals {
			for otherID, other := range intervals {
				if runID < otherID && interval.first < other.last && other.first < interval.last {
					h.addViolation(PromiseOneJobProcess, "partition %s had processes of run %s at uptime %+v and of run %s at %+v", partition, runID, interval, otherID, other)
				}
			}
		}
	}
	return err
}

// readProcessIntervals returns the intervals by partition, then by run ID.
func readProcessIntervals(path string) (map[string]map[string]processInterval, error) {
	partitions := make(map[string]map[string]processInterval)
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return partitions, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	lines := bufio.NewScanner(file)
	for lines.Scan() {
		var partition, runID string
		var uptime float64
		if _, err := fmt.Sscan(lines.Text(), &partition, &runID, &uptime); err != nil {
			return nil, fmt.Errorf("line %q of %s: %w", lines.Text(), path, err)
		}
		if partitions[partition] == nil {
			partitions[partition] = make(map[string]processInterval)
		}
		interval, found := partitions[partition][runID]
		if !found {
			interval.first = uptime
		}
		interval.last = uptime
		partitions[partition][runID] = interval
	}
	return partitions, lines.Err()
}
