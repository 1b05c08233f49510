package model

import (
	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/jobspec"
)

// DefinedJobs returns the canaries, the jobs that the realm runs, and then those that it only publishes.
// So the first one with a name that applies to a realm is the one for that realm.
func (s *State) DefinedJobs() JobSet { return s.definedJobs }

// FindSpec returns the definition that applies to a partition's name, or nil.
func (jobs JobSet) FindSpec(partition string) *jobspec.Spec {
	realm, path := api.SplitStream(partition)
	for _, job := range jobs {
		if _, matches := job.Spec.Pattern.Match(path); matches && job.Spec.AppliesTo(job.Info.Realm, realm) {
			return job.Spec
		}
	}
	return nil
}

// NewJobFinder returns the jobspec.JobFinder for the inputs of realm, which has definedJobs.
// It also finds the jobs that an input's owner defines for itself, if they are mirrored.
func (e *Evaluator) NewJobFinder(realm string, definedJobs JobSet) jobspec.JobFinder {
	return func(name string) (*jobspec.Spec, error) {
		spec := definedJobs.FindSpec(name)
		if owner, _ := api.SplitStream(name); spec != nil || owner == realm {
			return spec, nil
		}
		job, err := e.readOwnerJob(name)
		if job == nil {
			return nil, ignoreUnreadable(err)
		}
		return job.Spec, nil
	}
}
