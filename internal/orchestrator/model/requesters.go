package model

// requesterShareDivisor gives the part of a limit of open requests that one other realm can take from the remaining requesters.
const requesterShareDivisor = 4

// findRequester returns the other realm whose request has caused want, or "". An input's want has that of the oldest want of its parent.
func (s *State) findRequester(want *Want) string {
	for _, id := range []string{want.ID, want.BackfillID} {
		if origin, _, isImported := SplitImportedID(id); isImported {
			return origin
		}
	}
	if rank := want.InheritedRank; rank != nil && len(rank.Ancestors) > 0 {
		if parent := s.Targets[rank.Ancestors[len(rank.Ancestors)-1]]; parent != nil && len(parent.Wants) > 0 {
			return parent.Wants[0].Requester
		}
	}
	return ""
}

func (s *State) addRequesterCount(kind Kind, requester string, count int) {
	if requester == "" {
		return
	}
	key := Key{kind, requester}
	if s.requesterCounts[key] += count; s.requesterCounts[key] == 0 {
		delete(s.requesterCounts, key)
	}
}

func (s *State) addBackfillCount(id string, count int) {
	if origin, _, isImported := SplitImportedID(id); isImported {
		s.addRequesterCount(KindBackfill, origin, count)
	}
}

// CountOpenFor returns the count of open requests of kind that limits those of the realm requester. The other realm with the most requests
// counts only with its share, so it cannot exclude the rest. Since that applies to one realm, the total stays below twice the limit.
func (s *State) CountOpenFor(kind Kind, requester string) int {
	total, share := s.CountOpen(kind), openLimits[kind]/requesterShareDivisor
	if total <= share {
		return total
	}
	largestCount := share
	for key, count := range s.requesterCounts {
		if key.Kind == kind && key.Name != requester {
			largestCount = max(largestCount, count)
		}
	}
	return total - (largestCount - share)
}
