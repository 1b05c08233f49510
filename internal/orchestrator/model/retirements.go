package model

import (
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/jobspec"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// TypeRetirementsListed needs format version 2, whose earlier releases skip it.
const TypeRetirementsListed = "RetirementsListed"

// maxRetirementSearchEvents bounds the declarations that FindRetirementPosition reads.
const maxRetirementSearchEvents = 64

// RetirementsListed is the data of NameRetirementStream.
type RetirementsListed struct {
	// Positions has, by realm, the position after which runs may have lacked its partitions because it was retired.
	// A realm is removed once its retirement is undone and each such instance has its PartitionStale.
	Positions map[string]api.Position `json:"positions"`
}

// NameRetirementStream returns the stream of the RetirementsListed events of realm. Only the last one applies.
func NameRetirementStream(realm string) string { return KindScheduler.Stream(realm, "retirements") }

// FindRetirementPosition returns the position since which the realm local has declared origin as retired, and at most latest.
func (r Reader) FindRetirementPosition(local, origin string, latest api.Position) (api.Position, error) {
	for version, count := api.StreamEnd, 0; version >= 0 && count < maxRetirementSearchEvents; count++ {
		event, _, err := r.ReadEvent(RelayedStream(local), version)
		if declared, _ := Decode[MirrorsDeclared](event); !slices.Contains(declared.Retired, origin) {
			return latest, IgnoreLost(IgnoreDeleted(err))
		}
		version, latest = event.Version-1, min(latest, event.Position)
	}
	return latest, nil
}

// FindUnmatchedInput returns a partition of one of realms that the declared inputs of the run name in scope,
// but that the run has neither read nor omitted. It returns "" if there is none.
func (r *RunScheduled) FindUnmatchedInput(scope jobspec.InputScope, realms []string) string {
	isRecorded := make(map[string]bool, len(r.Inputs)+len(r.OmittedInputs))
	for _, input := range r.Inputs {
		isRecorded[input.Partition] = true
	}
	for _, name := range r.OmittedInputs {
		isRecorded[name] = true
	}
	for _, template := range slices.Concat(r.Job.Inputs, r.Job.OptionalInputs) {
		names, _ := scope.ExpandInputs([]string{template}) // An invalid template would also fail the rebuild.
		for _, name := range names {
			if !isRecorded[name] && slices.Contains(realms, partition.Realm(name)) {
				return name
			}
		}
	}
	return ""
}
