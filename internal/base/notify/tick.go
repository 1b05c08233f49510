package notify

import (
	"context"
	"time"
)

// tickOrigin differs between processes, so the nodes of one host do not all wake at once.
var tickOrigin = time.Now()

// NextTick returns the first time after now that is a multiple of interval from the start of the process.
//
// Waking an idle process costs far more CPU time than most periodic work. Work that
// is scheduled by NextTick, at intervals that divide each other, shares its wake-ups.
func NextTick(now time.Time, interval time.Duration) time.Time {
	phase := (now.Sub(tickOrigin)%interval + interval) % interval
	return now.Add(interval - phase)
}

// AfterTick returns a channel that receives once, at the NextTick of interval.
func AfterTick(interval time.Duration) <-chan time.Time {
	return time.After(time.Until(NextTick(time.Now(), interval)))
}

// SleepUntilTick blocks until the NextTick of interval, or returns the error of ctx.
func SleepUntilTick(ctx context.Context, interval time.Duration) error {
	return Sleep(ctx, time.Until(NextTick(time.Now(), interval)))
}
