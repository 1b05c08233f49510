package model

import (
	"slices"

	"github.com/kolvana/realmlog/internal/orchestrator/jobspec"
)

// TypeCanaryDefined has a JobDefined that replaces the main definition in its CanaryRealms. It needs format version 3.
const TypeCanaryDefined = "CanaryDefined"

// Compile sets Spec. That of a canary applies only to its realms.
func (j *Job) Compile() (err error) {
	j.Spec, err = jobspec.CompileCanary(j.Info.Job, j.Info.CanaryRealms)
	return err
}

func (s *State) setCanary(job *Job) {
	if s.Canaries == nil {
		s.Canaries = make(map[string]*Job)
	}
	s.Canaries[job.Key] = job
}

// FindPublishedJob returns the definition of the job name that this realm publishes for realm, or nil if it has no such job.
func (s *State) FindPublishedJob(name, realm string) *Job {
	if canary := s.Canaries[name]; canary != nil && canary.Spec.AppliesTo(s.Realm, realm) {
		return canary
	}
	return s.Jobs[name]
}

// SelectForRealm returns the definition of each job that realm runs. The jobs have one publisher, and canaries come first.
func (jobs JobSet) SelectForRealm(realm string) JobSet {
	isSelected := make(map[string]bool)
	return slices.DeleteFunc(slices.Clone(jobs), func(job *Job) bool {
		if isSelected[job.Info.Name] || !job.Spec.AppliesTo(job.Info.Realm, realm) {
			return true
		}
		isSelected[job.Info.Name] = true
		return false
	})
}
