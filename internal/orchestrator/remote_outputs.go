package orchestrator

import (
	"context"
	"fmt"

	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// ReadActiveJobs returns the jobs that the realm runs. The caller must not change them.
func (o *Orchestrator) ReadActiveJobs(ctx context.Context) (jobs model.JobSet, err error) {
	err = o.newQuery(ctx).fold.withState(ctx, func(state *model.State) { jobs = state.ActiveJobs() })
	return jobs, err
}

// describeOutputWait returns "" unless the local partition name waits for the chunks of one of inputs.
func (q *query) describeOutputWait(name string, inputs []model.Input) string {
	for _, input := range inputs {
		if q.config.LacksOutput != nil && partition.Realm(name) == q.config.Realm && q.config.LacksOutput(input) {
			return fmt.Sprintf("the output of its input %s, of %d bytes, has not arrived whole from realm %s", input.Partition, input.Output.SizeBytes, partition.Realm(input.Partition))
		}
	}
	return ""
}
