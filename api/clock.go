package api

import (
	"fmt"
	"strings"
	"time"
)

// ClockTolerance is the largest difference between two clocks that agree. A larger change of one clock is a step.
const ClockTolerance = 10 * time.Second

// ClockStatus describes the realm clock, which drives schedules and commit times.
// It follows the median of the nodes' system clocks, but accepts a step only
// once a linked realm confirms it or it has lasted for some minutes.
type ClockStatus struct {
	Time time.Time `json:"time"`
	// Age is the time since the realm clock started or last stepped.
	Age Duration `json:"age"`
	// Step is the size of that step. It is 0 if no monotonic clock spans it, as after a restart of all nodes.
	Step Duration `json:"step,omitempty"`
	// SystemOffset is how far the median of the system clocks is ahead of Time. It is 0 unless a step is pending.
	SystemOffset Duration `json:"system_offset"`
	// CommitTimeOffset is how far commit times, which never decrease, are ahead of Time. It is 0 except after a step back.
	CommitTimeOffset Duration `json:"commit_time_offset"`
	// Unconfirmed is true while schedules wait after a restart of all nodes, because the apparent outage may be a clock error.
	Unconfirmed bool `json:"unconfirmed,omitempty"`
}

// DescribeProblems returns what is wrong with the realm's time, or "".
func (c ClockStatus) DescribeProblems() string {
	var problems []string
	if offset := time.Duration(c.SystemOffset).Round(time.Second); offset != 0 {
		direction := "ahead of"
		if offset < 0 {
			direction = "behind"
		}
		problems = append(problems, fmt.Sprintf("the system clocks are %s %s the realm clock, which has not accepted that step", offset.Abs(), direction))
	}
	if c.Unconfirmed {
		problems = append(problems, "schedules wait until the time after the restart is confirmed by a linked realm or by clock_step_delay")
	}
	if offset := time.Duration(c.CommitTimeOffset).Round(time.Second); offset != 0 {
		problems = append(problems, fmt.Sprintf("commit times are %s ahead of the realm clock, and do not advance until it reaches them", offset))
	}
	return strings.Join(problems, "; ")
}
