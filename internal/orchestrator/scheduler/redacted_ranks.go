package scheduler

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"regexp"
	"slices"

	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

var redactedPartitionPattern = regexp.MustCompile(`^[^/]+/hidden-[0-9a-f]{32}$`)

// redactPartition replaces the path of the partition name by a keyed digest, unless it is one, so no other realm can
// confirm a guess. The result is a valid partition of the same realm, so every release counts the same crossings.
func (s *schedulerCore) redactPartition(name string) string {
	if redactedPartitionPattern.MatchString(name) {
		return name
	}
	digest := hmac.New(sha256.New, []byte(s.config.RedactionKey))
	digest.Write([]byte(name))
	return partition.Realm(name) + "/hidden-" + hex.EncodeToString(digest.Sum(nil)[:16])
}

// findRemoteCycle returns the cycle that a want for input, a partition of another realm, would close, or nil.
//
// Only this scheduler recognizes its digests. It has made one for input if input was visible to it but hidden from the
// next realm, and for the parent of input if that is hidden. After a change of the key, a cycle takes one more pass.
func (s *schedulerCore) findRemoteCycle(ancestors []string, input string) []string {
	path := append(slices.Clone(ancestors), input)
	for end := len(path) - 1; end >= max(1, len(path)-2); end-- {
		redacted := s.redactPartition(path[end])
		start := slices.IndexFunc(path[:end], func(name string) bool { return name == path[end] || name == redacted })
		if start >= 0 {
			path[start] = path[end]
			return path[start:end]
		}
	}
	return nil
}

// redactRank returns rank with a digest for each ancestor that recipient neither owns nor has been sent by this realm.
func (s *schedulerCore) redactRank(rank model.Rank, recipient string) *model.Rank {
	rank.Ancestors = slices.Clone(rank.Ancestors)
	s.budget -= len(rank.Ancestors)
	for index, name := range rank.Ancestors {
		isVisible := partition.Realm(name) == recipient
		if partition.Realm(name) == s.state.Realm {
			isExported, _, err := s.checkExport(recipient, name)
			isVisible = isExported && err == nil
		}
		if !isVisible {
			rank.Ancestors[index] = s.redactPartition(name)
		}
	}
	return &rank
}
