package realmclock

import "time"

// Gap is the last apparent outage among the times of a log, in Unix microseconds. The zero value is none.
//
// Commit times follow an unconfirmed clock. So after a second restart the last time in the
// log agrees with the system clocks, and only the gap before it shows that it was never confirmed.
type Gap struct {
	From int64 `json:"from_us"`
	To   int64 `json:"to_us"`
	// IsRestore means that From is the last commit time that a restore has kept.
	IsRestore bool `json:"restore,omitempty"`
}

// ChooseRestoredTime returns the arguments of Clock.Start for a restored realm. With a gap after lastCommitTime,
// linked realms can contradict systemTime. A later commit time is no lower bound: it may stem from a corrected error.
func ChooseRestoredTime(lastCommitTime, systemTime time.Time, hasLinks bool) (time.Time, Gap) {
	switch {
	case lastCommitTime.Year() < minPlausibleYear:
	case systemTime.Year() < minPlausibleYear:
		return lastCommitTime, Gap{}
	case hasLinks && systemTime.Sub(lastCommitTime) > maxUnquestionedOutage:
		return systemTime, Gap{From: lastCommitTime.UnixMicro(), To: systemTime.UnixMicro(), IsRestore: true}
	}
	return systemTime, Gap{}
}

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
