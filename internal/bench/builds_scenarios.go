package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/bench/load"
)

// buildScenario is a load that takes the place of the steady state's fixed duration.
type buildScenario struct {
	// size is the default of BuildsOptions.Size.
	size int
	// prepare is optional, and is not measured.
	prepare, execute func(*buildSite) error
}

var buildScenarios = map[string]buildScenario{
	"shared-inputs": {size: 250, execute: (*buildSite).buildSharedInputs},
	"rebuilds":      {size: 30_000, prepare: (*buildSite).buildConsumers, execute: (*buildSite).rebuildConsumers},
	"chain":         {size: 1_100, execute: (*buildSite).buildChain},
	"lists":         {size: 66_000, prepare: (*buildSite).fillBuildHistory, execute: (*buildSite).measureLists},
	"subscribers":   {size: 200, execute: (*buildSite).measureIdleSubscribers},
	"burst":         {size: 2_000, execute: (*buildSite).measureBurst},
}

// ListBuildScenarios returns the values of BuildsOptions.Scenario.
func ListBuildScenarios() []string { return slices.Sorted(maps.Keys(buildScenarios)) }

// ScenarioResult has what only a scenario measures.
type ScenarioResult struct {
	Seconds float64 `json:"seconds"`
	// Lists is keyed by the list's kind, state and reading realm.
	Lists map[string]ListTiming `json:"lists,omitempty"`
	// SubscriberCPURatio is the CPU time of the busiest node with the idle subscribers, over that without them.
	SubscriberCPURatio float64 `json:"subscriber_cpu_ratio,omitempty"`
	// SlotToStart is from the end of a job process until the next one starts in its slot.
	SlotToStart load.Latency `json:"slot_to_start,omitzero"`
}

var (
	inputJob = api.Job{Name: "bench-input", Partition: "bench-input/{index}", Command: []string{"true"}}
	// chainJob adds its index to the output of the previous index, which it reports as a missing input.
	chainJob = api.Job{Name: "bench-chain", Partition: "bench-chain/{index}", Command: []string{"sh", "-ec", `
		previous=$REALMLOG_REALM/bench-chain/$((REALMLOG_PARAM_INDEX - 1)) total=0
		if [ -e "$REALMLOG_INPUT_DIR/$previous" ]; then
			read -r total < "$REALMLOG_INPUT_DIR/$previous"
		elif [ "$REALMLOG_PARAM_INDEX" -gt 1 ]; then
			echo "{\"missing\": [\"$previous\"]}" > "$REALMLOG_RESULT"
		fi
		echo $((total + REALMLOG_PARAM_INDEX)) > "$REALMLOG_OUTPUT"`}}
)

func (o BuildsOptions) validateScenario() error {
	switch {
	case o.Scenario == "":
		return nil
	case len(o.Endpoints) > 0 || o.Sites != 1:
		return errors.New("--scenario needs one site that the benchmark starts; remove --endpoint and --sites")
	}
	return errors.Join(checkChoices("scenario", ListBuildScenarios(), o.Scenario),
		checkRange("size", o.Size, 2, 1_000_000), checkRange("inputs", o.InputCount, 1, api.MaxRunInputs))
}

func (s *buildSite) applyJob(job api.Job) error {
	_, err := s.client.ApplyJobs(s.ctx, api.ApplyJobsRequest{Jobs: []api.Job{job}})
	return err
}

// buildFromInputs builds Size partitions that each read the same inputCount unbuilt inputs.
func (s *buildSite) buildFromInputs(inputCount int) error {
	job := api.Job{Name: "bench-consumer", Partition: "bench-consumer/{index}", Command: []string{"true"}, Inputs: []string{fmt.Sprintf("bench-input/{1..%d}", inputCount)}}
	if err := cmp.Or(s.applyJob(inputJob), s.applyJob(job)); err != nil {
		return err
	}
	s.builtCount += s.options.Size + inputCount
	s.consumedCount += s.options.Size * inputCount
	return s.runBackfill(job.Name, job, s.options.Size)
}

func (s *buildSite) buildSharedInputs() error { return s.buildFromInputs(s.options.InputCount) }

func (s *buildSite) buildConsumers() error { return s.buildFromInputs(1) }

