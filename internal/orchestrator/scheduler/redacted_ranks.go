package scheduler

import (
	"crypto/sha256"
	"encoding/hex"
	"regexp"
	"slices"

	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

var redactedPartitionPattern = regexp.MustCompile(`^[^/]+/hidden-[0-9a-f]{32}$`)

// redactPartition replaces the path of the partition name by a digest, unless it is one. The result is a
// valid partition of the same realm, so every release accepts it and counts the same crossings.
func redactPartition(name string) string {
	if redactedPartitionPattern.MatchString(name) {
		return name
	}
	digest := sha256.Sum256([]byte(name))
	return partition.Realm(name) + "/hidden-" + hex.EncodeToString(digest[:16])
}

// redactRank returns rank with a digest for each ancestor that recipient neither owns nor has been sent by this realm.
// A cycle returns to this realm, which recognizes the digest of its input even if no other realm does.
func (s *Scheduler) redactRank(rank model.Rank, recipient string) *model.Rank {
	rank.Ancestors = slices.Clone(rank.Ancestors)
	s.budget -= len(rank.Ancestors)
	for index, name := range rank.Ancestors {
		isVisible := partition.Realm(name) == recipient
		if partition.Realm(name) == s.state.Realm {
			isExported, _, err := s.checkExport(recipient, name)
			isVisible = isExported && err == nil
		}
		if !isVisible {
			rank.Ancestors[index] = redactPartition(name)
		}
	}
	return &rank
}
