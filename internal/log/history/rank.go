package history

import (
	"cmp"
	"time"

	"github.com/kolvana/realmlog/api"
)

// PromotionIDPrefix starts the ID of the first event of a history that a promotion has started.
const PromotionIDPrefix = "promotion-"

// Rank orders the histories of a realm that has a standby. Of two data centres that serve the realm, the one with the lower Rank is fenced.
type Rank struct {
	// Epoch rises with each promotion, and Promotion is the history that the last one has started. Restores and recoveries keep both.
	Epoch     uint64        `json:"epoch,omitempty"`
	Promotion api.HistoryID `json:"promotion,omitempty"`
	// First is the history of the init. Base is the last one that an init or a restore has started, and Latest the current one.
	First  api.HistoryID `json:"first,omitempty"`
	Base   api.HistoryID `json:"base,omitempty"`
	Latest api.HistoryID `json:"latest,omitempty"`
	// HistoryCount is the length of the lineage.
	HistoryCount int `json:"history_count,omitempty"`
	// FoundedAt is the commit time of position 1. It is zero if that is unknown.
	FoundedAt time.Time `json:"founded_at,omitzero"`
}

// ComparePromotions is Compare that returns 0 for two histories with the same last promotion, or without one.
func (r Rank) ComparePromotions(other Rank) int {
	return cmp.Or(cmp.Compare(r.Epoch, other.Epoch), cmp.Compare(r.Promotion, other.Promotion))
}

// Compare is a total order. Without a promotion to decide, the earlier of two inits is the higher, and then the later of two restores.
func (r Rank) Compare(other Rank) int {
	byAge := 0
	if r.First != other.First {
		byAge = other.FoundedAt.Compare(r.FoundedAt)
	}
	return cmp.Or(r.ComparePromotions(other), byAge, cmp.Compare(r.HistoryCount, other.HistoryCount), cmp.Compare(r.Latest, other.Latest))
}