// rebuildConsumers taints the input of buildConsumers, and waits for the rebuilds.
func (s *buildSite) rebuildConsumers() error {
	expectedCount := s.options.Size + 1
	taint, err := s.client.CreateTaint(s.ctx, api.CreateTaintRequest{Partition: s.newWantRequest(inputJob, 1).Partition})
	if err == nil && len(taint.Partitions) != min(expectedCount, api.MaxListedTaintPartitions) {
		return fmt.Errorf("taint %s reached %d partitions, expected %d", taint.ID, len(taint.Partitions), expectedCount)
	}
	s.builtCount += expectedCount
	s.consumedCount += s.options.Size
	for hasRebuilds := true; hasRebuilds && err == nil; {
		s.sleep(api.Duration(250 * time.Millisecond))
		var page api.WantList
		page, err = s.client.ListWants(s.ctx, api.BuildListRequest{State: api.StateActive, Source: "taint", Limit: 1})
		hasRebuilds = len(page.Wants) > 0 || page.Next != ""
	}
	return err
}

// buildChain wants the last of Size running totals.
func (s *buildSite) buildChain() error {
	length := s.options.Size
	request := s.newWantRequest(chainJob, length)
	if err := cmp.Or(s.applyJob(chainJob), s.createWant(s.ctx, request)); err != nil {
		return err
	}
	if _, err := s.waitForBuild(request.ID); err != nil {
		return err
	}
	s.builtCount += length - 1
	s.consumedCount += length - 1
	s.discoveryCount += length - 1
	output, err := s.client.GetOutput(s.ctx, api.PartitionRequest{Partition: request.Partition})
	if expected := strconv.FormatInt(int64(length)*int64(length+1)/2, 10); err == nil && strings.TrimSpace(string(output.Data)) != expected {
		return fmt.Errorf("the output of %s is %q, expected %s", request.Partition, output.Data, expected)
	}
	return err
}

// startAppends appends at AppendRate until stop is called, which verifies the events.
func (s *buildSite) startAppends() (stop func() error) {
	if s.options.AppendRate == 0 {
		return func() error { return nil }
	}
	const scope = "bench-load/"
	driver := load.NewStoreDriver(s.client)
	writer := load.NewWriter(s.name, s.scope+scope, load.Workload{Seed: s.options.Seed, StreamCount: 50_000, Skew: 1.1}, driver)
	traffic := writer.StartOpenLoop(s.ctx, s.abort, s.options.AppendRate)
	return func() error {
		traffic.Stop()
		request := s.newReplayRequest()
		request.Filter.StreamPrefix = s.name + "/" + s.scope + scope
		eventCount, err := writer.Ledger.VerifyReplay(s.ctx, driver, request)
		s.tally.eventCount += eventCount
		return err
	}
}

// measureIdleSubscribers measures for Duration without, and then with Size subscribers of a type that nothing appends.
func (s *buildSite) measureIdleSubscribers() error {
	baseline, err := s.measureBusiestNode()
	if err != nil {
		return err
	}
	alarm := api.NewEvent{ID: "alarm", Type: "BenchAlarmRaised", Data: []byte("{}")}
	ctx, cancel := context.WithTimeout(s.ctx, time.Duration(s.options.Duration)+startTimeout)
	defer cancel()
	results := make(chan error, s.options.Size)
	for range s.options.Size {
		go func() { results <- s.receiveFirstEvent(ctx, alarm) }()
	}
	loaded, err := s.measureBusiestNode()
	if err == nil {
		_, err = s.client.Append(ctx, api.StreamAppend{Stream: s.name + "/bench-alarm", ExpectedVersion: api.NoStream, Events: []api.NewEvent{alarm}})
	}
	for count := 0; count < s.options.Size && err == nil; count++ {
		err = <-results
	}
	s.scenario.SubscriberCPURatio = divide(loaded, baseline)
	return err
}

func (s *buildSite) receiveFirstEvent(ctx context.Context, expected api.NewEvent) error {
	for event, err := range api.SubscribeEvents(ctx, s.client, api.ReadEventsRequest{Filter: api.Filter{Types: []string{expected.Type}}}) {
		if err == nil && event.ID != expected.ID {
			return fmt.Errorf("a subscriber of type %s received event %q of stream %s", expected.Type, event.ID, event.Stream)
		}
		return err
	}
	return ctx.Err()
}

// measureBusiestNode returns the most CPU seconds that one node uses within Duration.
func (s *buildSite) measureBusiestNode() (float64, error) {
	seconds := make([]float64, len(s.local.Nodes))
	for _, delay := range []api.Duration{0, s.options.Duration} {
		s.sleep(delay)
		for index, readUsage := range s.listUsageSources() {
			usage, err := readUsage(s.ctx)
			if err != nil {
				return 0, err
			}
			seconds[index] = usage.CPUSeconds - seconds[index]
		}
	}
	return slices.Max(seconds), nil
}
