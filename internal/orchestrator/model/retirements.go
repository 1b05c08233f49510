package model

import (
	"maps"
	"slices"

	"github.com/kolvana/realmlog/api"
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
