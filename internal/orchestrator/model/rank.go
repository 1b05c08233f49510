package model

import (
	"cmp"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// maxRecordedAncestors bounds Rank.Ancestors. A realm of format version 1 fails a want that has 1,000.
const maxRecordedAncestors = 500

// Rank orders wants. A missing input inherits the best rank of the partitions that wait for it.
type Rank struct {
	// Background is set for backfills and rebuilds, which run after all other work.
	Background bool `json:"background,omitempty"`
	Priority   int  `json:"priority,omitempty"`
	// The Root fields locate the event that created the want without a parent.
	RootTime     time.Time    `json:"root_time"`
	RootRealm    string       `json:"root_realm"`
	RootPosition api.Position `json:"root_position"`
	// BackfillID names the backfill of RootRealm that the root follows from. It is not sent to other realms.
	BackfillID string `json:"backfill_id,omitempty"`
	// Ancestors end with the parent. In a want for another realm, which finds cycles with them, they start with the root's partition.
	Ancestors []string `json:"ancestors,omitempty"`
	// OptionalKeys has the Resolution.OptionalKeys of the inputs on the path, also before an omitted one.
	OptionalKeys []string `json:"optional_keys,omitempty"`
	// OmittedCount and OmittedCrossings are what SetAncestors has removed from a long path.
	OmittedCount     int `json:"omitted_count,omitempty"`
	OmittedCrossings int `json:"omitted_crossings,omitempty"`
}

// CompareRoots is negative if r runs before other. It ignores Ancestors.
func (r *Rank) CompareRoots(other *Rank) int {
	if r.Background != other.Background {
		if r.Background {
			return 1
		}
		return -1
	}
	return cmp.Or(cmp.Compare(other.Priority, r.Priority), r.RootTime.Compare(other.RootTime),
		cmp.Compare(r.RootRealm, other.RootRealm), cmp.Compare(r.RootPosition, other.RootPosition))
}

// FindBackfillID returns BackfillID if that is a backfill of realm, or else "".
func (r *Rank) FindBackfillID(realm string) string {
	if r.RootRealm != realm {
		return ""
	}
	return r.BackfillID
}

// CountAncestors returns the length of the path from the root.
func (r *Rank) CountAncestors() int { return r.OmittedCount + len(r.Ancestors) }

// CountCrossings returns how often the path from the root enters another realm.
func (r *Rank) CountCrossings() int {
	return r.OmittedCrossings + max(len(listEntries(r.Ancestors))-1, 0)
}

// listEntries returns the first partition of path, and each one at which it enters another realm.
func listEntries(path []string) []string {
	return slices.CompactFunc(slices.Clone(path), func(first, second string) bool { return partition.Realm(first) == partition.Realm(second) })
}

// SetAncestors sets Ancestors to path, and the result of CountCrossings. Of a long path it keeps
// the parent and the latest entries into a realm, of which every cycle across realms has one.
func (r *Rank) SetAncestors(path []string, crossingCount int) {
	r.Ancestors = path
	if len(path) > maxRecordedAncestors {
		entries := listEntries(path[:len(path)-1])
		r.Ancestors = slices.Concat(entries[max(len(entries)+1-maxRecordedAncestors, 0):], path[len(path)-1:])
	}
	r.OmittedCount += len(path) - len(r.Ancestors)
	r.OmittedCrossings += crossingCount - r.CountCrossings()
}

// ComputeRank returns the rank with which the want was created. The parameter jobPriority is added unless the want has inherited one.
func (w *Want) ComputeRank(jobPriority int) *Rank {
	if w.InheritedRank != nil {
		return w.InheritedRank
	}
	return &Rank{
		Background: w.BackfillID != "" || w.IsRebuild() || w.Background, Priority: w.Priority + jobPriority, BackfillID: cmp.Or(w.BackfillID, w.ConsumerBackfillID),
		RootTime: w.CreatedAt, RootRealm: partition.Realm(w.Partition), RootPosition: w.Position,
	}
}
