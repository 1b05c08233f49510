package checker

import (
	"slices"
	"strings"
)

// The public event types of a run's stream.
const (
	typeRunScheduled = "RunScheduled"
	typeRunStarted   = "RunStarted"
	typeRunHeartbeat = "RunHeartbeat"
	typeRunSucceeded = "RunSucceeded"
	typeRunFailed    = "RunFailed"
	typeRunCanceled  = "RunCanceled"
)

// runTransitions has the types that may follow each type of a live run.
var runTransitions = map[string][]string{
	typeRunScheduled: {typeRunStarted, typeRunFailed, typeRunCanceled},
	typeRunStarted:   {typeRunHeartbeat, typeRunSucceeded, typeRunFailed, typeRunCanceled},
	typeRunHeartbeat: {typeRunHeartbeat, typeRunSucceeded, typeRunFailed, typeRunCanceled},
}

// runCheck checks the run promises on every prefix of one realm's log.
type runCheck struct {
	*Report
	streamPrefix string
	// liveRuns is keyed by stream.
	liveRuns map[string]*liveRun
	// claims has the stream of the live run of each partition and want.
	claims map[string]string
}

type liveRun struct {
	ScheduledRun
	lastType string
}

func (r ScheduledRun) listClaims() []string {
	claims := []string{"partition " + r.Partition}
	for _, wantID := range r.WantIDs {
		claims = append(claims, "want "+wantID)
	}
	return claims
}

func newRunCheck(report *Report, realm string) *runCheck {
	return &runCheck{Report: report, streamPrefix: realm + "/build/run/", liveRuns: map[string]*liveRun{}, claims: map[string]string{}}
}

func (c *runCheck) checkEvent(event *LogEvent) {
	if !strings.HasPrefix(event.Stream, c.streamPrefix) {
		return
	}
	run := c.liveRuns[event.Stream]
	switch {
	case event.Version == 0 && event.Type == typeRunScheduled:
		c.startRun(event)
	case run == nil:
		c.addViolation(PromiseOneRunOutcome, "an event belongs to a run that is not live: %+v", *event)
	case !slices.Contains(runTransitions[run.lastType], event.Type):
		c.addViolation(PromiseOneRunOutcome, "%s must not follow %s: %+v", event.Type, run.lastType, *event)
	case runTransitions[event.Type] == nil:
		c.endRun(run, event)
	default:
		run.lastType = event.Type
	}
}

func (c *runCheck) startRun(event *LogEvent) {
	if event.Run.Partition == "" || len(event.Run.WantIDs) == 0 {
		c.addViolation(PromiseOneLiveRun, "the data lacks partition or want_ids: %+v", *event)
	}
	for _, claim := range event.Run.listClaims() {
		if other, found := c.claims[claim]; found {
			c.addViolation(PromiseOneLiveRun, "at position %d, %s has the live runs %s and %s", event.Position, claim, other, event.Stream)
		}
		c.claims[claim] = event.Stream
	}
	c.liveRuns[event.Stream] = &liveRun{ScheduledRun: event.Run, lastType: event.Type}
}

func (c *runCheck) endRun(run *liveRun, event *LogEvent) {
	if !event.Seal {
		c.addViolation(PromiseOneRunOutcome, "the terminal event does not seal its stream: %+v", *event)
	}
	for _, claim := range run.listClaims() {
		delete(c.claims, claim)
	}
	delete(c.liveRuns, event.Stream)
	c.addCount("run/"+event.Type, 1)
}

// checkAllEnded checks the end of a drained log. Runs outside partitionPrefix belong to other clients.
func (c *runCheck) checkAllEnded(partitionPrefix string) {
	for stream, run := range c.liveRuns {
		if strings.HasPrefix(run.Partition, partitionPrefix) {
			c.addViolation(PromiseOneRunOutcome, "%s has no terminal event after %s", stream, run.lastType)
		}
	}
}
