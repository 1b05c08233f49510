package model

import "github.com/kolvana/realmlog/api"

// DefinedJobs returns the canaries, the jobs that the realm runs, and then those that it only publishes.
// So the first one with a name that applies to a realm is the one for that realm.
func (s *State) DefinedJobs() JobSet { return s.definedJobs }

// FindZone returns the time zone of a partition's name, which is that of its job, or "" if there is none.
func (jobs JobSet) FindZone(partition string) string {
	realm, path := api.SplitStream(partition)
	for _, job := range jobs {
		if _, matches := job.Spec.Pattern.Match(path); matches && job.Spec.AppliesTo(job.Info.Realm, realm) {
			return job.Spec.TimeZone()
		}
	}
	return ""
}
