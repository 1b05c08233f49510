package traffic

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/test/checker"
)

// activePipelineCount is the count of each stage's partitions that get requests at one time.
const activePipelineCount = 4

// findFirstActivePipeline rises with elapsed, so that no later taint repairs a partition that a restore has left wrong.
func findFirstActivePipeline(elapsed time.Duration) int { return int(elapsed / time.Second) }

// pipelineStage is a job that copies the output of the previous stage. The first writes its run ID.
type pipelineStage struct {
	owner *realm
	name  string
}

func (p pipelineStage) formatPartition(number string) string {
	return fmt.Sprint(p.owner.Name, "/", p.name, "/", number)
}

// listPipelineStages returns a pipeline that leads from headquarters to the last site and back.
func (s *Session) listPipelineStages() []pipelineStage {
	hq, site, scope := s.realmsByName[fleet.HQ], s.realmsByName[fleet.FormatSiteName(len(s.realms)-1)], s.manifest.Scope
	return []pipelineStage{{hq, scope + "/source"}, {site, scope + "/report"}, {hq, scope + "/summary"}}
}

func (s *Session) listPipelineJobs(local *realm) (jobs []api.Job) {
	script, inputs := `printf %s "$REALMLOG_RUN_ID" > "$REALMLOG_OUTPUT"`, []string(nil)
	for _, stage := range s.listPipelineStages() {
		if stage.owner == local {
			jobs = append(jobs, api.Job{Name: strings.ReplaceAll(stage.name, "/", "-"), Partition: stage.name + "/{number}", Inputs: inputs, Command: []string{"sh", "-c", script}})
		}
		script, inputs = `cat "$REALMLOG_INPUT_DIR"/*/*/*/* > "$REALMLOG_OUTPUT"`, []string{"@" + stage.formatPartition("{number}")}
	}
	return jobs
}

func (s *Session) sendPipelineRequest(ctx context.Context, random *rand.Rand, local *realm) {
	ctx, cancel := context.WithTimeout(ctx, chainCallTimeout)
	defer cancel()
	stage := ChooseItem(random, s.listPipelineStages()...)
	partition := stage.formatPartition(formatPartitionNumber(findFirstActivePipeline(s.Elapsed()) + random.IntN(activePipelineCount)))
	switch {
	case stage.owner != local && !slices.Contains(stage.owner.origins, local):
	case random.IntN(4) == 0:
		_, _ = local.client.CreateTaint(ctx, api.CreateTaintRequest{Partition: partition})
	default:
		_, _ = local.client.CreateWant(ctx, api.CreateWantRequest{Partition: partition})
	}
}

var errOutputsDiffer = errors.New("an output differs from its input")

// recordCopiedOutputs waits up to timeout until each stage has the output of its input, and records the last attempt.
func (s *Session) recordCopiedOutputs(ctx context.Context, timeout time.Duration) error {
	polling, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err := fleet.Poll(polling, func() error {
		outputs, err := s.buildPipelines(polling)
		if err != nil {
			return err
		}
		s.manifest.CopiedOutputs = outputs
		if slices.ContainsFunc(outputs, func(copied checker.CopiedOutput) bool { return copied.Output != copied.InputOutput }) {
			return errOutputsDiffer
		}
		return nil
	})
	if s.manifest.CopiedOutputs != nil {
		return nil
	}
	return err
}

func (s *Session) buildPipelines(ctx context.Context) ([]checker.CopiedOutput, error) {
	var names []string
	for number := range findFirstActivePipeline(s.manifest.LoadEnd) + activePipelineCount {
		names = append(names, formatPartitionNumber(number))
	}
	for index := range s.chains.separatePipelineCount.Load() {
		names = append(names, formatSeparatePipeline(index+1))
	}
	outputs := make([][]checker.CopiedOutput, len(names))
	var builds errgroup.Group
	builds.SetLimit(maxConcurrentCalls)
	for index, name := range names {
		builds.Go(func() (err error) {
			outputs[index], err = s.buildPipeline(ctx, name)
			return err
		})
	}
	err := builds.Wait()
	return slices.Concat(outputs...), err
}

// formatSeparatePipeline returns a name that precedes those of the active pipelines.
func formatSeparatePipeline(count int64) string { return formatPartitionNumber(-int(count)) }

// BuildSeparatePipeline builds one more partition of each stage, which gets no other request before the end of the run.
func (s *Session) BuildSeparatePipeline(ctx context.Context) error {
	name := formatSeparatePipeline(s.chains.separatePipelineCount.Add(1))
	return fleet.Poll(ctx, func() error {
		_, err := s.buildPipeline(ctx, name)
		return err
	})
}

func (s *Session) buildPipeline(ctx context.Context, name string) (outputs []checker.CopiedOutput, _ error) {
	var inputOutput string
	for index, stage := range s.listPipelineStages() {
		output, err := stage.owner.buildPartition(ctx, stage.formatPartition(name))
		if err != nil {
			return nil, err
		}
		if index > 0 {
			outputs = append(outputs, checker.CopiedOutput{Partition: stage.formatPartition(name), Output: output, InputOutput: inputOutput})
		}
		inputOutput = output
	}
	return outputs, nil
}

// buildPartition returns the hash of the output that satisfies a new want for partition.
func (r *realm) buildPartition(ctx context.Context, partition string) (string, error) {
	want, err := r.client.CreateWant(ctx, api.CreateWantRequest{Partition: partition})
	if err == nil {
		want, err = r.client.GetWant(ctx, api.GetRequest{ID: want.ID, Wait: true})
	}
	if err != nil {
		return "", fmt.Errorf("want for %s: %w", partition, err)
	}
	built, err := r.client.GetPartition(ctx, api.PartitionRequest{Partition: partition})
	if err != nil || want.State != api.WantSatisfied || built.State != api.PartitionBuilt {
		return "", errors.Join(err, fmt.Errorf("want %+v has left its partition %s", want, built.State))
	}
	return built.Output.SHA256, nil
}
