package checker

import (
	"path"

	"github.com/kolvana/realmlog/api"
)

// invalidations finds, in the log of one realm, the position from which each run is invalid: that of the first
// taint that names its partition after its start, or that has made one of its inputs invalid.
type invalidations struct {
	// validRuns has run IDs by partition, and consumers by the run ID of their input.
	validRuns, consumers map[string][]string
	// positions is keyed by run ID.
	positions map[string]api.Position
}

func newInvalidations() invalidations {
	return invalidations{validRuns: map[string][]string{}, consumers: map[string][]string{}, positions: map[string]api.Position{}}
}

func (i invalidations) addEvent(event *LogEvent) {
	if event.Type == typeRunScheduled {
		runID := path.Base(event.Stream)
		i.validRuns[event.Run.Partition] = append(i.validRuns[event.Run.Partition], runID)
		for _, input := range event.Run.Inputs {
			i.consumers[input.RunID] = append(i.consumers[input.RunID], runID)
			if i.positions[input.RunID] > 0 {
				i.positions[runID] = event.Position
			}
		}
	}
	i.invalidateRuns(i.validRuns[event.TaintedPartition], event.Position)
	delete(i.validRuns, event.TaintedPartition)
}

func (i invalidations) invalidateRuns(runIDs []string, position api.Position) {
	for _, runID := range runIDs {
		if i.positions[runID] == 0 {
			i.positions[runID] = position
			i.invalidateRuns(i.consumers[runID], position)
		}
	}
}
