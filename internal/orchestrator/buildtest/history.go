package buildtest

import (
	"context"
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

// Run is what a realm's log records about one run. It is decoded independently of the orchestrator's model.
type Run struct {
	ID        string         `json:"-"`
	Partition string         `json:"partition"`
	WantIDs   []string       `json:"want_ids"`
	Worker    string         `json:"worker"`
	Attempt   int            `json:"attempt"`
	Inputs    []api.Instance `json:"inputs"`
	Reason    string         `json:"reason"`
	// Started and Ended are zero events until they exist.
	Scheduled, Started, Ended api.Event `json:"-"`
	HeartbeatCount            int       `json:"-"`
}

// Runs are in the order in which they were scheduled.
type Runs []*Run

// ForPartition returns the runs of one partition.
func (runs Runs) ForPartition(name string) (selected Runs) {
	for _, run := range runs {
		if run.Partition == name {
			selected = append(selected, run)
		}
	}
	return selected
}

// ListOutcomes returns for each run "live", "succeeded", or the reason of its failure or cancel.
func (runs Runs) ListOutcomes() []string {
	outcomes := make([]string, len(runs))
	for index, run := range runs {
		outcomes[index] = map[string]string{"": "live", "RunSucceeded": "succeeded"}[run.Ended.Type] + run.Reason
	}
	return outcomes
}

// ListPartitions returns the partition of each run.
func (runs Runs) ListPartitions() []string {
	names := make([]string, len(runs))
	for index, run := range runs {
		names[index] = run.Partition
	}
	return names
}

type historyChecker struct {
	t     testing.TB
	realm string
	runs  Runs
	// live is keyed by run stream, partition and want ID.
	live map[string]*Run
	// instances has the run ID of each built partition.
	instances map[string]string
}

// CheckHistory replays the build streams of realm and returns its runs. It fails
// the test unless on every prefix: a want or partition has at most one live run,
// a run has at most one terminal event, a built partition is not run again, and
// a run that succeeds has no tainted local input.
func CheckHistory(t testing.TB, store api.Store, realm string) Runs {
	t.Helper()
	checker := historyChecker{t: t, realm: realm, live: make(map[string]*Run), instances: make(map[string]string)}
	request := api.ReadEventsRequest{Realm: realm, Filter: api.Filter{StreamPrefix: realm + "/build/"}}
	for event, err := range api.ReplayEvents(context.Background(), store, request) {
		require.NoError(t, err)
		switch {
		case event.Type == "PartitionTainted":
			delete(checker.instances, strings.Replace(event.Stream, "/build/partition", "", 1))
		case event.Type == "RunScheduled":
			checker.checkScheduled(event)
		case strings.HasPrefix(event.Type, "Run"):
			checker.checkProgress(event)
		}
	}
	return checker.runs
}

func (r *Run) listKeys() []string {
	return append([]string{r.Scheduled.Stream, r.Partition}, r.WantIDs...)
}

func (c *historyChecker) checkScheduled(event api.Event) {
	run := &Run{ID: strings.TrimPrefix(event.Stream, c.realm+"/build/run/"), Scheduled: event}
	require.NoError(c.t, json.Unmarshal(event.Data, run))
	require.Zero(c.t, event.Version)
	require.NotEmpty(c.t, run.WantIDs)
	require.Empty(c.t, c.instances[run.Partition], "run %s is for the built partition %s", run.ID, run.Partition)
	for _, key := range run.listKeys() {
		require.Nil(c.t, c.live[key], "%s has two live runs at position %d", key, event.Position)
		c.live[key] = run
	}
	c.runs = append(c.runs, run)
}

func (c *historyChecker) checkProgress(event api.Event) {
	run := c.live[event.Stream]
	require.NotNil(c.t, run, "%s at position %d belongs to no live run", event.Type, event.Position)
	switch event.Type {
	case "RunStarted":
		require.Zero(c.t, run.Started.Position, "run %s started twice", run.ID)
		run.Started = event
		return
	case "RunHeartbeat":
		run.HeartbeatCount++
		require.NotZero(c.t, run.Started.Position, "run %s has a heartbeat before its start", run.ID)
		return
	case "RunSucceeded":
		require.NotZero(c.t, run.Started.Position, "run %s succeeded before its start", run.ID)
		for _, input := range run.Inputs {
			if strings.HasPrefix(input.Partition, c.realm+"/") {
				require.Equal(c.t, input.RunID, c.instances[input.Partition], "run %s published from a tainted input", run.ID)
			}
		}
		c.instances[run.Partition] = run.ID
	}
	require.True(c.t, event.Seal, "%s does not seal run %s", event.Type, run.ID)
	require.NoError(c.t, json.Unmarshal(event.Data, run))
	run.Ended = event
	for _, key := range run.listKeys() {
		delete(c.live, key)
	}
}
