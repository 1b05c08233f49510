package enrollment

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth/certs"
	"github.com/kolvana/realmlog/internal/enrollment/enrollmentpb"
)

// One node bootstraps a new realm, and the others add themselves. The realm accepts no append until it has enough voters.
//
// If that node is replaced before any has joined, another takes its place. It does so only after every remaining node
// has stated that it has never started and no longer contacts the replaced one. So no node can join two realms.

// CountInitialVoters returns the fewest voters whose majority is also one of nodeCount nodes.
func CountInitialVoters(nodeCount uint32) int { return int(nodeCount / 2 * 2) }

// otherNodes describes the nodes of the invitations that the first node has not used.
type otherNodes struct {
	Count int `json:"count"`
	// Expires is the latest expiry of those invitations.
	Expires time.Time `json:"expires"`
}

// countOtherInvitedNodes counts the nodes that the invitations other than used can still admit. It omits
// an invitation to another restore, and one with which a node that a restore replaces has enrolled.
func (s *Service) countOtherInvitedNodes(record *site, used *invitation) (others otherNodes) {
	now, revokedAt := s.config.Now(), s.config.Authority.FindRevocationTime(record.Realm, "")
	for _, other := range record.Invitations {
		isOpen := other.SecretHash != used.SecretHash && !other.Restore && now.Before(other.Expires) && other.IssueTime.After(revokedAt)
		isReplaced := used.Restore && record.countNodes(func(node machine) bool { return node.SecretHash == other.SecretHash }) > 0
		if count := other.Remaining[api.MachineNode]; isOpen && !isReplaced && count > 0 {
			others = otherNodes{Count: others.Count + count, Expires: slices.MaxFunc([]time.Time{others.Expires, other.Expires}, time.Time.Compare)}
		}
	}
	return others
}

// omitExpiredNodes no longer awaits the nodes of other invitations that have expired unused, as a repeated one does.
// Only an operator may let a site start with a single node.
func (s *site) omitExpiredNodes(now time.Time) {
	if s.InitialNodeCount == nil || s.OtherNodes.Count == 0 || now.Before(s.OtherNodes.Expires) {
		return
	}
	count := s.countNodes(func(candidate machine) bool { return !s.isReplaced(candidate.Name) })
	for _, open := range s.Invitations {
		if now.Before(open.Expires) {
			count += open.Remaining[api.MachineNode]
		}
	}
	if count = max(count, s.OwnNodeCount); count > 1 && uint32(count) < *s.InitialNodeCount {
		s.InitialNodeCount = new(uint32(count))
		s.finishFormation()
	}
}

// awaitInvitedNodes requires that the first node of used has just taken its place.
func (s *site) awaitInvitedNodes(used *invitation, others otherNodes) {
	ownCount := used.Remaining[api.MachineNode] + 1
	if count := uint32(ownCount + others.Count); s.InitialNodeCount == nil || *s.InitialNodeCount < count {
		s.InitialNodeCount, s.OwnNodeCount, s.OtherNodes = &count, ownCount, others
	}
}

func (s *site) countNodes(matches func(machine) bool) (count int) {
	for _, candidate := range s.Machines {
		if candidate.Role == api.MachineNode && !candidate.IsGone && matches(candidate) {
			count++
		}
	}
	return count
}

func (s *site) countJoinedNodes() int {
	return s.countNodes(func(candidate machine) bool { return candidate.HasJoined })
}

// finishFormation lets a realm that has had its voters shrink later.
func (s *site) finishFormation() {
	voterCount := s.countNodes(func(candidate machine) bool { return candidate.HasJoined && !s.isReplaced(candidate.Name) })
	if s.InitialNodeCount != nil && voterCount >= CountInitialVoters(*s.InitialNodeCount) {
		s.InitialNodeCount = new(uint32(0))
	}
}

// awaitOnlyEnrolledNodes follows the cancellation of the invitations.
func (s *site) awaitOnlyEnrolledNodes() {
	count := uint32(s.countNodes(func(candidate machine) bool { return !s.isReplaced(candidate.Name) }))
	switch {
	case count == 0:
	case s.InitialNodeCount == nil:
		s.NodeCountLimit = &count
	case *s.InitialNodeCount > count:
		s.InitialNodeCount = &count
		s.finishFormation()
	}
}

func (s *site) isReplaced(name string) bool {
	return s.findMachine(func(other machine) bool { return slices.Contains(other.Replaces, name) }) != nil
}

// isUnstarted reports whether headquarters has no sign that the realm has ever run.
func (s *site) isUnstarted(isMirrored bool) bool { return !isMirrored && s.countJoinedNodes() == 0 }

// replaceInitializer records that waiting has never started, and has saved generation. It requires isUnstarted.
func (s *site) replaceInitializer(waiting *machine, generation uint32) {
	if s.isReplaced(s.Initializer) {
		s.Initializer, s.Generation = "", s.Generation+1
	}
	if s.Initializer != "" || s.Generation == 0 || generation != s.Generation || s.isReplaced(waiting.Name) {
		return
	}
	waiting.Generation = generation
	if s.countNodes(func(other machine) bool { return other.Generation != generation && !s.isReplaced(other.Name) }) > 0 {
		return
	}
	s.Initializer = waiting.Name
	for index, other := range s.Machines {
		s.Machines[index].IsGone = other.IsGone || other.Role == api.MachineNode && s.isReplaced(other.Name)
	}
}

func (s *site) describeAdmission(admitted *machine, peers []string, isMirrored bool) *enrollmentpb.Admission {
	admission := &enrollmentpb.Admission{Name: admitted.Name, Replaces: admitted.Replaces, InitialNodeCount: s.InitialNodeCount}
	if admission.Initializes = s.Initializer == admitted.Name && s.isUnstarted(isMirrored); !admission.Initializes && !admitted.isRestorePending() {
		admission.Peers = peers
	}
	return admission
}

// describeSite answers the SiteRequest of the machine with subject and keyHash.
func (s *Service) describeSite(ctx context.Context, subject certs.Subject, keyHash string, request *enrollmentpb.SiteRequest) (described *enrollmentpb.Site, _ error) {
	err := s.updateSite(ctx, subject.Realm, func(record *site) ([]api.StreamAppend, error) {
		requester, err := record.findByKey(subject.Name, keyHash)
		if err != nil {
			return nil, err
		}
		record.omitExpiredNodes(s.config.Now())
		isMirrored := s.config.IsMirrored(record.Realm)
		if request.IsWaiting && requester.Role == api.MachineNode && record.isUnstarted(isMirrored) {
			record.replaceInitializer(requester, request.Generation)
		}
		omitsReplaced := record.Generation > 0 && record.isUnstarted(isMirrored)
		described = &enrollmentpb.Site{NodeAddresses: map[string]string{}}
		var peers []string
		for _, other := range record.Machines {
			if other.Role == api.MachineNode && !other.IsGone && other.Name != subject.Name && (!omitsReplaced || !record.isReplaced(other.Name)) {
				described.NodeAddresses[other.Name], peers = other.Address, append(peers, other.Address)
			}
		}
		if described.Admission = record.describeAdmission(requester, peers, isMirrored); omitsReplaced {
			described.Admission.Generation = record.Generation
		}
		described.Admission.InitialNodeCount = cmp.Or(record.InitialNodeCount, record.NodeCountLimit)
		return nil, nil
	})
	if err != nil {
		return nil, err
	}
	return described, nil
}
