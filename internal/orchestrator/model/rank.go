package model

import (
	"cmp"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
)

// Rank orders wants. The want for a missing input inherits the best rank of
// its parent partition, and is replaced when that rank changes.
//
// That one rule gives priority inheritance and cycle detection, also across
// realms. Ranks are totally ordered, so the best rank on a dependency cycle
// travels around it until a partition finds an input among its Ancestors.
type Rank struct {
	// Background is set for backfills, which run after all other work.
	Background bool `json:"background,omitempty"`
	Priority   int  `json:"priority,omitempty"`
	// The Root fields locate the event that created the want without a parent.
	RootTime     time.Time    `json:"root_time"`
	RootRealm    string       `json:"root_realm"`
	RootPosition api.Position `json:"root_position"`
	// Ancestors are the partitions from the root's to the parent.
	Ancestors []string `json:"ancestors,omitempty"`
}

// CompareRoots is negative if r runs before other. It ignores Ancestors.
func (r Rank) CompareRoots(other Rank) int {
	if r.Background != other.Background {
		if r.Background {
			return 1
		}
		return -1
	}
	return cmp.Or(cmp.Compare(other.Priority, r.Priority), r.RootTime.Compare(other.RootTime),
		cmp.Compare(r.RootRealm, other.RootRealm), cmp.Compare(r.RootPosition, other.RootPosition))
}

// Compare is CompareRoots, with ties in depth-first order.
func (r Rank) Compare(other Rank) int {
	return cmp.Or(r.CompareRoots(other), slices.Compare(r.Ancestors, other.Ancestors))
}

// ComputeRank returns the best rank among the target's wants, of which it must
// have one, with the target itself as the last ancestor. The parameter
// jobPriority is added to wants that have not inherited a rank.
func (t *Target) ComputeRank(jobPriority int) Rank {
	var best Rank
	for index, want := range t.Wants {
		rank := Rank{
			Background: want.BackfillID != "", Priority: want.Priority + jobPriority,
			RootTime: want.CreatedAt, RootPosition: want.Position,
		}
		rank.RootRealm, _ = api.SplitStream(want.Partition)
		if want.InheritedRank != nil {
			rank = *want.InheritedRank
		}
		rank.Ancestors = append(slices.Clip(rank.Ancestors), want.Partition)
		if index == 0 || rank.Compare(best) < 0 {
			best = rank
		}
	}
	return best
}
