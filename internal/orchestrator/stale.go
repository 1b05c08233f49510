package orchestrator

import (
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// readHeadWithStaleness is model.Reader.ReadPartition with the state api.PartitionStale, which the scheduler treats as built.
func (q *query) readHeadWithStaleness(name string) (model.PartitionHead, error) {
	head, err := q.reader.ReadPartition(name)
	if err != nil || head.State != api.PartitionBuilt {
		return head, err
	}
	jobs, err := q.listLatestJobs(partition.Realm(name))
	job, _ := jobs.FindJob(name)
	if job == nil || job.Info.CodeVersion == "" && len(job.Info.Sources)+len(job.Info.OptionalInputs) == 0 {
		return head, err
	}
	reason, err := q.reader.ReadStaleReason(api.Instance{Partition: name, RunID: head.RunID})
	if reason == "" && job.Info.CodeVersion != "" && job.Info.CodeVersion != head.CodeVersion {
		reason = model.DescribeOtherVersion(head.CodeVersion, &job.Info)
	}
	if reason != "" {
		head.State, head.Message = api.PartitionStale, reason
	}
	return head, err
}

// listLatestJobs returns the jobs that realm runs. Those that the local realm publishes
// have their current definitions, which a site that is cut off has yet to import.
func (q *query) listLatestJobs(realm string) (jobs model.JobSet, err error) {
	if cached, found := q.latestJobs[realm]; found {
		return cached, nil
	}
	err = q.withState(realm, func(state *model.State) { jobs = slices.Clone(state.ActiveJobs()) })
	if err == nil && realm != q.config.Realm {
		err = q.withState(q.config.Realm, func(state *model.State) {
			for index, job := range jobs {
				if published := state.Jobs[job.Info.Name]; published != nil && job.Info.Realm == state.Realm {
					jobs[index] = published
				}
			}
		})
	}
	if err != nil && !model.IsNotExported(err) {
		return nil, err
	}
	q.latestJobs[realm] = jobs
	return jobs, nil
}
