package checker

import (
	"sort"
	"time"
)

// frontier is the highest position or cursor that answers have shown, as a function of time.
// Both fields of its steps increase.
type frontier []frontierStep

type frontierStep struct {
	time  time.Duration
	value uint64
}

// raiseTo records that an answer showed value at returnTime. An answer that was
// recorded out of order counts from the later time, which can cause no false violation.
func (f frontier) raiseTo(value uint64, returnTime time.Duration) frontier {
	var last frontierStep
	if len(f) > 0 {
		last = f[len(f)-1]
	}
	if value <= last.value {
		return f
	}
	return append(f, frontierStep{max(returnTime, last.time), value})
}

// findValueBefore returns the highest value shown before callTime.
func (f frontier) findValueBefore(callTime time.Duration) uint64 {
	if count := sort.Search(len(f), func(index int) bool { return f[index].time >= callTime }); count > 0 {
		return f[count-1].value
	}
	return 0
}
