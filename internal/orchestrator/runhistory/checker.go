// Package runhistory checks the orchestrator's promises against a realm's log.
// It decodes events independently of the orchestrator's model.
package runhistory

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/kolvana/realmlog/api"
)

// Run is what a realm's log records about one run.
type Run struct {
	ID        string         `json:"-"`
	Partition string         `json:"partition"`
	WantIDs   []string       `json:"want_ids"`
	Worker    string         `json:"worker"`
	Attempt   int            `json:"attempt"`
	Inputs    []api.Instance `json:"inputs"`
	Reason    string         `json:"reason"`
	Job       JobReference   `json:"job"`
	// Started and Ended are zero events until they exist.
	Scheduled, Started, Ended api.Event `json:"-"`
	HeartbeatCount            int       `json:"-"`
}

// JobReference identifies the definition that a run uses.
type JobReference struct {
	Realm   string      `json:"realm"`
	Version api.Version `json:"version"`
}

func (r *Run) listKeys() []string {
	return append([]string{r.Scheduled.Stream, r.Partition}, r.WantIDs...)
}

// Replay reads the build streams of realm and calls visit after each event of a
// run. It returns an error unless on every prefix: a want or partition has at
// most one live run, a run has at most one terminal event, a built partition is
// run again only after a taint or a change of what it was built from, and a run that succeeds has no tainted local input.
func Replay(ctx context.Context, store api.Store, realm string, visit func(*Run, api.Event)) error {
	c := NewChecker(realm)
	request := api.ReadEventsRequest{Realm: realm, Filter: api.Filter{StreamPrefix: realm + "/build/"}}
	for event, err := range api.ReplayEvents(ctx, store, request) {
		if err != nil {
			return err
		}
		run, err := c.CheckEvent(event)
		if err != nil {
			return fmt.Errorf("%s of %s at position %d: %w", event.Type, event.Stream, event.Position, err)
		}
		if run != nil {
			visit(run, event)
		}
	}
	return nil
}

// Checker checks the promises of Replay event by event.
type Checker struct {
	realm string
	// live is keyed by run stream, partition and want ID.
	live map[string]*Run
	// instances has, by partition, the IDs of the runs that have succeeded since its last taint.
	instances map[string][]string
	// unchanged has the last run of each partition, if it has succeeded and has not been tainted.
	unchanged map[string]*trace
	// staleRuns has the ID of the run that each partition's last mark names.
	staleRuns map[string]string
}

// trace is what an instance was built from.
type trace struct {
	runID  string
	job    JobReference
	inputs []api.Instance
}

// NewChecker returns a Checker for the start of the log of realm.
func NewChecker(realm string) *Checker {
	return &Checker{
		realm: realm, live: make(map[string]*Run), instances: make(map[string][]string),
		unchanged: make(map[string]*trace), staleRuns: make(map[string]string),
	}
}

// CheckEvent takes the next event of a build stream. It returns the run that event belongs to, if any.
func (c *Checker) CheckEvent(event api.Event) (*Run, error) {
	switch run := c.live[event.Stream]; {
	case event.Type == "PartitionTainted":
		name := strings.Replace(event.Stream, "/build/partition", "", 1)
		delete(c.instances, name)
		delete(c.unchanged, name)
		return nil, nil
	case event.Type == "PartitionStale":
		var mark api.Instance
		_ = json.Unmarshal(event.Data, &mark) // A malformed mark names no run.
		c.staleRuns[strings.Clone(strings.Replace(event.Stream, "/build/stale", "", 1))] = mark.RunID
		return nil, nil
	case !strings.HasPrefix(event.Type, "Run"):
		return nil, nil
	case event.Type == "RunScheduled":
		return c.checkScheduled(event)
	case run == nil:
		return nil, errors.New("the run is not live")
	default:
		return run, c.checkProgress(run, event)
	}
}

func (c *Checker) checkScheduled(event api.Event) (*Run, error) {
	run := &Run{ID: strings.TrimPrefix(event.Stream, c.realm+"/build/run/"), Scheduled: event}
	switch err := json.Unmarshal(event.Data, run); {
	case err != nil:
		return nil, err
	case event.Version != 0 || len(run.WantIDs) == 0:
		return nil, fmt.Errorf("expected version 0 and a want, got version %d and %d wants", event.Version, len(run.WantIDs))
	case c.repeatsInstance(run):
		return nil, fmt.Errorf("partition %s is already built from the same job and inputs", run.Partition)
	}
	delete(c.unchanged, run.Partition)
	for _, key := range run.listKeys() {
		if c.live[key] != nil {
			return nil, fmt.Errorf("%s has two live runs", key)
		}
		c.live[key] = run
	}
	return run, nil
}

func (c *Checker) repeatsInstance(run *Run) bool {
	previous := c.unchanged[run.Partition]
	return previous != nil && c.staleRuns[run.Partition] != previous.runID && previous.job == run.Job && slices.Equal(previous.inputs, run.Inputs)
}

func (c *Checker) checkProgress(run *Run, event api.Event) error {
	switch isStarted := run.Started.Position != 0; {
	case event.Type == "RunStarted" && isStarted:
		return errors.New("the run has already started")
	case event.Type == "RunStarted":
		run.Started = event
	case !isStarted && (event.Type == "RunHeartbeat" || event.Type == "RunSucceeded"):
		return errors.New("the run has not started")
	case event.Type == "RunHeartbeat":
		run.HeartbeatCount++
	default:
		return c.checkEnd(run, event)
	}
	return nil
}

func (c *Checker) checkEnd(run *Run, event api.Event) error {
	if !event.Seal {
		return errors.New("the event does not seal the run")
	}
	if event.Type == "RunSucceeded" {
		for _, input := range run.Inputs {
			if strings.HasPrefix(input.Partition, c.realm+"/") && !slices.Contains(c.instances[input.Partition], input.RunID) {
				return fmt.Errorf("input %s is tainted", input.Partition)
			}
		}
		// run.ID may share memory with a whole page of events.
		runID := strings.Clone(run.ID)
		c.instances[run.Partition] = append(c.instances[run.Partition], runID)
		c.unchanged[run.Partition] = &trace{runID: runID, job: run.Job, inputs: run.Inputs}
	}
	run.Ended = event
	for _, key := range run.listKeys() {
		delete(c.live, key)
	}
	return json.Unmarshal(event.Data, run)
}
