package model

import (
	"maps"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/jobspec"
)

// TypeRetirementsListed needs format version 2, whose earlier releases skip it.
const TypeRetirementsListed = "RetirementsListed"

// Retirements has, by realm, the position after which runs may have lacked its partitions because it was retired.
type Retirements map[string]api.Position

// RetirementsListed is the data of NameRetirementStream.
type RetirementsListed struct {
	Positions Retirements `json:"positions"`
}

// NameRetirementStream returns the stream of the RetirementsListed events of realm. Only the last one applies.
func NameRetirementStream(realm string) string { return KindScheduler.Stream(realm, "retirements") }

// ReadRetirements returns those that realm has recorded.
func (r Reader) ReadRetirements(realm string) (Retirements, error) {
	listed, _, err := ReadLatest[RetirementsListed](r, NameRetirementStream(realm), TypeRetirementsListed)
	return listed.Positions, IgnoreLost(err)
}

// FindRetirementPosition returns the position since which the realm local has declared origin as retired, and at most latest.
func (r Reader) FindRetirementPosition(local, origin string, latest api.Position) (api.Position, error) {
	for version := api.StreamEnd; version >= 0; {
		event, _, err := r.ReadEvent(RelayedStream(local), version)
		if declared, _ := Decode[MirrorsDeclared](event); !slices.Contains(declared.Retired, origin) {
			return latest, IgnoreLost(IgnoreDeleted(err))
		}
		version = event.Version - 1
		latest = min(latest, event.Position)
	}
	return latest, nil
}

// SelectUndone returns the retirements of the realms that are mirrored and not retired now.
func (r Retirements) SelectUndone(topology Topology) Retirements {
	undone := maps.Clone(r)
	maps.DeleteFunc(undone, func(realm string, _ api.Position) bool {
		mirror, isMirrored := topology.Statuses[realm]
		return !isMirrored || mirror.Retired
	})
	return undone
}

// findLackedInput returns an input that job declares for the partition name in a realm which was retired
// before the record built, and that the run has neither read nor omitted. It returns "" if there is none.
func (r Retirements) findLackedInput(name string, built PartitionHead, job *Job, values map[string]string, findJob jobspec.JobFinder) (string, error) {
	// An instance from before a retirement lacks that realm only if it was not mirrored yet.
	realms := slices.DeleteFunc(slices.Sorted(maps.Keys(r)), func(realm string) bool { return built.Position <= r[realm] })
	if len(realms) == 0 {
		return "", nil
	}
	isRecorded := make(map[string]bool, len(built.Inputs)+len(built.OmittedInputs))
	for _, input := range built.Inputs {
		isRecorded[input.Partition] = true
	}
	for _, omitted := range built.OmittedInputs {
		isRecorded[omitted] = true
	}
	local, _ := api.SplitStream(name)
	scope := jobspec.InputScope{Job: job.Spec, Realm: local, Values: values, FindJob: findJob, MatchRealms: func(pattern string) ([]string, error) {
		return selectMatchingRealms(local, realms, pattern), nil
	}}
	for _, template := range slices.Concat(job.Info.Inputs, job.Info.OptionalInputs) {
		names, err := scope.ExpandInputs([]string{template})
		if ignoreUnreadable(err) != nil { // An invalid template would also fail the rebuild.
			return "", err
		}
		for _, input := range names {
			if owner, _ := api.SplitStream(input); !isRecorded[input] && slices.Contains(realms, owner) {
				return input, nil
			}
		}
	}
	return "", nil
}
