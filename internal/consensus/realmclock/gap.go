package realmclock

import "time"

// Gap is the last apparent outage among the times of a log, in Unix microseconds. The zero value is none.
//
// Commit times follow an unconfirmed clock. So after a second restart the last time in the
// log agrees with the system clocks, and only the gap before it shows that it was never confirmed.
type Gap struct {
	From int64 `json:"from_us"`
	To   int64 `json:"to_us"`
}

// ChooseRestoredTime returns the first time in the log of a restored realm: systemTime, unless that is not set.
// A later lastCommitTime is no lower bound, because it may stem from a corrected error.
func ChooseRestoredTime(lastCommitTime, systemTime time.Time) time.Time {
	if systemTime.Year() < minPlausibleYear && lastCommitTime.Year() >= minPlausibleYear {
		return lastCommitTime
	}
	return systemTime
}

// IsContradiction reports whether a restore must ask the operator about a linked realm whose clock differs by offset.
func IsContradiction(offset time.Duration) bool { return offset.Abs() > maxUnquestionedOutage }

// isRecent reports whether the log, which ends at lastMicros, has continued for less than stepDelay after g.
func (g Gap) isRecent(lastMicros int64, stepDelay time.Duration) bool {
	return g.From != 0 && g.To <= lastMicros && lastMicros-g.To < stepDelay.Microseconds()
}

// Advance returns the gap of a log in which nextMicros follows lastMicros.
func (g Gap) Advance(lastMicros, nextMicros int64) Gap {
	if nextMicros-lastMicros > maxUnquestionedOutage.Microseconds() {
		return Gap{From: lastMicros, To: nextMicros}
	}
	return g
}
