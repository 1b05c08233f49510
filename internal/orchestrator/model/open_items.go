package model

import (
	"slices"

	"github.com/kolvana/realmlog/api"
)

const (
	// An OpenItemsListed event is due after minListingEnds wants and runs have ended, plus one per openItemsPerEnd open ones.
	minListingEnds  = 500
	openItemsPerEnd = 16
	// A gap below minRangeGap positions is cheaper to scan than to skip.
	minRangeGap   = 64
	maxRangeCount = 256
)

// PositionRange is the positions from First to Last inclusive.
type PositionRange struct {
	First api.Position `json:"first"`
	Last  api.Position `json:"last"`
}

// OpenItemsListed lets another realm list the open wants and runs without a scan of those that have ended.
type OpenItemsListed struct {
	Position api.Position `json:"position"`
	// Ranges are in ascending order, and contain the first event of each want and run that was open at Position.
	Ranges map[Kind][]PositionRange `json:"ranges"`
}

// IsListingDue reports whether so many items have ended since the last OpenItemsListed event that another saves more than it costs.
func (s *State) IsListingDue() bool {
	return s.EndsSinceListing >= minListingEnds+(len(s.Wants)+len(s.Runs))/openItemsPerEnd
}

// ListOpenItems returns the OpenItemsListed of the State.
func (s *State) ListOpenItems() OpenItemsListed {
	return OpenItemsListed{Position: s.Position, Ranges: map[Kind][]PositionRange{KindWant: coverPositions(s.Wants), KindRun: coverPositions(s.Runs)}}
}

// coverPositions returns at most maxRangeCount ranges that contain the positions of items and omit the largest gaps between them.
func coverPositions[T interface{ ReadHeader() Header }](items map[string]T) (ranges []PositionRange) {
	var positions, gaps []api.Position
	for _, item := range items {
		positions = append(positions, item.ReadHeader().Position)
	}
	slices.Sort(positions)
	for index := 1; index < len(positions); index++ {
		gaps = append(gaps, positions[index]-positions[index-1])
	}
	maxCoveredGap := api.Position(minRangeGap)
	if len(gaps) >= maxRangeCount {
		slices.Sort(gaps)
		maxCoveredGap = max(maxCoveredGap, gaps[len(gaps)-maxRangeCount])
	}
	for index, position := range positions {
		if index == 0 || position-positions[index-1] > maxCoveredGap {
			ranges = append(ranges, PositionRange{First: position})
		}
		ranges[len(ranges)-1].Last = position
	}
	return ranges
}
